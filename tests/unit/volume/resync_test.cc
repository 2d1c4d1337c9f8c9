// A former source as a mirror: what it has kept from its time as a source must not harm what it receives.
#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"

namespace rowan {
namespace {

class ResyncTest : public testing::Test {
 protected:
  // Makes `shard_` a mirror with its present content. The source has copies of `common_snapshots`.
  void Resync(std::map<std::string, Version> common_snapshots = {}) {
    const CommonHistory history{VolumeId(1), kSourceVersion, shard_.CreateSnapshot("common"), WallTime(),
                                std::move(common_snapshots)};
    ASSERT_EQ(shard_.Apply(DemoteVolumeCommand{kGroup, kVolume}).status(), Status());
    FinishRevert(shard_);
    ASSERT_EQ(shard_.Apply(ResyncVolumeCommand{kGroup, kVolume, history, "before-resync"}).status(), Status());
    FinishRevert(shard_);
  }
  void RunRound(MirrorChanges changes) {
    const std::vector<MirrorStep> steps{BeginMirrorRound{kSourceVersion + 1}, ApplyMirrorChanges{1, std::move(changes)},
                                        FinishMirrorRound{.is_last_round = true}};
    for (const MirrorStep& step : steps) {
      ASSERT_EQ(shard_.Apply(UpdateMirrorCommand{kGroup, kVolume, 1, step}).status(), Status());
    }
  }
  // Unlinks `file_`, writes to it, and has the new source restore it.
  void RestoreFileThatWasWrittenAfterItsUnlink() {
    const MirroredInode root{.attributes = shard_.GetAttributes(kRootInode), .parent = kRootInode, .entry_count = 1};
    const Attributes attributes = shard_.GetAttributes(file_);
    ASSERT_TRUE(shard_.Mutate(RemoveEntry{kRootInode, "scene"}).ok());
    shard_.Write(file_, 0, 10);
    shard_.Create("other");
    ASSERT_TRUE(shard_.Mutate(RemoveEntry{kRootInode, "other"}).ok());
    Resync();
    RunRound({.inodes = {root, {attributes, kRootInode, "scene"}}, .entries = {{kRootInode, "scene", file_}}});
  }

  static constexpr Version kSourceVersion{100};
  TestShard shard_;
  const InodeId file_ = shard_.Create("scene");
};

TEST_F(ResyncTest, LateChangeOfABrokenLeaseDoesNotApplyOverMirroredChanges) {
  Mutation write = shard_.MakeMutation(WriteData{file_, 0, false, shard_.MakePayload(10)});
  write.requests_write_lease = true;
  const Version epoch = shard_.Commit(write)->lease_epoch;
  ASSERT_TRUE(shard_.Apply(BreakWriteLeaseCommand{kVolume, file_, epoch}).ok());
  Resync();
  RunRound({.holes = {{file_, {0, 10}}}});
  ASSERT_TRUE(shard_.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
  const WriteData late_write{.inode = file_, .payload = shard_.MakePayload(10), .buffered = BufferedChange{epoch}};
  EXPECT_EQ(shard_.Mutate(late_write).code(), ErrorCode::kIoError);
  EXPECT_THAT(shard_.GetView().ListExtents(file_), testing::IsEmpty());
}

TEST_F(ResyncTest, SnapshotOfAReleaseIsNeverDeletedAsACopy) {
  const std::string name = "release/nightly/7";
  shard_.CreateReleaseSnapshot(name);
  Resync({{name, kSourceVersion}});
  RunRound({});
  EXPECT_THAT(*shard_.RunQuery(ListSnapshotsQuery()), testing::Contains(testing::Field(&SnapshotInfo::name, name)));
}

TEST_F(ResyncTest, RestoredFileIsFreedOnlyAfterItsNextUnlink) {
  RestoreFileThatWasWrittenAfterItsUnlink();
  const Version version = shard_.GetVersion();
  ASSERT_TRUE(shard_.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
  ASSERT_TRUE(shard_.Mutate(RemoveEntry{kRootInode, "scene"}).ok());
  ASSERT_TRUE(shard_.Apply(FreeUnlinkedInodes{kVolume, version}).ok());
  shard_.ReclaimAll();
  EXPECT_TRUE(shard_.RunQuery(GetAttributesQuery{file_}).ok());
  shard_.FreeInodes();
  shard_.ReclaimAll();
  EXPECT_EQ(shard_.RunQuery(GetAttributesQuery{file_}).code(), ErrorCode::kStale);
}

TEST_F(ResyncTest, FileThatFeatureVersion3HasRestoredIsNotFreed) {
  shard_.feature_version = kFeatureVersion3;
  RestoreFileThatWasWrittenAfterItsUnlink();
  shard_.feature_version = kFeatureVersion4;
  shard_.FreeInodes();
  shard_.ReclaimAll();
  EXPECT_TRUE(shard_.RunQuery(LookupQuery{kRootInode, "scene"}).ok());
}

TEST_F(ResyncTest, FileWithLostDataIsUnreadableUntilItIsTruncatedToZero) {
  shard_.Write(file_, 0, 10);
  const InodeId other = shard_.Create("other");
  Resync();
  const std::vector<MirrorStep> steps{BeginMirrorRound{kSourceVersion + 1}, MarkLostData{file_}, FinishMirrorRound()};
  for (const MirrorStep& step : steps) ASSERT_TRUE(shard_.Apply(UpdateMirrorCommand{kGroup, kVolume, 1, step}).ok());
  ASSERT_TRUE(shard_.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
  EXPECT_EQ(shard_.RunQuery(GetExtentsQuery{file_, {0, 10}}).code(), ErrorCode::kIoError);
  EXPECT_EQ(shard_.RunQuery(FindDataQuery{file_, {0, 10}}).code(), ErrorCode::kIoError);
  EXPECT_EQ(shard_.Mutate(CopyRange{.source_inode = file_, .source_range = {0, 10}, .target_inode = other}).code(),
            ErrorCode::kIoError);

  // A mirror of this volume must fail to read the file, and must later get all of it.
  const Version base = shard_.CreateSnapshot("lost");
  EXPECT_EQ(shard_.state->backups()
                .AnswerRequest(ReadMirrorPageRequest{kGroup, kVolume, Version(), base})
                ->data_ranges.size(),
            1U);
  ASSERT_TRUE(shard_.Mutate(SetAttributes{.inode = file_, .size = 0}).ok());
  shard_.Write(file_, 5, 5);
  EXPECT_EQ(shard_.GetView().ListExtents(file_).size(), 1U);
  const ReadMirrorPageRequest request{kGroup, kVolume, base, shard_.CreateSnapshot("rewritten")};
  EXPECT_EQ(shard_.state->backups().AnswerRequest(request)->sparse_ranges.size(), 1U);
}

TEST(MirrorPageTest, FragmentedChunkIsOneRange) {
  TestShard shard;
  const InodeId file = shard.Create("scene");
  for (uint64_t offset = 0; offset < 4000; offset += 2) shard.Write(file, offset, 1);
  const ReadMirrorPageRequest request{kGroup, kVolume, Version(), shard.CreateSnapshot("fragmented")};
  const MirrorPage page = *shard.state->backups().AnswerRequest(request);
  EXPECT_THAT(page.data_ranges, testing::IsEmpty());
  ASSERT_EQ(page.sparse_ranges.size(), 1U);
  EXPECT_EQ(page.sparse_ranges[0].range, (ByteRange{0, 3999}));
}

}  // namespace
}  // namespace rowan
