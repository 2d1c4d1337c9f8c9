#include "client/release/disk_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr uint64_t kFileBytes = 300'001;

ContentKey MakeKey(uint64_t index) { return {VolumeId(1), InodeId(index / 2), Version(index % 2)}; }

Buffer MakeContent(uint64_t index) {
  Buffer content = Buffer::Allocate(kFileBytes);
  std::minstd_rand random(index + 1);
  for (char& byte : content.mutable_span()) byte = static_cast<char>(random());
  return content;
}

class DiskCacheTest : public testing::Test {
 protected:
  void Open(uint64_t capacity_bytes = 32 * kMiB, ClusterId cluster_id = ClusterId(1)) {
    cache_.reset();
    cache_ = simulator_.Run(DiskCache::Open(host_.runtime(), {cluster_id, capacity_bytes}));
  }

  void InsertFiles(uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      cache_->Insert(MakeKey(index), 0, MakeContent(index));
      ASSERT_TRUE(simulator_.RunUntilComplete(cache_->Flush()));
    }
  }

  // Also checks the bytes of a hit.
  bool IsCached(uint64_t index, ByteRange range = {0, kFileBytes}) {
    const std::optional<BufferList> data = simulator_.Run(cache_->Read(MakeKey(index), range));
    EXPECT_TRUE(!data || data->Flatten() == MakeContent(index).Slice(range.offset, range.length)) << index;
    return data.has_value();
  }

  uint64_t CountCachedFiles(uint64_t end_index) {
    uint64_t count = 0;
    for (uint64_t index = 0; index < end_index; ++index) count += IsCached(index);
    return count;
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("host");
  std::unique_ptr<DiskCache> cache_;
};

TEST_F(DiskCacheTest, JoinsOverlappingEntriesAndMissesAtAGap) {
  Open();
  const Buffer content = MakeContent(0);
  for (const auto [offset, length] : {ByteRange{0, 100'000}, {4096, 4096}, {90'000, 50'000}, {200'000, 100'001}}) {
    cache_->Insert(MakeKey(0), offset, content.Slice(offset, length));
  }
  ASSERT_TRUE(simulator_.RunUntilComplete(cache_->Flush()));
  EXPECT_TRUE(IsCached(0, {9000, 131'000}));
  EXPECT_TRUE(IsCached(0, {300'000, 1}));
  EXPECT_FALSE(IsCached(0, {139'000, 1001}));
  EXPECT_FALSE(IsCached(1, {0, 1}));
}

TEST_F(DiskCacheTest, SerialInsertionsAreReadableBeforeTheirCommonWrite) {
  Open();
  for (uint64_t index = 0; index < 3; ++index) {
    cache_->Insert(MakeKey(index), 0, MakeContent(index));
    EXPECT_EQ(CountCachedFiles(3), index + 1);
    simulator_.RunFor(50ms);
  }
  EXPECT_TRUE(simulator_.Run(host_.runtime().disk().ListDirectory("cache"))->empty());
  simulator_.RunFor(1s);
  Open();
  EXPECT_EQ(CountCachedFiles(3), 3);
}

TEST_F(DiskCacheTest, StalledDiskIsBypassedUntilItRecovers) {
  Open();
  InsertFiles(0, 10);
  host_.SetDiskLatency(3600s);
  const TimePoint start_time = host_.runtime().Now();
  EXPECT_EQ(CountCachedFiles(10), 0);
  EXPECT_LT(host_.runtime().Now() - start_time, 3s);
  host_.SetDiskLatency(1ms);
  simulator_.RunFor(3600s);
  EXPECT_EQ(CountCachedFiles(10), 10);
}

TEST_F(DiskCacheTest, SurvivesReopeningButNotAnotherCluster) {
  Open();
  InsertFiles(0, 10);
  Open();
  EXPECT_EQ(CountCachedFiles(10), 10);
  Open(32 * kMiB, ClusterId(2));
  EXPECT_EQ(CountCachedFiles(10), 0);
}

TEST_F(DiskCacheTest, EvictsOldEntriesUnlessTheyAreRead) {
  Open(16 * kMiB);
  for (uint64_t index = 0; index < 200; ++index) {
    InsertFiles(index, index + 1);
    ASSERT_TRUE(IsCached(0)) << index;
  }
  EXPECT_FALSE(IsCached(1));
  EXPECT_TRUE(IsCached(199));
  EXPECT_LE(CountCachedFiles(200) * kFileBytes, 16 * kMiB);
  Open(0);
  InsertFiles(0, 1);
  EXPECT_TRUE(simulator_.Run(host_.runtime().disk().ListDirectory("cache"))->empty());
}

TEST_F(DiskCacheTest, TornAndCorruptEntriesAreMissesThatAnInsertionReplaces) {
  for (int round = 0; round < 10; ++round) {
    Open();
    InsertFiles(0, 6);
    cache_.reset();
    if (round % 2 == 0) host_.CutPower();
    for (int count = 0; count < 40; ++count) host_.CorruptDisk("cache");
    Open();
    EXPECT_LT(CountCachedFiles(6), 6);
    InsertFiles(0, 6);
    EXPECT_EQ(CountCachedFiles(6), 6);
    Open(0);
  }
}

}  // namespace
}  // namespace rowan
