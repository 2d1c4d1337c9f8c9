#include <gtest/gtest.h>

#include "store_client/block_cache.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

TEST(BlockChecksumsTest, RoundTripsGatheredData) {
  const ObjectId object = MakeObjectId(1);
  for (const size_t size : {2, 4095, 4096, 4097, 20000}) {
    const Buffer data = MakeObjectData(object, size);
    BufferList pieces = data.Slice(0, size / 2);
    pieces.Append(data.Slice(size / 2, size - size / 2));
    const Buffer blocks = EncodeBlocks(object, pieces);
    EXPECT_EQ(VerifyBlocks(object, 0, blocks.view()), Status());
    EXPECT_TRUE(StripChecksums(blocks.view()) == data);
  }
}

TEST(BlockChecksumsTest, DetectsFlippedMisplacedAndTruncatedBlocks) {
  const ObjectId object = MakeObjectId(1);
  std::string blocks(EncodeBlocks(object, MakeObjectData(object, 5000)).view());
  EXPECT_EQ(VerifyBlocks(object, 1, blocks.substr(kEncodedBlockBytes)), Status());
  EXPECT_EQ(VerifyBlocks(object, 0, blocks.substr(kEncodedBlockBytes)).code, ErrorCode::kCorrupt);
  EXPECT_EQ(VerifyBlocks(MakeObjectId(2), 0, blocks).code, ErrorCode::kCorrupt);
  for (size_t index = 0; index < blocks.size(); ++index) {
    EXPECT_EQ(VerifyBlocks(object, 0, blocks.substr(0, index)).ok(), index == kEncodedBlockBytes);
    blocks[index] ^= 1;
    EXPECT_FALSE(VerifyBlocks(object, 0, blocks).ok());
    blocks[index] ^= 1;
  }
}

using RunState = BlockCache::RunState;

bool IsAdmitted(BlockCache& cache, const ObjectRange& range) {
  return cache.FindOrReserve(range, BlockCache::Admission::kIfRepeated).state == RunState::kReserved;
}

// Returns true on a hit.
bool AccessBlock(BlockCache& cache, uint64_t sequence) {
  const auto [state, run] = cache.FindOrReserve({MakeObjectId(sequence), 0, kChecksumBlockBytes});
  if (state == RunState::kReserved) cache.Complete(run, Buffer::AllocateZeroed(kChecksumBlockBytes));
  return state != RunState::kReserved;
}

TEST(BlockCacheTest, AScanDoesNotEvictWhatWasHit) {
  BlockCache cache(kMiB);
  for (uint64_t count = 0; count < 200; ++count) EXPECT_EQ(AccessBlock(cache, count % 100), count >= 100);
  for (uint64_t sequence = 1000; sequence < 3000; ++sequence) AccessBlock(cache, sequence);
  EXPECT_LE(cache.size_bytes(), kMiB);
  EXPECT_FALSE(AccessBlock(cache, 1000));
  for (uint64_t sequence = 0; sequence < 100; ++sequence) EXPECT_TRUE(AccessBlock(cache, sequence));
}

TEST(BlockCacheTest, AStreamTakesOnlyAQuarterOfTheCapacity) {
  BlockCache cache(8 * kMiB);
  const auto access_run = [&](uint64_t sequence) {
    const auto [state, run] = cache.FindOrReserve({MakeObjectId(sequence), 0, BlockCache::kMaxRunBytes});
    if (state == RunState::kReserved) cache.Complete(run, Buffer::AllocateZeroed(BlockCache::kMaxRunBytes));
    return state != RunState::kReserved;
  };
  for (uint64_t sequence = 0; sequence < 100; ++sequence) EXPECT_FALSE(access_run(sequence));
  EXPECT_LE(cache.size_bytes(), 2 * kMiB);
  EXPECT_TRUE(access_run(99));
  for (uint64_t sequence = 100; sequence < 200; ++sequence) EXPECT_FALSE(access_run(sequence));
  EXPECT_TRUE(access_run(99));
}

TEST(BlockCacheTest, AFullCacheAdmitsOnlyARepeatedMissOrARecentObject) {
  BlockCache cache(8 * kMiB);
  EXPECT_TRUE(IsAdmitted(cache, {MakeObjectId(5000), 0, kChecksumBlockBytes}));
  for (uint64_t sequence = 0; sequence < 3000; ++sequence) AccessBlock(cache, sequence);
  EXPECT_TRUE(IsAdmitted(cache, {MakeObjectId(9000), 0, kChecksumBlockBytes}));
  EXPECT_TRUE(IsAdmitted(cache, {MakeObjectId(8900), 0, kChecksumBlockBytes}));
  for (uint32_t offset = 0; offset < 100 * kChecksumBlockBytes; offset += kChecksumBlockBytes) {
    EXPECT_FALSE(IsAdmitted(cache, {MakeObjectId(5001), offset, kChecksumBlockBytes}));
    EXPECT_TRUE(IsAdmitted(cache, {MakeObjectId(5001), offset, kChecksumBlockBytes}));
  }
}

TEST(BlockCacheTest, RunsDoNotOverlap) {
  BlockCache cache(kMiB);
  const ObjectId object = MakeObjectId(1);
  const auto run = cache.FindOrReserve({object, kChecksumBlockBytes, 1}).run;
  EXPECT_EQ(cache.FindOrReserve({object, 1, kChecksumBlockBytes}).run->range,
            (ObjectRange{object, 0, kChecksumBlockBytes}));
  EXPECT_EQ(cache.FindOrReserve({object, 2 * kChecksumBlockBytes - 1, 1}).run, run);
  EXPECT_EQ(cache.FindOrReserve({object, kChecksumBlockBytes, 1}).state, RunState::kPending);
  EXPECT_EQ(cache.FindOrReserve({object, 2 * kChecksumBlockBytes, 1}).state, RunState::kReserved);
}

TEST(BlockCacheTest, ALongReadReplacesManySmallRunsWithOne) {
  BlockCache cache(8 * kMiB);
  const ObjectRange range{MakeObjectId(1), 0, BlockCache::kMaxRunBytes};
  for (uint32_t offset = 0; offset <= range.length; offset += kChecksumBlockBytes) {
    cache.Complete(cache.FindOrReserve({range.object, offset, 1}).run, Buffer::AllocateZeroed(kChecksumBlockBytes));
  }
  EXPECT_EQ(cache.FindOrReserve(range).run->range, range);
  EXPECT_EQ(cache.FindOrReserve({range.object, range.length, 1}).state, RunState::kComplete);
  EXPECT_LT(cache.size_bytes(), 2 * kChecksumBlockBytes);
}

TEST(BlockCacheTest, DoesNotKeepAFailure) {
  BlockCache cache(kMiB);
  cache.Complete(cache.FindOrReserve({MakeObjectId(1), 0, 1}).run, MakeError(ErrorCode::kUnavailable));
  EXPECT_FALSE(AccessBlock(cache, 1));
}

}  // namespace
}  // namespace rowan
