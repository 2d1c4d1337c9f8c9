// Which changes make a publish refuse a live volume.
#include <gmock/gmock.h>

#include "unit/volume/test_branches.h"
#include "unit/volume/test_transactions.h"
#include "unit/volume/test_tree_jobs.h"

namespace rowan {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class UncommittedChangesTest : public testing::Test, public TestShard {
 protected:
  // Returns the refusal of a publish.
  static std::string Check(TestShard& shard, Version release) {
    const uint64_t hold_id = shard.time.count();
    const Status status = shard.Apply(HoldVolumeCommand{kGroup, kVolume, hold_id, 1s, true, {release}}).status();
    EXPECT_TRUE(shard.Apply(ResumeVolumeCommand{kGroup, kVolume, hold_id}).ok());
    return status.message;
  }
  std::string Check() { return Check(*this, release_); }
  // Also publishes the change.
  void ExpectRefusal(const std::string& description) {
    EXPECT_THAT(Check(), EndsWith(": " + description));
    release_ = CreateReleaseSnapshot(std::to_string(release_.value()));
    EXPECT_EQ(Check(), "");
  }
  void Run(Operation operation) { ASSERT_EQ(Mutate(std::move(operation)).status(), Status()); }

  InodeId wood_ = Create("wood", S_IFDIR | 0755);
  InodeId tile_ = Create("tile", S_IFREG | 0644, wood_);
  Version release_ = CreateReleaseSnapshot("first");
};

TEST_F(UncommittedChangesTest, EveryKindOfChangeIsListed) {
  Write(tile_, 0, 100);
  Run(CloseFile{tile_});
  ExpectRefusal(R"("/wood/tile")");
  for (const Operation& operation :
       std::vector<Operation>{SetAttributes{.inode = tile_, .mode = 0600}, SetAttributes{.inode = tile_, .size = 10},
                              SetXattr{tile_, "user.a", "b"}, AllocateRange{tile_, {0, 5}, /*punches_hole=*/true}}) {
    Run(operation);
    ExpectRefusal(R"("/wood/tile")");
  }
  Run(SetAttributes{.inode = kRootInode, .mode = 0700});
  ExpectRefusal(R"("/")");
  const InodeId copy = Create("copy");
  ExpectRefusal(R"("/copy")");
  Run(CopyRange{tile_, {0, 10}, copy, 0});
  ExpectRefusal(R"("/copy")");
  Run(RenameEntry{kRootInode, "copy", wood_, "moved"});
  ExpectRefusal(R"("/copy", "/wood/moved")");
  Run(RemoveEntry{wood_, "moved"});
  ExpectRefusal(R"("/wood/moved")");
  Run(RemoveTree{kRootInode, "wood", wood_});
  release_ = CreateReleaseSnapshot("during the removal");
  FinishTreeWork(*this);
  ExpectRefusal(R"("/wood")");
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "first", "backup"}).ok());
  while (const auto revert = state->backups().FindState(kVolume)->revert) {
    ASSERT_TRUE(Apply(AdvanceRevertCommand{kVolume, revert->phase}).ok());
  }
  ExpectRefusal("a revert");
}

TEST_F(UncommittedChangesTest, TransactionsImportsAndFailedCallsDoNotCount) {
  const TestTransaction transaction = Begin(*this, {wood_});
  Write(transaction.Map(tile_), 0, 100);
  Run(CloseFile{transaction.Map(tile_)});
  ASSERT_THAT(rowan::Commit(*this, transaction), testing::IsEmpty());
  Run(MarkImport{"/steel"});
  Create("steel");
  Run(MarkImport{"/steel", /*is_finished=*/true});
  EXPECT_FALSE(Mutate(RemoveEntry{wood_, "absent"}).ok());
  Run(CreatePin());
  EXPECT_EQ(Check(), "");
  Create("after the import");
  ExpectRefusal(R"("/after the import")");
}

TEST_F(UncommittedChangesTest, AcceptedImportCountsAndSoDoItsLaterChanges) {
  Run(MarkImport{"/steel"});
  ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, kVolume, InodeId(), "/steel"}).ok());
  ExpectRefusal(R"(the accepted import to "/steel")");
  Create("steel");
  ExpectRefusal(R"("/steel")");
}

TEST_F(UncommittedChangesTest, OnlyAFullReleaseOfALaterVersionEndsTheRefusal) {
  const Version early = CreateSnapshot("early");
  for (int index = 0; index < 100; ++index) Create(std::to_string(index), S_IFREG, wood_);
  Reopen();
  EXPECT_THAT(Check(), EndsWith(R"("/wood/99" and more)"));
  EXPECT_NE(Check(*this, *ComposeSnapshot(*this, kVolume, "partial", release_, {"wood/0"})), "");
  EXPECT_NE(Check(*this, CreateReleaseSnapshot("of early", early)), "");
  EXPECT_EQ(Check(*this, CreateReleaseSnapshot("of late", CreateSnapshot("late"))), "");
}

TEST_F(UncommittedChangesTest, ChangeBeforeTheUpgradeCountsUnlessTransactionsAreRequired) {
  for (const auto& [is_changed, are_required] : {std::pair(false, false), {true, false}, {true, true}}) {
    // TestShard begins at the latest feature version, so this needs another volume.
    const VolumeId volume = kVolume + 1 + is_changed + are_required;
    feature_version = kFeatureVersion5;
    ASSERT_TRUE(Apply(CreateShardVolumeCommand{kGroup, volume}).ok());
    const Version release =
        Apply(CreateSnapshotCommand{.volume = volume, .name = "first", .attempt = LogIndex(1)})->version;
    const auto mutate = [&](SessionId id, Operation operation) {
      Mutation mutation = MakeMutation(std::move(operation), id);
      mutation.volume = volume;
      return Commit(std::move(mutation));
    };
    const SessionId writer = mutate({}, OpenSession{"host", {}, true})->session;
    if (is_changed) ASSERT_TRUE(mutate(writer, CreateInode{kRootInode, "new", S_IFREG}).ok());
    ASSERT_TRUE(Apply(SetTransactionModeCommand{.volume = volume, .are_required = are_required}).ok());
    feature_version = kFeatureVersion6;
    const Status status = Apply(HoldVolumeCommand{kGroup, volume, 1, 1s, false, {release}}).status();
    if (is_changed && !are_required) {
      EXPECT_THAT(status.message, HasSubstr("before `rowan cluster upgrade`"));
    } else {
      EXPECT_EQ(status, Status());
    }
  }
}

}  // namespace
}  // namespace rowan
