// A command that arrives again after later ones must not undo them.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class DelayedDuplicateTest : public testing::Test, public TestShard {
 protected:
  RequestId MakeId() { return {++request_count_}; }
  Status Hold(uint64_t hold_id) { return Apply(HoldVolumeCommand{kGroup, kVolume, hold_id, 1s}).status(); }
  void Resume(uint64_t hold_id) { ASSERT_TRUE(Apply(ResumeVolumeCommand{kGroup, kVolume, hold_id}).ok()); }

  uint64_t request_count_ = 0;
};

TEST_F(DelayedDuplicateTest, CreationDoesNotRecreateADeletedSnapshot) {
  const CreateSnapshotCommand creation{kGroup, kVolume, "daily", MakeId()};
  const Version version = Apply(creation)->version;
  ASSERT_TRUE(Apply(DeleteSnapshotCommand{kGroup, kVolume, "daily", MakeId()}).ok());
  Reopen();
  EXPECT_EQ(Apply(creation)->version, version);
  EXPECT_TRUE(RunQuery(ListSnapshotsQuery())->empty());
}

TEST_F(DelayedDuplicateTest, RequestThatPrecededItsVolumeAppliesWhenRetried) {
  const VolumeId late_volume(kVolume.value() + 1);
  const CreateSnapshotCommand creation{kGroup, late_volume, "daily", MakeId()};
  ASSERT_EQ(Apply(creation).code(), ErrorCode::kVolumeMoved);
  ASSERT_TRUE(Apply(CreateShardVolumeCommand{kGroup, late_volume}).ok());
  EXPECT_TRUE(Apply(creation).ok());
}

TEST_F(DelayedDuplicateTest, MutationThatWasRefusedForSpaceDoesNotApplyLater) {
  Create("old");
  CommitCommand commit = MakeCommit();
  commit.mutations = {MakeMutation(CreateInode{kRootInode, "new", S_IFREG | 0644}),
                      MakeMutation(RemoveEntry{kRootInode, "old"})};
  commit.mutations[1].lowest_unfinished_sequence = commit.mutations[0].sequence;
  for (const bool is_space_low : {true, false}) {
    commit.is_space_low = is_space_low;
    const std::vector<Result<MutationResult>> results = Apply(commit)->mutation_results;
    EXPECT_EQ(results[0].code(), ErrorCode::kNoSpace);
    EXPECT_TRUE(results[1].ok());
    EXPECT_EQ(RunQuery(LookupQuery{kRootInode, "new"}).code(), ErrorCode::kNotFound);
  }
}

TEST_F(DelayedDuplicateTest, DeletionSparesALaterSnapshotOfTheSameName) {
  CreateSnapshot("daily");
  const DeleteSnapshotCommand deletion{kGroup, kVolume, "daily", MakeId()};
  ASSERT_TRUE(Apply(deletion).ok());
  CreateSnapshot("daily");
  EXPECT_TRUE(Apply(deletion).ok());
  EXPECT_EQ(RunQuery(ListSnapshotsQuery())->size(), 1U);
}

TEST_F(DelayedDuplicateTest, ResizeDoesNotRestoreAnOldQuotaEvenAfterItsOutcomeIsEvicted) {
  const ResizeShardVolumeCommand first{kGroup, kVolume, {}, kMiB, MakeId()};
  ASSERT_TRUE(Apply(first).ok());
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(Apply(ResizeShardVolumeCommand{kGroup, kVolume, {}, kGiB, MakeId()}).ok());
    std::ignore = Apply(first);
    ASSERT_EQ(RunQuery(GetUsageQuery())->quota_bytes, kGiB) << count;
  }
  EXPECT_EQ(Apply(first).code(), ErrorCode::kConflict);
}

TEST_F(DelayedDuplicateTest, SenderWithAFastClockDoesNotBlockTheOthers) {
  ASSERT_TRUE(Apply(SetFenceCommand{kGroup, kGateway, false, {UINT64_MAX}}).ok());
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(Apply(SetFenceCommand{kGroup, kGateway, false, MakeId()}).ok());
  }
}

TEST_F(DelayedDuplicateTest, SnapshotOfAnAttemptCannotFollowItsCleanup) {
  const auto create = [&](uint64_t attempt) {
    return Apply(CreateSnapshotCommand{
        .group = kGroup, .volume = kVolume, .name = std::to_string(attempt), .attempt = LogIndex(attempt)});
  };
  EXPECT_EQ(Apply(DeleteSnapshotCommand{kGroup, kVolume, "7", {}, LogIndex(7)}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(create(7).code(), ErrorCode::kConflict);
  const Version version = create(8)->version;
  EXPECT_EQ(create(8)->version, version);
}

TEST_F(DelayedDuplicateTest, HoldDoesNotBeginAgainAfterAnotherHasEnded) {
  for (const uint64_t hold_id : {1, 2}) {
    ASSERT_EQ(Hold(hold_id), Status());
    Resume(hold_id);
  }
  EXPECT_EQ(Hold(1).code, ErrorCode::kConflict);
  Resume(3);
  EXPECT_EQ(Hold(3).code, ErrorCode::kConflict);
}

TEST_F(DelayedDuplicateTest, AttachDoesNotFenceALaterAttachment) {
  const AttachCommand request{kGroup, kGateway, generation};
  generation = Apply(request)->generation;
  const AttachResponse repeated = *Apply(request);
  EXPECT_FALSE(repeated.is_new);
  EXPECT_EQ(repeated.generation, generation);
  EXPECT_TRUE(Mutate(CreatePin()).ok());
}

TEST_F(DelayedDuplicateTest, ExclusiveOpenDoesNotFenceTheSessionOfItsRetry) {
  TestShard shard({}, {.block_size_bytes = kMiB});
  const Mutation first = shard.MakeMutation(OpenSession{"host-b", {}, true, true});
  ASSERT_TRUE(shard.Commit(first).ok());
  Mutation retry = first;
  retry.floor = shard.GetVersion();
  shard.session = shard.Commit(retry)->session;
  EXPECT_EQ(shard.Commit(first).code(), ErrorCode::kConflict);
  EXPECT_TRUE(shard.Mutate(WriteData{kRootInode, 0, false, shard.MakePayload(512)}).ok());
}

TEST_F(DelayedDuplicateTest, CreationDoesNotRecreateAVolumeThatMoves) {
  for (const MigrationStep step : {MigrationStep::kFreeze, MigrationStep::kFinish}) {
    ASSERT_TRUE(Apply(AdvanceMigration{kVolume, step}).ok());
    ReclaimAll();
    EXPECT_TRUE(Apply(CreateShardVolumeCommand{kGroup, kVolume}).ok());
    ASSERT_EQ(state->queries().GetVolumeSummary(kVolume).code(), ErrorCode::kVolumeMoved);
  }
}

}  // namespace
}  // namespace rowan
