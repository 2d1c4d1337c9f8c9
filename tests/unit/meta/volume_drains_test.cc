#include "meta/snapshots/volume_drains.h"

#include "unit/meta/leader_test.h"

namespace rowan {
namespace {

class VolumeDrainsTest : public LeaderTest {
 protected:
  Result<Duration> Drain(Duration duration, LogIndex attempt = LogIndex(1)) {
    return drains_.HandleRequest({kShard, kVolume, attempt, duration});
  }
  // Its commit takes no time.
  bool IsDeferred(const Mutation& mutation) {
    VolumeDrains::CommitTime commit_time;
    const Status status = drains_.AdmitMutation(mutation, commit_time);
    if (commit_time) *commit_time = runtime_->Now();
    return status.code == ErrorCode::kVolumeHeld;
  }
  bool IsDeferred(Operation operation) { return IsDeferred(MakeMutation(std::move(operation))); }

  VolumeDrains drains_{*runtime_, *shard_};
};

TEST_F(VolumeDrainsTest, DefersNewFilesButLetsOpenFilesFinish) {
  const Mutation creation = MakeMutation(MakeCreation("open"));
  const InodeId file = Commit(creation)->attributes->inode;
  ASSERT_TRUE(Drain(2s).ok());
  EXPECT_TRUE(IsDeferred(MakeCreation("new")));
  EXPECT_FALSE(IsDeferred(creation));  // A retry, which has applied.
  EXPECT_FALSE(IsDeferred(SetAttributes{.inode = file, .size = 10}));
  EXPECT_FALSE(IsDeferred(CloseFile{file}));
  EXPECT_FALSE(IsDeferred(CreateInode{kRootInode, "directory", S_IFDIR | 0755}));
}

TEST_F(VolumeDrainsTest, LastsUntilEveryAttemptHasEndedOrTimedOut) {
  ASSERT_TRUE(Drain(2s, LogIndex(1)).ok());
  ASSERT_TRUE(Drain(2s, LogIndex(2)).ok());
  ASSERT_TRUE(Drain(0s, LogIndex(1)).ok());
  EXPECT_TRUE(IsDeferred(MakeCreation("new")));
  simulator_.RunFor(2s);
  EXPECT_FALSE(IsDeferred(MakeCreation("new")));
  EXPECT_EQ(Drain(kMaxDrainRenewal + 1s).code(), ErrorCode::kInvalidArgument);
}

TEST_F(VolumeDrainsTest, LetsAProgramReplaceTheFileThatItHasJustRemoved) {
  EXPECT_FALSE(IsDeferred(RemoveEntry{kRootInode, "file"}));
  const Duration delay = *Drain(2s);
  EXPECT_FALSE(IsDeferred(MakeCreation("file")));
  EXPECT_TRUE(IsDeferred(RemoveEntry{kRootInode, "other"}));
  simulator_.RunFor(delay);
  EXPECT_TRUE(IsDeferred(MakeCreation("file")));
}

TEST_F(VolumeDrainsTest, DefersTheRemovalOfAnOpenFileOnlyBriefly) {
  ASSERT_TRUE(Commit(MakeMutation(MakeCreation("open"))).ok());
  ASSERT_TRUE(Drain(2s).ok());
  const Mutation removal = MakeMutation(RemoveEntry{kRootInode, "open"});
  EXPECT_TRUE(IsDeferred(removal));
  simulator_.RunFor(1s);
  EXPECT_FALSE(IsDeferred(removal));
}

TEST_F(VolumeDrainsTest, AdmitsOnlyTheRenameOntoANameThatWasJustRemoved) {
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene", kRootInode, "scene.old"}));
  ASSERT_TRUE(Drain(2s).ok());
  EXPECT_TRUE(IsDeferred(RenameEntry{kRootInode, "other.new", kRootInode, "other"}));
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene.new", kRootInode, "scene"}));
}

TEST_F(VolumeDrainsTest, TimeForAReplacementBeginsAfterTheCommitOfTheRemoval) {
  VolumeDrains::CommitTime commit_time;
  ASSERT_TRUE(drains_.AdmitMutation(MakeMutation(RemoveEntry{kRootInode, "file"}), commit_time).ok());
  ASSERT_TRUE(Drain(2s).ok());
  simulator_.RunFor(1s);
  EXPECT_EQ(drains_.AdmitHold(kVolume).code, ErrorCode::kBusy);
  *commit_time = runtime_->Now();
  simulator_.RunFor(200ms);
  EXPECT_FALSE(IsDeferred(MakeCreation("file")));
  simulator_.RunFor(200ms);
  EXPECT_TRUE(drains_.AdmitHold(kVolume).ok());
}

TEST_F(VolumeDrainsTest, HoldWaitsLongerAfterARenameToABackupNameUnlessTheNameIsBoundAgain) {
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene", kRootInode, "scene~"}));
  EXPECT_EQ(*Drain(2s), 1500ms);
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "new", kRootInode, "scene"}));
  EXPECT_EQ(*Drain(2s), 300ms);
}

TEST_F(VolumeDrainsTest, LetsAProgramWriteATemporaryFileAfterARenameToABackupName) {
  Mutation other_creation = MakeMutation(MakeCreation("other"));
  other_creation.session = OpenWriter();
  other_creation.sequence = 1;
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene", kRootInode, "scene.bak"}));
  ASSERT_TRUE(Drain(2s).ok());
  simulator_.RunFor(500ms);
  EXPECT_FALSE(IsDeferred(MakeCreation("scene.tmp")));
  EXPECT_TRUE(IsDeferred(other_creation));
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene.tmp", kRootInode, "scene"}));
  EXPECT_TRUE(IsDeferred(MakeCreation("next")));
}

TEST_F(VolumeDrainsTest, ArrivalOfAVolumeDelaysOnlyItsOwnDrainAndHold) {
  drains_.PresumeRemovals(VolumeId(kVolume.value() + 1));
  EXPECT_EQ(*Drain(2s), 0s);
  EXPECT_TRUE(IsDeferred(MakeCreation("new")));
  drains_.PresumeRemovals(kVolume);
  EXPECT_EQ(*Drain(2s), 1500ms);
  EXPECT_FALSE(IsDeferred(MakeCreation("new")));
}

TEST_F(VolumeDrainsTest, HoldWithoutADrainWaitsForPresumedAndRecordedRemovals) {
  drains_.PresumeRemovals(kVolume);
  EXPECT_EQ(drains_.AdmitHold(kVolume).code, ErrorCode::kBusy);
  simulator_.RunFor(1500ms);
  EXPECT_TRUE(drains_.AdmitHold(kVolume).ok());
  EXPECT_FALSE(IsDeferred(RenameEntry{kRootInode, "scene", kRootInode, "old"}));
  EXPECT_EQ(drains_.AdmitHold(kVolume).code, ErrorCode::kBusy);
  simulator_.RunFor(300ms);
  EXPECT_TRUE(drains_.AdmitHold(kVolume).ok());
}

TEST_F(VolumeDrainsTest, RemovalThatBypassesTheDrainMayBeReplaced) {
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(Drain(2s).ok());
    simulator_.RunFor(1500ms);
  }
  Mutation removal = MakeMutation(RemoveEntry{kRootInode, "file"});
  EXPECT_TRUE(IsDeferred(removal));
  removal.bypasses_drain = true;
  EXPECT_FALSE(IsDeferred(removal));
  EXPECT_EQ(drains_.AdmitHold(kVolume).code, ErrorCode::kBusy);
  EXPECT_FALSE(IsDeferred(MakeCreation("file")));
}

TEST_F(VolumeDrainsTest, CycleOfRenamesDoesNotPreventTheHold) {
  RenameEntry rename{kRootInode, "first", kRootInode, "second"};
  ASSERT_FALSE(IsDeferred(rename));
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(Drain(2s).ok());
    std::swap(rename.source_name, rename.target_name);
    if (IsDeferred(rename)) std::swap(rename.source_name, rename.target_name);
    simulator_.RunFor(100ms);
  }
  EXPECT_EQ(*Drain(2s), 0s);
}

TEST_F(VolumeDrainsTest, LetsAProgramReplaceItsOpenFileOncePerAttempt) {
  ASSERT_TRUE(Commit(MakeMutation(MakeCreation("open"))).ok());
  for (const auto& [attempt, is_first] : {std::pair(1, true), std::pair(1, false), std::pair(2, true)}) {
    ASSERT_TRUE(Drain(2s, LogIndex(attempt)).ok());
    const Mutation removal = MakeMutation(RemoveEntry{kRootInode, "open"});
    ASSERT_TRUE(IsDeferred(removal));
    simulator_.RunFor(1s);
    ASSERT_FALSE(IsDeferred(removal));
    EXPECT_EQ(drains_.AdmitHold(kVolume).ok(), !is_first);
    EXPECT_EQ(IsDeferred(MakeCreation("open")), !is_first);
    EXPECT_TRUE(IsDeferred(MakeCreation("other")));
  }
}

TEST_F(VolumeDrainsTest, EndlessRenewalsPauseBeforeAClientTimesOut) {
  size_t deferral_count = 0;
  for (; deferral_count < 120 && Drain(2s).ok() && IsDeferred(MakeCreation("new")); ++deferral_count) {
    simulator_.RunFor(500ms);
  }
  EXPECT_EQ(deferral_count * 500ms, 32s);
}

}  // namespace
}  // namespace rowan
