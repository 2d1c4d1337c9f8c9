// What counts towards a quota, and the answers of volume/operations/space_queries.cc.
#include <random>

#include "unit/volume/test_mirror.h"

namespace rowan {
namespace {

class SpaceTest : public testing::Test, public TestShard {
 protected:
  SpaceTest() : TestShard({.page_record_count = 2}) { Write(file_, 0, 1000); }

  VolumeSpace GetSpace() { return state->queries().MeasureSpace(ListVolumeSpaceRequest{kGroup})->at(kVolume); }
  void Remove(const std::string& name) { ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, name}).ok()); }

  const InodeId file_ = Create("frame");
};

TEST_F(SpaceTest, LastUnlinkReturnsQuotaAndLaterGrowthCounts) {
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  ASSERT_TRUE(Mutate(CreateLink{.inode = file_, .directory = kRootInode, .name = "link"}).ok());
  Remove("frame");
  EXPECT_EQ(GetSpace().used_bytes, 1000);
  Remove("link");
  EXPECT_EQ(GetSpace().used_bytes, 0);
  EXPECT_EQ(GetView().ListExtents(file_).size(), 1);
  Reopen();
  Write(file_, 1000, 50);
  EXPECT_EQ(GetSpace().used_bytes, 50);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 10}).ok());
  EXPECT_EQ(GetSpace().used_bytes, 0);
  Write(file_, 10, 70);
  EXPECT_EQ(GetSpace().used_bytes, 70);
  FreeInodes();
  ReclaimAll();
  EXPECT_EQ(GetSpace().used_bytes, 0);
}

TEST_F(SpaceTest, UnlinkOfFeatureVersion1CountsUntilReclamation) {
  feature_version = kFeatureVersion1;
  Remove("frame");
  feature_version = kFeatureVersion2;
  EXPECT_EQ(GetSpace().used_bytes, 1000);
  FreeInodes();
  ReclaimAll();
  EXPECT_EQ(GetSpace().used_bytes, 0);
}

TEST_F(SpaceTest, RevertChargesRemovedFileAgain) {
  CreateSnapshot("monday");
  Remove("frame");
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "monday", "before"}).ok());
  FinishRevert(*this);
  EXPECT_EQ(GetSpace().used_bytes, 1000);
}

TEST_F(SpaceTest, AllocatedBytesExcludeChunksThatAwaitReclamation) {
  constexpr uint64_t kMaxOffset = 96 * kMiB;
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    const bool is_dense = round % 3 == 0;
    for (uint64_t offset = 0; offset < kMaxOffset; offset += kMaxIoBytes) {
      Write(file_, offset, is_dense ? kMaxIoBytes : 1 + random() % kMaxIoBytes);
    }
    for (int index = 0; index < 3; ++index) {
      const ByteRange range{random() % kMaxOffset, 1 + random() % kMaxOffset};
      ASSERT_TRUE(Mutate(random() % 2 == 0 ? Operation(SetAttributes{.inode = file_, .size = range.offset})
                                           : AllocateRange{file_, range, /*punches_hole=*/true})
                      .ok());
      uint64_t expected_bytes = 0;
      for (const Extent& extent : GetView().ListExtents(file_)) expected_bytes += extent.source.length;
      ASSERT_EQ(GetAttributes(file_).allocated_bytes, expected_bytes) << "round " << round;
      if (random() % 8 == 0) ReclaimAll();
      ASSERT_EQ(GetSpace().used_bytes, expected_bytes) << "round " << round;
    }
  }
}

TEST_F(SpaceTest, AllocatedBytesOfALargeSparseFileAreAnUpperBoundUntilReclamation) {
  for (uint64_t index = 1; index < 5000; ++index) Write(file_, index * kMiB, 1000);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 2000 * kMiB}).ok());
  EXPECT_GT(GetAttributes(file_).allocated_bytes, 2000 * 1000);
  EXPECT_EQ(state->queries().ListFilesWithEstimatedAllocation(), std::vector{std::pair(kVolume, file_)});
  ReclaimAll();
  EXPECT_EQ(GetAttributes(file_).allocated_bytes, 2000 * 1000);
  EXPECT_TRUE(state->queries().ListFilesWithEstimatedAllocation().empty());
}

TEST_F(SpaceTest, SnapshotSpaceIsWhatHasBeenReplaced) {
  CreateSnapshot("monday");
  EXPECT_EQ(GetSpace().snapshot_bytes, 0);
  Write(file_, 100, 30);
  EXPECT_EQ(GetSpace().snapshot_bytes, 30);
  DeleteSnapshot("monday");
  EXPECT_EQ(GetSpace().snapshot_bytes, 0);
}

TEST_F(SpaceTest, UserUsageCountsEachLinkedInodeOnceAcrossPages) {
  for (const char* name : {"a", "b", "c", "removed"}) {
    const InodeId file = Create(name);
    Write(file, 0, 10);
    ASSERT_TRUE(Mutate(SetAttributes{.inode = file, .user_id = 7}).ok());
  }
  Remove("removed");
  std::map<uint32_t, uint64_t> bytes_by_user;
  for (ScanUserUsageRequest request{kGroup, kVolume, kRootInode}; request.first_inode;) {
    const UserUsagePage page = *state->queries().MeasureSpace(request);
    for (const auto& [user_id, usage] : page.users) {
      bytes_by_user[user_id] += usage.used_bytes;
    }
    request.first_inode = page.next_inode;
  }
  EXPECT_EQ(bytes_by_user, (std::map<uint32_t, uint64_t>{{0, 1000}, {7, 30}}));
}

}  // namespace
}  // namespace rowan
