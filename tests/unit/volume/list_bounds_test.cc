// A snapshot lists a bounded number of marks, and an inode a bounded number of its names. Here both bounds are 2, and
// nothing may take absence from such a list for proof.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "unit/volume/test_branches.h"
#include "unit/volume/test_transactions.h"
#include "unit/volume/test_tree_jobs.h"

namespace rowan {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;

class ListBoundsTest : public testing::TestWithParam<int>, public TestShard {
 protected:
  ListBoundsTest() : TestShard({.list_bounds = {2, 2}}) {}

  Result<MutationResult> MutateVolume(SessionId id, Operation operation) {
    Mutation mutation = MakeMutation(std::move(operation), id);
    mutation.volume = volume_;
    return Commit(std::move(mutation));
  }
  // Runs `change` in a session of its own, which then ends.
  void RunSession(const std::function<void(SessionId)>& change) {
    const SessionId id = MutateVolume({}, OpenSession{"host", {}, true})->session;
    change(id);
    ASSERT_TRUE(Apply(ExpireSessions{volume_, {id}}).ok());
  }
  void Import(const std::string& name, bool succeeds) {
    RunSession([&](SessionId id) {
      ASSERT_TRUE(MutateVolume(id, MarkImport{"/" + name, false, "/source"}).ok());
      if (!name.empty()) std::ignore = MutateVolume(id, CreateInode{kRootInode, name, kDirectoryMode});
      if (succeeds) ASSERT_TRUE(MutateVolume(id, MarkImport{"/" + name, /*is_finished=*/true}).ok());
    });
  }
  InodeId AbandonFile(const std::string& name, InodeId directory = kRootInode) {
    InodeId file;
    RunSession([&](SessionId id) {
      file = MutateVolume(id, CreateInode{directory, name, S_IFREG | 0644})->attributes->inode;
      ASSERT_TRUE(MutateVolume(id, SetAttributes{.inode = file, .size = 1, .is_open_for_writing = true}).ok());
    });
    return file;
  }
  std::vector<UnfinishedFile> ListMarks(bool omits_open_files = false) {
    std::vector<UnfinishedFile> marks;
    ListUnfinishedQuery query{omits_open_files};
    do {
      auto page = std::get<UnfinishedPage>(*state->queries().AnswerQuery({{volume_}, Version(), query}).answer);
      std::ranges::move(page.files, std::back_inserter(marks));
      query.cursor = page.next_cursor;
    } while (!query.cursor.empty());
    return marks;
  }
  Status TryHold() {
    const Status status = Apply(HoldVolumeCommand{kGroup, volume_, ++last_hold_id_, 1s}).status();
    EXPECT_TRUE(Apply(ResumeVolumeCommand{kGroup, volume_, last_hold_id_}).ok());
    return status;
  }
  Version Release() {
    return Apply(CreateSnapshotCommand{.volume = volume_, .name = MakeName(), .attempt = LogIndex(1)})->version;
  }
  std::string PublishOnly(Version base, const std::string& path) {
    return ComposeSnapshot(*this, volume_, MakeName(), base, {path}).status().message;
  }
  void Revert(const std::string& snapshot_name) {
    ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, volume_, snapshot_name, MakeName()}).ok());
    while (const auto revert = state->backups().FindState(volume_)->revert) {
      ASSERT_TRUE(Apply(AdvanceRevertCommand{volume_, revert->phase}).ok());
    }
  }
  void Clone() {
    ASSERT_TRUE(Apply(CreateShardCloneCommand{kGroup, volume_, volume_ + 1}).ok());
    ++volume_;
  }
  void CountInodes(uint32_t count) { ASSERT_TRUE(Apply(CountDirectoriesCommand{volume_, count}).ok()); }
  std::string MakeName() { return fmt::format("name-{}", ++name_count_); }

  VolumeId volume_ = kVolume;
  uint64_t last_hold_id_ = 0;
  uint64_t name_count_ = 0;
};

// The operator repairs only what is listed, and accepts no placeholder.
TEST_P(ListBoundsTest, NoReleaseHasAnUnfinishedFileOrImport) {
  std::mt19937_64 random(GetParam());
  std::map<std::string, InodeId> unfinished;  // By name. An import has InodeId().
  std::map<std::string, std::map<std::string, InodeId>> snapshots;
  Version base = Release();
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    const std::string name = MakeName();
    if (const uint64_t choice = random() % 12; choice < 3) {
      unfinished[name] = AbandonFile(name);
    } else if (choice < 3U + GetParam() % 3) {
      Import(name, /*succeeds=*/false);
      unfinished[name] = InodeId();
    } else if (choice == 5) {
      ASSERT_TRUE(Apply(CreateSnapshotCommand{kGroup, volume_, name}).ok());
      snapshots[name] = unfinished;
    } else if (choice == 6 && !snapshots.empty()) {
      const auto& [snapshot_name, content] = *std::next(snapshots.begin(), random() % snapshots.size());
      Revert(snapshot_name);
      unfinished = content;
    } else if (choice == 7) {
      Clone();
      snapshots.clear();
      base = Release();
    } else if (choice == 8) {
      CountInodes(1 + random() % 20);
    } else if (choice == 9) {
      Import("", /*succeeds=*/true);
    } else {
      for (const UnfinishedFile& mark : ListMarks()) {
        if (mark.path == "*" || mark.path == "/") continue;
        if (mark.inode) {
          ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, volume_, mark.inode}).ok());
        } else {
          Import(mark.path.substr(1), /*succeeds=*/true);
        }
        ASSERT_EQ(unfinished.erase(mark.path.substr(1)), 1);
      }
    }
    if (!unfinished.empty()) ASSERT_EQ(TryHold().code, ErrorCode::kBusy) << "step " << step;
    for (const auto& [path, inode] : unfinished) ASSERT_NE(PublishOnly(base, path), "") << path << " at step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ListBoundsTest, testing::Range(0, 30));

TEST_F(ListBoundsTest, CloneFindsAllItsUnfinishedFiles) {
  for (int index = 0; index < 5; ++index) AbandonFile(MakeName());
  Clone();
  EXPECT_THAT(TryHold().message, HasSubstr("still searching"));
  CountInodes(100);
  const std::vector<UnfinishedFile> marks = ListMarks();
  ASSERT_EQ(marks.size(), 5);
  for (const UnfinishedFile& mark : marks) {
    ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, volume_, mark.inode}).ok());
  }
  EXPECT_EQ(TryHold(), Status());
}

TEST_P(ListBoundsTest, UpgradeFindsTheMarksThatAnOldCloneHasLost) {
  for (int index = 0; index < 5; ++index) AbandonFile(MakeName());
  feature_version = kFeatureVersion5;
  Clone();
  CountInodes(100);
  Import("", /*succeeds=*/true);
  for (const UnfinishedFile& mark : ListMarks()) {
    ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, volume_, mark.inode}).ok());
  }
  ASSERT_EQ(TryHold(), Status());
  if (GetParam() % 2 == 1) Clone();
  feature_version = kFeatureVersion6;
  EXPECT_THAT(TryHold().message, HasSubstr("still searching"));
  EXPECT_THAT(ListMarks(/*omits_open_files=*/true), IsEmpty()) << "a publish waits for the search";
  while (!state->garbage().ListUncountedVolumes().empty()) CountInodes(100);
  EXPECT_EQ(ListMarks().size(), 3);
}

TEST_F(ListBoundsTest, OnlyAnAcceptanceEndsTheMarkOfOmittedImports) {
  for (const char* name : {"a", "b", "c"}) Import(name, /*succeeds=*/false);
  const Version snapshot = CreateSnapshot("full");
  EXPECT_EQ(GetView(snapshot).RunQuery(ListUnfinishedQuery())->files.at(0).path, "*") << "which a mirror copies";
  Revert("full");
  for (const char* name : {"a", "b", "c", ""}) Import(name, /*succeeds=*/true);
  EXPECT_THAT(TryHold().message, HasSubstr("more imports were unfinished"));
  ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, kVolume, InodeId(), "*"}).ok());
  EXPECT_EQ(TryHold(), Status());
}

TEST_F(ListBoundsTest, MarkOfAnImportFollowsItsDirectory) {
  Create("unrelated");
  const InodeId library = Create("library", kDirectoryMode);
  const Version base = Release();
  Import("chair", /*succeeds=*/false);
  Create("tile", S_IFREG, RunQuery(LookupQuery{kRootInode, "chair"})->inode);
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "chair", library, "seat"}).ok());
  CreateSnapshot("moved");
  for (int round = 0; round < 2; ++round) {
    for (const char* path : {"library", "library/seat", "library/seat/tile"}) {
      EXPECT_THAT(PublishOnly(base, path), HasSubstr("importing \"/chair\""));
    }
    EXPECT_EQ(PublishOnly(base, "unrelated"), "");
    Revert("moved");
  }
}

TEST_F(ListBoundsTest, PartOfAnImportThatIsMovedAwayStaysUnfinished) {
  Create("unrelated");
  const Version base = Release();
  Import("incoming", /*succeeds=*/false);
  const InodeId incoming = RunQuery(LookupQuery{kRootInode, "incoming"})->inode;
  Create("chair", kDirectoryMode, incoming);
  const TestTransaction transaction = Begin(*this, {kRootInode});
  ASSERT_TRUE(Mutate(RenameEntry{transaction.Map(incoming), "chair", transaction.root, "chair"}).ok());
  ASSERT_THAT(rowan::Commit(*this, transaction), IsEmpty());
  EXPECT_THAT(PublishOnly(base, "chair"), HasSubstr("importing"));
  EXPECT_EQ(PublishOnly(base, "unrelated"), "");
  Import("incoming", /*succeeds=*/true);
  EXPECT_EQ(TryHold().code, ErrorCode::kBusy);
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "chair", /*is_directory=*/true}).ok());
  Import("incoming", /*succeeds=*/true);
  EXPECT_EQ(TryHold(), Status());
}

TEST_F(ListBoundsTest, ImportWithTooManyMovedDirectoriesStaysUnfinished) {
  const InodeId library = Create("library", kDirectoryMode);
  const Version base = Release();
  Import("incoming", /*succeeds=*/false);
  const InodeId incoming = RunQuery(LookupQuery{kRootInode, "incoming"})->inode;
  for (int index = 0; index < 40; ++index) {
    const std::string name = std::to_string(index);
    Create(name, kDirectoryMode, incoming);
    ASSERT_TRUE(Mutate(RenameEntry{incoming, name, library, name}).ok());
  }
  CreateSnapshot("moved");
  for (int round = 0; round < 2; ++round) {
    Import("incoming", /*succeeds=*/true);
    EXPECT_EQ(TryHold().code, ErrorCode::kBusy);
    for (const char* path : {"library", "library/0", "library/39"}) {
      EXPECT_THAT(PublishOnly(base, path), HasSubstr("importing"));
    }
    Revert("moved");
  }
}

// Expected failures, check12-1 and check12-2: the files' new directory counts as a part of the import.
TEST_F(ListBoundsTest, RepeatedImportEndsItsMarkAfterManyFilesHaveMoved) {
  const Version base = Release();
  Import("incoming", /*succeeds=*/false);
  const InodeId incoming = RunQuery(LookupQuery{kRootInode, "incoming"})->inode;
  const InodeId archive = Create("archive", kDirectoryMode);
  Create("earlier", S_IFREG, archive);
  for (int index = 0; index < 20; ++index) {
    const std::string name = std::to_string(index);
    Create(name, S_IFREG, incoming);
    ASSERT_TRUE(Mutate(RenameEntry{incoming, name, archive, name}).ok());
  }
  const std::string refusal = PublishOnly(base, "archive/earlier");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, ""), "importing");
  Import("incoming", /*succeeds=*/true);
  const ErrorCode error_code = TryHold().code;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_code, ErrorCode::kBusy), "error_code");
}

TEST_F(ListBoundsTest, FilesMovedOutOfAnImportDoNotRefuseUnrelatedPaths) {
  Create("unrelated");
  const InodeId archive = Create("archive", kDirectoryMode);
  const Version base = Release();
  Import("incoming", /*succeeds=*/false);
  const InodeId incoming = RunQuery(LookupQuery{kRootInode, "incoming"})->inode;
  for (int index = 0; index < 40; ++index) {
    const std::string name = std::to_string(index);
    Create(name, S_IFREG, incoming);
    ASSERT_TRUE(Mutate(RenameEntry{incoming, name, archive, name}).ok());
  }
  EXPECT_EQ(PublishOnly(base, "unrelated"), "");
  EXPECT_THAT(PublishOnly(base, "archive"), HasSubstr("importing"));
  EXPECT_THAT(PublishOnly(base, "archive/39"), HasSubstr("importing"));
}

TEST_F(ListBoundsTest, PublishWaitsForTheUnfinishedFilesOfARemovedTree) {
  const InodeId directory = Create("failed", kDirectoryMode);
  for (int index = 0; index < 5; ++index) AbandonFile(MakeName(), directory);
  ASSERT_TRUE(Mutate(RemoveTree{kRootInode, "failed", directory}).ok());
  while (AdvanceTreeJob(*this)) {
  }
  EXPECT_EQ(TryHold().code, ErrorCode::kBusy);
  EXPECT_THAT(ListMarks(/*omits_open_files=*/true), IsEmpty()) << "any of these fails a publish at once";
  FinishTreeWork(*this);
  EXPECT_EQ(TryHold(), Status());
}

TEST_P(ListBoundsTest, CommitChecksTheDirectoryOfEveryName) {
  const InodeId shot = Create("shot", kDirectoryMode);
  const InodeId archive = Create("archive", kDirectoryMode);
  const InodeId restricted = Create("restricted", kDirectoryMode, shot);
  const InodeId file = Create("file", S_IFREG | 0666, archive);
  // The name in `restricted` has every position in the file's list, or none.
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(Mutate(CreateLink{file, index == GetParam() % 5 ? restricted : archive, MakeName()}).ok());
  }
  const bool is_revoked = GetParam() % 2 == 0;
  const TestTransaction transaction = Begin(*this, {shot});
  ASSERT_TRUE(Mutate(SetAttributes{.inode = is_revoked ? restricted : archive, .mode = 0700}).ok());
  Write(transaction.Map(file), 0, 100);
  ASSERT_TRUE(Mutate(CloseFile{transaction.Map(file)}).ok());
  EXPECT_EQ(rowan::Commit(*this, transaction).empty(), !is_revoked);
}

TEST_F(ListBoundsTest, CommitOfAFileWithUnrecordedNamesIgnoresNewFiles) {
  const InodeId file = Create("file");
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(Mutate(CreateLink{file, kRootInode, MakeName()}).ok());
  const TestTransaction transaction = Begin(*this, {kRootInode});
  ASSERT_TRUE(Mutate(CreateLink{transaction.Map(file), transaction.root, "new"}).ok());
  for (int index = 0; index < 9000; ++index) Create(MakeName());
  EXPECT_THAT(rowan::Commit(*this, transaction), IsEmpty());
}

TEST_F(ListBoundsTest, SnapshotUnderAPathGrantKeepsAnUnrecordedName) {
  const InodeId shot = Create("shot", kDirectoryMode);
  const InodeId file = Create("texture");
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(Mutate(CreateLink{file, index == 3 ? shot : kRootInode, MakeName()}).ok());
  }
  const auto answer_query = [&](ViewQuery query) {
    query.tree_root = shot;
    return state->queries().AnswerQuery(query);
  };
  const TestView view{answer_query, CreateSnapshot("export")};
  const std::vector<DirectoryEntry> entries = view.ListDirectory(shot);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(view.RunQuery(LookupQuery{shot, entries[0].name}).code(), ErrorCode::kNotPermitted);
}

TEST_F(ListBoundsTest, RevertChargesAFileToADirectoryThatHasIt) {
  const InodeId directory = Create("temporary", kDirectoryMode);
  const InodeId file = Create("file");
  Write(file, 0, 1000);
  feature_version = kFeatureVersion4;
  ASSERT_TRUE(Mutate(CreateLink{file, directory, "link"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{directory, "link"}).ok());
  CreateSnapshot("old");
  feature_version = kLatestFeatureVersion;
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  Revert("old");
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{directory})->total.allocated_bytes, 0);

  // The check finds what an older revert has left, and a recount repairs it.
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  feature_version = kFeatureVersion5;
  Revert("old");
  EXPECT_TRUE(CheckMap(kVolume).has_wrong_directory_totals);
  ASSERT_TRUE(Apply(CountDirectoriesCommand{kVolume, 0, /*is_restart=*/true}).ok());
  while (!state->garbage().ListUncountedVolumes().empty()) CountInodes(100);
  EXPECT_EQ(RunQuery(GetDirectoryUsageQuery{directory})->total.allocated_bytes, 0);
}

TEST_F(ListBoundsTest, ImportInATransactionEndsTheMarkOfAFailedOne) {
  Import("chair", /*succeeds=*/false);
  ASSERT_TRUE(Mutate(MarkImport{"/chair", /*is_finished=*/true}).ok());
  EXPECT_EQ(TryHold().code, ErrorCode::kBusy);
  ASSERT_TRUE(Apply(SetTransactionModeCommand{.volume = kVolume, .are_required = true}).ok());
  ASSERT_TRUE(Mutate(MarkImport{"/chair", /*is_finished=*/true}).ok());
  EXPECT_EQ(TryHold(), Status());
}

}  // namespace
}  // namespace rowan
