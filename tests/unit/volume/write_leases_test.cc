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
  // Returns the common error of every operation by which `sender` can give the file a new name.
  ErrorCode TryNewNames(SessionId sender) {
    const std::string name = std::to_string(last_sequence);
    const ErrorCode code = Mutate(CreateLink{file_, kRootInode, name + ".link"}, sender).code();
    Create(name);
    EXPECT_EQ(Mutate(RenameEntry{kRootInode, name, kRootInode, "frame", RenameMode::kExchange}, sender).code(), code);
    const bool has_moved = code == ErrorCode::kOk;
    const RenameEntry rename{kRootInode, has_moved ? name : "frame", kRootInode, has_moved ? "frame" : name};
    EXPECT_EQ(Mutate(rename, sender).code(), code);
    return code;
  }
  Result<MutationResult> WriteWithAttributes() {
    const BufferedChange change{epoch_, 0, 1000s, 2000s, 1s, 0600, 1234, 5678};
    return Mutate(WriteData{.inode = file_, .payload = MakePayload(100), .buffered = change});
  }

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

TEST_F(WriteLeasesTest, BrokenLeaseBlocksNewNamesUntilItsHolderReturnsIt) {
  BreakLease();
  Reopen();
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kIoError);
  ASSERT_TRUE(WritePiece(0).ok());
  EXPECT_EQ(TryNewNames(session), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_ - 1}).ok());
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_}, other_).ok());
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kIoError);
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_}).ok());
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kOk);
}

TEST_F(WriteLeasesTest, BrokenLeaseBlocksNewNamesAfterAnotherHostsWriteUntilATruncation) {
  BreakLease();
  ASSERT_TRUE(Mutate(WriteData{file_, 0, false, MakePayload(1)}, other_).ok());
  ASSERT_TRUE(Mutate(CloseFile{file_}, other_).ok());
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kIoError);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 0}, other_).ok());
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kOk);
}

TEST_F(WriteLeasesTest, BrokenLeaseOfAnEndedSessionBlocksNewNamesUntilTheFileIsAccepted) {
  ASSERT_TRUE(Mutate(CloseSession{}).ok());
  session = other_;
  BreakLease();
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kIoError);
  ASSERT_TRUE(Apply(AcceptUnfinishedCommand{.group = kGroup, .volume = kVolume, .inode = file_}).ok());
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kOk);
}

TEST_F(WriteLeasesTest, LossThatTheHolderReportsBlocksNewNamesOnEveryHost) {
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_, /*has_lost_changes=*/true}, other_).ok());
  EXPECT_EQ(TryNewNames(session), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(ReturnWriteLease{file_, epoch_, /*has_lost_changes=*/true}).ok());
  for (const SessionId sender : {session, other_}) EXPECT_EQ(TryNewNames(sender), ErrorCode::kIoError);
}

TEST_F(WriteLeasesTest, AnonymousFileThatWasClosedWithLostWritesCannotBeLinked) {
  const CreateInode create{.directory = kRootInode, .mode = S_IFREG | 0666, .is_anonymous = true};
  for (const bool has_loss : {true, false}) {
    const InodeId file = Mutate(create)->attributes->inode;
    ASSERT_TRUE(Mutate(has_loss ? CloseFile{file, UnfinishedCause::kWriteBackFailed} : CloseFile{file}).ok());
    EXPECT_EQ(Mutate(CreateLink{file, kRootInode, "final"}).code(), has_loss ? ErrorCode::kNotFound : ErrorCode::kOk);
  }
}

TEST_F(WriteLeasesTest, LateChangeSetsTheAttributesThatNoOtherHostHasSetSince) {
  BreakLease();
  ASSERT_TRUE(Mutate(SetXattr{file_, "user.tag", "1"}, other_).ok());
  const Attributes before =
      *Mutate(SetAttributes{.inode = file_, .group_id = 7, .modification_time = 9s}, other_)->attributes;
  const Attributes after = *WriteWithAttributes()->attributes;
  EXPECT_EQ(std::tuple(after.size, after.mode, after.user_id, after.access_time),
            std::tuple(100, S_IFREG | 0600, 1234, 1000s));
  EXPECT_EQ(std::tuple(after.group_id, after.modification_time), std::tuple(7, 9s));
  EXPECT_GT(after.change_time, before.change_time);
}

TEST_F(WriteLeasesTest, LateChangeOfTheOwnerFailsOnceAnotherHostHasSetSetuid) {
  BreakLease();
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 04755}, other_).ok());
  EXPECT_EQ(WriteWithAttributes().code(), ErrorCode::kIoError);
  EXPECT_EQ(GetAttributes(file_).size, 0);
}

TEST_F(WriteLeasesTest, EntriesOfFeatureVersion2KeepTheirMeaning) {
  feature_version = kFeatureVersion2;
  BreakLease();
  EXPECT_EQ(TryNewNames(other_), ErrorCode::kOk);
  EXPECT_EQ(WriteWithAttributes()->attributes->mode, S_IFREG | 0666);
  feature_version = kFeatureVersion3;
  EXPECT_EQ(Mutate(CommitAttributes{file_, {.epoch = epoch_, .index = 1, .mode = 0600}}).code(), ErrorCode::kIoError);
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
