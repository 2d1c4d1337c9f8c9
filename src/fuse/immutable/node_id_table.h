// Assigns the node ids, and so the inode numbers, of an ImmutableFileSystem (journal/32-bit-programs.md).
//
// An id fits into 32 bits, because a 32-bit program without large file support gets EOVERFLOW otherwise. It is never
// assigned twice, even after the kernel has forgotten its node, because programs take equal numbers for hard links.
// Once the table is full, new nodes get 63-bit ids, which need no memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace rowan {

class NodeIdTable {
 public:
  // Set in exactly the ids that are assigned once the table is full.
  static constexpr uint64_t kLongIdBit = uint64_t{1} << 62;

  // The default capacity takes 72 MiB once it is reached.
  explicit NodeIdTable(size_t capacity = 7'000'000) : capacity_(capacity) {}

  // Always the same id for one `key_hash`, and never 0 or the root's id 1.
  uint64_t AssignId(uint64_t key_hash);
  // Takes over an id that the mount's previous process has assigned. Call it before AssignId.
  void InheritId(uint64_t key_hash, uint64_t id);

 private:
  size_t capacity_;
  // The high half of the key's hash, by id. An id is the low half, or the next unassigned number.
  absl::flat_hash_map<uint32_t, uint32_t> high_halves_;
  // The inherited ids that are not the low half, by key hash. Probing would not find them again.
  absl::flat_hash_map<uint64_t, uint64_t> displaced_ids_;
};

}  // namespace rowan
