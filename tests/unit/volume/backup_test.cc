// Reverts, mirrors and schedules in the state machine. random_model_test.cc checks their content and their space.
#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BackupTest : public testing::Test {
 protected:
  Status BeginRevert(const std::string& name) {
    return shard_.Apply(RevertVolumeCommand{kGroup, kVolume, name, "before-" + name}).status();
  }
  void Revert(const std::string& name) {
    ASSERT_EQ(BeginRevert(name), Status());
    FinishRevert(shard_);
  }
  void UpdateMirror() {
    mirror_.round_version = shard_.Mutate(CreatePin())->version;
    ASSERT_TRUE(mirror_.CopyPages(shard_));
  }
  static std::vector<std::string> ListUnfinishedPaths(TestShard& shard) {
    const UnfinishedPage page = *shard.RunQuery(ListUnfinishedQuery{.omits_open_files = true});
    std::vector<std::string> paths;
    std::ranges::transform(page.files, std::back_inserter(paths), &UnfinishedFile::path);
    return paths;
  }
  static std::vector<std::string> ListSnapshotNames(TestShard& shard, bool lists_deleted = false) {
    std::vector<std::string> names;
    std::ranges::transform(*shard.RunQuery(ListSnapshotsQuery{lists_deleted}), std::back_inserter(names),
                           &SnapshotInfo::name);
    return names;
  }

  TestShard shard_;
  TestMirror mirror_;
  const InodeId file_ = shard_.Create("scene");
};

TEST_F(BackupTest, RevertsAndMirrorsKeepUnfinishedMarks) {
  shard_.Write(file_, 0, 10);
  ASSERT_TRUE(shard_.Mutate(MarkImport{"/tree"}).ok());
  shard_.CreateSnapshot("partial");
  UpdateMirror();
  EXPECT_THAT(ListUnfinishedPaths(mirror_.shard), ElementsAre("/tree", "/scene"));
  ASSERT_TRUE(shard_.Mutate(CloseFile{file_}).ok());
  ASSERT_TRUE(shard_.Mutate(MarkImport{"/tree", /*is_finished=*/true}).ok());
  UpdateMirror();
  EXPECT_THAT(ListUnfinishedPaths(mirror_.shard), IsEmpty());

  Revert("partial");
  ASSERT_TRUE(shard_.Mutate(CloseFile{file_}).ok());
  EXPECT_THAT(ListUnfinishedPaths(shard_), ElementsAre("/tree", "/scene"));
  EXPECT_THAT(shard_.Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).status().message, testing::HasSubstr("host-a"));
  Revert("before-partial");
  EXPECT_THAT(ListUnfinishedPaths(shard_), IsEmpty());
}

TEST_F(BackupTest, RevertStopsAnImportAndEndsItsMark) {
  shard_.CreateSnapshot("clean");
  const SessionId importer = shard_.OpenWriter("importer");
  ASSERT_TRUE(shard_.Mutate(MarkImport{"/"}, importer).ok());
  Revert("clean");
  EXPECT_THAT(shard_.RunQuery(ListUnfinishedQuery())->files, IsEmpty());
  EXPECT_EQ(shard_.Mutate(CreateInode{kRootInode, "late", S_IFREG | 0644}, importer).code(), ErrorCode::kReadOnly);
  EXPECT_EQ(shard_.Mutate(MarkImport{"/", /*is_finished=*/true}, importer).code(), ErrorCode::kReadOnly);
}

TEST_F(BackupTest, RevertOutdatesEverythingThatWasCachedDuringIt) {
  const ObjectId old_object = shard_.Write(file_, 0, 10);
  shard_.CreateSnapshot("good");
  shard_.Write(file_, 0, 10);
  const InodeId later_file = shard_.Create("later");
  ASSERT_EQ(BeginRevert("good"), Status());
  EXPECT_EQ(BeginRevert("good").code, ErrorCode::kBusy);
  Version seen_version;
  while (AdvanceRevert(shard_)) {
    EXPECT_EQ(shard_.Mutate(RemoveEntry{kRootInode, "scene"}).code(), ErrorCode::kVolumeHeld);
    const Version pin = shard_.Mutate(CreatePin())->version;
    EXPECT_TRUE(shard_.GetView(pin).RunQuery(LookupQuery{kRootInode, "later"}).ok());
    seen_version = std::max({pin, shard_.Mutate(OpenSession{"host-b"})->version, shard_.GetVersion()});
  }
  EXPECT_GT(shard_.GetAttributes(file_).content_version, seen_version);
  EXPECT_GT(shard_.GetAttributes(kRootInode).content_version, seen_version);
  EXPECT_EQ(shard_.RunQuery(GetExtentsQuery{file_, {0, 10}, seen_version})->extents.at(0).source.object, old_object);

  ASSERT_TRUE(shard_.Apply(FreeUnlinkedInodes{kVolume, seen_version}).ok());
  shard_.ReclaimAll();
  EXPECT_EQ(shard_.GetAttributes(later_file).link_count, 0U);
  EXPECT_GT(shard_.Create("later"), later_file);
}

TEST_F(BackupTest, RevertRefusesLateChangesOfABrokenWriteLease) {
  Mutation write = shard_.MakeMutation(WriteData{file_, 0, false, shard_.MakePayload(10)});
  write.requests_write_lease = true;
  const Version epoch = shard_.Commit(write)->lease_epoch;
  shard_.CreateSnapshot("leased");
  ASSERT_TRUE(shard_.Mutate(CommitAttributes{file_, {.epoch = epoch, .index = 0, .mode = 0600}}).ok());
  ASSERT_TRUE(shard_.Apply(BreakWriteLeaseCommand{kVolume, file_, epoch}).ok());
  Revert("leased");
  EXPECT_FALSE(shard_.GetAttributes(file_).write_lease_holder);
  EXPECT_EQ(shard_.Mutate(CommitAttributes{file_, {.epoch = epoch, .index = 1}}).code(), ErrorCode::kIoError);
}

TEST_F(BackupTest, MirrorIgnoresOldPagesAndNeverGoesBack) {
  EXPECT_EQ(mirror_.shard.Apply(PromoteMirrorCommand{kGroup, kVolume}).code(), ErrorCode::kConflict);
  UpdateMirror();
  const Version version = mirror_.source_version;
  ++mirror_.epoch;
  EXPECT_EQ(mirror_.ApplyStep(BeginMirrorRound{version - 1}).code(), ErrorCode::kConflict);
  ASSERT_TRUE(mirror_.ApplyStep(BeginMirrorRound{version + 1, {}, mirror_.shard.session}).ok());
  const ApplyMirrorChanges page{1, {.holes = {{file_, {0, 10}}}}};
  ASSERT_TRUE(mirror_.ApplyStep(page).ok());
  mirror_.shard.Write(file_, 0, 10);
  ASSERT_TRUE(mirror_.ApplyStep(page).ok());
  EXPECT_EQ(mirror_.ApplyStep(ApplyMirrorChanges{2, {.entries = {{kRootInode, "a/b", file_}}}}).code(),
            ErrorCode::kInvalidArgument);
  ASSERT_TRUE(mirror_.ApplyStep(FinishMirrorRound()).ok());
  EXPECT_EQ(mirror_.shard.GetView().ListExtents(file_).size(), 1U);
  EXPECT_EQ(mirror_.shard.Mutate(WriteData{file_, 0, false, mirror_.shard.MakePayload(1)}).code(),
            ErrorCode::kReadOnly);
}

TEST_F(BackupTest, MirrorRefusesToResumeARoundThatHasFinishedMeanwhile) {
  mirror_.epoch = 1;
  ASSERT_TRUE(mirror_.ApplyStep(BeginMirrorRound{Version(8)}).ok());
  ASSERT_TRUE(mirror_.ApplyStep(FinishMirrorRound()).ok());
  EXPECT_TRUE(mirror_.ApplyStep(FinishMirrorRound()).ok());
  mirror_.epoch = 2;
  EXPECT_EQ(mirror_.ApplyStep(BeginMirrorRound{Version(8)}).code(), ErrorCode::kConflict);
}

TEST_F(BackupTest, ScheduleDeletesOnlyItsOwnSnapshots) {
  shard_.CreateSnapshot("auto-1970-01-01T020000Z");
  shard_.CreateSnapshot("deleted");
  ASSERT_TRUE(shard_.Apply(SetSnapshotDeletedCommand{.volume = kVolume, .name = "deleted", .is_deleted = true}).ok());
  ASSERT_TRUE(shard_.Apply(SetSnapshotScheduleCommand{kGroup, kVolume, 1h, 2}).ok());
  for (Duration time = 1h; time <= 4h + 30min; time += 30min) {
    shard_.time = time - 1s;
    EXPECT_TRUE(shard_.Apply(TakeScheduledSnapshotCommand{kVolume}).ok());
    EXPECT_EQ(std::ranges::count(ListSnapshotNames(shard_), "auto-1970-01-01T020000Z_"), time >= 2h && time < 4h);
  }
  EXPECT_THAT(ListSnapshotNames(shard_),
              ElementsAre("auto-1970-01-01T020000Z", "auto-1970-01-01T030000Z", "auto-1970-01-01T040000Z"));
  EXPECT_THAT(ListSnapshotNames(shard_, /*lists_deleted=*/true), ElementsAre("deleted"));
}

TEST_F(BackupTest, PurgeOfADeletedSnapshotNeverTouchesALiveOne) {
  shard_.CreateSnapshot("daily");
  ASSERT_TRUE(shard_.Apply(SetSnapshotDeletedCommand{.volume = kVolume, .name = "daily", .is_deleted = true}).ok());
  shard_.CreateSnapshot("daily");
  EXPECT_TRUE(shard_.Apply(PurgeSnapshotCommand{kGroup, kVolume, "daily"}).ok());
  EXPECT_EQ(shard_.Apply(PurgeSnapshotCommand{kGroup, kVolume, "daily"}).code(), ErrorCode::kNotFound);
  EXPECT_THAT(ListSnapshotNames(shard_), ElementsAre("daily"));
  EXPECT_THAT(ListSnapshotNames(shard_, /*lists_deleted=*/true), IsEmpty());
}

}  // namespace
}  // namespace rowan
