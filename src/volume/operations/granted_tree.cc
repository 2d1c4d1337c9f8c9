#include "volume/operations/granted_tree.h"

#include <algorithm>

#include "volume/map/ancestry.h"
#include "volume/operations/link_names.h"

namespace rowan::volume {
namespace {

// These bound the work of one check. No path within PATH_MAX is deeper.
constexpr size_t kMaxTreeDepth = 2048;
constexpr size_t kMaxMovedAncestorCount = 16;

// Whether `predicate` is true for `id` if that is a directory, or else for a directory in which it has a name.
bool HasDirectory(VolumeMap& map, Version snapshot, InodeId id, absl::FunctionRef<bool(InodeId)> predicate) {
  const Inode* inode = FindVisibleInode(map, snapshot, id);
  if (inode == nullptr) return false;
  if (inode->IsDirectory()) return predicate(id);
  // Without RecordLastLink, as before feature version 5, an earlier name may have been the last.
  if (!IsLinked(inode)) return inode->earlier_links.empty() && predicate(inode->parent);
  const auto is_matching_link = [&](InodeId parent, const std::string& name) {
    const Entry* entry =
        map.Find<Entry>(snapshot ? snapshot : map.GetHidingSnapshot(parent), parent, ComputeCookie(parent, name));
    return entry != nullptr && entry->inode == id && predicate(parent);
  };
  return is_matching_link(inode->parent, inode->name) ||
         std::ranges::any_of(inode->earlier_links,
                             [&](const LinkName& link) { return is_matching_link(link.parent, link.name); });
}

}  // namespace

bool GrantedTree::PrecedesGrant(Version version) const {
  // A mirror's passed snapshot has old content under a new version.
  return version < min_version_ || (min_version_ && volume_.header.backup.passed_snapshots.contains(version));
}

bool GrantedTree::Contains(InodeId inode) {
  const BranchTag tag = GetBranchTag(inode);
  if (!snapshot_ && !tag) return ContainsLiveInode(inode);
  if (snapshot_ && PrecedesGrant(snapshot_)) return false;
  InodeId top = root_;
  if (tag) {
    // A branch overlays the whole volume, whatever its directory is.
    const Branch* branch = snapshot_ || GetLiveSnapshot() ? nullptr : volume_.map.FindOpenBranch(tag);
    if (branch == nullptr || BeganBeforeGrant(branch->base) || !ContainsLiveInode(branch->root)) return false;
    top = AddBranchTag(tag, branch->root);
  }
  return HasDirectory(volume_.map, snapshot_, inode,
                      [&](InodeId directory) { return ContainsPastDirectory(snapshot_, directory, top); }) &&
         !IsLinkedOutside(inode);
}

bool GrantedTree::IsLinkedOutside(InodeId inode) {
  const InodeId id = RemoveBranchTag(inode);
  return IsLinked(FindVisibleInode(volume_.map, GetLiveSnapshot(), id)) && !ContainsLiveInode(id);
}

bool GrantedTree::IsKnownToBeOutside(InodeId inode) {
  if (!IsLinkedOutside(inode)) return false;
  const Inode& live = *FindVisibleInode(volume_.map, GetLiveSnapshot(), RemoveBranchTag(inode));
  const Version snapshot = GetLiveSnapshot() ? GetLiveSnapshot() : volume_.map.GetHidingSnapshot(live.id());
  return live.IsDirectory() || AreAllLinksRecorded(volume_, live, snapshot);
}

bool GrantedTree::ContainsLiveInode(InodeId inode) {
  return HasDirectory(volume_.map, GetLiveSnapshot(), inode,
                      [this](InodeId directory) { return ContainsLiveDirectory(directory); });
}

bool GrantedTree::ContainsLiveDirectory(InodeId directory) {
  size_t depth = 0;
  const auto is_known = [&](InodeId id) { return id && (id == root_ || id == last_contained_directory_); };
  const InodeId end = FindAncestor(volume_.map, GetLiveSnapshot(), directory,
                                   [&](InodeId id) { return is_known(id) || ++depth > kMaxTreeDepth; });
  if (!is_known(end)) return false;
  if (end == root_) last_contained_directory_ = directory;
  return true;
}

bool GrantedTree::ContainsPastDirectory(Version snapshot, InodeId directory, InodeId top) {
  size_t depth = 0;
  size_t moved_count = 0;
  const auto ends_walk = [&](InodeId id) {
    if (id == top || ++depth > kMaxTreeDepth) return true;
    // A directory that has kept its parent is outside only if that is, which the next step checks.
    const Inode* live = FindVisibleInode(volume_.map, GetLiveSnapshot(), RemoveBranchTag(id));
    if (!IsLinked(live) || live->parent == RemoveBranchTag(FindVisibleInode(volume_.map, snapshot, id)->parent)) {
      return false;
    }
    return ++moved_count > kMaxMovedAncestorCount || IsLinkedOutside(id);
  };
  return FindAncestor(volume_.map, snapshot, directory, ends_walk) == top;
}

}  // namespace rowan::volume
