#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"
#include "unit/volume/test_tree_jobs.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ChangeFeedTest : public testing::Test, public TestShard {
 protected:
  void KeepFeed() { ASSERT_EQ(Mutate(KeepChangeFeed()).status(), Status()); }
  InodeId MakeDirectory(InodeId parent, std::string name) { return Create(std::move(name), S_IFDIR | 0777, parent); }

  // Returns the events after `cursor_`, and advances it.
  std::vector<std::string> ReadEvents(std::string path = "") {
    constexpr std::array kNames = {"create", "close", "rename", "exchange", "remove", "gap"};
    std::vector<std::string> events;
    for (bool has_more = true; has_more;) {
      const ChangePage page = *RunQuery(ListChangesQuery{cursor_, path});
      for (const auto& [event, cursor] : page.changes) {
        events.push_back(fmt::format("{} {}{}{}{}", kNames.at(static_cast<size_t>(event.kind)), event.path,
                                     event.target_path.empty() ? "" : " " + event.target_path,
                                     event.is_tree ? " tree" : "", event.is_unfinished ? " unfinished" : ""));
      }
      cursor_ = page.next_cursor;
      has_more = cursor_->index < page.end_index;
    }
    return events;
  }
  size_t CountStoredEvents() {
    Reopen();
    return disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kChangeEvents));
  }

  std::optional<ChangeCursor> cursor_;
};

TEST_F(ChangeFeedTest, EachCommittedChangeHasOneEvent) {
  const InodeId shot = MakeDirectory(kRootInode, "shot");
  EXPECT_EQ(RunQuery(ListChangesQuery()).code(), ErrorCode::kNotFound);
  EXPECT_EQ(CountStoredEvents(), 0);
  KeepFeed();
  const Mutation creation = MakeMutation(CreateInode{shot, "tmp", S_IFREG | 0644});
  const InodeId file = Commit(creation)->attributes->inode;
  ASSERT_TRUE(Commit(creation).ok());
  EXPECT_FALSE(Mutate(CreateInode{shot, "tmp", S_IFREG}).ok());
  Write(file, 0, 10);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(Mutate(CloseFile{file}).ok());
  ASSERT_TRUE(Mutate(RenameEntry{shot, "tmp", shot, "frame"}).ok());
  EXPECT_THAT(ReadEvents(), ElementsAre("create /shot/tmp", "close /shot/tmp", "rename /shot/tmp /shot/frame"));
  EXPECT_THAT(ReadEvents(), IsEmpty());

  Reopen();
  ASSERT_TRUE(Mutate(WriteData{.inode = file, .payload = MakePayload(5), .closes_file = true}).ok());
  ASSERT_TRUE(Mutate(WriteData{.inode = file, .payload = MakePayload(5), .final_times = FileTimes()}).ok());
  Write(file, 0, 10);
  ASSERT_TRUE(Mutate(CloseFile{file, UnfinishedCause::kWriteFailed}).ok());
  ASSERT_TRUE(Mutate(CreateLink{file, kRootInode, "link"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "link"}).ok());
  EXPECT_THAT(ReadEvents(), ElementsAre("close /shot/frame", "close /shot/frame", "close /shot/frame unfinished",
                                        "create /link", "remove /link"));

  ASSERT_EQ(RunTreeJob(*this, CopyTree{kRootInode, "copy", {}, shot}), Status());
  ASSERT_EQ(RunTreeJob(*this, RemoveTree{kRootInode, "shot", shot}), Status());
  Write(file, 0, 10);
  ASSERT_TRUE(Mutate(CloseFile{file}).ok());
  FinishTreeWork(*this);
  EXPECT_THAT(ReadEvents(), ElementsAre("create /copy tree", "remove /shot tree"));
}

TEST_F(ChangeFeedTest, WriteIsReportedUnderEveryName) {
  const InodeId asset = MakeDirectory(kRootInode, "asset");
  const InodeId file = Create("tile", S_IFREG, asset);
  ASSERT_TRUE(Mutate(CreateLink{file, kRootInode, "backup"}).ok());
  KeepFeed();
  const auto rewrite = [&](InodeId inode) {
    Write(inode, 0, 10);
    ASSERT_TRUE(Mutate(CloseFile{inode}).ok());
  };
  rewrite(file);
  EXPECT_THAT(ReadEvents(), ElementsAre("close /asset/tile", "close /backup"));
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(Mutate(SetAttributes{.inode = file, .size = 3}).ok());
  EXPECT_THAT(ReadEvents("/asset"), ElementsAre("close /asset/tile"));

  const TestTransaction transaction = Begin(*this, {asset});
  rewrite(transaction.Map(file));
  ASSERT_THAT(rowan::Commit(*this, transaction), IsEmpty());
  DeleteEndedBranches(*this);
  EXPECT_THAT(ReadEvents(), ElementsAre("close /asset/tile", "gap /"));

  for (int index = 0; index < 10; ++index) ASSERT_TRUE(Mutate(CreateLink{file, asset, std::to_string(index)}).ok());
  ReadEvents();
  rewrite(file);
  EXPECT_THAT(ReadEvents("/asset/8"), ElementsAre("gap /"));
}

TEST_F(ChangeFeedTest, PathSelectsWhatAffectsIt) {
  KeepFeed();
  const InodeId show = MakeDirectory(kRootInode, "show");
  const InodeId shot = MakeDirectory(show, "shot");
  Create("frame", S_IFREG, MakeDirectory(show, "shot2"));
  Create("in", S_IFREG, kRootInode);
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "in", shot, "in"}).ok());
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "show", kRootInode, "old"}).ok());
  EXPECT_THAT(ReadEvents("/show/shot"),
              ElementsAre("create /show/shot", "rename /in /show/shot/in", "rename /show /old"));
}

TEST_F(ChangeFeedTest, TransactionHasItsEventsAtItsCommit) {
  const InodeId asset = MakeDirectory(kRootInode, "asset");
  const TestTransaction early = Begin(*this, {asset});
  KeepFeed();
  const TestTransaction aborted = Begin(*this, {asset});
  Create("never", S_IFDIR, aborted.root);
  ASSERT_TRUE(Mutate(AbortTransaction{aborted.id}).ok());
  const TestTransaction transaction = Begin(*this, {asset});
  std::vector<std::string> expected{"rename /asset /moved"};
  for (int index = 0; index < 1500; ++index) {
    Create(std::to_string(index), S_IFDIR, transaction.root);
    expected.push_back(fmt::format("create /moved/{}", index));
  }
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "asset", kRootInode, "moved"}).ok());
  ASSERT_THAT(rowan::Commit(*this, transaction), IsEmpty());
  ASSERT_TRUE(Mutate(RemoveEntry{asset, "7", /*is_directory=*/true}).ok());
  expected.emplace_back("remove /moved/7");
  std::vector<std::string> events = ReadEvents();
  EXPECT_EQ(events.size(), 1) << "no event may overtake those that have yet to be moved";
  DeleteEndedBranches(*this);
  std::ranges::move(ReadEvents(), std::back_inserter(events));
  EXPECT_EQ(events, expected);

  ASSERT_THAT(rowan::Commit(*this, early), IsEmpty());
  DeleteEndedBranches(*this);
  EXPECT_THAT(ReadEvents(), ElementsAre("gap /moved"));
  Reopen();
  EXPECT_EQ(disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kBranchAuditRecords)), 0);
}

TEST_F(ChangeFeedTest, RevertAndMirrorRoundAreGaps) {
  KeepFeed();
  TestMirror mirror{.round_version = CreateSnapshot("empty")};
  Create("file");
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "empty", "backup"}).ok());
  FinishRevert(*this);
  EXPECT_THAT(ReadEvents("/other"), ElementsAre("gap /"));

  ASSERT_TRUE(mirror.shard.Mutate(KeepChangeFeed()).ok());
  ASSERT_TRUE(mirror.CopyPages(*this));
  EXPECT_EQ(mirror.shard.RunQuery(ListChangesQuery())->changes.at(0).event.kind, ChangeKind::kGap);
}

TEST_F(ChangeFeedTest, UnreadFeedStopsRecordingAndThenReportsAGap) {
  KeepFeed();
  Create("read");
  ReadEvents();
  time += kChangeFeedLifetime;
  Create("unrecorded");
  ReclaimAll();
  EXPECT_EQ(CountStoredEvents(), 0);
  KeepFeed();
  Create("recorded");
  EXPECT_THAT(ReadEvents(), ElementsAre("gap /", "create /recorded"));
  EXPECT_THAT(ReadEvents(), IsEmpty());
}

TEST_F(ChangeFeedTest, DroppedEventsAndForeignCursorsAreGaps) {
  KeepFeed();
  Create("old");
  for (int day = 0; day < 35; day += 5) {
    time += 5 * 24h;
    KeepFeed();
  }
  Create("new");
  EXPECT_THAT(ReadEvents(), ElementsAre("gap /", "create /new"));
  const ChangeCursor end = *cursor_;
  for (const ChangeCursor& foreign :
       {ChangeCursor{end.volume + 1, end.version, end.index}, ChangeCursor{end.volume, end.version + 100, end.index},
        ChangeCursor{end.volume, end.version, end.index + 1}}) {
    cursor_ = foreign;
    EXPECT_THAT(ReadEvents(), ElementsAre("gap /", "create /new"));
  }
}

}  // namespace
}  // namespace rowan
