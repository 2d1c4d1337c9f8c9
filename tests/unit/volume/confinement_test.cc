// What the shard permits under a path grant.
#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"
#include "volume/map/map_reader.h"

namespace rowan {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;
constexpr uint32_t kFileMode = S_IFREG | 0644;

// The volume has /show/shot/frame, /show/shot/cache/particles and /private/contract. The grant is for /show/shot.
class ConfinementTest : public testing::Test {
 protected:
  InodeId WriteFile(InodeId directory, const std::string& name) {
    const InodeId file = shard_.Create(name, kFileMode, directory);
    shard_.Write(file, 0, 1000);
    Run(CloseFile{file});
    return file;
  }
  void Run(Operation operation) { ASSERT_EQ(shard_.Mutate(std::move(operation)).status(), Status()); }
  Result<MutationResult> MutateConfined(Operation operation) {
    Mutation mutation = shard_.MakeMutation(std::move(operation), vendor_session_);
    mutation.tree_root = shot_;
    return shard_.Commit(std::move(mutation));
  }
  TestView GetConfinedView(TestShard& shard, Version snapshot = {}) {
    const auto answer_query = [&shard, this](ViewQuery query) {
      query.tree_root = shot_;
      return shard.state->queries().AnswerQuery(query);
    };
    return {answer_query, snapshot};
  }
  TestView GetConfinedView(Version snapshot = {}) { return GetConfinedView(shard_, snapshot); }
  bool IsReadable(InodeId inode, Version snapshot = {}) {
    return GetConfinedView(snapshot).RunQuery(GetAttributesQuery{inode}).ok();
  }
  std::vector<std::string> ListNames(InodeId directory, Version snapshot) {
    std::vector<std::string> names;
    for (const DirectoryEntry& entry : GetConfinedView(snapshot).ListDirectory(directory)) names.push_back(entry.name);
    return names;
  }

  static std::vector<Query> ListQueries(InodeId inode) {
    return {GetAttributesQuery{inode},      LookupQuery{inode, "contract"}, ReadDirectoryQuery{inode},
            ReadSymlinkQuery{inode},        GetXattrQuery{inode, "user.a"}, ListXattrsQuery{inode},
            GetExtentsQuery{inode, {0, 1}}, FindDataQuery{inode, {0, 1}},   TestLockQuery{inode},
            WatchInodeQuery{inode},         GetDirectoryUsageQuery{inode}};
  }
  // Each uses `file` or `directory`, and otherwise only inodes of the tree.
  std::vector<Operation> ListOperations(InodeId directory, InodeId file) {
    return {CreateInode{directory, "new", kFileMode},
            CreateInode{.directory = directory, .mode = kFileMode, .is_anonymous = true},
            CreateLink{file, shot_, "new"},
            CreateLink{frame_, directory, "new"},
            RemoveEntry{directory, "contract"},
            RenameEntry{directory, "contract", shot_, "new"},
            RenameEntry{shot_, "frame", directory, "new"},
            SetAttributes{file, 0777},
            WriteData{.inode = file, .payload = shard_.MakePayload(10)},
            CommitAttributes{file},
            AllocateRange{file, {0, 10}, /*punches_hole=*/true},
            CopyRange{file, {0, 10}, frame_},
            CopyRange{frame_, {0, 10}, file},
            SetXattr{file, "user.a", "b"},
            ClearSetgid{file},
            SetLock{file, {LockType::kExclusive}},
            SetLock{file, {LockType::kUnlocked}},
            CloseFile{file, UnfinishedCause::kWriteBackFailed},
            ReturnWriteLease{file, Version(1), /*has_lost_changes=*/true},
            UnchargeFile{file},
            BeginTransaction{directory}};
  }
  // Both must be indistinguishable from inodes that do not exist.
  void ExpectUnreachable(InodeId directory, InodeId file) {
    for (const InodeId inode : {directory, file}) {
      for (const Query& query : ListQueries(inode)) {
        const Status status = GetConfinedView().answer_query({.view = {kVolume}, .query = query}).answer.status();
        EXPECT_EQ(status, volume::MakeStaleInodeError(inode)) << "query " << query.index();
      }
    }
    const Version version = shard_.GetVersion();
    for (const Operation& operation : ListOperations(directory, file)) {
      EXPECT_EQ(MutateConfined(operation).code(), kStale) << "operation " << operation.index();
    }
    EXPECT_EQ(shard_.GetVersion(), version);
  }

  TestShard shard_;
  const InodeId show_ = shard_.Create("show", kDirectoryMode);
  const InodeId shot_ = shard_.Create("shot", kDirectoryMode, show_);
  const InodeId cache_ = shard_.Create("cache", kDirectoryMode, shot_);
  const InodeId private_ = shard_.Create("private", kDirectoryMode);
  const InodeId frame_ = WriteFile(shot_, "frame");
  const InodeId particles_ = WriteFile(cache_, "particles");
  const InodeId contract_ = WriteFile(private_, "contract");
  const SessionId vendor_session_ = shard_.OpenWriter("vendor");
};

TEST_F(ConfinementTest, InodesOutsideTheTreeAreLikeMissingOnes) {
  ExpectUnreachable(private_, contract_);
  ExpectUnreachable(show_, kRootInode);
  ExpectUnreachable(InodeId(), InodeId(1000));
  EXPECT_EQ(GetConfinedView().RunQuery(LookupQuery{shot_, ".."}).code(), kPermissionDenied);
  EXPECT_EQ(GetConfinedView().RunQuery(ReadDirectoryQuery{shot_})->parent, shot_);
  EXPECT_EQ(GetConfinedView().RunQuery(LookupQuery{cache_, ".."})->inode, shot_);
}

TEST_F(ConfinementTest, HostCanUseItsTreeWhereverThatMoves) {
  Run(RenameEntry{show_, "shot", private_, "renamed"});
  EXPECT_EQ(GetConfinedView().ListExtents(particles_).size(), 1);
  const InodeId file = MutateConfined(CreateInode{cache_, "new", kFileMode})->attributes->inode;
  for (const Operation& operation : std::vector<Operation>{
           CopyRange{frame_, {0, 10}, file}, RenameEntry{cache_, "new", shot_, "new"}, RemoveEntry{shot_, "new"},
           WriteData{.inode = file, .payload = shard_.MakePayload(10)}, CloseFile{file}}) {
    EXPECT_EQ(MutateConfined(operation).status(), Status()) << "operation " << operation.index();
  }
}

TEST_F(ConfinementTest, HostCanLinkItsAnonymousFile) {
  const CreateInode creation{.directory = cache_, .mode = kFileMode, .is_anonymous = true};
  const InodeId file = MutateConfined(creation)->attributes->inode;
  EXPECT_EQ(MutateConfined(CreateLink{file, shot_, "new"}).status(), Status());
  EXPECT_FALSE(IsReadable(
      shard_.Mutate(CreateInode{.directory = private_, .mode = kFileMode, .is_anonymous = true})->attributes->inode));
}

TEST_F(ConfinementTest, RequestsAboutTheWholeVolumeAreRefusedOrReduced) {
  EXPECT_EQ(MutateConfined(MarkImport{"/private"}).code(), kPermissionDenied);
  EXPECT_EQ(MutateConfined(OpenSession{.host_name = "vendor", .is_exclusive = true}).code(), kPermissionDenied);
  const TestView view = GetConfinedView();
  EXPECT_EQ(view.RunQuery(ListUnfinishedQuery()).code(), kPermissionDenied);
  EXPECT_EQ(view.RunQuery(ListSnapshotsQuery{.lists_deleted = true}).code(), kPermissionDenied);
  EXPECT_EQ(view.RunQuery(WatchInodeQuery{.inode = frame_, .is_shared = true}).code(), kPermissionDenied);
  EXPECT_TRUE(HaveEqualEncodings(*view.RunQuery(GetUsageQuery()), VolumeUsage()));
}

TEST_F(ConfinementTest, UsageIsShownOnlyForDirectoriesAndQuotasInside) {
  WriteFile(show_, "script");
  Run(SetDirectoryQuota{show_, 10'000});
  const TestView view = GetConfinedView();
  EXPECT_TRUE(HaveEqualEncodings(*view.RunQuery(GetUsageQuery{frame_}), VolumeUsage{.outer_room_bytes = 7000}));
  Run(SetDirectoryQuota{shot_, 5000});
  EXPECT_EQ(view.RunQuery(GetUsageQuery{frame_})->used_bytes, 2000);
  EXPECT_EQ(view.RunQuery(GetDirectoryUsageQuery{shot_})->total.file_count, 2);
  EXPECT_EQ(MutateConfined(SetDirectoryQuota{shot_, 0}).code(), kPermissionDenied);
}

TEST_F(ConfinementTest, DirectoryThatMovesOutTakesItsFilesAlongButLocksAndMarksCanEnd) {
  ASSERT_TRUE(MutateConfined(WriteData{.inode = particles_, .payload = shard_.MakePayload(10)}).ok());
  ASSERT_TRUE(MutateConfined(SetLock{particles_, {LockType::kExclusive}}).ok());
  Run(RenameEntry{shot_, "cache", private_, "cache"});

  EXPECT_EQ(MutateConfined(SetLock{particles_, {LockType::kUnlocked}}).status(), Status());
  const Result<MutationResult> closing = MutateConfined(CloseFile{particles_});
  ASSERT_EQ(closing.status(), Status());
  EXPECT_FALSE(closing->attributes);
  EXPECT_TRUE(shard_.RunQuery(ListUnfinishedQuery())->files.empty());
  ExpectUnreachable(cache_, particles_);
}

TEST_F(ConfinementTest, FileIsInsideWhileOneOfItsNamesIs) {
  Run(CreateLink{contract_, shot_, "link"});
  Run(CreateLink{frame_, private_, "link"});
  EXPECT_TRUE(IsReadable(contract_));
  EXPECT_TRUE(IsReadable(frame_));
  Run(RemoveEntry{shot_, "link"});
  Run(RemoveEntry{shot_, "frame"});
  EXPECT_FALSE(IsReadable(contract_));
  EXPECT_FALSE(IsReadable(frame_));
  Run(RemoveEntry{private_, "contract"});
  EXPECT_FALSE(IsReadable(contract_));
}

TEST_F(ConfinementTest, UnlinkedFileBelongsToTheDirectoryOfItsLastName) {
  Run(CreateLink{frame_, cache_, "final"});
  Run(RemoveEntry{shot_, "frame"});
  Run(RenameEntry{cache_, "particles", cache_, "final"});
  EXPECT_TRUE(IsReadable(frame_));

  // The last name is one that the file does not record, and its newest one was inside.
  for (int index = 0; index < 8; ++index) Run(CreateLink{contract_, private_, std::to_string(index)});
  Run(CreateLink{contract_, shot_, "link"});
  Run(RemoveEntry{private_, "contract"});
  for (int index = 0; index < 7; ++index) Run(RemoveEntry{private_, std::to_string(index)});
  Run(RenameEntry{shot_, "link", shot_, "renamed"});
  Run(RemoveEntry{shot_, "renamed"});
  Run(RemoveEntry{private_, "7"});
  EXPECT_FALSE(IsReadable(contract_));
}

TEST_F(ConfinementTest, NameThatTheFileDoesNotRecordIsRefusedWithItsCause) {
  for (int index = 0; index < 8; ++index) Run(CreateLink{contract_, private_, std::to_string(index)});
  Run(CreateLink{contract_, shot_, "link"});
  Run(CreateLink{contract_, private_, "last"});
  EXPECT_EQ(GetConfinedView().RunQuery(LookupQuery{shot_, "link"}).code(), kNotPermitted);
}

TEST_F(ConfinementTest, SnapshotShowsWhatWasInsideUnlessItIsOutsideNow) {
  const InodeId old_file = WriteFile(shot_, "old");
  const InodeId late_file = WriteFile(private_, "late");
  const Version snapshot = shard_.CreateSnapshot("monday");
  EXPECT_THAT(ListNames(shot_, snapshot), UnorderedElementsAre("cache", "frame", "old"));
  EXPECT_TRUE(IsReadable(particles_, snapshot));
  Run(RemoveEntry{shot_, "old"});
  Run(RemoveEntry{cache_, "particles"});
  Run(RenameEntry{shot_, "cache", private_, "cache"});
  Run(RenameEntry{shot_, "frame", private_, "frame"});
  Run(RenameEntry{private_, "late", shot_, "late"});

  EXPECT_THAT(ListNames(shot_, snapshot), ElementsAre("old"));
  EXPECT_EQ(GetConfinedView(snapshot).RunQuery(LookupQuery{shot_, "frame"}).code(), kNotFound);
  EXPECT_TRUE(IsReadable(old_file, snapshot));
  for (const InodeId inode : {kRootInode, private_, contract_, cache_, particles_, frame_, late_file}) {
    EXPECT_FALSE(IsReadable(inode, snapshot)) << inode.value();
  }
}

TEST_F(ConfinementTest, RevertAndMirrorKeepTheTree) {
  shard_.CreateSnapshot("monday");
  Run(RenameEntry{private_, "contract", shot_, "contract"});
  ASSERT_TRUE(IsReadable(contract_));
  ASSERT_TRUE(shard_.Apply(RevertVolumeCommand{kGroup, kVolume, "monday", "before"}).ok());
  FinishRevert(shard_);
  EXPECT_FALSE(IsReadable(contract_));
  EXPECT_TRUE(IsReadable(particles_));

  TestMirror mirror;
  mirror.round_version = shard_.CreateSnapshot("round");
  ASSERT_TRUE(mirror.CopyPages(shard_));
  EXPECT_EQ(GetConfinedView(mirror.shard).RunQuery(GetAttributesQuery{particles_}).status(), Status());
  EXPECT_EQ(GetConfinedView(mirror.shard).RunQuery(GetAttributesQuery{contract_}).code(), kStale);
}

TEST_F(ConfinementTest, OwnTransactionReachesNothingOutsideItsDirectory) {
  const Result<MutationResult> result = MutateConfined(BeginTransaction{shot_});
  ASSERT_EQ(result.status(), Status());
  const TestTransaction transaction{TransactionId(result->version.value()), result->attributes->inode};
  ExpectUnreachable(transaction.Map(private_), transaction.Map(contract_));
  EXPECT_EQ(GetConfinedView().RunQuery(LookupQuery{transaction.root, ".."}).code(), kPermissionDenied);
  ASSERT_EQ(MutateConfined(CreateInode{transaction.Map(cache_), "new", kFileMode}).status(), Status());
  ASSERT_EQ(MutateConfined(CommitTransaction{transaction.id}).status(), Status());
  while (AdvanceCommit(shard_)) {
  }
  EXPECT_EQ(GetConfinedView().RunQuery(LookupQuery{cache_, "new"}).status(), Status());
}

TEST_F(ConfinementTest, TransactionCannotChangeWhatHasMovedOut) {
  for (const bool moves_directory : {false, true}) {
    const TestTransaction transaction = Begin(shard_, {shot_});
    const InodeId file = moves_directory ? particles_ : frame_;
    ASSERT_EQ(MutateConfined(SetAttributes{transaction.Map(file), 0777}).status(), Status());
    const std::string name = moves_directory ? "cache" : "frame";
    Run(RenameEntry{shot_, name, private_, name});
    EXPECT_FALSE(IsReadable(transaction.Map(file)));
    EXPECT_FALSE(Commit(shard_, transaction).empty());
    EXPECT_EQ(shard_.GetAttributes(file).mode, kFileMode);
  }
}

TEST_F(ConfinementTest, TransactionCannotLinkAFileWhoseDirectoryHasMovedOut) {
  const TestTransaction transaction = Begin(shard_, {shot_});
  ASSERT_EQ(MutateConfined(CreateLink{transaction.Map(particles_), transaction.root, "kept"}).status(), Status());
  Run(RenameEntry{shot_, "cache", private_, "cache"});
  EXPECT_THAT(Commit(shard_, transaction),
              ElementsAre(CommitProblem{CommitProblemKind::kMovedOut, "/show/shot/cache"}));
  EXPECT_FALSE(IsReadable(particles_));
}

TEST_F(ConfinementTest, CommitLeavesTheTimesOfADirectoryThatHasMovedOut) {
  const InodeId inner = shard_.Create("inner", kDirectoryMode, cache_);
  const TestTransaction transaction = Begin(shard_, {shot_});
  const WallTime time = shard_.GetAttributes(inner).modification_time;
  const SetAttributes change{.inode = transaction.Map(inner), .modification_time = time + std::chrono::hours(1)};
  ASSERT_EQ(MutateConfined(change).status(), Status());
  Run(RenameEntry{shot_, "cache", private_, "cache"});
  EXPECT_TRUE(Commit(shard_, transaction).empty());
  EXPECT_EQ(shard_.GetAttributes(inner).modification_time, time);
}

TEST_F(ConfinementTest, RefusedCommitNamesNoPathOutsideItsDirectory) {
  Run(CreateLink{frame_, private_, "secret"});
  const TestTransaction transaction = Begin(shard_, {shot_});
  for (const InodeId file : {transaction.Map(frame_), transaction.Map(particles_), frame_, particles_}) {
    ASSERT_EQ(MutateConfined(SetAttributes{file, 0777}).status(), Status());
  }
  ASSERT_FALSE(Commit(shard_, transaction).empty());
  EXPECT_THAT(GetConfinedView().RunQuery(ListTransactionsQuery{transaction.id})->transactions.at(0).problems,
              UnorderedElementsAre(CommitProblem{CommitProblemKind::kChanged, "/show/shot"},
                                   CommitProblem{CommitProblemKind::kChanged, "/show/shot/cache/particles"}));
}

TEST_F(ConfinementTest, TransactionsOnOtherDirectoriesAreHidden) {
  const TestTransaction above = Begin(shard_, {show_});
  const TestTransaction inside = Begin(shard_, {cache_});
  ExpectUnreachable(above.Map(shot_), above.Map(frame_));
  for (const Operation& operation :
       std::vector<Operation>{CommitTransaction{above.id}, AbortTransaction{above.id}, KeepTransaction{above.id}}) {
    EXPECT_EQ(MutateConfined(operation).code(), kNotFound);
  }
  EXPECT_TRUE(GetConfinedView().RunQuery(ListTransactionsQuery{above.id})->transactions.empty());
  EXPECT_THAT(GetConfinedView().RunQuery(ListTransactionsQuery())->transactions,
              ElementsAre(testing::Field(&TransactionInfo::id, inside.id)));
}

TEST_F(ConfinementTest, SnapshotsAndTransactionsFromBeforeTheGrantAreHidden) {
  const Version old_snapshot = shard_.CreateSnapshot("old");
  const TestTransaction old_transaction = Begin(shard_, {shot_});
  Run(RemoveEntry{shot_, "frame"});
  const Version grant_version = shard_.GetVersion();
  const Version new_snapshot = shard_.CreateSnapshot("new");
  const TestTransaction new_transaction = Begin(shard_, {shot_});
  const auto get_view = [&](Version snapshot = {}) {
    const auto answer_query = [&](ViewQuery query) {
      query.tree_root = shot_;
      query.tree_min_version = grant_version;
      return shard_.state->queries().AnswerQuery(query);
    };
    return TestView{answer_query, snapshot};
  };
  EXPECT_EQ(get_view(old_snapshot).RunQuery(GetExtentsQuery{frame_, {0, 1}}).code(), kStale);
  EXPECT_EQ(get_view(old_snapshot).RunQuery(ReadDirectoryQuery{shot_}).code(), kStale);
  EXPECT_EQ(get_view().RunQuery(GetExtentsQuery{old_transaction.Map(frame_), {0, 1}}).code(), kStale);
  EXPECT_TRUE(get_view(new_snapshot).RunQuery(ReadDirectoryQuery{shot_}).ok());
  EXPECT_TRUE(get_view().RunQuery(ReadDirectoryQuery{new_transaction.root}).ok());
  EXPECT_THAT(*get_view().RunQuery(ListSnapshotsQuery()), ElementsAre(testing::Field(&SnapshotInfo::name, "new")));
}

}  // namespace
}  // namespace rowan
