// The marks that keep half-written files out of releases (I17).
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class UnfinishedFilesTest : public testing::Test, public TestShard {
 protected:
  Status Hold() { return Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).status(); }
  std::vector<UnfinishedFile> ListFiles() { return RunQuery(ListUnfinishedQuery())->files; }
  std::vector<UnfinishedFile> MakeList(UnfinishedCause cause) {
    return {{file_, "/textures/wood.tx", "host-a", cause}};
  }
  void ExpireSession() { ASSERT_TRUE(Apply(ExpireSessions{kVolume, {session}}).ok()); }

  InodeId directory_ = Create("textures", S_IFDIR);
  InodeId file_ = Create("wood.tx", S_IFREG, directory_);
};

TEST_F(UnfinishedFilesTest, FileBlocksAHoldUntilItsWriterClosesIt) {
  Write(file_, 0, 10);
  ASSERT_TRUE(Mutate(CloseFile{file_}, OpenWriter("host-b")).ok());
  EXPECT_EQ(Hold(), (Status{ErrorCode::kBusy, R"(host "host-a" is still writing "/textures/wood.tx")"}));
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, MarkOfALostSessionEndsOnlyWithATruncationToZero) {
  Write(file_, 0, 10);
  ExpireSession();
  session = OpenWriter("host-b");
  Write(file_, 10, 10);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 1, .closes_file = true}).ok());
  EXPECT_EQ(ListFiles(), MakeList(UnfinishedCause::kSessionEnded));
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 0}).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, EntriesOfFeatureVersion1KeepTheirMeaning) {
  feature_version = kFeatureVersion1;
  Write(file_, 0, 10);
  ExpireSession();
  session = OpenWriter("host-b");
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .size = 0}).ok());
  EXPECT_EQ(Hold().code, ErrorCode::kBusy);
  EXPECT_TRUE(GetView(CreateSnapshot("old")).RunQuery(ListUnfinishedQuery())->files.empty());
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, SessionFinishesTheFilesOfThoseThatItContinues) {
  Write(file_, 0, 10);
  const SessionId successor =
      Mutate(OpenSession{.host_name = "host-a", .is_writer = true, .continued_sessions = {session}})->session;
  ASSERT_TRUE(Mutate(CloseFile{file_}, successor).ok());
  EXPECT_EQ(ListFiles(), MakeList(UnfinishedCause::kOpen));
  ExpireSession();
  ASSERT_TRUE(Mutate(CloseFile{file_}, successor).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, ReportedFailureOutlastsLaterWritersUntilItIsAccepted) {
  ASSERT_TRUE(Mutate(CloseFile{file_, UnfinishedCause::kWriteFailed}).ok());
  EXPECT_TRUE(ListFiles().empty()) << "the session has changed nothing";
  Write(file_, 0, 10);
  ASSERT_TRUE(Mutate(CloseFile{file_, UnfinishedCause::kWriterKilled}).ok());
  Write(file_, 10, 10);
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  Reopen();
  EXPECT_EQ(ListFiles(), MakeList(UnfinishedCause::kWriterKilled));
  EXPECT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, kVolume, file_}).ok());
  EXPECT_EQ(Apply(AcceptUnfinishedCommand{kGroup, kVolume, file_}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, FileThatLacksAcknowledgedWritesGetsNoNewName) {
  Create("good.tx");
  Write(file_, 0, 10);
  ASSERT_TRUE(Mutate(CloseFile{file_, UnfinishedCause::kWriteBackFailed}).ok());
  EXPECT_EQ(Mutate(RenameEntry{directory_, "wood.tx", kRootInode, "good.tx"}).code(), ErrorCode::kIoError);
  EXPECT_EQ(Mutate(RenameEntry{kRootInode, "good.tx", directory_, "wood.tx", RenameMode::kExchange}).code(),
            ErrorCode::kIoError);
  EXPECT_EQ(Mutate(CreateLink{file_, kRootInode, "link"}).code(), ErrorCode::kIoError);
  EXPECT_TRUE(Mutate(RenameEntry{kRootInode, "good.tx", directory_, "wood.tx"}).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, UnlinkedFileDoesNotBlockAHold) {
  Write(file_, 0, 10);
  ASSERT_TRUE(Mutate(RemoveEntry{directory_, "wood.tx"}).ok());
  Write(file_, 0, 10);
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, UnfinishedImportOutlivesItsSession) {
  ASSERT_TRUE(Mutate(MarkImport{"/textures"}).ok());
  ASSERT_TRUE(Mutate(CloseSession()).ok());
  EXPECT_EQ(Hold().message, R"(host "host-a" lost its session while importing "/textures")");
  const SessionId importer = OpenWriter("host-b");
  for (const bool is_finished : {false, true}) ASSERT_TRUE(Mutate(MarkImport{"/textures", is_finished}, importer).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, ImportEndsOnlyItsOwnMarkAndThatOfTheImportThatItRepeats) {
  const auto run_import = [&](const std::string& host_name, const std::string& source_path) {
    const SessionId importer = OpenWriter(host_name);
    for (const bool is_finished : {false, true}) {
      ASSERT_TRUE(Mutate(MarkImport{"/", is_finished, source_path}, importer).ok());
    }
  };
  ASSERT_TRUE(Mutate(MarkImport{"/", false, "/long"}).ok());
  run_import("host-a", "/short");
  run_import("host-b", "/long");
  EXPECT_EQ(Hold().message, R"(host "host-a" is still importing "/")");
  run_import("host-a", "/long");
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, ImportKeepsTheMarkOfOneThatHasFailedSinceItBegan) {
  ASSERT_TRUE(Mutate(MarkImport{"/", false, "/long"}).ok());
  const SessionId failed_import = OpenWriter("host-b");
  ASSERT_TRUE(Mutate(MarkImport{"/", false, "/failed"}, failed_import).ok());
  ASSERT_TRUE(Mutate(CloseSession{}, failed_import).ok());
  ASSERT_TRUE(Mutate(MarkImport{"/", true}).ok());
  EXPECT_EQ(ListFiles(), std::vector({UnfinishedFile{InodeId(), "/", "host-b", UnfinishedCause::kSessionEnded}}));
  for (const bool is_finished : {false, true}) ASSERT_TRUE(Mutate(MarkImport{"/", is_finished, "/long"}).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, RepetitionStopsTheImportWhoseMarkItTakes) {
  ASSERT_TRUE(Mutate(MarkImport{"/", false, "/source"}).ok());
  ASSERT_TRUE(Mutate(MarkImport{"/", false, "/source"}, OpenWriter("host-a")).ok());
  EXPECT_EQ(Mutate(CreateInode{kRootInode, "late", S_IFREG | 0644}).code(), ErrorCode::kReadOnly);
}

TEST_F(UnfinishedFilesTest, ImportOfAnEarlierReleaseEndsTheMarkOfItsKilledPredecessor) {
  ASSERT_TRUE(Mutate(MarkImport{"/"}).ok());
  const SessionId repetition = OpenWriter("host-a");
  for (const bool is_finished : {false, true}) ASSERT_TRUE(Mutate(MarkImport{"/", is_finished}, repetition).ok());
  EXPECT_EQ(Hold(), Status());
}

TEST_F(UnfinishedFilesTest, RunningImportFromBeforeTheUpgradeKeepsItsMark) {
  feature_version = kFeatureVersion3;
  ASSERT_TRUE(Mutate(MarkImport{"/"}).ok());
  feature_version = kFeatureVersion4;
  const SessionId importer = OpenWriter("host-a");
  for (const bool is_finished : {false, true}) {
    ASSERT_TRUE(Mutate(MarkImport{"/", is_finished, "/short"}, importer).ok());
  }
  EXPECT_EQ(Hold().message, R"(host "host-a" is still importing "/")");
}

TEST_F(UnfinishedFilesTest, RepeatedImportEndsAMarkWithoutASource) {
  feature_version = kFeatureVersion3;
  ASSERT_TRUE(Mutate(MarkImport{"/"}).ok());
  feature_version = kFeatureVersion5;
  const SessionId importer = OpenWriter("host-a");
  for (const bool is_finished : {false, true}) {
    ASSERT_TRUE(Mutate(MarkImport{"/", is_finished, "/textures"}, importer).ok());
  }
  EXPECT_TRUE(ListFiles().empty());
}

TEST_F(UnfinishedFilesTest, AcceptingAPathEndsTheMarksOfAllItsImports) {
  ASSERT_TRUE(Mutate(MarkImport{"/textures"}).ok());
  ASSERT_TRUE(Mutate(MarkImport{"/textures"}, OpenWriter("host-b")).ok());
  ASSERT_TRUE(Mutate(MarkImport{"/textures/wood"}).ok());
  EXPECT_EQ(ListFiles().size(), 3);
  ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, kVolume, InodeId(), "/textures"}).ok());
  EXPECT_EQ(ListFiles(), std::vector({UnfinishedFile{InodeId(), "/textures/wood", "host-a"}}));
}

TEST_F(UnfinishedFilesTest, SnapshotAndItsReplicaKeepTheMarks) {
  Write(file_, 0, 10);
  const Version unfinished = CreateSnapshot("unfinished");
  ASSERT_TRUE(Mutate(CloseFile{file_}).ok());
  const Version finished = CreateSnapshot("finished");
  TestReplica site;
  site.Stage(GetDifferenceSource(), Version(), unfinished);
  site.Stage(GetDifferenceSource(), unfinished, finished);
  for (const TestView& view : {GetView(unfinished), site.GetView(unfinished)}) {
    EXPECT_EQ(view.RunQuery(ListUnfinishedQuery())->files, MakeList(UnfinishedCause::kOpen));
  }
  for (const TestView& view : {GetView(finished), site.GetView(finished)}) {
    EXPECT_TRUE(view.RunQuery(ListUnfinishedQuery())->files.empty());
  }
}

TEST_F(UnfinishedFilesTest, PagesListEveryMarkOnce) {
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(Mutate(MarkImport{fmt::format("/import-{}", index)}).ok());
    Write(Create(std::to_string(index)), 0, 1);
  }
  std::set<std::string> paths;
  ListUnfinishedQuery query;
  do {
    const UnfinishedPage page = *RunQuery(query);
    for (const UnfinishedFile& file : page.files) EXPECT_TRUE(paths.insert(file.path).second);
    query.cursor = page.next_cursor;
  } while (!query.cursor.empty());
  EXPECT_EQ(paths.size(), 600);
  EXPECT_TRUE(RunQuery(ListUnfinishedQuery{.omits_open_files = true})->files.empty());
}

}  // namespace
}  // namespace rowan
