// The totals of directories, against a recount by listings.
#include <random>

#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"
#include "volume/map/chunk.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;
constexpr VolumeId kClone{0x3400};

struct Totals {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  uint64_t directory_count = 0;

  bool operator==(const Totals&) const = default;
  friend void PrintTo(const Totals& totals, std::ostream* stream) {
    *stream << fmt::format("{} bytes, {} files, {} directories", totals.byte_count, totals.file_count,
                           totals.directory_count);
  }
};

Totals ConvertToTotals(const DirectoryUsage& usage) {
  return {usage.allocated_bytes, usage.file_count, usage.directory_count};
}

Totals QueryTotals(const TestView& view, InodeId directory) {
  return ConvertToTotals(view.RunQuery(GetDirectoryUsageQuery{directory})->total);
}

TestView GetViewOf(TestShard& shard, VolumeId volume) {
  return {[&shard, volume](ViewQuery query) {
    query.view.volume = volume;
    return shard.state->queries().AnswerQuery(query);
  }};
}

size_t CountAll(TestShard& shard, uint32_t inodes_per_step = 3) {
  size_t step_count = 0;
  for (const VolumeId volume : shard.state->garbage().ListUncountedVolumes()) {
    for (; std::ranges::count(shard.state->garbage().ListUncountedVolumes(), volume) > 0; ++step_count) {
      EXPECT_TRUE(shard.Apply(CountDirectoriesCommand{volume, inodes_per_step}).ok());
    }
  }
  return step_count;
}

// Replaces the volume with an empty one of release 0.4.
void RecreateAtFeatureVersion4(TestShard& shard) {
  shard.state.reset();
  shard.disk.Reopen();
  shard.disk.values.clear();
  shard.disk.Reopen();
  shard.state = ShardState::Create(kGroup, *shard.disk.store, shard.options);
  shard.feature_version = kFeatureVersion4;
  ASSERT_TRUE(shard.Apply(CreateShardVolumeCommand{.volume = kVolume}).ok());
  shard.generation = shard.Apply(AttachCommand{kGroup, kGateway})->generation;
  shard.session = shard.OpenWriter("host-a");
}

struct Name {
  InodeId directory;
  DirectoryEntry entry;
};

void ListTree(const TestView& view, InodeId directory, std::vector<Name>& names) {
  for (const DirectoryEntry& entry : view.ListDirectory(directory)) {
    names.push_back({directory, entry});
    if (S_ISDIR(entry.attributes.mode)) ListTree(view, entry.attributes.inode, names);
  }
}

// A file must count if all its names are below `directory`, and may count if some are.
void CompareWithRecount(const TestView& view, InodeId directory = kRootInode) {
  std::vector<Name> names;
  ListTree(view, directory, names);
  Totals lower;
  Totals upper;
  std::map<InodeId, uint32_t> name_counts;
  for (const auto& [parent, entry] : names) {
    const Attributes& inode = entry.attributes;
    if (S_ISDIR(inode.mode)) {
      upper.directory_count = ++lower.directory_count;
      continue;
    }
    const uint32_t name_count = ++name_counts[inode.inode];
    if (name_count == 1) upper.byte_count += inode.allocated_bytes, ++upper.file_count;
    if (name_count == inode.link_count) lower.byte_count += inode.allocated_bytes, ++lower.file_count;
  }
  const Totals actual = QueryTotals(view, directory);
  ASSERT_EQ(actual, (Totals{std::clamp(actual.byte_count, lower.byte_count, upper.byte_count),
                            std::clamp(actual.file_count, lower.file_count, upper.file_count), lower.directory_count}))
      << "directory " << directory.value();

  std::map<std::string, Totals> expected_children;
  for (const auto& [parent, entry] : names) {
    if (parent != directory || !S_ISDIR(entry.attributes.mode)) continue;
    expected_children[entry.name] = QueryTotals(view, entry.attributes.inode);
    ASSERT_NO_FATAL_FAILURE(CompareWithRecount(view, entry.attributes.inode));
  }
  std::map<std::string, Totals> children;
  GetDirectoryUsageQuery query{.directory = directory, .max_child_count = 2};
  do {
    const DirectoryUsagePage page = *view.RunQuery(query);
    for (const DirectoryUsage& child : page.children) children[child.name] = ConvertToTotals(child);
    query.first_child = page.next_child;
  } while (query.first_child);
  ASSERT_EQ(children, expected_children);
}

class RandomTreeTest : public testing::TestWithParam<uint64_t> {
 protected:
  uint64_t Pick(uint64_t count) { return random_() % count; }

  // Many of these fail, which must change nothing.
  void MutateTree(InodeId root) {
    std::vector<Name> names;
    ListTree(shard_.GetView(), root, names);
    std::vector<InodeId> directories{root};
    for (const Name& name : names) {
      if (S_ISDIR(name.entry.attributes.mode)) directories.push_back(name.entry.attributes.inode);
    }
    const InodeId directory = directories[Pick(directories.size())];
    const std::string new_name = std::to_string(Pick(4));
    if (names.empty() || Pick(4) == 0) {
      Mutation creation = shard_.MakeMutation(CreateInode{.directory = directory,
                                                          .name = new_name,
                                                          .mode = Pick(2) ? kDirectoryMode : S_IFREG | 0644,
                                                          .is_anonymous = Pick(16) == 0});
      const Result<MutationResult> result = shard_.Commit(creation);
      if (result.ok()) known_inodes_.push_back(result->attributes->inode);
      return;
    }
    const auto& [parent, entry] = names[Pick(names.size())];
    // It may be unlinked, reclaimed, or of another branch.
    const InodeId inode = Pick(4) ? entry.attributes.inode : known_inodes_[Pick(known_inodes_.size())];
    const auto rename_mode = Pick(4) ? RenameMode::kReplace : RenameMode::kExchange;
    const std::array<Operation, 9> operations{
        WriteData{inode, Pick(3) * volume::kChunkBytes, false, shard_.MakePayload(1 + Pick(5000))},
        WriteData{inode, Pick(3) * volume::kChunkBytes, false, shard_.MakePayload(1 + Pick(5000))},
        SetAttributes{.inode = inode, .size = Pick(2 * volume::kChunkBytes)},
        RemoveEntry{parent, entry.name, S_ISDIR(entry.attributes.mode)},
        RenameEntry{parent, entry.name, directory, new_name, rename_mode},
        RenameEntry{parent, entry.name, directory, new_name, rename_mode},
        CreateLink{inode, directory, new_name},
        CloseFile{inode},
        SetDirectoryQuota{directory, Pick(4) ? 0 : 10'000 + Pick(kMiB)}};
    Mutation mutation = shard_.MakeMutation(operations[Pick(operations.size())]);
    mutation.requests_write_lease = mutation.accepts_allowance = Pick(4) == 0 && !GetBranchTag(root);
    if (shard_.feature_version < kFeatureVersion5 && std::holds_alternative<SetDirectoryQuota>(mutation.operation)) {
      return;
    }
    const Result<MutationResult> result = shard_.Commit(mutation);
    if (result.ok() && result->lease_epoch) leases_.push_back({result->attributes->inode, result->lease_epoch});
  }

  void ReturnLeases() {
    for (const ReturnWriteLease& lease : std::exchange(leases_, {})) std::ignore = shard_.Mutate(lease);
  }

  void RunTransaction() {
    ReturnLeases();
    const TestTransaction transaction = Begin(shard_, {kRootInode});
    for (int index = 0; index < 40; ++index) MutateTree(Pick(20) ? transaction.root : kRootInode);
    ReturnLeases();
    ExpectCorrectTotals();
    for (const InodeId inode : known_inodes_) std::ignore = shard_.Mutate(CloseFile{transaction.Map(inode)});
    ASSERT_TRUE(shard_.Mutate(CommitTransaction{transaction.id}).ok());
    for (const bool allows_single_entry = Pick(2); AdvanceCommit(shard_, allows_single_entry);) {
    }
    std::ignore = shard_.Mutate(AbortTransaction{transaction.id});
    DeleteEndedBranches(shard_);
  }

  void Revert(const std::string& snapshot_name) {
    ReturnLeases();
    ASSERT_TRUE(shard_.Apply(RevertVolumeCommand{kGroup, kVolume, snapshot_name, MakeSnapshotName()}).ok());
    while (const auto& revert = shard_.state->backups().FindState(kVolume)->revert) {
      ASSERT_TRUE(shard_.Apply(AdvanceRevertCommand{kVolume, revert->phase, /*record_count=*/7}).ok());
      ASSERT_FALSE(shard_.CheckMap(kVolume).has_wrong_directory_totals);
    }
  }

  std::string MakeSnapshotName() { return fmt::format("snapshot-{}", snapshot_count_++); }

  void ExpectCorrectTotals() {
    ASSERT_FALSE(shard_.CheckMap(kVolume).has_wrong_directory_totals);
    if (!shard_.state->garbage().ListUncountedVolumes().empty()) return;
    CompareWithRecount(shard_.GetView());
    const DirectoryUsage root = shard_.RunQuery(GetDirectoryUsageQuery{kRootInode})->total;
    EXPECT_EQ(root.charged_bytes, shard_.RunQuery(GetUsageQuery{})->used_bytes);
  }

  std::mt19937_64 random_{GetParam()};
  // The cache is so small that accounts are evicted between operations.
  TestShard shard_{{.cache_bytes = GetParam() % 2 ? kKiB : kMiB, .page_record_count = 5}};
  std::vector<InodeId> known_inodes_;
  std::vector<ReturnWriteLease> leases_;
  uint64_t snapshot_count_ = 0;
};

TEST_P(RandomTreeTest, TotalsFollowRevertsTransactionsMirrorsAndClones) {
  TestMirror mirror;
  // Another member of the shard, which flushes its caches at other times.
  TestShard follower;
  shard_.on_command = [&](const ShardCommand& command) {
    follower.state->Apply(command);
    if (command.time / 1s % 7 == 0) follower.state->FlushCaches();
  };
  for (int round = 0; round < 25 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    for (int index = 0; index < 30; ++index) MutateTree(kRootInode);
    ExpectCorrectTotals();
    ReturnLeases();
    mirror.round_version = shard_.CreateSnapshot(MakeSnapshotName());
    ASSERT_TRUE(mirror.CopyPages(shard_));
    CompareWithRecount(mirror.shard.GetView());
    EXPECT_EQ(QueryTotals(mirror.shard.GetView(), kRootInode), QueryTotals(shard_.GetView(), kRootInode));
    if (Pick(3) == 0) RunTransaction();
    if (Pick(4) == 0) Revert(fmt::format("snapshot-{}", Pick(snapshot_count_)));
    if (Pick(3) == 0) shard_.FreeInodes(), shard_.ReclaimAll();
    if (Pick(5) == 0) shard_.Reopen();
    ExpectCorrectTotals();
  }
  ASSERT_TRUE(shard_.Apply(CreateShardCloneCommand{.volume = kVolume, .clone = kClone}).ok());
  EXPECT_TRUE(GetViewOf(shard_, kClone).RunQuery(GetDirectoryUsageQuery{kRootInode})->is_counting);
  CountAll(shard_);
  CompareWithRecount(GetViewOf(shard_, kClone));
  EXPECT_EQ(follower.CheckMap().digest, shard_.CheckMap().digest);
}

TEST_P(RandomTreeTest, VolumeOfThePreviousReleaseIsCountedWhileItChanges) {
  RecreateAtFeatureVersion4(shard_);
  ASSERT_TRUE(shard_.Apply(ResizeShardVolumeCommand{kGroup, kVolume, {}, kGiB}).ok());
  for (int index = 0; index < 400; ++index) MutateTree(kRootInode);
  shard_.feature_version = kFeatureVersion5;
  const TestTransaction transaction = Begin(shard_, {kRootInode});
  while (!shard_.state->garbage().ListUncountedVolumes().empty() && !HasFailure()) {
    ASSERT_TRUE(shard_.Apply(CountDirectoriesCommand{kVolume, 3}).ok());
    for (int index = 0; index < 4; ++index) MutateTree(Pick(3) ? kRootInode : transaction.root);
    ExpectCorrectTotals();
  }
}

TEST_P(RandomTreeTest, WrongTotalsAreCountedAgainWhileTheVolumeChanges) {
  for (int index = 0; index < 400; ++index) MutateTree(kRootInode);
  shard_.Reopen();
  auto& values = shard_.disk.values;
  const auto find_row = [&](volume::VolumeTable table) {
    return values.lower_bound(std::string(volume::MakeVolumeKey(kVolume, table)));
  };
  const auto root_account = find_row(volume::VolumeTable::kDirectoryAccounts);
  values.erase(find_row(volume::VolumeTable::kSubdirectories));
  values.erase(std::next(root_account));
  shard_.Reopen();
  ASSERT_TRUE(shard_.CheckMap(kVolume).has_wrong_directory_totals);
  ASSERT_TRUE(shard_.Apply(CountDirectoriesCommand{kVolume, 0, /*is_restart=*/true}).ok());
  while (!shard_.state->garbage().ListUncountedVolumes().empty() && !HasFailure()) {
    ASSERT_TRUE(shard_.Apply(CountDirectoriesCommand{kVolume, 3}).ok());
    for (int index = 0; index < 4; ++index) MutateTree(kRootInode);
  }
  ExpectCorrectTotals();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTreeTest, testing::Range<uint64_t>(0, 12));

class DirectoryAccountsTest : public testing::Test, public TestShard {
 protected:
  Totals GetTotals(InodeId directory) { return QueryTotals(GetView(), directory); }
  InodeId CreateFile(InodeId directory, uint32_t size) {
    const InodeId file = Create("file", S_IFREG | 0644, directory);
    Write(file, 0, size);
    return file;
  }
};

TEST_F(DirectoryAccountsTest, FileCountsOnceAtItsNewestName) {
  const InodeId first = Create("first", kDirectoryMode);
  const InodeId second = Create("second", kDirectoryMode);
  const InodeId file = CreateFile(first, 100);
  ASSERT_TRUE(Mutate(CreateLink{file, second, "link"}).ok());
  EXPECT_EQ(GetTotals(first), Totals());
  EXPECT_EQ(GetTotals(second), (Totals{100, 1, 0}));
  EXPECT_EQ(GetTotals(kRootInode), (Totals{100, 1, 2}));
  ASSERT_TRUE(Mutate(RemoveEntry{second, "link"}).ok());
  EXPECT_EQ(GetTotals(first), (Totals{100, 1, 0}));
  EXPECT_EQ(GetTotals(second), Totals());
}

TEST_F(DirectoryAccountsTest, FileWithoutARecordedNameStaysInTheAncestorsOfItsLastOne) {
  const InodeId shot = Create("shot", kDirectoryMode);
  const InodeId removed = Create("removed", kDirectoryMode, shot);
  const InodeId file = CreateFile(kRootInode, 100);
  for (int index = 0; index < 9; ++index) ASSERT_TRUE(Mutate(CreateLink{file, kRootInode, std::to_string(index)}).ok());
  ASSERT_TRUE(Mutate(CreateLink{file, removed, "link"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, std::to_string(index)}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{removed, "link"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{shot, "removed", /*is_directory=*/true}).ok());
  FreeInodes();
  ReclaimAll();
  EXPECT_EQ(GetTotals(shot), (Totals{100, 1, 0}));
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "8"}).ok());
  EXPECT_EQ(GetTotals(kRootInode), (Totals{0, 0, 1}));
}

TEST_F(DirectoryAccountsTest, RevertOfAnInversionLeavesNoCycle) {
  const InodeId inner = Create("inner", kDirectoryMode);
  const InodeId outer = Create("outer", kDirectoryMode);
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "inner", outer, "inner"}).ok());
  CreateFile(inner, 100);
  CreateSnapshot("before");
  ASSERT_TRUE(Mutate(RenameEntry{outer, "inner", kRootInode, "inner"}).ok());
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "outer", inner, "outer"}).ok());
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "before", "backup"}).ok());
  ASSERT_TRUE(AdvanceRevert(*this));
  EXPECT_TRUE(RunQuery(GetDirectoryUsageQuery{kRootInode})->has_staged_changes);
  FinishRevert(*this);
  EXPECT_EQ(GetTotals(outer), (Totals{100, 1, 1}));
  CompareWithRecount(GetView());
}

TEST_F(DirectoryAccountsTest, AccountsEndWithTheirInodes) {
  const InodeId directory = Create("shot", kDirectoryMode);
  ASSERT_TRUE(Mutate(SetDirectoryQuota{directory, kMiB}).ok());
  CreateFile(directory, 100);
  ASSERT_TRUE(Mutate(RemoveEntry{directory, "file"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "shot", /*is_directory=*/true}).ok());
  FreeInodes();
  ReclaimAll();
  Reopen();
  EXPECT_EQ(disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kDirectoryAccounts)), 1);
  EXPECT_EQ(disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kSubdirectories)), 0);
}

TEST_F(DirectoryAccountsTest, QueryReadsNoRecordOfAFile) {
  const InodeId directory = Create("shot", kDirectoryMode);
  for (int index = 0; index < 500; ++index) Create(std::to_string(index), S_IFREG | 0644, directory);
  Reopen();
  disk.read_count = 0;
  EXPECT_EQ(GetTotals(directory), (Totals{0, 500, 0}));
  EXPECT_LT(disk.read_count, 10);
}

TEST_F(DirectoryAccountsTest, SnapshotsTransactionsAndFilesAreRefused) {
  const InodeId file = CreateFile(kRootInode, 1);
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{file}).code(), ErrorCode::kNotDirectory);
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{file + 1}).code(), ErrorCode::kStale);
  EXPECT_EQ(GetView(CreateSnapshot("old")).RunQuery(GetDirectoryUsageQuery{kRootInode}).code(),
            ErrorCode::kNotSupported);
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{Begin(*this, {kRootInode}).root}).code(), ErrorCode::kNotSupported);
}

}  // namespace
}  // namespace rowan
