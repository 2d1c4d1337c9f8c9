// The order of buffered changes, and what ends their lease (I18).
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class WriteLeasesTest : public testing::Test, public TestShard {
 protected:
  WriteLeasesTest() {
    Mutation create = MakeMutation(
        CreateInode{.directory = kRootInode, .name = "frame", .mode = S_IFREG | 0666, .is_open_for_writing = true});
    create.requests_write_lease = true;
    const MutationResult result = *Commit(create);
    file_ = result.attributes->inode;
    epoch_ = result.lease_epoch;
  }

  Result<MutationResult> WritePiece(uint64_t index, uint32_t length = 100) {
    return Mutate(WriteData{.inode = file_,
                            .offset = 100 * index,
                            .payload = MakePayload(length),
                            .buffered = BufferedChange{epoch_, index}});
  }
  void BreakLease() { ASSERT_TRUE(Apply(BreakWriteLeaseCommand{kVolume, file_, epoch_}).ok()); }

  InodeId file_;
  Version epoch_;
  SessionId other_ = OpenWriter("host-b");
};

TEST_F(WriteLeasesTest, EarlyChangesBecomeVisibleWithTheirLastPredecessor) {
  for (const uint64_t index : {3, 1}) EXPECT_EQ(WritePiece(index)->attributes->size, 0);
  EXPECT_EQ(WritePiece(1).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(WritePiece(kBufferedChangeWindow).code(), ErrorCode::kInvalidArgument);
  SealObjects();
  Reopen();
  EXPECT_EQ(ListObjects().size(), 2);
  EXPECT_EQ(WritePiece(0)->attributes->size, 200);
  EXPECT_EQ(WritePiece(2)->attributes->allocated_bytes, 400);
  for (const ObjectUsage& object : ListObjects()) EXPECT_EQ(object.referenced_bytes, 100);
}

TEST_F(WriteLeasesTest, FailureOfAQueuedChangeIsReportedAndStopsTheLaterOnes) {
  // Later feature versions have allowances, which a buffered write cannot exceed.
  feature_version = kFeatureVersion2;
  ASSERT_TRUE(Apply(ResizeShardVolumeCommand{kGroup, kVolume, {}, 1000}).ok());
  ASSERT_TRUE(WritePiece(1, 5000).ok());
  ASSERT_TRUE(WritePiece(2).ok());
  EXPECT_EQ(WritePiece(0)->queued_change_error.code, ErrorCode::kQuotaExceeded);
  EXPECT_EQ(Mutate(ReturnWriteLease{file_, epoch_})->attributes->size, 100);
  EXPECT_EQ(ListObjects().size(), 1);
  EXPECT_EQ(WritePiece(1).code(), ErrorCode::kIoError);
}

TEST_F(WriteLeasesTest, OtherSessionsWaitForTheLeaseAndCannotEndIt) {
  const Mutation removal = MakeMutation(RemoveEntry{kRootInode, "frame"}, other_);
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_}, OpenWriter("host-c")).ok());
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_ - 1}).ok());
  ASSERT_TRUE(Apply(BreakWriteLeaseCommand{kVolume, file_, epoch_ - 1}).ok());
  EXPECT_EQ(Commit(removal).code(), ErrorCode::kRecallNeeded);
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  EXPECT_TRUE(Commit(removal).ok());
}

TEST_F(WriteLeasesTest, AnyChangeOfTheContentEndsABrokenLease) {
  for (int index = 0; index < 3; ++index) {
    Mutation truncation = MakeMutation(SetAttributes{.inode = file_, .size = 0, .is_open_for_writing = true});
    truncation.requests_write_lease = true;
    epoch_ = Commit(truncation)->lease_epoch;
    BreakLease();
    ASSERT_TRUE(WritePiece(0).ok());
    const std::vector<Operation> changes = {WriteData{file_, 0, false, MakePayload(1)},
                                            SetAttributes{.inode = file_, .size = 100},
                                            AllocateRange{file_, {100, 100}, /*punches_hole=*/true}};
    ASSERT_TRUE(Mutate(changes[index], other_).ok());
    EXPECT_EQ(WritePiece(1).code(), ErrorCode::kIoError) << "change " << index;
  }
}

TEST_F(WriteLeasesTest, SquashedHostCannotSetAttributesThroughABufferedChange) {
  for (const BufferedChange& change :
       {BufferedChange{.epoch = epoch_, .mode = 04777}, {.epoch = epoch_, .user_id = 1000}}) {
    Mutation mutation = MakeMutation(CommitAttributes{file_, change});
    mutation.privilege = Privilege::kAnyUserButRoot;
    EXPECT_EQ(Commit(mutation).code(), ErrorCode::kNotPermitted);
  }
}

}  // namespace
}  // namespace rowan
