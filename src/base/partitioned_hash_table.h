// A hash table for an event loop whose size grows with the data or the number of clients.
//
// One table rehashes all of its entries in the insertion that doubles it, which takes seconds for some millions and
// would cause an election. Here an insertion rehashes at most one partition.
#pragma once

#include <cstddef>
#include <limits>
#include <vector>

namespace rowan {

// `Table` is an absl::flat_hash_set or absl::flat_hash_map.
template <typename Table>
class PartitionedHashTable {
 public:
  // The only table that may contain `key`.
  Table& GetPartition(const auto& key) { return partitions_[GetPartitionIndex(key)]; }
  const Table& GetPartition(const auto& key) const { return partitions_[GetPartitionIndex(key)]; }

 private:
  static constexpr int kPartitionBitCount = 10;

  // A table uses the low bits of the hash.
  static size_t GetPartitionIndex(const auto& key) {
    return typename Table::hasher()(key) >> (std::numeric_limits<size_t>::digits - kPartitionBitCount);
  }

  std::vector<Table> partitions_{size_t{1} << kPartitionBitCount};
};

}  // namespace rowan
