#include "volume/branch/split_detector.h"

#include <fmt/ranges.h>

#include <ranges>

namespace rowan::volume {
namespace {

constexpr size_t kMaxNamedPaths = 5;

}  // namespace

SplitDetector::SplitDetector(RecordHistory& history, Version base, Version source, const Overrides& overrides,
                             const CommittedInodes& row)
    : row_(row), base_{{history, base}}, source_{{history, source}}, composite_{{history, base, &overrides}} {
  for (const CommittedDirectory& directory : row.directories) directories_[directory.inode] = &directory;
}

std::vector<const CommittedDirectory*> SplitDetector::ListChain(const CommittedDirectory& directory,
                                                                absl::FunctionRef<bool(InodeId)> is_last) const {
  std::vector<const CommittedDirectory*> chain{&directory};
  while (!is_last(chain.back()->inode) && chain.back()->inode != kRootInode && chain.size() <= directories_.size()) {
    const auto parent = directories_.find(chain.back()->origin);
    if (parent == directories_.end()) break;
    chain.push_back(parent->second);
  }
  return chain;
}

Path SplitDetector::GetLoggedPath(const CommittedDirectory& directory) const {
  Path path;
  const std::vector<const CommittedDirectory*> chain = ListChain(directory, [](InodeId) { return false; });
  for (const CommittedDirectory* next : std::views::reverse(chain)) {
    path.insert(path.end(), next->path.begin(), next->path.end());
  }
  return path;
}

InodeId SplitDetector::FindDirectory(Side& side, const CommittedDirectory& directory) {
  const auto is_found = [&](InodeId id) {
    if (!side.found_directories.contains(id) && CountNames(side.tree.Read<Inode>(id)) > 0) {
      side.found_directories[id] = id;
    }
    return side.found_directories.contains(id);
  };
  InodeId id = kRootInode;
  const std::vector<const CommittedDirectory*> chain = ListChain(directory, is_found);
  for (const CommittedDirectory* next : std::views::reverse(chain)) {
    const auto [found, is_new] = side.found_directories.try_emplace(next->inode);
    for (auto name = next->path.begin(); is_new && id && name != next->path.end(); ++name) {
      const std::optional<Inode> child = side.tree.LookUpChild(id, *name);
      id = child ? child->id() : InodeId();
    }
    if (is_new) found->second = id;
    id = found->second;
  }
  return id;
}

bool SplitDetector::HasSameInode(const Side& side, InodeId id) const {
  return HaveSameContent(composite_.tree, composite_.tree.Read<Inode>(id), side.tree, side.tree.Read<Inode>(id));
}

bool SplitDetector::HasSameName(Side& side, const CommittedDirectory& directory, const std::string& name) {
  return name == kMovedDirectoryName ||
         HaveSameContent(composite_.tree, composite_.tree.LookUpChild(FindDirectory(composite_, directory), name),
                         side.tree, side.tree.LookUpChild(FindDirectory(side, directory), name));
}

bool SplitDetector::AddsAnyChange(absl::FunctionRef<bool(InodeId)> may_differ) {
  const auto adds_inode = [&](InodeId id) { return may_differ(id) && !HasSameInode(base_, id); };
  const auto adds_name = [&](const CommittedDirectory& directory) {
    if (directory.names.empty()) return false;
    const InodeId id = FindDirectory(composite_, directory);
    if (id == FindDirectory(base_, directory) && !may_differ(id)) return false;
    return !std::ranges::all_of(directory.names,
                                [&](const std::string& name) { return HasSameName(base_, directory, name); });
  };
  return std::ranges::any_of(row_.inodes, adds_inode) || std::ranges::any_of(row_.directories, adds_name);
}

Status SplitDetector::CheckHasAllChanges() {
  std::set<std::string> paths;
  for (const CommittedDirectory& directory : row_.directories) {
    for (const std::string& name : directory.names) {
      if (paths.size() >= kMaxNamedPaths || HasSameName(source_, directory, name)) continue;
      Path path = GetLoggedPath(directory);
      path.push_back(name);
      paths.insert(FormatPath(path));
    }
  }
  for (const InodeId id : row_.inodes) {
    if (paths.size() >= kMaxNamedPaths || HasSameInode(source_, id)) continue;
    const SnapshotTree& tree = CountNames(source_.tree.Read<Inode>(id)) > 0 ? source_.tree : base_.tree;
    paths.insert(BuildPath(tree.history, tree.snapshot, id));
  }
  if (paths.empty()) return {};
  return MakeError(ErrorCode::kNotPermitted,
                   "the release would have only a part of transaction {}, which has also changed {:?}{}; pass --only "
                   "for those paths too",
                   row_.transaction, fmt::join(paths, ", "), paths.size() < kMaxNamedPaths ? "" : " and possibly more");
}

Status SplitDetector::CheckAncestors(const std::map<InodeId, ChangedAncestor>& ancestors) {
  if (row_.lacks_ancestors) {
    return MakeError(
        ErrorCode::kNotPermitted,
        "transaction {} has changed directories with too many ancestors, so --only could split it; publish "
        "the whole volume",
        row_.transaction);
  }
  for (const auto& [id, ancestor] : ancestors) {
    const auto found = directories_.find(id);
    if (found == directories_.end() || !found->second->names.contains(kMovedDirectoryName)) continue;
    return MakeError(ErrorCode::kNotPermitted,
                     "the release would have only a part of transaction {}, which has moved a directory above the "
                     "paths to {:?}; pass --only for its old and its new path",
                     row_.transaction, FormatPath(GetLoggedPath(*found->second)));
  }
  // A row from before feature version 6 does not list the ancestors of its directories.
  const bool has_ancestors = std::ranges::all_of(
      row_.directories, [](const CommittedDirectory& directory) { return static_cast<bool>(directory.origin); });
  for (const auto& [id, ancestor] : ancestors) {
    if (ancestor.is_added ||
        (has_ancestors && !directories_.contains(id) && std::ranges::count(row_.inodes, id) == 0)) {
      continue;
    }
    return MakeError(
        ErrorCode::kNotPermitted,
        "the release could have only a part of transaction {}, because the directory {:?} has been removed "
        "or replaced; pass --only for all of it",
        row_.transaction, FormatPath(ancestor.path));
  }
  return {};
}

}  // namespace rowan::volume
