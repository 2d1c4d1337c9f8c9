// The node ids of release and snapshot mounts. A file handle has only the node id and the generation, and the kernel
// tells the mount only the former. So an id contains the number that the mount looks for (journal/file-handles.md).
#pragma once

#include <cstdint>

namespace rowan {

struct StableNodeId {
  static constexpr int kNumberBitCount = 34;
  // Tags from 1 to below this one are those of nodes that no volume stores.
  static constexpr uint64_t kMinHashTag = 16;
  static constexpr uint64_t kTagLimit = uint64_t{1} << (64 - kNumberBitCount);

  static StableNodeId Decode(uint64_t id) { return {id >> kNumberBitCount, TruncateNumber(id)}; }
  static uint64_t MakeHashTag(uint64_t hash) { return kMinHashTag + hash % (kTagLimit - kMinHashTag); }
  static uint64_t TruncateNumber(uint64_t number) { return number % (uint64_t{1} << kNumberBitCount); }

  uint64_t Encode() const { return tag << kNumberBitCount | TruncateNumber(number); }
  bool is_virtual() const { return tag < kMinHashTag; }

  uint64_t tag = 0;
  uint64_t number = 0;  // The inode, or the release of a virtual node.
};

}  // namespace rowan
