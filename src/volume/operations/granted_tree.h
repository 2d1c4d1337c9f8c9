// Which inodes a path grant covers (journal/path-grants.md). Whatever cannot be proven to be inside is outside.
//
// A directory is inside if the grant's root is among its ancestors, and a file if one of its recorded names is in such
// a directory (link_names.h). An inode of a snapshot or branch must have been inside there, and neither it nor one of
// those ancestors may be linked outside now. A snapshot or branch from before the grant has nothing inside.
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

// It caches what it has found, so it must not outlive a change of the volume.
class GrantedTree {
 public:
  // `snapshot` is one of the volume's history, or Version() for the live volume and its branches.
  // `min_version` is Grant::tree_min_version.
  GrantedTree(LiveVolume& volume, InodeId root, Version snapshot = {}, Version min_version = {})
      : volume_(volume), root_(root), snapshot_(snapshot), min_version_(min_version) {}

  InodeId root() const { return root_; }
  Version snapshot() const { return snapshot_; }
  // Whether the content of the snapshot `version` may be older than the grant.
  bool PrecedesGrant(Version version) const;
  // A transaction begins under a new version, so one whose `base` is the grant's version is earlier too.
  bool BeganBeforeGrant(Version base) const { return base <= min_version_; }
  LiveVolume& volume() const { return volume_; }

  bool Contains(InodeId inode);
  // The error is that of a missing inode, so that it does not reveal which inodes exist.
  Status CheckContains(InodeId inode) { return Contains(inode) ? Status() : MakeStaleInodeError(inode); }
  // Whether the live inode with the number of `inode` has a name, and is outside.
  bool IsLinkedOutside(InodeId inode);
  // The same, but false for a file that may have an unrecorded name inside.
  bool IsKnownToBeOutside(InodeId inode);

 private:
  Version GetLiveSnapshot() const { return volume_.header.backup.visible_snapshot; }
  bool ContainsLiveInode(InodeId inode);
  bool ContainsLiveDirectory(InodeId directory);
  // For a snapshot or branch, whose root of the tree or of the transaction is `top`.
  bool ContainsPastDirectory(Version snapshot, InodeId directory, InodeId top);

  LiveVolume& volume_;
  const InodeId root_;
  const Version snapshot_;
  const Version min_version_;
  InodeId last_contained_directory_;  // Of the live volume.
};

}  // namespace rowan::volume
