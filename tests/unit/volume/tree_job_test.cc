// The rules of `tree remove` and `tree copy`. tree_job_model_test.cc checks content and collection.
#include <gtest/gtest-spi.h>
#include <linux/posix_acl.h>

#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"
#include "unit/volume/test_tree_jobs.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

constexpr uint32_t kArtistId = 1000;
const Credentials kArtist{kArtistId, 100, {200}};

// An access ACL that gives `permissions` to kArtistId, and nothing to the group and to others.
std::string EncodeAcl(uint16_t permissions) {
  struct AclEntry {
    uint16_t tag;
    uint16_t permissions;
    uint32_t id;
  };
  const std::array<AclEntry, 5> entries{
      {{ACL_USER_OBJ, 7}, {ACL_USER, permissions, kArtistId}, {ACL_GROUP_OBJ}, {ACL_MASK, 7}, {ACL_OTHER}}};
  return std::string("\2\0\0\0", 4).append(reinterpret_cast<const char*>(entries.data()), sizeof(entries));
}

class TreeJobTest : public testing::Test, public TestShard {
 protected:
  TreeJobTest() {
    AddQueryReplica();
    SetMode(kRootInode, 0777);
    shot_ = MakeDirectory(kRootInode, "shot");
    comp_ = MakeDirectory(shot_, "comp");
    frame_ = MakeFile(comp_, "frame");
  }

  InodeId MakeDirectory(InodeId parent, std::string name) { return Create(std::move(name), S_IFDIR | 0777, parent); }
  InodeId MakeFile(InodeId parent, std::string name, uint32_t size = 1000) {
    const InodeId file = Create(std::move(name), S_IFREG | 0644, parent);
    Write(file, 0, size);
    EXPECT_TRUE(Mutate(CloseFile{file}).ok());
    return file;
  }
  void SetMode(InodeId inode, uint32_t mode) { ASSERT_TRUE(Mutate(SetAttributes{inode, mode}).ok()); }
  Result<Attributes> LookUp(InodeId directory, std::string name) { return RunQuery(LookupQuery{directory, name}); }
  RemoveTree MakeRemoval(Credentials caller = {}) const { return {kRootInode, "shot", shot_, std::move(caller)}; }
  static CopyTree MakeCopy(Credentials caller = {}, Version snapshot = {}) {
    return {kRootInode, "copy", snapshot, kRootInode, {"shot"}, std::move(caller)};
  }
  TreeJobId BeginJob(Operation operation) { return TreeJobId(Mutate(std::move(operation))->version.value()); }
  Status GetOutcome(TreeJobId id) { return RunQuery(GetTreeJobQuery{kRootInode, id})->outcome; }
  VolumeUsage GetUsage() { return *RunQuery(GetUsageQuery()); }
  DirectoryUsage GetTotals(InodeId directory) { return RunQuery(GetDirectoryUsageQuery{directory})->total; }
  void AddFrames(int count) {
    for (int index = 0; index < count; ++index) MakeFile(comp_, std::to_string(index));
  }

  InodeId shot_;
  InodeId comp_;
  InodeId frame_;
};

TEST_F(TreeJobTest, RemovedTreeVanishesAtOnceAndIsFreedLater) {
  AddFrames(100);
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval()), Status());
  EXPECT_EQ(LookUp(kRootInode, "shot").code(), ErrorCode::kNotFound);
  EXPECT_EQ(GetAttributes(kRootInode).link_count, 2);
  EXPECT_EQ(GetTotals(kRootInode).file_count, 0);
  // A process whose working directory was inside.
  EXPECT_EQ(LookUp(comp_, "frame").code(), ErrorCode::kNotFound);
  EXPECT_EQ(LookUp(shot_, "..").code(), ErrorCode::kNotFound);
  EXPECT_TRUE(GetView().ListDirectory(comp_).empty());
  EXPECT_EQ(Mutate(CreateInode{comp_, "late", S_IFREG}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Mutate(RenameEntry{comp_, "frame", kRootInode, "saved"}).code(), ErrorCode::kNotFound);
  MakeFile(kRootInode, "outside");
  EXPECT_EQ(Mutate(RenameEntry{kRootInode, "outside", comp_, "lost"}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Mutate(BeginTransaction{comp_}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(RunQuery(ReadDirectoryQuery{kHiddenDirectory}).code(), ErrorCode::kStale);

  FinishTreeWork(*this);
  EXPECT_EQ(GetUsage().inode_count, 2);
  EXPECT_EQ(GetUsage().used_bytes, 1000);
  EXPECT_EQ(ListObjects().size(), 1);
}

TEST_F(TreeJobTest, CheckReadsNoFile) {
  AddFrames(2000);
  for (int index = 0; index < 5; ++index) MakeDirectory(comp_, fmt::format("directory-{}", index));
  Reopen();
  disk.read_count = 0;
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval(kArtist)), Status());
  EXPECT_LT(disk.read_count, 100);
}

TEST_F(TreeJobTest, OpenFilesAndOutsideLinksSurviveARemoval) {
  const InodeId open_file = Create("open", S_IFREG | 0644, comp_);
  ASSERT_TRUE(Mutate(CreateLink{frame_, kRootInode, "link"}).ok());
  ASSERT_TRUE(Mutate(CreateLink{frame_, shot_, "latest"}).ok());
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval()), Status());
  Write(open_file, 0, 10);
  while (AdvanceUnlinks(*this)) {
  }
  FreeInodes({open_file});
  ReclaimAll();
  EXPECT_EQ(GetView().ListExtents(open_file).size(), 1);
  EXPECT_EQ(GetAttributes(open_file).link_count, 0);
  EXPECT_EQ(LookUp(kRootInode, "link")->link_count, 1);
  EXPECT_EQ(GetView().ListExtents(frame_).size(), 1);
  EXPECT_EQ(GetTotals(kRootInode).allocated_bytes, 1000);
}

TEST_F(TreeJobTest, UnlinksApplyOnlyToTheInodesWhoseLeasesWereRevoked) {
  const InodeId other = MakeDirectory(kRootInode, "other");
  ASSERT_EQ(RunTreeJob(*this, RemoveTree{kRootInode, "other", other}), Status());
  const volume::NextUnlinks planned = state->tree_jobs().PlanNextUnlinks(kVolume, 100);
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval()), Status());
  ASSERT_TRUE(Apply(planned.command).ok());
  EXPECT_EQ(GetAttributes(frame_).link_count, 1);
}

TEST_F(TreeJobTest, RemovalNeedsWhatRmNeedsOfEveryDirectory) {
  for (int index = 0; index < 30; ++index) MakeFile(MakeDirectory(shot_, std::to_string(index)), "file");
  const InodeId locked = MakeDirectory(comp_, "locked");
  const InodeId file = MakeFile(locked, "file");
  for (const uint32_t mode : {0775, 0773, 0776}) {
    SetMode(locked, mode);
    const Status status = RunTreeJob(*this, MakeRemoval(kArtist));
    EXPECT_EQ(status, MakeError(ErrorCode::kPermissionDenied, "\"comp/locked\" cannot be emptied by user 1000"));
  }
  SetMode(locked, 01777);
  EXPECT_EQ(RunTreeJob(*this, MakeRemoval(kArtist)).code, ErrorCode::kNotPermitted);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file, .user_id = kArtistId}).ok());
  ASSERT_TRUE(Mutate(SetXattr{comp_, std::string(kAccessAclName), EncodeAcl(5)}).ok());
  EXPECT_EQ(RunTreeJob(*this, MakeRemoval(kArtist)).code, ErrorCode::kPermissionDenied);
  ASSERT_TRUE(Mutate(SetXattr{comp_, std::string(kAccessAclName), EncodeAcl(7)}).ok());
  EXPECT_EQ(RunTreeJob(*this, MakeRemoval(), Privilege::kAnyUserButRoot).code, ErrorCode::kPermissionDenied);
  for (const uint32_t mode : {0755, 01777}) {
    SetMode(kRootInode, mode);
    EXPECT_FALSE(RunTreeJob(*this, MakeRemoval(kArtist)).ok());
  }
  EXPECT_TRUE(LookUp(locked, "file").ok());
  SetMode(kRootInode, 0777);
  SetMode(MakeDirectory(shot_, "empty"), 0);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = shot_, .mode = 0770, .group_id = 200}).ok());
  EXPECT_EQ(RunTreeJob(*this, MakeRemoval(kArtist)), Status());
}

TEST_F(TreeJobTest, CheckedTreeDoesNotChange) {
  const InodeId secret = MakeDirectory(kRootInode, "secret");
  const TestTransaction transaction = Begin(*this, {kRootInode});
  Create("new", S_IFDIR, transaction.Map(comp_));
  const TreeJobId id = BeginJob(MakeRemoval(kArtist));
  EXPECT_EQ(Mutate(RenameEntry{kRootInode, "secret", comp_, "secret"}).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(Mutate(RenameEntry{comp_, "frame", secret, "frame"}).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(Mutate(SetAttributes{comp_, 0555}).code(), ErrorCode::kVolumeHeld);
  ASSERT_TRUE(Mutate(CommitTransaction{transaction.id}).ok());
  EXPECT_FALSE(AdvanceCommit(*this));
  MakeFile(secret, "unaffected");
  // The owner saves the tree by a rename, and creates another.
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "shot", kRootInode, "kept"}).ok());
  MakeDirectory(kRootInode, "shot");
  FinishTreeWork(*this);
  EXPECT_EQ(GetOutcome(id).code, ErrorCode::kConflict);
  EXPECT_TRUE(LookUp(kRootInode, "shot").ok());
  EXPECT_TRUE(LookUp(comp_, "frame").ok());
}

TEST_F(TreeJobTest, TransactionInARemovedTreeCannotCommit) {
  const TestTransaction transaction = Begin(*this, {comp_});
  Create("new", S_IFDIR, transaction.root);
  EXPECT_EQ(Mutate(CopyTree{transaction.root, "copy", {}, kRootInode}).code(), ErrorCode::kNotSupported);
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval()), Status());
  const std::vector<CommitProblem> problems = rowan::Commit(*this, transaction);
  ASSERT_FALSE(problems.empty());
  EXPECT_EQ(problems.front().kind, CommitProblemKind::kRemoved);
}

TEST_F(TreeJobTest, RemovalIsAuditedAndEndsTheMarksOfItsFiles) {
  Write(frame_, 0, 10);
  ASSERT_EQ(RunTreeJob(*this, MakeRemoval(kArtist)), Status());
  EXPECT_TRUE(RunQuery(ListUnfinishedQuery())->files.empty());
  const AuditRecord record = state->queries().ListAuditRecords({.volume = kVolume})->records.back();
  EXPECT_EQ(std::tuple(record.action, record.path, record.user_id),
            std::tuple(AuditAction::kRemoveTree, "/shot", kArtistId));
  EXPECT_FALSE(record.host_name.empty());
}

TEST_F(TreeJobTest, CopyIsOfOneVersionAndAppearsInOne) {
  AddFrames(50);
  const Attributes original = GetAttributes(comp_);
  const ObjectId original_object = GetView().ListExtents(frame_).at(0).source.object;
  BeginJob(MakeCopy());
  ASSERT_TRUE(Mutate(RemoveEntry{comp_, "frame"}).ok());
  MakeFile(comp_, "later");
  size_t step_count = 0;
  for (; !LookUp(kRootInode, "copy").ok(); ++step_count) {
    EXPECT_EQ(GetTotals(kRootInode).file_count, 51);
    ASSERT_TRUE(AdvanceTreeJob(*this));
    EXPECT_FALSE(AdvanceUnlinks(*this) && !LookUp(kRootInode, "copy").ok());
    Reopen();
  }
  EXPECT_GT(step_count, 10);
  const Attributes copy = *LookUp(LookUp(kRootInode, "copy")->inode, "comp");
  EXPECT_EQ(copy.modification_time, original.modification_time);
  EXPECT_EQ(GetView().ListDirectory(copy.inode).size(), 51);
  EXPECT_EQ(GetView().ListExtents(LookUp(copy.inode, "frame")->inode).at(0).source.object, original_object);
  EXPECT_EQ(GetTotals(kRootInode).file_count, 102);
  FinishTreeWork(*this);
  state->FlushCaches();
  disk.Reopen();
  state = ShardState::Create(kGroup, *disk.store, options);
  EXPECT_EQ(disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kTreeJobRows)), 1) << "its outcome";
  EXPECT_EQ(disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kHistory)), 0);
}

TEST_F(TreeJobTest, CopyKeepsWhatItsCallerCouldKeep) {
  ASSERT_TRUE(Mutate(SetAttributes{.inode = frame_, .user_id = 7, .group_id = 200}).ok());
  SetMode(frame_, 04755);
  for (const char* name : {"user.note", "trusted.note"}) ASSERT_TRUE(Mutate(SetXattr{frame_, name, "value"}).ok());
  ASSERT_TRUE(Mutate(CreateLink{frame_, shot_, "link"}).ok());
  ASSERT_TRUE(Mutate(CreateLink{frame_, kRootInode, "outside"}).ok());
  ASSERT_TRUE(
      Mutate(CreateInode{.directory = shot_, .name = "symlink", .mode = S_IFLNK, .symlink_target = "comp"}).ok());
  for (const Credentials& caller : {Credentials(), kArtist}) {
    const bool is_root = caller.user_id == 0;
    ASSERT_EQ(RunTreeJob(*this, MakeCopy(caller)), Status());
    const Attributes root = *LookUp(kRootInode, "copy");
    EXPECT_EQ(root.group_id, caller.group_id);
    const Attributes file = *LookUp(root.inode, "link");
    EXPECT_NE(file.inode, frame_);
    EXPECT_EQ(file.inode, LookUp(LookUp(root.inode, "comp")->inode, "frame")->inode);
    EXPECT_EQ(std::tuple(file.link_count, file.user_id, file.group_id, file.mode & ALLPERMS),
              std::tuple(2, is_root ? 7 : kArtistId, 200, is_root ? 04755 : 0755));
    EXPECT_EQ(RunQuery(ListXattrsQuery{file.inode})->size(), is_root ? 2 : 1);
    EXPECT_EQ(*RunQuery(ReadSymlinkQuery{LookUp(root.inode, "symlink")->inode}), "comp");
    ASSERT_EQ(RunTreeJob(*this, RemoveTree{kRootInode, "copy", root.inode}), Status());
  }
}

TEST_F(TreeJobTest, CopyNeedsThePermissionToReachAndReadEverything) {
  AddFrames(20);
  const VolumeUsage usage = GetUsage();
  SetMode(frame_, 0600);
  EXPECT_EQ(RunTreeJob(*this, MakeCopy(kArtist)),
            MakeError(ErrorCode::kPermissionDenied, "\"comp/frame\" cannot be read by user 1000"));
  EXPECT_EQ(RunTreeJob(*this, MakeCopy(), Privilege::kAnyUserButRoot).code, ErrorCode::kPermissionDenied);
  SetMode(frame_, 0644);
  SetMode(shot_, 0700);
  CopyTree by_number{kRootInode, "copy", {}, comp_, {}, kArtist, /*search_root=*/kRootInode};
  EXPECT_EQ(RunTreeJob(*this, by_number).code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(RunTreeJob(*this, CopyTree{kRootInode, "copy", {}, kRootInode, {"shot", "comp"}, kArtist}).code,
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(RunTreeJob(*this, CopyTree{comp_, "copy", {}, kRootInode, {}, {}, /*search_root=*/comp_}).code,
            ErrorCode::kNotFound);
  EXPECT_EQ(RunTreeJob(*this, CopyTree{comp_, "copy", {}, comp_, {".."}}).code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(RunTreeJob(*this, CopyTree{kRootInode, "shot", {}, comp_}).code, ErrorCode::kAlreadyExists);
  FinishTreeWork(*this);
  EXPECT_EQ(LookUp(kRootInode, "copy").code(), ErrorCode::kNotFound);
  EXPECT_EQ(GetUsage().inode_count, usage.inode_count);
  EXPECT_EQ(GetUsage().used_bytes, usage.used_bytes);
}

TEST_F(TreeJobTest, CopyRespectsEveryQuota) {
  AddFrames(9);
  const auto expect_refusal = [&](const CopyTree& copy) {
    EXPECT_EQ(RunTreeJob(*this, copy).code, ErrorCode::kQuotaExceeded);
    FinishTreeWork(*this);
    EXPECT_EQ(GetUsage().used_bytes, 10'000);
  };
  ASSERT_TRUE(Apply(ResizeShardVolumeCommand{.volume = kVolume, .quota_bytes = 19'999}).ok());
  expect_refusal(MakeCopy());
  ASSERT_TRUE(Apply(ResizeShardVolumeCommand{.volume = kVolume, .quota_bytes = 20'000}).ok());
  ASSERT_TRUE(Apply(SetUserQuotaCommand{kGroup, kVolume, kArtistId, 9'999}).ok());
  ReclaimAll();
  expect_refusal(MakeCopy(kArtist));
  CopyTree copy = MakeCopy();
  copy.directory = MakeDirectory(kRootInode, "limited");
  ASSERT_TRUE(Mutate(SetDirectoryQuota{copy.directory, 9'999}).ok());
  expect_refusal(copy);
  ASSERT_TRUE(Mutate(SetDirectoryQuota{copy.directory, 10'000}).ok());
  EXPECT_EQ(RunTreeJob(*this, copy), Status());
  EXPECT_EQ(GetTotals(copy.directory).charged_bytes, 10'000);
}

TEST_F(TreeJobTest, CopyOfAnUnfinishedFileIsUnfinished) {
  Write(frame_, 0, 10);
  const TreeJobId id = BeginJob(MakeCopy());
  ASSERT_TRUE(Mutate(CloseFile{frame_}).ok());
  FinishTreeWork(*this);
  EXPECT_EQ(RunQuery(GetTreeJobQuery{kRootInode, id})->unfinished_file_count, 1);
  const std::vector<UnfinishedFile> files = RunQuery(ListUnfinishedQuery())->files;
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files.front().path, "/copy/comp/frame");
}

TEST_F(TreeJobTest, InterruptedCopyLeavesNothing) {
  AddFrames(30);
  CreateSnapshot("before");
  const VolumeUsage usage = GetUsage();
  const auto interrupt = [&](ErrorCode expected_code, const std::function<void(TreeJobId)>& action) {
    const TreeJobId id = BeginJob(MakeCopy(kArtist));
    for (int count = 0; count < 4; ++count) ASSERT_TRUE(AdvanceTreeJob(*this));
    action(id);
    FinishTreeWork(*this);
    EXPECT_EQ(GetOutcome(id).code, expected_code);
    EXPECT_EQ(GetUsage().used_bytes, usage.used_bytes);
  };
  interrupt(ErrorCode::kInterrupted, [&](TreeJobId id) {
    EXPECT_EQ(Mutate(CancelTreeJob{kRootInode, id, kArtistId + 1}).code(), ErrorCode::kNotPermitted);
    EXPECT_TRUE(Mutate(CancelTreeJob{kRootInode, id, kArtistId}).ok());
  });
  interrupt(ErrorCode::kConflict, [&](TreeJobId) {
    ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "before", "backup"}).ok());
    FinishRevert(*this);
  });
  EXPECT_EQ(GetUsage().inode_count, usage.inode_count);
  interrupt(ErrorCode::kAlreadyExists, [&](TreeJobId) { MakeDirectory(kRootInode, "copy"); });
}

TEST_F(TreeJobTest, CloneThatInheritsTheUnlinkedHiddenDirectoryCanUseItAgain) {
  ASSERT_EQ(RunTreeJob(*this, MakeCopy()), Status());
  ASSERT_TRUE(AdvanceUnlinks(*this));
  const VolumeId clone = kVolume + 1;
  ASSERT_TRUE(Apply(CreateShardCloneCommand{kGroup, kVolume, clone}).ok());
  const auto mutate_clone = [&](Operation operation, SessionId clone_session) {
    Mutation mutation = MakeMutation(std::move(operation), clone_session);
    mutation.volume = clone;
    return *Commit(mutation);
  };
  const SessionId clone_session = mutate_clone(OpenSession{"host-b", {}, true}, {}).session;
  const TreeJobId id(mutate_clone(CopyTree{kRootInode, "second", {}, shot_}, clone_session).version.value());
  while (const auto step = state->tree_jobs().FindNextStep(clone, id)) {
    ASSERT_TRUE(Apply(AdvanceTreeJobCommand{clone, id, step->phase, kTestTreeBudget}).ok());
  }
  EXPECT_TRUE(state->queries().AnswerQuery({{clone}, {}, LookupQuery{kRootInode, "second"}}).answer.ok());
  EXPECT_EQ(CheckMap(clone).defect_count, 0);
}

TEST_F(TreeJobTest, HiddenTreesOfARevertACloneOrAPromotedMirrorAreFreed) {
  AddFrames(30);
  BeginJob(MakeCopy());
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(AdvanceTreeJob(*this));
  BeginJob(MakeRemoval());
  ASSERT_TRUE(AdvanceTreeJob(*this, kTestTreeBudget, /*job_index=*/1));
  ASSERT_TRUE(AdvanceUnlinks(*this));
  TestMirror mirror{.round_version = CreateSnapshot("midway")};
  ASSERT_TRUE(mirror.CopyPages(*this));
  EXPECT_FALSE(AdvanceUnlinks(mirror.shard));
  ASSERT_TRUE(mirror.shard.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
  FinishTreeWork(mirror.shard);
  EXPECT_EQ(mirror.shard.RunQuery(GetUsageQuery())->inode_count, 1);
  EXPECT_LT(mirror.shard.Create("own"), InodeId(kHiddenDirectory.value() / 2));

  const VolumeId clone = kVolume + 1;
  ASSERT_TRUE(Apply(CreateShardCloneCommand{kGroup, kVolume, clone}).ok());
  while (state->tree_jobs().HasUnlinkableInodes(clone)) {
    ASSERT_TRUE(Apply(state->tree_jobs().PlanNextUnlinks(clone, kTestTreeBudget).command).ok());
  }
  EXPECT_EQ(std::get<VolumeUsage>(*state->queries().AnswerQuery({{clone}, {}, GetUsageQuery()}).answer).used_bytes, 0);

  FinishTreeWork(*this);
  ASSERT_TRUE(LookUp(kRootInode, "copy").ok());
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "midway", "backup"}).ok());
  FinishRevert(*this);
  FinishTreeWork(*this);
  EXPECT_EQ(GetUsage().inode_count, 1);
  EXPECT_EQ(GetUsage().used_bytes, 0);
}

// Known issue core13-4.
TEST(TreeJobKnownIssueTest, UnlinkOfAHiddenLinkDoesNotConflictWithALaterTransaction) {
  TestShard shard;
  const InodeId directory = shard.Create("old", S_IFDIR | 0755);
  const InodeId file = shard.Create("tile");
  ASSERT_TRUE(shard.Mutate(CreateLink{file, directory, "tile"}).ok());
  ASSERT_TRUE(shard.Mutate(RemoveTree{kRootInode, "old", directory}).ok());
  while (AdvanceTreeJob(shard)) {
  }
  const TestTransaction transaction = Begin(shard, {kRootInode});
  ASSERT_TRUE(shard.Mutate(SetAttributes{.inode = transaction.Map(file), .size = 1}).ok());
  FinishTreeWork(shard);
  const size_t problem_count = Commit(shard, transaction).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(problem_count, 0), "problem_count");
}

}  // namespace
}  // namespace rowan
