// Converts between the inodes of one live volume and the kernel's node ids, which are also st_ino.
//
// A node id is the volume's index in its mount, followed by kInodeBitCount bits of the inode. The only volume of a
// mount has index 0, and its mounted directory exchanges ids with the volume's root, because the kernel's root is
// node 1. An alias has the top bit. If it also has the next one, the high bits of its inode field are a sequence
// number.
//
// A node in a transaction's view has the view's slot (view_table.h) in place of the index, and then kViewBit and the
// inode without its tag. Its aliases have no sequence number.
#pragma once

#include <cstdint>

#include "rpc/schema/file_types.h"
#include "rpc/schema/transaction.h"

namespace rowan {

class ViewTable;

class NodeMap {
 public:
  static constexpr int kInodeBitCount = 44;
  // Leaves the ids whose highest bit is NodeIdTable::kLongIdBit to snapshots.
  static constexpr uint32_t kVolumeIndexLimit = uint32_t{1} << (62 - kInodeBitCount);

  explicit NodeMap(uint32_t volume_index, InodeId mounted_directory = kRootInode, ViewTable* views = nullptr)
      : prefix_(uint64_t{volume_index} << kInodeBitCount), mounted_directory_(mounted_directory), views_(views) {}

  static bool IsViewNode(uint64_t node) { return (node & (kSequenceBit | kViewBit)) == kViewBit; }
  static uint32_t GetViewSlot(uint64_t node) { return GetVolumeIndex(node); }
  static uint64_t GetViewNode(uint32_t slot, InodeId inode) {
    return uint64_t{slot} << kInodeBitCount | kViewBit | RemoveBranchTag(inode).value();
  }
  // `node` must not be in a view.
  static uint32_t GetVolumeIndex(uint64_t node) { return (node >> kInodeBitCount) % kVolumeIndexLimit; }
  uint64_t GetNode(InodeId inode) const {
    return GetBranchTag(inode) ? GetNodeInView(inode) : prefix_ | ExchangeRoots(inode).value();
  }
  // False if the id of `inode` leaves no bits for the sequence number of an alias.
  bool HasAliasSequence(InodeId inode) const { return (GetNode(inode) & kSequenceMask) == 0; }
  // A further node id of `inode`: see MovedDirectories. Only the low kSequenceBitCount bits of `sequence` count.
  uint64_t GetAliasNode(InodeId inode, uint64_t sequence) const {
    const uint64_t sequence_bits = kSequenceBit | ((sequence << kSequenceShift) & kSequenceMask);
    return kAliasBit | (HasAliasSequence(inode) ? sequence_bits : 0) | GetNode(inode);
  }
  // The ViewTable must have the view of a `node` that is in one.
  InodeId GetInode(uint64_t node) const {
    if (IsViewNode(node)) return GetInodeInView(node);
    constexpr uint64_t kFlags = kAliasBit | kSequenceBit;
    const uint64_t alias_bits = (node & kFlags) == kFlags ? kFlags | kSequenceMask : kAliasBit;
    return ExchangeRoots(InodeId((node & ~alias_bits) ^ prefix_));
  }

 private:
  static constexpr uint64_t kAliasBit = uint64_t{1} << 63;
  static constexpr uint64_t kSequenceBit = uint64_t{1} << 62;
  static constexpr uint64_t kViewBit = uint64_t{1} << (kInodeBitCount - 1);
  static constexpr int kSequenceBitCount = 10;
  static constexpr int kSequenceShift = kInodeBitCount - kSequenceBitCount;
  static constexpr uint64_t kSequenceMask = ((uint64_t{1} << kSequenceBitCount) - 1) << kSequenceShift;

  uint64_t GetNodeInView(InodeId inode) const;
  InodeId GetInodeInView(uint64_t node) const;
  InodeId ExchangeRoots(InodeId inode) const {
    return inode == mounted_directory_ ? kRootInode : inode == kRootInode ? mounted_directory_ : inode;
  }

  uint64_t prefix_;
  InodeId mounted_directory_;
  ViewTable* views_;
};

}  // namespace rowan
