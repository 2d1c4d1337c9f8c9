// Converts between the inodes of one live volume and the kernel's node ids, which are also st_ino.
//
// A node id is the volume's index in its mount, followed by kInodeBitCount bits of the inode. The only volume of a
// mount has index 0, and its mounted directory exchanges ids with the volume's root, because the kernel's root is
// node 1.
#pragma once

#include <cstdint>

#include "rpc/schema/file_types.h"

namespace rowan {

class NodeMap {
 public:
  static constexpr int kInodeBitCount = 44;
  // Leaves the ids with NodeIdTable::kLongIdBit to snapshots.
  static constexpr uint32_t kVolumeIndexLimit = uint32_t{1} << (62 - kInodeBitCount);

  explicit NodeMap(uint32_t volume_index, InodeId mounted_directory = kRootInode)
      : prefix_(uint64_t{volume_index} << kInodeBitCount), mounted_directory_(mounted_directory) {}

  static uint32_t GetVolumeIndex(uint64_t node) { return (node & ~kAliasBit) >> kInodeBitCount; }
  uint64_t GetNode(InodeId inode) const { return prefix_ | ExchangeRoots(inode).value(); }
  // A second node id of `inode`: see MovedDirectories.
  uint64_t GetAliasNode(InodeId inode) const { return kAliasBit | GetNode(inode); }
  InodeId GetInode(uint64_t node) const { return ExchangeRoots(InodeId((node & ~kAliasBit) ^ prefix_)); }

 private:
  static constexpr uint64_t kAliasBit = uint64_t{1} << 63;

  InodeId ExchangeRoots(InodeId inode) const {
    return inode == mounted_directory_ ? kRootInode : inode == kRootInode ? mounted_directory_ : inode;
  }

  uint64_t prefix_;
  InodeId mounted_directory_;
};

}  // namespace rowan
