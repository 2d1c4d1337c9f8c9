#include <random>

#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

constexpr uint32_t kBlockBytes = 4096;

class CompactionTest : public testing::Test, public TestShard {
 protected:
  void Fill(uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) Write(file_, offset, kMiB);
  }

  // In objects of 16 blocks, as a gateway packs them.
  void OverwriteAtRandom(uint64_t size, size_t object_count) {
    for (; object_count > 0; --object_count) {
      StoredRange payload = MakePayload(16 * kBlockBytes);
      for (payload.range.length = kBlockBytes; payload.range.offset < payload.object_size;
           payload.range.offset += kBlockBytes) {
        ASSERT_TRUE(Mutate(WriteData{file_, random_() % (size / kBlockBytes) * kBlockBytes, false, payload}).ok());
      }
    }
  }

  // Returns the relocated bytes.
  uint64_t RunPass(CompactionMode mode = CompactionMode::kBackground) {
    uint64_t relocated_bytes = 0;
    while (const auto candidates = state->garbage().FindCompactionCandidates(mode)) {
      for (const CompactionCandidate& candidate : *candidates) {
        EXPECT_EQ(Relocate(candidate), Status());
        for (const Extent& extent : candidate.extents) relocated_bytes += extent.source.length;
      }
    }
    return relocated_bytes;
  }

  uint64_t GetStoredBytes() {
    uint64_t size = 0;
    for (const ObjectUsage& usage : ListObjects()) size += usage.size;
    return size;
  }

  std::mt19937_64 random_;
  InodeId file_ = Create("file");
};

TEST_F(CompactionTest, RandomOverwritesConvergeWithinTheSpaceBound) {
  constexpr uint64_t kSize = 64 * kMiB;
  Fill(kSize);
  for (const size_t object_count : {2000, 100, 200, 500}) {
    OverwriteAtRandom(kSize, object_count);
    const Attributes attributes = GetAttributes(file_);
    RunPass();
    EXPECT_LE(GetStoredBytes(), 1.3 * kSize);
    for (int pass = 0; pass < 3; ++pass) RunPass();
    EXPECT_EQ(RunPass(), 0u);
    EXPECT_LE(GetStoredBytes(), 1.3 * kSize);
    EXPECT_EQ(GetAttributes(file_), attributes);
  }
}

TEST_F(CompactionTest, BusyVolumeTakesUpToTwiceItsSizeUntilItIsIdle) {
  constexpr uint64_t kSize = 128 * kMiB;
  Fill(kSize);
  const auto overwrite = [&](uint64_t byte_count) {
    for (const uint64_t end = GetStoredBytes() + byte_count; GetStoredBytes() < end;) OverwriteAtRandom(kSize, 50);
  };
  overwrite(90 * kMiB);
  EXPECT_EQ(RunPass(CompactionMode::kPeriodic), 0u);
  overwrite(90 * kMiB);
  EXPECT_GT(RunPass(CompactionMode::kPeriodic), 0u);
  EXPECT_LE(GetStoredBytes(), 2 * kSize);
  RunPass(CompactionMode::kPeriodic);
  EXPECT_LE(GetStoredBytes(), 1.3 * kSize);
}

TEST_F(CompactionTest, FragmentedRangeIsMergedOnceItIsIdle) {
  for (uint64_t offset = 0; offset < 10'000; offset += 100) Write(file_, offset, 100);
  EXPECT_EQ(RunPass(), 0u);
  EXPECT_EQ(RunPass(), 10'000u);
  EXPECT_EQ(GetView().ListExtents(file_).size(), 1u);
}

TEST_F(CompactionTest, PayloadInASnapshotStaysUntilTheSnapshotIsDeleted) {
  Fill(kMiB);
  Write(file_, 0, kMiB / 2 + 1);
  const CompactionCandidate candidate = state->garbage().FindCompactionCandidates(CompactionMode::kBackground)->at(0);
  CreateSnapshot("release");
  EXPECT_EQ(Relocate(candidate).code, ErrorCode::kConflict);
  Write(file_, kMiB - 1, 1);
  EXPECT_EQ(RunPass() + RunPass(), 0u);
  DeleteSnapshot("release");
  ReclaimAll();
  EXPECT_EQ(RunPass(), kMiB / 2 - 2);
  EXPECT_EQ(GetStoredBytes(), kMiB);
}

TEST_F(CompactionTest, RelocationLosesToAConcurrentWrite) {
  Fill(kMiB);
  Write(file_, 0, kMiB / 2);
  const CompactionCandidate candidate = state->garbage().FindCompactionCandidates(CompactionMode::kBackground)->at(0);
  Write(file_, kMiB - 1, 1);
  const std::vector<Extent> extents = GetView().ListExtents(file_);
  EXPECT_EQ(Relocate(candidate).code, ErrorCode::kConflict);
  EXPECT_EQ(GetView().ListExtents(file_), extents);
}

}  // namespace
}  // namespace rowan
