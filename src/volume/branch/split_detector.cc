#include "volume/branch/split_detector.h"

#include <fmt/ranges.h>

namespace rowan::volume {
namespace {

constexpr size_t kMaxNamedPaths = 5;

// The directory itself while it exists, and otherwise the one that has taken its path. InodeId() if there is none.
InodeId FindDirectory(RecordHistory& history, Version snapshot, const CommittedDirectory& directory) {
  if (CountNames(ReadRecord<Inode>(history, snapshot, directory.inode)) > 0) return directory.inode;
  InodeId id = kRootInode;
  for (const std::string& name : directory.path) {
    const std::optional<Inode> child = LookUpChild(history, snapshot, id, name);
    if (!child) return InodeId();
    id = child->id();
  }
  return id;
}

}  // namespace

SplitDetector::SplitDetector(Version base, Version source, const std::vector<Path>& paths,
                             const std::map<InodeId, LinkCounts>& links,
                             const std::map<InodeId, ComposedChange>& changes)
    : base_(base), source_(source), paths_(paths), links_(links), changes_(changes) {
  for (const auto& [id, change] : changes) changed_directories_.insert(GetLinks(id).source_link.parent);
}

LinkCounts SplitDetector::GetLinks(InodeId id) const {
  const auto found = links_.find(id);
  return found != links_.end() ? found->second : LinkCounts();
}

void SplitDetector::VisitNames(RecordHistory& history, const CommittedDirectory& directory, Version request_version,
                               absl::FunctionRef<bool(const std::string&, NameState)> visit) const {
  const InodeId base_directory = FindDirectory(history, base_, directory);
  const InodeId source_directory = FindDirectory(history, source_, directory);
  for (const std::string& name : directory.names) {
    if (name == kMovedDirectoryName) continue;
    const std::optional<Inode> base = LookUpChild(history, base_, base_directory, name);
    const std::optional<Inode> source = LookUpChild(history, source_, source_directory, name);
    NameState state = NameState::kUnaffected;
    if (base ? base->attributes.content_version < request_version && (!source || source->id() != base->id())
             : source.has_value()) {
      // A directory above the paths has no links there.
      const bool is_added =
          source ? GetLinks(source->id()).source_count > 0 || (source->IsDirectory() && changes_.contains(source->id()))
                 : GetLinks(base->id()).base_count > 0;
      state = is_added ? NameState::kAdded : NameState::kMissing;
    }
    if (!visit(name, state)) return;
  }
}

Status SplitDetector::CheckAncestorsAreUnmoved(RecordHistory& history, const CommittedInodes& row,
                                               const std::set<InodeId>& ancestors) const {
  for (const CommittedDirectory& directory : row.directories) {
    if (!ancestors.contains(directory.inode) || !directory.names.contains(kMovedDirectoryName)) continue;
    const std::optional<Inode> base = ReadRecord<Inode>(history, base_, directory.inode);
    const std::optional<Inode> source = ReadRecord<Inode>(history, source_, directory.inode);
    if (base && source && CountNames(base) == CountNames(source) && base->parent == source->parent &&
        base->name == source->name) {
      continue;
    }
    return MakeError(ErrorCode::kNotPermitted,
                     "the release would have only a part of transaction {}, which has moved a directory above the "
                     "paths to {:?}; pass --only for its old and its new path",
                     row.transaction, FormatPath(directory.path));
  }
  return {};
}

bool SplitDetector::AddsAnyChange(RecordHistory& history, const CommittedInodes& row) const {
  bool is_added = std::ranges::any_of(row.inodes, [&](InodeId id) {
    const auto change = changes_.find(id);
    return change != changes_.end() && change->second.base_version < row.request_version;
  });
  for (const CommittedDirectory& directory : row.directories) {
    const auto overlaps = [&](const Path& path) {
      return StartsWith(path, directory.path) || StartsWith(directory.path, path);
    };
    // The other directories, which are most, need no read.
    if (is_added || !(links_.contains(directory.inode) || changed_directories_.contains(directory.inode) ||
                      std::ranges::any_of(paths_, overlaps))) {
      continue;
    }
    VisitNames(history, directory, row.request_version, [&](const std::string& /*name*/, NameState state) {
      is_added = state == NameState::kAdded;
      return !is_added;
    });
  }
  return is_added;
}

std::optional<std::string> SplitDetector::FindMissingPath(RecordHistory& history, InodeId id,
                                                          Version request_version) const {
  const auto change = changes_.find(id);
  if (change != changes_.end() && !change->second.is_partial) return std::nullopt;
  const std::optional<Inode> base = ReadRecord<Inode>(history, base_, id);
  const std::optional<Inode> source = ReadRecord<Inode>(history, source_, id);
  const auto is_missing = [&] {
    if (!base || CountNames(base) == 0) return CountNames(source) > 0;
    if (base->attributes.content_version < request_version) return true;
    // An earlier partial release may have raised the content version of a directory above its paths.
    return base->IsDirectory() &&
           (!source || CountNames(source) == 0 || !HaveSamePermissions(*base, *source) || base->name != source->name);
  };
  if (change == changes_.end() && !is_missing()) return std::nullopt;
  return BuildPath(history, CountNames(source) > GetLinks(id).source_count ? source_ : base_, id);
}

Status SplitDetector::CheckHasAllChanges(RecordHistory& history, const CommittedInodes& row) const {
  std::set<std::string> paths;
  for (const InodeId id : row.inodes) {
    if (paths.size() >= kMaxNamedPaths) break;
    if (const std::optional<std::string> path = FindMissingPath(history, id, row.request_version)) paths.insert(*path);
  }
  for (const CommittedDirectory& directory : row.directories) {
    if (paths.size() >= kMaxNamedPaths) break;
    VisitNames(history, directory, row.request_version, [&](const std::string& name, NameState state) {
      if (state == NameState::kMissing) {
        paths.insert((directory.path.empty() ? "" : FormatPath(directory.path)) + "/" + name);
      }
      return paths.size() < kMaxNamedPaths;
    });
  }
  if (paths.empty()) return {};
  return MakeError(ErrorCode::kNotPermitted,
                   "the release would have only a part of transaction {}, which has also changed {:?}{}; pass --only "
                   "for those paths too",
                   row.transaction, fmt::join(paths, ", "), paths.size() < kMaxNamedPaths ? "" : " and possibly more");
}

}  // namespace rowan::volume
