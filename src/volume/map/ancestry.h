// Walks from a directory towards the root. Inode::parent is exact for a directory, and null at the top of a detached
// tree. Above the root of a branch, a walk continues in the live volume.
#pragma once

#include <absl/functional/function_ref.h>

#include "volume/map/volume_map.h"

namespace rowan::volume {

// The record in `snapshot`, or the live one that clients see for Version(). Null if it is absent or being reclaimed.
const Inode* FindVisibleInode(VolumeMap& map, Version snapshot, InodeId inode);

// Returns the first of `directory` and its ancestors for which `predicate` is true, or InodeId().
InodeId FindAncestor(VolumeMap& map, Version snapshot, InodeId directory, absl::FunctionRef<bool(InodeId)> predicate);

inline bool IsAtOrBelow(VolumeMap& map, Version snapshot, InodeId directory, InodeId ancestor) {
  return FindAncestor(map, snapshot, directory, [&](InodeId id) { return id == ancestor; }) != InodeId();
}

}  // namespace rowan::volume
