#include "volume/map/ancestry.h"

#include <bit>

namespace rowan::volume {

const Inode* FindVisibleInode(VolumeMap& map, Version snapshot, InodeId inode) {
  const Inode* record = map.Find<Inode>(snapshot ? snapshot : map.GetHidingSnapshot(inode), inode);
  return record != nullptr && !record->is_freed ? record : nullptr;
}

InodeId FindAncestor(VolumeMap& map, Version snapshot, InodeId directory, absl::FunctionRef<bool(InodeId)> predicate) {
  // Brent's cycle detection, for a damaged map.
  InodeId checkpoint;
  for (uint64_t step_count = 1; directory && directory != checkpoint; ++step_count) {
    const Inode* record = FindVisibleInode(map, snapshot, directory);
    if (record == nullptr) break;
    const InodeId parent = record->parent;
    if (predicate(directory)) return directory;
    if (parent == directory) break;
    if (std::has_single_bit(step_count)) checkpoint = directory;
    directory = parent;
  }
  return {};
}

}  // namespace rowan::volume
