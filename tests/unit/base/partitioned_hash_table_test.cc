#include "base/partitioned_hash_table.h"

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace rowan {
namespace {

size_t hash_count = 0;

struct CountingHash {
  size_t operator()(size_t key) const {
    ++hash_count;
    return absl::Hash<size_t>()(key);
  }
};

TEST(PartitionedHashTableTest, InsertionRehashesASmallShareOfTheEntries) {
  constexpr size_t kKeyCount = 500'000;
  PartitionedHashTable<absl::flat_hash_set<size_t, CountingHash>> table;
  size_t max_hash_count = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    hash_count = 0;
    table.GetPartition(key).insert(key);
    max_hash_count = std::max(max_hash_count, hash_count);
  }
  EXPECT_LT(max_hash_count, kKeyCount / 200);
  for (size_t key = 0; key < 2 * kKeyCount; ++key) {
    ASSERT_EQ(std::as_const(table).GetPartition(key).contains(key), key < kKeyCount);
  }
}

}  // namespace
}  // namespace rowan
