// The rules of transactions (I21) that transaction_model_test.cc does not model.
#include "unit/volume/test_transactions.h"

namespace rowan {
namespace {

using Problems = std::vector<CommitProblem>;
using enum CommitProblemKind;

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;
constexpr uint32_t kFileMode = S_IFREG | 0644;

// The volume has /asset/tile, /asset/sub/deep and /other.
class TransactionTest : public testing::Test {
 protected:
  void Run(Operation operation, SessionId session = {}) {
    ASSERT_EQ(shard_.Mutate(std::move(operation), session).status(), Status());
  }
  InodeId WriteFile(InodeId directory, const std::string& name, uint32_t size = 1000) {
    const InodeId file = shard_.Create(name, kFileMode, directory);
    Overwrite(file, size);
    return file;
  }
  void Overwrite(InodeId file, uint32_t size = 1000) {
    shard_.Write(file, 0, size);
    Run(CloseFile{file});
  }
  Problems Commit() { return rowan::Commit(shard_, transaction_); }
  uint64_t GetUsedBytes() { return shard_.RunQuery(GetUsageQuery())->used_bytes; }
  bool Exists(InodeId directory, const std::string& name, Version snapshot = {}) {
    return shard_.GetView(snapshot).RunQuery(LookupQuery{directory, name}).ok();
  }
  // Changes more records than one step merges, and stops after the first step of the merge.
  void MergePartly() {
    for (int index = 0; index < 700; ++index) WriteFile(transaction_.root, fmt::format("new{}", index));
    Run(CommitTransaction{transaction_.id});
    while (shard_.state->transactions().FindNextStep(kVolume)->command.phase != volume::CommitPhase::kMerging) {
      ASSERT_TRUE(AdvanceCommit(shard_));
    }
    ASSERT_TRUE(AdvanceCommit(shard_));
  }
  void AdvanceToPublication() {
    while (shard_.state->transactions().FindNextStep(kVolume)->command.phase != volume::CommitPhase::kPublishing) {
      ASSERT_TRUE(AdvanceCommit(shard_));
    }
  }

  TestShard shard_;
  const InodeId asset_ = shard_.Create("asset", kDirectoryMode);
  const InodeId other_ = shard_.Create("other", kDirectoryMode);
  const InodeId sub_ = shard_.Create("sub", kDirectoryMode, asset_);
  const InodeId tile_ = WriteFile(asset_, "tile");
  const InodeId deep_ = WriteFile(sub_, "deep");
  TestTransaction transaction_ = Begin(shard_, {asset_, /*user_id=*/1000});
};

TEST_F(TransactionTest, UntouchedFilesKeepTheirAttributesAndNoSnapshotHasUncommittedChanges) {
  const Attributes untouched = shard_.GetAttributes(deep_);
  const Version before = shard_.CreateSnapshot("before");
  WriteFile(transaction_.root, "new");
  Overwrite(transaction_.Map(tile_), 2000);
  const Version during = shard_.CreateSnapshot("during");
  EXPECT_TRUE(ReadAllChanges(shard_.GetDifferenceSource(), before, during).empty());

  EXPECT_EQ(Commit(), Problems());
  EXPECT_EQ(shard_.GetAttributes(deep_), untouched);
  EXPECT_EQ(shard_.GetAttributes(tile_).size, 2000);
  TestReplica site;
  site.Stage(shard_.GetDifferenceSource(), {}, during);
  const Version after = shard_.CreateSnapshot("after");
  EXPECT_EQ(site.Stage(shard_.GetDifferenceSource(), during, after).size(), 2);
  EXPECT_TRUE(site.GetView(after).RunQuery(LookupQuery{asset_, "new"}).ok());
}

TEST_F(TransactionTest, BeginAndCommitReadNoRecordsOfUntouchedFiles) {
  for (int index = 0; index < 3000; ++index) shard_.Create(std::to_string(index), kFileMode, asset_);
  shard_.Reopen();
  const size_t initial_read_count = shard_.disk.read_count;
  transaction_ = Begin(shard_, {asset_});
  Overwrite(transaction_.Map(tile_));
  EXPECT_EQ(Commit(), Problems());
  EXPECT_LT(shard_.disk.read_count - initial_read_count, 100);
}

TEST_F(TransactionTest, AConflictNamesThePathsAndKeepsTheData) {
  WriteFile(transaction_.root, "new");
  Overwrite(transaction_.Map(tile_));
  WriteFile(asset_, "new");
  Overwrite(tile_);
  EXPECT_EQ(Commit(), (Problems{{kChanged, "/asset/new"}, {kChanged, "/asset/tile"}}));
  EXPECT_EQ(DescribeRefusal(GetInfo(shard_, transaction_)).code, ErrorCode::kTransactionConflict);
  EXPECT_TRUE(Exists(transaction_.root, "new"));
}

TEST_F(TransactionTest, AnEntryInARemovedDirectoryConflictsUntilItIsGone) {
  Run(RemoveEntry{transaction_.Map(sub_), "deep"});
  Run(RemoveEntry{transaction_.root, "sub", /*is_directory=*/true});
  WriteFile(sub_, "late");
  EXPECT_EQ(Commit(), (Problems{{kNotEmpty, "/asset/sub"}}));
  Run(RemoveEntry{sub_, "late"});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, AChangedFileMustStayInTheDirectory) {
  Overwrite(transaction_.Map(deep_));
  Run(RenameEntry{asset_, "sub", other_, "sub"});
  EXPECT_EQ(Commit(), (Problems{{kMovedOut, "/asset/sub"}}));
  Run(RenameEntry{other_, "sub", asset_, "renamed"});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, ALostParentConflictsButTheTimesOfADirectoryDoNot) {
  WriteFile(transaction_.Map(sub_), "new");
  Run(RemoveEntry{sub_, "deep"});
  Run(RemoveEntry{asset_, "sub", /*is_directory=*/true});
  EXPECT_EQ(Commit(), (Problems{{kRemoved, "/asset/sub"}}));
  Run(RemoveEntry{transaction_.Map(sub_), "new"});
  EXPECT_EQ(Commit(), Problems());
  EXPECT_FALSE(Exists(asset_, "sub"));
}

TEST_F(TransactionTest, RenamesThatFormACycleConflict) {
  const InodeId second = shard_.Create("second", kDirectoryMode, asset_);
  transaction_ = Begin(shard_, {asset_});
  Run(RenameEntry{transaction_.root, "sub", transaction_.Map(second), "sub"});
  Run(RenameEntry{asset_, "second", sub_, "second"});
  EXPECT_EQ(Commit(), (Problems{{kCycle, "/asset/second"}, {kCycle, "/asset/second/sub"}}));
}

TEST_F(TransactionTest, APermissionThatItsChangesNeededMustNotBeRevoked) {
  Run(RemoveEntry{transaction_.Map(sub_), "deep"});
  const auto expect_conflict = [&](SetAttributes restriction, const std::string& path) {
    Run(restriction);
    EXPECT_EQ(Commit(), (Problems{{kChanged, path}}));
    Run(SetAttributes{.inode = restriction.inode, .mode = 0755, .group_id = 0});
  };
  expect_conflict({.inode = sub_, .mode = 0555}, "/asset/sub");
  expect_conflict({.inode = sub_, .mode = 01755}, "/asset/sub");
  expect_conflict({.inode = sub_, .group_id = 7}, "/asset/sub");
  expect_conflict({.inode = asset_, .mode = 0700}, "/asset");
  expect_conflict({.inode = kRootInode, .mode = 0700}, "/");
  Run(SetAttributes{.inode = sub_, .mode = 0777});
  Run(SetAttributes{.inode = asset_, .mode = 0555});
  Run(SetAttributes{.inode = other_, .mode = 0});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, AMoveBelowARestrictedDirectoryRevokesAPermission) {
  Run(RemoveEntry{transaction_.Map(sub_), "deep"});
  const InodeId vault = shard_.Create("vault", S_IFDIR | 0700, asset_);
  Run(RenameEntry{asset_, "sub", vault, "sub"});
  EXPECT_EQ(Commit(), (Problems{{kChanged, "/asset/vault"}}));
  Run(SetAttributes{.inode = vault, .mode = 0755});
  Run(SetAttributes{.inode = other_, .mode = 0750});
  Run(RenameEntry{kRootInode, "asset", other_, "asset"});
  EXPECT_EQ(Commit(), (Problems{{kChanged, "/other"}}));
  Run(SetAttributes{.inode = other_, .mode = 0711});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, ADirectoryThatItMovesMustStayWritable) {
  const InodeId target = shard_.Create("target", kDirectoryMode, transaction_.root);
  Run(RenameEntry{transaction_.root, "sub", target, "sub"});
  Run(SetAttributes{.inode = sub_, .mode = 0555});
  EXPECT_EQ(Commit(), (Problems{{kChanged, "/asset/sub"}}));
  Run(SetAttributes{.inode = sub_, .mode = 0755});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, ARevertConflicts) {
  shard_.CreateSnapshot("target");
  WriteFile(transaction_.root, "new");
  ASSERT_TRUE(shard_.Apply(RevertVolumeCommand{.volume = kVolume, .name = "target", .backup_name = "backup"}).ok());
  while (const auto revert = shard_.state->backups().FindState(kVolume)->revert) {
    ASSERT_TRUE(shard_.Apply(AdvanceRevertCommand{kVolume, revert->phase}).ok());
  }
  EXPECT_EQ(Commit(), (Problems{{kReverted, "/asset"}}));
  EXPECT_TRUE(Exists(transaction_.root, "new"));
}

TEST_F(TransactionTest, LocksInsideArePrivateAndLocksOutsideConflict) {
  const SessionId locker = shard_.OpenWriter("locker");
  Run(SetLock{tile_, {LockType::kShared}}, locker);
  Run(SetLock{transaction_.Map(tile_), {LockType::kExclusive}});
  Overwrite(transaction_.Map(tile_));
  EXPECT_EQ(Commit(), (Problems{{kLocked, "/asset/tile"}}));
  Run(SetLock{tile_, {LockType::kUnlocked}}, locker);
  EXPECT_EQ(Commit(), Problems());
  DeleteEndedBranches(shard_);
  Run(SetLock{tile_, {LockType::kExclusive}}, locker);
}

TEST_F(TransactionTest, ACommitEndsTheExpiredLocksOfTheFilesThatItChanges) {
  const InodeId untouched = WriteFile(asset_, "untouched");
  const SessionId locker = shard_.OpenWriter("locker");
  for (const InodeId file : {tile_, deep_, untouched}) Run(SetLock{file, {LockType::kExclusive}}, locker);
  ASSERT_TRUE(shard_.Apply(ExpireSessions{kVolume, {locker}}).ok());
  Overwrite(transaction_.Map(tile_));
  WriteFile(transaction_.root, "new");
  Run(RenameEntry{transaction_.root, "new", transaction_.Map(sub_), "deep"});
  ASSERT_EQ(Commit(), Problems());
  const SessionId successor = shard_.OpenWriter("locker");
  const auto reclaim_lock = [&](InodeId file) {
    return shard_.Mutate(SetLock{.inode = file, .expired_session = locker}, successor).code();
  };
  EXPECT_EQ(reclaim_lock(tile_), ErrorCode::kStale);
  EXPECT_EQ(reclaim_lock(deep_), ErrorCode::kStale);
  EXPECT_EQ(reclaim_lock(untouched), ErrorCode::kOk);
}

TEST_F(TransactionTest, ACommitWaitsForTheRecallOfALockDelegation) {
  const SessionId locker = shard_.OpenWriter("locker");
  const Version epoch =
      shard_.Mutate(SetLock{.inode = tile_, .lock = {LockType::kShared}, .requests_delegation = true}, locker)
          ->lease_epoch;
  Overwrite(transaction_.Map(tile_));
  Run(CommitTransaction{transaction_.id});
  ASSERT_TRUE(AdvanceCommit(shard_));
  EXPECT_EQ(shard_.state->transactions().FindNextStep(kVolume)->command.recalled_inode, tile_);
  Run(ReturnLockDelegation{tile_, epoch}, locker);
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, ACommitIsRefusedWhileAFileIsOpenOrUnfinished) {
  const InodeId file = shard_.Create("new", kFileMode, transaction_.root);
  shard_.Write(file, 0, 1000);
  EXPECT_EQ(Commit(), (Problems{{kOpenForWriting, "/asset/new"}}));
  EXPECT_EQ(DescribeRefusal(GetInfo(shard_, transaction_)).code, ErrorCode::kBusy);
  // That delays no publish.
  EXPECT_TRUE(shard_.Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).ok());
  ASSERT_TRUE(shard_.Apply(ResumeVolumeCommand{kGroup, kVolume, 1}).ok());

  Run(CloseFile{file, UnfinishedCause::kWriterKilled});
  EXPECT_EQ(Commit(), (Problems{{kUnfinished, "/asset/new"}}));
  Run(RemoveEntry{transaction_.root, "new"});
  EXPECT_EQ(Commit(), Problems());
}

TEST_F(TransactionTest, AnInheritedMarkEndsOnlyByATruncation) {
  shard_.Write(tile_, 0, 500);
  Run(CloseFile{tile_, UnfinishedCause::kWriterKilled});
  transaction_ = Begin(shard_, {asset_});
  Overwrite(transaction_.Map(tile_), 10);
  EXPECT_EQ(Commit(), (Problems{{kUnfinished, "/asset/tile"}}));
  Run(SetAttributes{.inode = transaction_.Map(tile_), .size = 0});
  Overwrite(transaction_.Map(tile_));
  EXPECT_EQ(Commit(), Problems());
  EXPECT_TRUE(shard_.RunQuery(ListUnfinishedQuery())->files.empty());
}

TEST_F(TransactionTest, LinksAndRenamesDoNotCrossTheBoundary) {
  EXPECT_EQ(shard_.Mutate(RenameEntry{transaction_.root, "tile", other_, "tile"}).code(), ErrorCode::kCrossDevice);
  EXPECT_EQ(shard_.Mutate(CreateLink{tile_, transaction_.root, "link"}).code(), ErrorCode::kCrossDevice);
  EXPECT_EQ(shard_.Mutate(BeginTransaction{transaction_.root}).code(), ErrorCode::kInvalidArgument);
}

TEST_F(TransactionTest, ItsBytesCountTowardsTheQuotaUntilItEnds) {
  ASSERT_TRUE(shard_.Apply(ResizeShardVolumeCommand{.volume = kVolume, .quota_bytes = 5000}).ok());
  Run(RemoveEntry{transaction_.root, "tile"});
  const InodeId file = WriteFile(transaction_.root, "new", 3000);
  EXPECT_EQ(GetUsedBytes(), 5000);
  EXPECT_EQ(shard_.Mutate(WriteData{file, 3000, false, shard_.MakePayload(1)}).code(), ErrorCode::kQuotaExceeded);
  Run(AbortTransaction{transaction_.id});
  EXPECT_EQ(GetUsedBytes(), 2000);
}

TEST_F(TransactionTest, ANewOwnerNeedsRoomForInheritedBytes) {
  ASSERT_TRUE(shard_.Apply(SetUserQuotaCommand{kGroup, kVolume, 7, 1500}).ok());
  for (const InodeId file : {tile_, deep_}) Run(SetAttributes{.inode = transaction_.Map(file), .user_id = 7});
  EXPECT_EQ(Commit(), (Problems{{kQuotaExceeded, "/asset/sub/deep"}}));
}

TEST_F(TransactionTest, OnlyItsUserAndAnUnsquashedRootMayEndIt) {
  EXPECT_EQ(shard_.Mutate(CommitTransaction{transaction_.id, 1001}).code(), ErrorCode::kNotPermitted);
  Mutation squashed = shard_.MakeMutation(AbortTransaction{transaction_.id, 0});
  squashed.privilege = Privilege::kAnyUserButRoot;
  EXPECT_EQ(shard_.Commit(squashed).code(), ErrorCode::kNotPermitted);
  Run(AbortTransaction{transaction_.id, 1000});
  EXPECT_EQ(shard_.Mutate(CommitTransaction{transaction_.id}).code(), ErrorCode::kStale);
}

TEST_F(TransactionTest, TheEndOfASessionAbortsOnlyWhatIsBoundToIt) {
  const SessionId host = shard_.OpenWriter("lost");
  const TestTransaction unbound = Begin(shard_, {asset_}, host);
  const TestTransaction bound = Begin(shard_, {.directory = asset_, .ends_with_session = true}, host);
  const TestTransaction kept = Begin(shard_, {.directory = asset_, .ends_with_session = true}, host);
  const TestTransaction committing = Begin(shard_, {.directory = asset_, .ends_with_session = true}, host);
  Run(KeepTransaction{kept.id});
  Run(CommitTransaction{committing.id});
  ASSERT_TRUE(shard_.Apply(ExpireSessions{kVolume, {host}}).ok());
  EXPECT_EQ(GetInfo(shard_, unbound).state, TransactionState::kOpen);
  EXPECT_EQ(GetInfo(shard_, bound).state, TransactionState::kAborted);
  EXPECT_EQ(GetInfo(shard_, kept).state, TransactionState::kOpen);
  EXPECT_EQ(rowan::Commit(shard_, committing), Problems());
}

TEST_F(TransactionTest, RequiredTransactionsRefuseOtherChanges) {
  ASSERT_TRUE(shard_.Apply(SetTransactionModeCommand{kGroup, kVolume, /*are_required=*/true}).ok());
  EXPECT_TRUE(shard_.state->queries().MeasureSpace(ListVolumeSpaceRequest{kGroup})->at(kVolume).requires_transactions);
  EXPECT_EQ(shard_.Mutate(RemoveEntry{asset_, "tile"}).code(), ErrorCode::kReadOnly);
  EXPECT_EQ(shard_.Mutate(MarkImport{"/asset"}).code(), ErrorCode::kReadOnly);
  transaction_ = Begin(shard_, {kRootInode});
  Run(RemoveEntry{transaction_.Map(asset_), "tile"});
  EXPECT_EQ(Commit(), Problems());
  EXPECT_FALSE(Exists(asset_, "tile"));
}

TEST_F(TransactionTest, TheAuditTrailHasOnlyCommittedChanges) {
  const auto list_paths = [&] {
    std::vector<std::string> paths;
    const AuditPage page = *shard_.state->queries().ListAuditRecords({kGroup, kVolume});
    for (const AuditRecord& record : page.records) paths.push_back(record.path);
    return paths;
  };
  const TestTransaction aborted = Begin(shard_, {kRootInode});
  Run(RemoveEntry{aborted.Map(asset_), "tile"});
  Run(RemoveEntry{transaction_.Map(sub_), "deep"});
  Run(AbortTransaction{aborted.id});
  EXPECT_TRUE(list_paths().empty());
  EXPECT_EQ(Commit(), Problems());
  EXPECT_EQ(list_paths(), std::vector<std::string>{"/asset/sub/deep"});
}

TEST_F(TransactionTest, ALongMergeDelaysOnlyWhatItHasClaimed) {
  MergePartly();
  EXPECT_FALSE(Exists(asset_, "new0"));
  WriteFile(other_, "unrelated");
  Overwrite(deep_);
  for (Operation operation :
       std::vector<Operation>{CreateInode{asset_, "late", kFileMode}, CreateInode{transaction_.root, "late", kFileMode},
                              RenameEntry{kRootInode, "other", sub_, "other"}, CreatePin(), BeginTransaction{other_}}) {
    EXPECT_EQ(shard_.Mutate(std::move(operation)).code(), ErrorCode::kVolumeHeld);
  }
  const CreateSnapshotCommand snapshot{kGroup, kVolume, "snapshot", RequestId{1, 1}};
  EXPECT_EQ(shard_.Apply(snapshot).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(shard_.Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(shard_.CheckMap().defect_count, 0);
  shard_.Reopen();
  EXPECT_EQ(Commit(), Problems());
  EXPECT_TRUE(Exists(asset_, "new0", shard_.Apply(snapshot)->version));
}

TEST_F(TransactionTest, ExtentsThatWereCachedDuringAMergeAreVoid) {
  Overwrite(transaction_.Map(tile_));
  MergePartly();
  const GetExtentsQuery query{tile_, {0, 1000}, shard_.GetVersion()};
  EXPECT_EQ(Commit(), Problems());
  EXPECT_FALSE(shard_.RunQuery(query)->is_unchanged);
}

TEST_F(TransactionTest, AReportFromDuringAMergeFreesNoFileThatWasStillVisible) {
  Run(RemoveEntry{transaction_.root, "tile"});
  MergePartly();
  AdvanceToPublication();
  const Version reported_version = shard_.GetVersion();
  ASSERT_TRUE(Exists(asset_, "tile"));
  EXPECT_EQ(Commit(), Problems());
  ASSERT_TRUE(shard_.Apply(FreeUnlinkedInodes{kVolume, reported_version}).ok());
  shard_.ReclaimAll();
  EXPECT_EQ(shard_.GetView().ListExtents(tile_).size(), 1);
  shard_.FreeInodes();
  shard_.ReclaimAll();
  EXPECT_EQ(shard_.RunQuery(GetAttributesQuery{tile_}).code(), ErrorCode::kStale);
}

TEST_F(TransactionTest, AnAbortIsReclaimedInBoundedSteps) {
  for (int index = 0; index < 2000; ++index) WriteFile(transaction_.root, std::to_string(index));
  Run(AbortTransaction{transaction_.id});
  EXPECT_GT(DeleteEndedBranches(shard_), 4);
  EXPECT_EQ(shard_.ListObjects().size(), 2);
  EXPECT_EQ(GetUsedBytes(), 2000);
}

}  // namespace
}  // namespace rowan
