// Holds, snapshots, differences and replicas.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class ReleaseTest : public testing::Test, public TestShard {
 protected:
  Status Hold(uint64_t hold_id) { return Apply(HoldVolumeCommand{kGroup, kVolume, hold_id, 1s}).status(); }

  InodeId file_ = Create("wood.tx", S_IFREG, Create("textures", S_IFDIR));
  TestReplica site_{{.page_record_count = 2}};
};

TEST_F(ReleaseTest, HoldDelaysChangesOfFilesOnly) {
  ASSERT_EQ(Hold(1), Status());
  EXPECT_EQ(Hold(2).code, ErrorCode::kBusy);
  EXPECT_TRUE(Mutate(CreatePin()).ok());
  const Mutation write = MakeMutation(WriteData{file_, 0, false, MakePayload(10)});
  EXPECT_EQ(Commit(write).code(), ErrorCode::kVolumeHeld);
  EXPECT_TRUE(Apply(CreateSnapshotCommand{kGroup, kVolume, "first", {}, 1}).ok());
  ASSERT_TRUE(Apply(ResumeVolumeCommand{kGroup, kVolume, 1}).ok());
  EXPECT_TRUE(Commit(write).ok());
  EXPECT_EQ(Hold(1).code, ErrorCode::kConflict);
  EXPECT_EQ(Apply(CreateSnapshotCommand{kGroup, kVolume, "second", {}, 1}).code(), ErrorCode::kConflict);
}

TEST_F(ReleaseTest, ListingOfASnapshotExaminesABoundedNumberOfNewerEntries) {
  const InodeId directory = Create("frames", S_IFDIR);
  Create("old", S_IFREG, directory);
  const TestView snapshot = GetView(CreateSnapshot("small"));
  for (int index = 0; index < 30'000; ++index) Create(std::to_string(index), S_IFREG, directory);
  Reopen();
  std::vector<std::string> names;
  ReadDirectoryQuery query{.directory = directory, .accepts_empty_page = true};
  for (bool is_last = false; !is_last;) {
    disk.read_count = 0;
    const DirectoryPage page = *snapshot.RunQuery(query);
    EXPECT_LT(disk.read_count, 5000);
    for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
    query.after_cookie = page.entries.empty() ? page.resume_cookie : page.entries.back().cookie;
    is_last = page.is_last;
  }
  EXPECT_EQ(names, std::vector<std::string>{"old"});
  // A client of version 0.1 takes an empty page for the end.
  EXPECT_EQ(snapshot.RunQuery(ReadDirectoryQuery{directory})->entries.size(), 1);
}

TEST_F(ReleaseTest, SnapshotLastsUntilItsLastNameIsDeleted) {
  const Version snapshot = CreateSnapshot("b");
  EXPECT_EQ(Apply(CreateSnapshotCommand{kGroup, kVolume, "b"}).code(), ErrorCode::kAlreadyExists);
  CreateSnapshot("a");
  EXPECT_EQ(Apply(CreateSnapshotCommand{kGroup, kVolume, "c", {}, 0, snapshot})->version, snapshot);
  DeleteSnapshot("b");
  EXPECT_EQ(RunQuery(ListSnapshotsQuery())->at(0).name, "c");
  EXPECT_EQ(GetView(snapshot).RunQuery(GetUsageQuery())->inode_count, 3u);
  DeleteSnapshot("c");
  EXPECT_EQ(state->queries().ReadDifference({kGroup, kVolume, {}, snapshot}).code(), ErrorCode::kStale);
}

TEST_F(ReleaseTest, DeletedSnapshotLastsUntilItIsOldAndUnpinned) {
  const Version snapshot = CreateSnapshot("a");
  const SetSnapshotDeletedCommand deletion{kGroup, kVolume, "a", RequestId(1), /*is_deleted=*/true};
  ASSERT_TRUE(Apply(deletion).ok());
  const Version namesake = CreateSnapshot("a");
  ASSERT_TRUE(Apply(deletion).ok());
  EXPECT_EQ(RunQuery(ListSnapshotsQuery())->at(0).version, namesake);

  time += 23h;
  ASSERT_TRUE(Apply(PurgeDeletedSnapshots{kVolume, 24h}).ok());
  EXPECT_EQ(RunQuery(ListSnapshotsQuery{.lists_deleted = true})->at(0).version, snapshot);
  const SessionId reader = OpenWriter("reader");
  ASSERT_TRUE(Mutate(CreatePin{snapshot}, reader).ok());
  time += 1h;
  ASSERT_TRUE(Apply(PurgeDeletedSnapshots{kVolume, 24h}).ok());
  EXPECT_TRUE(RunQuery(ListSnapshotsQuery{.lists_deleted = true})->empty());
  EXPECT_TRUE(GetView(snapshot).RunQuery(GetUsageQuery()).ok());
  ASSERT_TRUE(Mutate(CloseSession{}, reader).ok());
  EXPECT_EQ(GetView(snapshot).RunQuery(GetUsageQuery()).code(), ErrorCode::kStale);
}

// The store reads for a difference of 100 files, across a deleted snapshot.
size_t CountDifferenceReads(size_t file_count) {
  TestShard shard;
  shard.CreateSnapshot("empty");
  std::vector<InodeId> files;
  for (size_t index = 0; index < file_count; ++index) files.push_back(shard.Create(std::to_string(index)));
  const Version base = shard.CreateSnapshot("base");
  for (size_t index = 0; index < 100; ++index) {
    shard.Write(files[index * (file_count / 100)], 0, 10);
    if (index == 50) shard.CreateSnapshot("intermediate");
  }
  const Version target = shard.CreateSnapshot("target");
  for (const InodeId file : files) shard.Write(file, 0, 10);
  shard.DeleteSnapshot("intermediate");
  shard.Reopen();
  shard.disk.read_count = 0;
  shard.ReclaimAll();
  EXPECT_EQ(ReadAllChanges(shard.GetDifferenceSource(), base, target).size(),
            202u);  // With the list of unfinished files.
  return shard.disk.read_count;
}

TEST(DifferenceTest, CostDoesNotDependOnTheVolumeSize) {
  const size_t read_count = CountDifferenceReads(20'000);
  EXPECT_EQ(read_count, CountDifferenceReads(5'000));
  // A scan steps over the unchanged records between close keys, which is cheaper than to seek.
  EXPECT_LE(read_count, CountDifferenceReads(200));
}

TEST_F(ReleaseTest, InvalidCursorIsRefused) {
  EXPECT_EQ(state->queries().ReadDifference({kGroup, kVolume, {}, CreateSnapshot("a"), "x"}).code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(ReleaseTest, ReplicaReportsOnlyChangedPayloadInBothDirections) {
  const ObjectId old_object = Write(file_, 0, kMiB);
  const Version first = CreateSnapshot("first");
  const ObjectId new_object = Write(file_, 100, 10);
  const Version second = CreateSnapshot("second");
  site_.Stage(GetDifferenceSource(), Version(), first);
  EXPECT_EQ(site_.Stage(GetDifferenceSource(), first, second), (std::vector<ObjectRange>{{new_object, 0, 10}}));
  site_.replica->DeleteSnapshot({kVolume, first});
  site_.ReclaimAll();
  EXPECT_EQ(site_.Stage(GetDifferenceSource(), second, first), (std::vector<ObjectRange>{{old_object, 100, 10}}));
  EXPECT_EQ(site_.replica->GetPreferredBase(kVolume), first);

  site_.replica->DeleteSnapshot({kVolume, second});
  site_.ReclaimAll();
  EXPECT_EQ(site_.replica->ListUnreferencedObjects(10), std::vector{new_object});
  site_.replica->ForgetObjects({new_object});
  EXPECT_TRUE(site_.replica->ListUnreferencedObjects(10).empty());
}

TEST_F(ReleaseTest, PartialSnapshotIsInvisibleAndResumesAfterARestart) {
  options.page_record_count = 2;
  Reopen();
  Write(file_, 0, kMiB);
  const Version snapshot = CreateSnapshot("first");
  const std::vector<ObjectRange> first_ranges = site_.Stage(GetDifferenceSource(), Version(), snapshot, 1);
  site_.Reopen();
  EXPECT_EQ(site_.GetView(snapshot).RunQuery(GetAttributesQuery{kRootInode}).code(), ErrorCode::kStale);
  EXPECT_EQ(site_.replica->FinishSnapshot(kVolume).code, ErrorCode::kConflict);
  EXPECT_FALSE(site_.replica->GetPartialSnapshot(kVolume)->cursor.empty());
  EXPECT_EQ(site_.Stage(GetDifferenceSource(), Version(), snapshot, 1), first_ranges);
  site_.Stage(GetDifferenceSource(), Version(), snapshot);
  EXPECT_EQ(site_.GetView(snapshot).ListExtents(file_), GetView().ListExtents(file_));
}

TEST_F(ReleaseTest, MalformedPageHasNoEffect) {
  const ObjectId object = Write(file_, 0, 10);
  const Version snapshot = CreateSnapshot("first");
  ASSERT_TRUE(*site_.replica->BeginSnapshot(kVolume, Version(), snapshot));
  DifferencePage page = *state->queries().ReadDifference({kGroup, kVolume, {}, snapshot});
  page.changes.back().value->pop_back();
  EXPECT_EQ(site_.replica->ApplyPage(kVolume, page).code(), ErrorCode::kInvalidArgument);
  page.changes.back() = {"c"};
  EXPECT_EQ(site_.replica->ApplyPage(kVolume, page).code(), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(site_.replica->IsObjectReferenced(object));
}

TEST(DeletedSnapshotTest, DeletionBeyondTheLimitPurgesNothing) {
  TestShard shard;
  const auto set_deleted = [&](int index, bool is_deleted) {
    const SetSnapshotDeletedCommand command{.volume = kVolume, .name = std::to_string(index), .is_deleted = is_deleted};
    return shard.Apply(command).code();
  };
  for (int index = 0; index <= 1024; ++index) {
    shard.CreateSnapshot(std::to_string(index));
    ASSERT_EQ(set_deleted(index, true), index < 1024 ? ErrorCode::kOk : ErrorCode::kNoSpace);
  }
  EXPECT_EQ(set_deleted(0, false), ErrorCode::kOk);
  EXPECT_EQ(set_deleted(1024, true), ErrorCode::kOk);
}

}  // namespace
}  // namespace rowan
