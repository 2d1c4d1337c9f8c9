// The quotas of directories, with the allowances of write leases.
#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"

namespace rowan {
namespace {

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;

class DirectoryQuotaTest : public testing::Test, public TestShard {
 protected:
  DirectoryQuotaTest() {
    SetQuota(show_, 3 * kMiB);
    SetQuota(shot_, kMiB);
  }

  void SetQuota(InodeId directory, uint64_t quota_bytes) {
    ASSERT_EQ(Mutate(SetDirectoryQuota{directory, quota_bytes}).status(), Status());
  }
  CreateInode MakeCreation(InodeId directory) {
    return {.directory = directory,
            .name = std::to_string(file_count_++),
            .mode = S_IFREG | 0644,
            .is_open_for_writing = true};
  }
  InodeId CreateFile(InodeId directory) { return Mutate(MakeCreation(directory))->attributes->inode; }
  MutationResult CreateLeasedFile(InodeId directory, bool is_from_old_host = false) {
    Mutation creation = MakeMutation(MakeCreation(directory));
    creation.requests_write_lease = creation.accepts_allowance = true;
    creation.is_from_old_host = is_from_old_host;
    return *Commit(creation);
  }
  ErrorCode Append(InodeId file, uint64_t length) {
    return Mutate(WriteData{file, 0, true, MakePayload(length)}).code();
  }
  ErrorCode WriteBuffered(const MutationResult& lease, uint64_t length, uint64_t index = 0) {
    return Mutate(WriteData{.inode = lease.attributes->inode,
                            .payload = MakePayload(length),
                            .buffered = BufferedChange{lease.lease_epoch, index}})
        .code();
  }
  static uint64_t GetQuota(TestShard& shard, InodeId directory) {
    return shard.RunQuery(GetDirectoryUsageQuery{directory})->total.quota_bytes;
  }

  const InodeId show_ = Create("show", kDirectoryMode);
  const InodeId shot_ = Create("shot", kDirectoryMode, show_);
  const InodeId renders_ = Create("renders", kDirectoryMode, shot_);
  size_t file_count_ = 0;
};

TEST_F(DirectoryQuotaTest, NestedQuotasLimitToTheByte) {
  const InodeId frame = CreateFile(renders_);
  ASSERT_EQ(Append(frame, kMiB - 1), ErrorCode::kOk);
  EXPECT_EQ(Append(frame, 2), ErrorCode::kQuotaExceeded);
  ASSERT_EQ(Append(frame, 1), ErrorCode::kOk);
  Write(frame, 0, kMiB);
  EXPECT_EQ(Mutate(AllocateRange{CreateFile(shot_), {0, 1}}).code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(Mutate(CopyRange{frame, {0, 1}, CreateFile(shot_)}).code(), ErrorCode::kQuotaExceeded);

  ASSERT_EQ(Append(CreateFile(show_), 2 * kMiB), ErrorCode::kOk);
  SetQuota(shot_, 0);
  EXPECT_EQ(Append(frame, 1), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(Append(CreateFile(kRootInode), kMiB), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(RemoveEntry{renders_, "0"}).ok());
  EXPECT_EQ(Append(CreateFile(renders_), kMiB), ErrorCode::kOk);
}

TEST_F(DirectoryQuotaTest, UnlinkedAndAnonymousFilesAreLimited) {
  const InodeId unlinked = CreateFile(renders_);
  ASSERT_TRUE(Mutate(RemoveEntry{renders_, "0"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{shot_, "renders", /*is_directory=*/true}).ok());
  FreeInodes({unlinked});
  ReclaimAll();
  EXPECT_EQ(Append(unlinked, kMiB + 1), ErrorCode::kQuotaExceeded);

  const InodeId anonymous =
      Mutate(CreateInode{.directory = shot_, .mode = S_IFREG | 0600, .is_anonymous = true})->attributes->inode;
  EXPECT_EQ(Append(anonymous, kMiB + 1), ErrorCode::kQuotaExceeded);
  ASSERT_EQ(Append(anonymous, kMiB), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(UnchargeFile{anonymous}).ok());
  ASSERT_EQ(Append(CreateFile(shot_), 1), ErrorCode::kOk);
  EXPECT_EQ(Mutate(CreateLink{anonymous, shot_, "linked"}).code(), ErrorCode::kQuotaExceeded);
}

TEST_F(DirectoryQuotaTest, LinksAndRenamesStayInTheirQuotaTree) {
  const InodeId file = Create("file", S_IFREG | 0644, renders_);
  for (const InodeId directory : {kRootInode, show_}) {
    EXPECT_EQ(Mutate(RenameEntry{renders_, "file", directory, "file"}).code(), ErrorCode::kCrossDevice);
    EXPECT_EQ(Mutate(RenameEntry{shot_, "renders", directory, "renders"}).code(), ErrorCode::kCrossDevice);
    EXPECT_EQ(Mutate(CreateLink{file, directory, "link"}).code(), ErrorCode::kCrossDevice);
  }
  Mutation rename = MakeMutation(RenameEntry{renders_, "file", show_, "file"});
  rename.is_from_old_host = true;
  EXPECT_EQ(Commit(rename).code(), ErrorCode::kNotPermitted);
  EXPECT_TRUE(Mutate(CreateLink{file, shot_, "link"}).ok());
  EXPECT_TRUE(Mutate(RenameEntry{renders_, "file", shot_, "file"}).ok());
  EXPECT_TRUE(Mutate(RenameEntry{show_, "shot", Create("done", kDirectoryMode, show_), "shot"}).ok());
  EXPECT_EQ(Append(file, kMiB + 1), ErrorCode::kQuotaExceeded);
}

TEST_F(DirectoryQuotaTest, AllowanceIsReservedFromEveryQuotaAbove) {
  const MutationResult lease = CreateLeasedFile(renders_);
  ASSERT_EQ(lease.allowance->limit_bytes, kMiB / 4);
  const MutationResult outside = CreateLeasedFile(kRootInode);
  ASSERT_TRUE(outside.lease_epoch);

  const Mutation write = MakeMutation(WriteData{CreateFile(show_), 0, false, MakePayload(3 * kMiB - kKiB)});
  EXPECT_EQ(Commit(write).code(), ErrorCode::kRecallNeeded);
  EXPECT_EQ(state->queries().ListBlockingAllowances(write, time), std::vector{lease.attributes->inode});
  Reopen();
  EXPECT_EQ(state->queries().ListBlockingAllowances(write, time), std::vector{lease.attributes->inode});
  disk.read_count = 0;
  EXPECT_EQ(state->queries().ListBlockingAllowances(write, time), std::vector{lease.attributes->inode});
  EXPECT_EQ(disk.read_count, 0) << "the refusals of many hosts share one scan";
  EXPECT_FALSE(CreateLeasedFile(shot_).lease_epoch) << "a new lease would take what the recall frees";
  ASSERT_EQ(WriteBuffered(lease, kKiB), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(ReturnWriteLease{lease.attributes->inode, lease.lease_epoch}).ok());
  EXPECT_EQ(Mutate(write.operation).code(), ErrorCode::kOk);
}

TEST_F(DirectoryQuotaTest, SilentHolderKeepsItsAllowance) {
  const MutationResult lease = CreateLeasedFile(renders_);
  ASSERT_TRUE(Apply(BreakWriteLeaseCommand{kVolume, lease.attributes->inode, lease.lease_epoch}).ok());
  const InodeId other = CreateFile(shot_);
  EXPECT_EQ(Append(other, kMiB), ErrorCode::kRecallNeeded);
  ASSERT_EQ(Append(other, kMiB - lease.allowance->limit_bytes), ErrorCode::kOk);
  EXPECT_EQ(WriteBuffered(lease, lease.allowance->limit_bytes), ErrorCode::kOk);
}

TEST_F(DirectoryQuotaTest, HostOfThePreviousReleaseBuffersOnlyOutsideQuotas) {
  EXPECT_FALSE(CreateLeasedFile(renders_, /*is_from_old_host=*/true).lease_epoch);
  EXPECT_TRUE(CreateLeasedFile(kRootInode, /*is_from_old_host=*/true).lease_epoch);
}

TEST_F(DirectoryQuotaTest, UsageShowsTheInnermostQuotaAndTheRoomAboveIt) {
  const InodeId frame = CreateFile(renders_);
  ASSERT_EQ(Append(frame, 100), ErrorCode::kOk);
  ASSERT_EQ(Append(CreateFile(show_), 3 * kMiB - 300), ErrorCode::kOk);
  for (const InodeId inode : {shot_, renders_, frame}) {
    const VolumeUsage usage = *RunQuery(GetUsageQuery{inode});
    EXPECT_EQ(std::tuple(usage.quota_bytes, usage.used_bytes, usage.outer_room_bytes), std::tuple(kMiB, 100, 200));
  }
  EXPECT_EQ(RunQuery(GetUsageQuery{kRootInode})->quota_bytes, 0);
}

TEST_F(DirectoryQuotaTest, TransactionIsChargedUntilItEnds) {
  const TestTransaction transaction = Begin(*this, {show_});
  const InodeId directory = Create("new", kDirectoryMode, transaction.Map(renders_));
  const InodeId file = Create("file", S_IFREG | 0644, directory);
  EXPECT_EQ(Append(file, kMiB + 1), ErrorCode::kQuotaExceeded);
  ASSERT_EQ(Append(file, kMiB), ErrorCode::kOk);
  EXPECT_EQ(Mutate(RenameEntry{directory, "file", transaction.root, "file"}).code(), ErrorCode::kCrossDevice);
  EXPECT_EQ(Mutate(SetDirectoryQuota{transaction.Map(shot_), 0}).code(), ErrorCode::kNotSupported);
  const InodeId live_file = CreateFile(shot_);
  EXPECT_EQ(Append(live_file, 1), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{shot_})->total.allocated_bytes, 0);
  ASSERT_TRUE(Mutate(AbortTransaction{transaction.id}).ok());
  DeleteEndedBranches(*this);
  EXPECT_EQ(Append(live_file, kMiB), ErrorCode::kOk);
}

TEST_F(DirectoryQuotaTest, RevertKeepsQuotasAndRestoresThoseOfRemovedDirectories) {
  CreateSnapshot("before");
  SetQuota(show_, 2 * kMiB);
  ASSERT_TRUE(Mutate(RemoveEntry{shot_, "renders", /*is_directory=*/true}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{show_, "shot", /*is_directory=*/true}).ok());
  FreeInodes();
  ReclaimAll();
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "before", "backup"}).ok());
  FinishRevert(*this);
  EXPECT_EQ(GetQuota(*this, show_), 2 * kMiB);
  EXPECT_EQ(Append(CreateFile(renders_), kMiB + 1), ErrorCode::kQuotaExceeded);
}

TEST_F(DirectoryQuotaTest, MirrorGetsTheQuotas) {
  TestMirror mirror;
  mirror.round_version = CreateSnapshot("first");
  ASSERT_TRUE(mirror.CopyPages(*this));
  SetQuota(show_, 0);
  mirror.round_version = CreateSnapshot("second");
  ASSERT_TRUE(mirror.CopyPages(*this));
  EXPECT_EQ(GetQuota(mirror.shard, show_), 0);
  EXPECT_EQ(GetQuota(mirror.shard, shot_), kMiB);
}

TEST_F(DirectoryQuotaTest, CloneDefersChangesBelowQuotasUntilItIsCounted) {
  constexpr VolumeId kClone{0x3400};
  const InodeId frame = CreateFile(renders_);
  ASSERT_EQ(Append(frame, kMiB), ErrorCode::kOk);
  ASSERT_TRUE(Apply(CreateShardCloneCommand{.volume = kVolume, .clone = kClone}).ok());
  const auto mutate_clone = [&](Operation operation) {
    Mutation mutation = MakeMutation(std::move(operation));
    mutation.volume = kClone;
    return Commit(mutation);
  };
  session = mutate_clone(OpenSession{.is_writer = true})->session;
  const CopyRange growth{frame, {0, 1}, frame, kMiB};
  EXPECT_EQ(mutate_clone(growth).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(mutate_clone(MakeCreation(shot_)).code(), ErrorCode::kVolumeHeld);
  EXPECT_EQ(mutate_clone(SetDirectoryQuota{renders_, 1}).code(), ErrorCode::kBusy);
  EXPECT_EQ(mutate_clone(MakeCreation(kRootInode)).code(), ErrorCode::kOk);
  ASSERT_TRUE(Apply(CountDirectoriesCommand{kClone, 100}).ok());
  EXPECT_EQ(mutate_clone(growth).code(), ErrorCode::kQuotaExceeded);
}

TEST_F(DirectoryQuotaTest, RecountDefersChangesBelowQuotas) {
  const InodeId frame = CreateFile(renders_);
  ASSERT_EQ(Append(frame, kMiB), ErrorCode::kOk);
  ASSERT_TRUE(Apply(CountDirectoriesCommand{kVolume, 0, /*is_restart=*/true}).ok());
  const CopyRange growth{frame, {0, 1}, frame, kMiB};
  while (!state->garbage().ListUncountedVolumes().empty()) {
    ASSERT_EQ(Mutate(growth).code(), ErrorCode::kVolumeHeld);
    ASSERT_TRUE(Apply(CountDirectoriesCommand{kVolume, 1}).ok());
  }
  EXPECT_EQ(Mutate(growth).code(), ErrorCode::kQuotaExceeded);
}

TEST_F(DirectoryQuotaTest, RecountKeepsAllowancesAndDefersNoBufferedWrite) {
  const MutationResult lease = CreateLeasedFile(renders_);
  ASSERT_TRUE(Apply(CountDirectoriesCommand{kVolume, 0, /*is_restart=*/true}).ok());
  for (uint64_t index = 0; !state->garbage().ListUncountedVolumes().empty(); ++index) {
    ASSERT_TRUE(Apply(CountDirectoriesCommand{kVolume, 1}).ok());
    ASSERT_EQ(WriteBuffered(lease, 1, index), ErrorCode::kOk);
    ASSERT_FALSE(CheckMap(kVolume).has_wrong_directory_totals);
  }
  EXPECT_EQ(Append(CreateFile(shot_), kMiB - kKiB), ErrorCode::kRecallNeeded);
}

TEST_F(DirectoryQuotaTest, SquashedHostsAndFilesAreRefused) {
  Mutation removal = MakeMutation(SetDirectoryQuota{shot_, 0});
  removal.privilege = Privilege::kAnyUserButRoot;
  EXPECT_EQ(Commit(removal).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(Mutate(SetDirectoryQuota{CreateFile(shot_), 1}).code(), ErrorCode::kNotDirectory);
}

}  // namespace
}  // namespace rowan
