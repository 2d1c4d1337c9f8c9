#include "volume/map/cache_budget.h"

#include "unit/volume/test_shard.h"
#include "volume/map/record_cache.h"

namespace rowan {
namespace {

// Returns the size that a cache of `size_bytes` reaches by many insertions.
size_t GrowCache(CacheBudget::Account& account, size_t size_bytes) {
  for (int count = 0; count < 2000; ++count) {
    size_bytes += 64 * kKiB;
    size_bytes = std::min(size_bytes, account.UpdateSize(size_bytes));
  }
  return size_bytes;
}

TEST(CacheBudgetTest, CacheUsesWhatOthersLeaveAndReturnsIt) {
  const auto budget = std::make_shared<CacheBudget>(64 * kMiB);
  CacheBudget::Account first(budget);
  std::optional<CacheBudget::Account> second(budget);
  EXPECT_EQ(GrowCache(first, 0), 64 * kMiB);
  EXPECT_EQ(GrowCache(*second, 0), 32 * kMiB);
  EXPECT_GT(first.UpdateSize(64 * kMiB), 63 * kMiB);
  EXPECT_EQ(GrowCache(first, 64 * kMiB), 32 * kMiB);
  second.reset();
  EXPECT_EQ(GrowCache(first, 32 * kMiB), 64 * kMiB);
}

TEST(CacheBudgetTest, ShardKeepsRecordsUpToTheSharedCapacity) {
  const auto count_repeated_reads = [](size_t capacity_bytes) {
    TestShard shard({.cache_budget = std::make_shared<CacheBudget>(capacity_bytes)});
    std::vector<InodeId> files;
    while (files.size() < 1000) files.push_back(shard.Create(std::to_string(files.size())));
    shard.Reopen();
    for (int pass = 0; pass < 2; ++pass) {
      shard.disk.read_count = 0;
      for (const InodeId file : files) shard.GetAttributes(file);
    }
    return shard.disk.read_count;
  };
  EXPECT_EQ(count_repeated_reads(4 * kMiB), 0);
  EXPECT_EQ(count_repeated_reads(16 * kKiB), 1000);
}

TEST(RecordCacheTest, BulkWorkIsWrittenAndDisplacesNothing) {
  TestShard shard;
  WriteBehindStore store(shard.disk);
  volume::RecordCache cache(store, {.cache_bytes = 64 * kKiB});
  const auto make_key = [](uint64_t index) { return volume::Key(volume::Table::kStagingBalances, VolumeId(index)); };
  for (uint64_t index = 0; index < 100; ++index) cache.Load<uint64_t>(make_key(index));
  for (uint64_t index = 100; index < 10'000; index += 10) {
    const uint64_t insertion_count = cache.insertion_count();
    for (uint64_t offset = 0; offset < 10; ++offset) {
      volume::Cached<uint64_t>& entry = cache.Load<uint64_t>(make_key(index + offset));
      entry.stamp = Version(1);
      entry.value = index + offset;
      cache.MarkDirty(entry);
      cache.Trim();
    }
    cache.EvictInsertedSince(insertion_count);
  }
  for (uint64_t index = 0; index < 10'000; ++index) {
    EXPECT_EQ(cache.Peek<uint64_t>(make_key(index)) != nullptr, index < 100);
  }
  EXPECT_EQ(cache.Load<uint64_t>(make_key(5000)).value, 5000);
}

}  // namespace
}  // namespace rowan
