// Compares a branch's records with those of its base, for the validation and the merge of a commit.
#pragma once

#include "rpc/schema/lock_list.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

// A name in the base and in the branch. Either may be absent.
struct EntryChange {
  // `key` is tagged.
  EntryChange(VolumeMap& map, const Branch& branch, const RecordKey& key)
      : base(map.FindInBase<Entry>(branch, RemoveBranchTag(key.inode), key.index)) {
    if (const Entry* entry = map.Find<Entry>(Version(), key.inode, key.index)) {
      own = {entry->name, RemoveBranchTag(entry->inode)};
    }
  }

  static bool AreEqual(const Entry* left, const Entry* right) {
    return left == nullptr || right == nullptr ? left == right
                                               : left->inode == right->inode && left->name == right->name;
  }
  bool IsChanged() const { return !AreEqual(own ? &*own : nullptr, base); }

  const Entry* base;
  std::optional<Entry> own;  // Untagged.
};

// An inode in the base, in the branch and in the live volume.
struct InodeChange {
  // `tagged_id` is of `branch`.
  InodeChange(VolumeMap& volume_map, const Branch& branch, InodeId tagged_id)
      : map(volume_map),
        base_snapshot(branch.base),
        id(RemoveBranchTag(tagged_id)),
        own(map.Load<Inode>(tagged_id)),
        base(map.FindInBase<Inode>(branch, id)) {}

  // False for an inode that the branch has both created and removed.
  bool IsChanged() const {
    return base == nullptr ? IsLinked(&own.value) : own->attributes.content_version != base->attributes.content_version;
  }
  bool IsRemoved() const { return !IsLinked(&own.value); }
  Cached<Inode>& LoadLive() const { return map.Load<Inode>(id); }
  // The parent that a directory has after the merge. The result is the same before, during and after it.
  InodeId GetMergedParent() const {
    const bool has_own_parent = own.exists() && (base == nullptr || (!IsRemoved() && IsMoved()));
    return has_own_parent ? RemoveBranchTag(own->parent) : LoadLive()->parent;
  }

  // The rest requires `base`.
  bool HasOwnData() const {
    return !IsRemoved() && (own->map_version != base->map_version || own->attributes.size != base->attributes.size);
  }
  // Whether the change conflicts with `lock` on the live file. As outside a transaction, a cache lock prevents only a
  // change of the data.
  bool ConflictsWith(const FileLock& lock) const { return !IsCacheLock(lock.type) || HasOwnData(); }
  bool IsMoved() const { return RemoveBranchTag(own->parent) != base->parent || own->name != base->name; }
  // The mode, the owner and the xattrs are one value, because an ACL includes the mode.
  bool HasOwnPermissions() const { return !HasBasePermissions(own.value); }
  bool HasBasePermissions(const Inode& inode) const {
    const Attributes& left = inode.attributes;
    const Attributes& right = base->attributes;
    if (left.mode != right.mode || left.user_id != right.user_id || left.group_id != right.group_id) return false;
    const Xattrs* xattrs = left.has_xattrs ? map.Find<Xattrs>(Version(), inode.id()) : nullptr;
    const Xattrs* base_xattrs = right.has_xattrs ? map.Find<Xattrs>(base_snapshot, id) : nullptr;
    return xattrs == nullptr || base_xattrs == nullptr ? xattrs == base_xattrs : xattrs->values == base_xattrs->values;
  }

  VolumeMap& map;
  const Version base_snapshot;
  const InodeId id;  // Untagged.
  Cached<Inode>& own;
  const Inode* const base;  // Null for an inode that the branch has created.
};

}  // namespace rowan::volume
