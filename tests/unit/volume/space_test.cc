// What counts towards a quota, and the answers of volume/space_queries.cc.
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
