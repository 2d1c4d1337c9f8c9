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
  uint64_t RunPass() {
    return RelocateAll([&] { return state->garbage().FindCompactionCandidates(CompactionMode::kBackground); });
  }
  uint64_t RunPeriodicPass(CompactionPolicy policy = {.may_duplicate = true}) {
    SealObjects();
    return RelocateAll([&] { return state->garbage().FindPeriodicCandidates(policy); });
  }
  uint64_t RelocateAll(auto find_candidates) {
    uint64_t relocated_bytes = 0;
    while (const auto candidates = find_candidates()) {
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
  const CompactionPolicy policy{.store_fill = kLazyStoreFill};
  EXPECT_EQ(RunPeriodicPass(policy), 0u);
  overwrite(90 * kMiB);
  EXPECT_GT(RunPeriodicPass(policy), 0u);
  EXPECT_LE(GetStoredBytes(), 2 * kSize);
  RunPeriodicPass(policy);
  EXPECT_LE(GetStoredBytes(), 1.3 * kSize);
}

TEST_F(CompactionTest, ToleratedGarbageFallsAsTheStoresFill) {
  constexpr uint64_t kSize = 16 * kMiB;
  Fill(kSize);
  OverwriteAtRandom(kSize, 80);
  RunPeriodicPass({.store_fill = 0.65, .is_regular_pass = false});
  OverwriteAtRandom(kSize, 1);
  EXPECT_EQ(RunPeriodicPass({.store_fill = 0.65, .is_regular_pass = false}), 0u);
  OverwriteAtRandom(kSize, 1);
  EXPECT_EQ(RunPeriodicPass({.store_fill = kEagerStoreFill, .is_regular_pass = false}), kSize);
  EXPECT_EQ(GetStoredBytes(), kSize);
  EXPECT_EQ(RunPeriodicPass({.store_fill = 1}), 0u);
}

TEST_F(CompactionTest, SparseObjectIsSparedForOnePassAndThenMovesWithoutItsNeighbors) {
  const CompactionPolicy policy{.store_fill = kEagerStoreFill, .is_regular_pass = false};
  Fill(kMiB);
  RunPeriodicPass(policy);
  for (const uint32_t block_count : {16, 12}) Write(file_, 0, block_count * kBlockBytes);
  EXPECT_EQ(RunPeriodicPass(policy), 0u);
  Write(file_, kMiB - kBlockBytes, kBlockBytes);
  EXPECT_EQ(RunPeriodicPass(policy), 4 * kBlockBytes);
}

TEST_F(CompactionTest, CopiesBesideCodedDataMoveOnlyIfAnotherGenerationWroteThem) {
  StoredRange coded_payload = MakePayload(kMiB);
  coded_payload.range.object.placement = Placement(PlacementGroupId(6), 4, kMiB / 4 / kChecksumBlockBytes);
  ASSERT_TRUE(Mutate(WriteData{file_, 0, false, coded_payload}).ok());
  Write(file_, 0, kBlockBytes);
  EXPECT_EQ(RunPeriodicPass({.store_fill = 0.95, .own_generation = generation}), 0u);
  Write(file_, 0, kBlockBytes);
  EXPECT_EQ(RunPeriodicPass({.store_fill = 0.95}), kBlockBytes);
}

TEST_F(CompactionTest, PeriodicPassReadsInProportionToTheChange) {
  Fill(64 * kMiB);
  const InodeId copy = Create("copy");
  for (uint64_t offset = 0; offset < 8 * kGiB; offset += 64 * kMiB) {
    ASSERT_TRUE(Mutate(CopyRange{file_, {0, 64 * kMiB}, copy, offset}).ok());
  }
  const InodeId last_file = Create("last");
  options.cache_bytes = 0;
  Reopen();
  // The changed range does not wait for the sweep, which needs several passes.
  Write(last_file, 0, kMiB);
  Write(last_file, 0, kMiB / 2);
  EXPECT_EQ(RunPeriodicPass(), kMiB / 2);
  for (int pass = 0; pass < 12; ++pass) {
    disk.read_count = 0;
    EXPECT_EQ(RunPeriodicPass(), 0u);
    EXPECT_LT(disk.read_count, 20'000u);
  }
  Write(last_file, kMiB, kMiB);
  disk.read_count = 0;
  RunPeriodicPass();
  EXPECT_EQ(disk.read_count, 0u);
}

TEST_F(CompactionTest, SweepFindsTheOtherFileOfAPackedObject) {
  StoredRange payload = MakePayload(2 * kBlockBytes);
  payload.range.length = kBlockBytes;
  ASSERT_TRUE(Mutate(WriteData{file_, 0, false, payload}).ok());
  payload.range.offset = kBlockBytes;
  ASSERT_TRUE(Mutate(WriteData{Create("other"), 0, false, payload}).ok());
  EXPECT_EQ(RunPeriodicPass({.store_fill = 0.7}), 0u);
  Write(file_, 0, kBlockBytes);
  EXPECT_EQ(RunPeriodicPass(), kBlockBytes);
  EXPECT_EQ(GetStoredBytes(), 2 * kBlockBytes);
}

TEST_F(CompactionTest, StreamedFileInAReleaseIsDefragmentedWithinItsBudget) {
  constexpr uint64_t kSize = 4 * kMiB;
  Fill(kSize);
  OverwriteAtRandom(kSize, 16);
  const Version snapshot = CreateReleaseSnapshot("first");
  const std::vector<Extent> snapshot_extents = GetView(snapshot).ListExtents(file_);
  EXPECT_EQ(RunPeriodicPass() + RunPeriodicPass(), 0u);
  for (const CompactionPolicy policy : {CompactionPolicy(), {.store_fill = 0.7, .may_duplicate = true}}) {
    GetView().ListExtents(file_);
    EXPECT_EQ(RunPeriodicPass(policy), 0u);
  }
  GetView().ListExtents(file_);
  EXPECT_EQ(RunPeriodicPass(), kSize);
  EXPECT_EQ(GetView().ListExtents(file_).size(), kSize / kMiB);
  EXPECT_EQ(GetView(snapshot).ListExtents(file_), snapshot_extents);

  OverwriteAtRandom(kSize, 16);
  CreateReleaseSnapshot("second");
  GetView().ListExtents(file_);
  EXPECT_EQ(RunPeriodicPass() + RunPeriodicPass(), 0u);
  DeleteSnapshot("first");
  ReclaimAll();
  GetView().ListExtents(file_);
  EXPECT_EQ(RunPeriodicPass(), kSize);
}

TEST_F(CompactionTest, RotatingReleasesDoNotKeepAnAlmostDeadObject) {
  Fill(kMiB);
  Write(file_, 0, kMiB - kBlockBytes);
  CreateReleaseSnapshot("first");
  // Without a deletion, a copy would never free anything.
  EXPECT_EQ(RunPeriodicPass(), 0u);
  const auto rotate_snapshots = [&](const std::string& old_name, const std::string& new_name) {
    Write(file_, kMiB, 1);
    CreateReleaseSnapshot(new_name);
    DeleteSnapshot(old_name);
    ReclaimAll();
  };
  rotate_snapshots("first", "second");
  EXPECT_EQ(RunPeriodicPass(), kBlockBytes);
  rotate_snapshots("second", "third");
  EXPECT_EQ(GetStoredBytes(), kMiB + 1);
}

TEST_F(CompactionTest, SnapshotsKeepNoGarbage) {
  constexpr uint64_t kSize = 8 * kMiB;
  Fill(kSize);
  for (const char* name : {"first", "second"}) {
    OverwriteAtRandom(kSize, 600);
    CreateSnapshot(name);
  }
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  FreeInodes();
  ReclaimAll();
  EXPECT_GT(GetStoredBytes(), 5 * kSize);
  RunPeriodicPass();
  EXPECT_LE(GetStoredBytes(), 1.25 * 2 * kSize);
  EXPECT_EQ(RunPeriodicPass(), 0u);
}

TEST_F(CompactionTest, StreamedFileInASnapshotIsDefragmentedWithoutExtraSpace) {
  constexpr uint64_t kSize = 4 * kMiB;
  Fill(kSize);
  OverwriteAtRandom(kSize, 8);
  const Version snapshot = CreateSnapshot("first");
  EXPECT_EQ(RunPeriodicPass() + RunPeriodicPass(), 0u);
  GetView().ListExtents(file_);
  EXPECT_EQ(RunPeriodicPass(), kSize);
  EXPECT_EQ(GetView(snapshot).ListExtents(file_).size(), kSize / kMiB);
  EXPECT_EQ(GetStoredBytes(), kSize);
}

TEST_F(CompactionTest, PreloadOfASnapshotDeletionReadsNoMoreThanItsCommand) {
  constexpr uint64_t kSize = 128 * kMiB;
  OverwriteAtRandom(kSize, 2000);
  CreateSnapshot("first");
  Fill(kSize);
  DeleteSnapshot("first");
  const auto count_reads = [&](auto function) {
    Reopen();
    disk.read_count = 0;
    function();
    return disk.read_count;
  };
  const size_t preload_read_count = count_reads([&] { state->garbage().TouchReclaimableRecords(); });
  EXPECT_LE(preload_read_count, count_reads([&] { ASSERT_TRUE(Apply(ReclaimRecords()).ok()); }));
}

TEST_F(CompactionTest, RelocationBetweenMirrorRoundsSendsNoData) {
  Fill(kMiB);
  Write(file_, 0, kMiB / 2);
  const Version base = CreateSnapshot("base");
  EXPECT_EQ(RunPeriodicPass(), kMiB / 2);
  const ReadMirrorPageRequest request{kGroup, kVolume, base, CreateSnapshot("target")};
  EXPECT_TRUE(state->backups().AnswerRequest(request)->data_ranges.empty());
}

TEST_F(CompactionTest, FragmentedRangeIsMergedOnceItIsIdle) {
  for (uint64_t offset = 0; offset < 10'000; offset += 100) Write(file_, offset, 100);
  EXPECT_EQ(RunPass(), 0u);
  EXPECT_EQ(RunPass(), 10'000u);
  EXPECT_EQ(GetView().ListExtents(file_).size(), 1u);
}

TEST_F(CompactionTest, PayloadInASnapshotStaysUntilTheSnapshotIsDeleted) {
  feature_version = kFeatureVersion2;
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

TEST_F(CompactionTest, RelocationMovesOnlyTheBytesThatAreUnchanged) {
  Fill(kMiB);
  const CompactionCandidate candidate{file_, GetView().ListExtents(file_)};
  const ObjectId original = candidate.extents.at(0).source.object;
  const ObjectId written = Write(file_, 100, 1);
  // This range keeps its object, but not its offset in it.
  ASSERT_TRUE(Mutate(CopyRange{file_, {0, 10}, file_, 200}).ok());
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 300}).ok());
  ASSERT_EQ(Relocate(candidate), Status());
  ObjectId copy = original;
  copy.sequence = last_object_sequence;
  const std::vector<Extent> expected = {{0, {copy, 0, 100}},
                                        {100, {written, 0, 1}},
                                        {101, {copy, 101, 99}},
                                        {200, {original, 0, 10}},
                                        {210, {copy, 210, 90}}};
  EXPECT_EQ(GetView().ListExtents(file_), expected);
  EXPECT_EQ(Relocate(candidate).code, ErrorCode::kConflict);
  EXPECT_EQ(GetView().ListExtents(file_), expected);
}

TEST_F(CompactionTest, RelocationLosesToAConcurrentWriteBeforeFeatureVersion3) {
  feature_version = kFeatureVersion2;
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
