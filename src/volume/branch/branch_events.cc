#include "volume/branch/branch_events.h"

#include <algorithm>
#include <set>

#include "volume/branch/branch_changes.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/link_names.h"

namespace rowan::volume {
namespace {

// Of one directory that both sides have changed. It is part of the state machine's definition.
constexpr size_t kMaxComparedNameCount = 4096;

// Compares names of a branch's base with the live ones. All inode numbers are untagged.
class NameComparer {
 public:
  NameComparer(LiveVolume& volume, BranchTag tag)
      : volume_(volume), tag_(tag), branch_(volume.header.map.branches.branches.at(tag)) {}

  // Requires `change.base`.
  bool AreNamesUnchanged(const InodeChange& change) {
    if (change.own->IsDirectory()) return IsPathUnchanged(change.id) && AreRemovedNamesUnchanged(change);
    return std::ranges::all_of(ListLinkNames(volume_, *change.base, branch_.base), [&](const LinkName& link) {
      return IsEntryUnchanged(link.parent, ComputeCookie(link.parent, link.name)) && IsPathUnchanged(link.parent);
    });
  }
  size_t work_count() const { return work_count_; }

 private:
  bool IsEntryUnchanged(InodeId directory, uint64_t cookie) {
    ++work_count_;
    return EntryChange::AreEqual(volume_.map.FindInBase<Entry>(branch_, directory, cookie),
                                 volume_.map.Find<Entry>(Version(), directory, cookie));
  }

  // Events get the live path of the branch's root, so the names above it do not count.
  bool IsPathUnchanged(InodeId directory) {
    while (directory != branch_.root && directory != kRootInode) {
      const Inode* base = volume_.map.FindInBase<Inode>(branch_, directory);
      if (base == nullptr) return false;
      directory = base->parent;
      if (!IsEntryUnchanged(directory, ComputeCookie(directory, base->name))) return false;
    }
    return true;
  }

  // The validation has compared the names that the branch has changed, but not those that it has changed back.
  bool AreRemovedNamesUnchanged(const InodeChange& change) {
    const Inode& live = change.LoadLive().value;
    if (!IsLinked(&live)) return false;
    if (live.attributes.content_version == change.base->attributes.content_version) return true;
    const std::vector<uint64_t> cookies = ListRemovedNames(volume_, tag_, change.id, kMaxComparedNameCount + 1);
    return cookies.size() <= kMaxComparedNameCount &&
           std::ranges::all_of(cookies, [&](uint64_t cookie) { return IsEntryUnchanged(change.id, cookie); });
  }

  LiveVolume& volume_;
  const BranchTag tag_;
  const Branch& branch_;
  size_t work_count_ = 0;
};

}  // namespace

size_t CheckBranchEvents(const OperationContext& context, CommitProgress& commit, const RecordKey& key) {
  if (context.feature_version < kFeatureVersion6 || key.kind != RecordKind::kInode) return 0;
  LiveVolume& volume = context.volume;
  const InodeChange change(volume.map, volume.header.map.branches.branches.at(commit.tag), key.inode);
  if (change.base == nullptr) return 0;
  commit.has_hard_links |= !change.base->IsDirectory() && change.base->attributes.link_count > 1;
  if (!IsRecordingChanges(volume) || commit.has_obsolete_events) return 0;
  NameComparer comparer(volume, commit.tag);
  commit.has_obsolete_events = !comparer.AreNamesUnchanged(change);
  return comparer.work_count();
}

std::string TranslateBranchPath(LiveVolume& volume, BranchTag tag, std::string path) {
  if (!path.starts_with('/')) return path;
  VolumeMap& map = volume.map;
  const Branch& branch = volume.header.map.branches.branches.at(tag);
  // The last directory of `path` that is certainly the base's, and the offset of what follows it.
  InodeId directory = kRootInode;
  size_t offset = 0;
  while (offset < path.size()) {
    const size_t end = std::min(path.find('/', offset + 1), path.size());
    const std::string_view name = std::string_view(path).substr(offset + 1, end - offset - 1);
    const Cached<Entry>& entry = map.Load<Entry>(AddBranchTag(tag, directory), ComputeCookie(directory, name));
    // A name that the branch has written, even back to its base value, may have led to another directory in `path`.
    const bool is_inherited = entry.exists() && entry.stamp == kInheritedStamp && entry->name == name;
    const InodeId child = is_inherited ? RemoveBranchTag(entry->inode) : InodeId();
    const Inode* inode = child ? map.FindInBase<Inode>(branch, child) : nullptr;
    if (inode == nullptr || !inode->IsDirectory()) break;
    directory = child;
    offset = end;
  }
  std::string live_path = path.substr(offset);
  for (std::set<InodeId> descendants; directory != kRootInode;) {
    const InodeChange change(map, branch, AddBranchTag(tag, directory));
    const Inode& live = change.LoadLive().value;
    // The branch's own moves and removals have their own records.
    const bool has_base_name = change.base != nullptr && (change.IsRemoved() || change.IsMoved() || !IsLinked(&live));
    const Inode& named = has_base_name ? *change.base : live;
    if (named.name.empty() || !descendants.insert(directory).second) return path;
    live_path.insert(0, "/" + named.name);
    directory = named.parent;
  }
  return live_path;
}

}  // namespace rowan::volume
