// Mirrors, reverts and scheduled snapshots across failures.
#include "rpc/schema/backup.h"

#include <sys/stat.h>

#include "simulation/backup_workload.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr char kMirrorName[] = "copy";
constexpr uint64_t kPieceCount = 40;

class BackupTest : public ScenarioTest {
 protected:
  BackupTest() { StartCluster(); }

  BackupStatus GetBackupStatus(const VolumeInfo& volume) {
    return *Run(cluster_->CallVolume(GetBackupStatusRequest{volume.group, volume.id}));
  }
  MirrorStatus GetMirrorStatus() { return GetBackupStatus(FindMirror()).mirror.value_or(MirrorStatus()); }
  VolumeInfo FindMirror() { return *Run(cluster_->CallCatalog(LookUpVolumeRequest{.name = kMirrorName})); }
  void CreateSnapshot(const std::string& name) {
    ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, name})), IsOk());
  }
  void BeginRevert(const std::string& name) {
    ASSERT_THAT(Run(cluster_->CallVolume(RevertVolumeRequest{volume_.group, volume_.id, name, "before"})), IsOk());
  }
  void WaitForRevert(const VolumeInfo& volume) {
    ASSERT_TRUE(cluster_->WaitUntil([&] { return !GetBackupStatus(volume).is_reverting; }));
  }
  static ByteRange GetPiece(uint64_t index) { return {index * kMiB, kMiB}; }

  // Mirrors a file with the pattern 1. Then ends a mirror process that has copied three quarters of the pattern 2.
  InodeId InterruptRound(SimulatedClient& writer) {
    const InodeId file = CreateWrittenFile(writer, "scene");
    SimulatedMirror mirror(*cluster_, 4 * kMiB);
    EXPECT_THAT(Run(mirror.Update(volume_.id, kMirrorName)), IsOk());
    for (uint64_t index = 0; index < kPieceCount; ++index) {
      EXPECT_THAT(Run(writer.WritePattern(file, GetPiece(index), 2)), IsOk());
    }
    const auto update = [&]() -> Task<> { std::ignore = co_await mirror.Update(volume_.id, kMirrorName); };
    TaskGroup process;
    process.Spawn(update());
    EXPECT_TRUE(cluster_->WaitUntil([&] { return mirror.progress.copied_bytes > kPieceCount * kMiB * 3 / 4; }));
    return file;
  }
};

TEST_F(BackupTest, MirrorResumesFromItsCursorAfterPowerLoss) {
  const InodeId file = InterruptRound(MountVolume());
  CutPowerAndRestart(cluster_->ListNodes());
  SimulatedClient& reader = MountVolume({}, kMirrorName);
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(1));

  SimulatedMirror mirror(*cluster_);
  ASSERT_THAT(Run(mirror.Update(volume_.id, kMirrorName)), IsOk());
  EXPECT_LE(mirror.progress.copied_bytes, (kPieceCount - 16) * kMiB);
  for (uint64_t index = 0; index < kPieceCount; ++index) {
    EXPECT_THAT(Read(reader, file, GetPiece(index)), IsOkAndHolds(2));
  }
}

TEST_F(BackupTest, PromotionStopsARunningRoundAndUndoesIt) {
  const InodeId file = InterruptRound(MountVolume());
  SimulatedMirror mirror(*cluster_, kMiB);
  const auto result = Start(mirror.Update(volume_.id, kMirrorName));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return mirror.progress.copied_bytes > 0; }));
  const VolumeInfo copy = FindMirror();
  EXPECT_THAT(Run(cluster_->CallVolume(PromoteMirrorRequest{copy.group, copy.id})), IsOk());
  EXPECT_THAT(Run(result.Get()), HasCode(ErrorCode::kNotPermitted));
  WaitForRevert(copy);

  SimulatedClient& client = MountVolume({}, kMirrorName);
  EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
  EXPECT_EQ(Run(client.reader().RunQuery(GetUsageQuery()))->used_bytes, kRange.length);
  EXPECT_GT(CreateWrittenFile(client, "next"), file);
  EXPECT_THAT(cluster_->WaitUntilOk([&] { return AuditStorage(*cluster_, {volume_, copy}); }), IsOk());
}

TEST_F(BackupTest, SecondMirrorProcessFencesTheFirst) {
  const InodeId file = InterruptRound(MountVolume());
  SimulatedMirror first(*cluster_, kMiB);
  const auto result = Start(first.Update(volume_.id, kMirrorName));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return first.progress.copied_bytes > 0; }));
  SimulatedMirror second(*cluster_);
  const Result<MirrorResult> second_result = Run(second.Update(volume_.id, kMirrorName));
  EXPECT_THAT(Run(result.Get()), testing::Not(IsOk()));
  ASSERT_THAT(second_result, IsOk());
  EXPECT_EQ(GetMirrorStatus().source_version, second_result->source_version);
  EXPECT_THAT(Read(MountVolume({}, kMirrorName), file, GetPiece(kPieceCount - 1)), IsOkAndHolds(2));
}

TEST_F(BackupTest, RateLimitBoundsTheCopy) {
  SimulatedClient& writer = MountVolume();
  ASSERT_THAT(Run(writer.WritePattern(*Run(writer.CreateFile("scene")), GetPiece(0), 1)), IsOk());
  SimulatedMirror mirror(*cluster_, 128 * kKiB);
  const TimePoint start_time = cluster_->runtime().Now();
  ASSERT_THAT(Run(mirror.Update(volume_.id, kMirrorName)), IsOk());
  EXPECT_NEAR(ConvertToSeconds(cluster_->runtime().Now() - start_time), 8, 1);
}

TEST_F(BackupTest, RevertIsAtomicAcrossAFailoverAndAMove) {
  constexpr size_t kFileCount = 1500;
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "scene", 1);
  CreateSnapshot("good");
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
  std::vector<Task<Result<InodeId>>> creations;
  while (creations.size() < kFileCount) {
    creations.push_back(client.CreateFile(std::to_string(creations.size())));
  }
  ASSERT_THAT(Run(RunAll(std::move(creations))), testing::Each(IsOk()));

  const std::string leader = cluster_->FindLeader(volume_.group);
  BeginRevert("good");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_revert_steps_total") >= 5; }, 1min, 50us));
  GetHost(leader).CutPower();
  const GroupId other_shard = cluster_->shard_ids()[cluster_->shard_ids().front() == volume_.group ? 1 : 0];
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = other_shard})), IsOk());
  size_t old_listing_count = 0;
  const auto is_reverted = [&] {
    const size_t entry_count = Run(client.reader().RunQuery(ReadDirectoryQuery{kRootInode, 0, 4096}))->entries.size();
    EXPECT_THAT(entry_count, testing::AnyOf(1, kFileCount + 1));
    old_listing_count += entry_count > 1;
    return entry_count == 1;
  };
  ASSERT_TRUE(cluster_->WaitUntil(is_reverted));
  EXPECT_GT(old_listing_count, 0U);
  EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
}

TEST_F(BackupTest, RevertRecallsWriteLeasesAndRevokesReadLeases) {
  SimulatedClient& writer = MountVolume({.uses_write_back = true});
  SimulatedClient& reader = MountVolume();
  const InodeId cached_file = CreateWrittenFile(reader, "cached", 1);
  const InodeId buffered_file = CreateWrittenFile(writer, "buffered", 1);
  CreateSnapshot("good");
  ASSERT_THAT(Run(reader.WritePattern(cached_file, kRange, 2)), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] {
    EXPECT_THAT(Read(reader, cached_file), IsOkAndHolds(2));
    std::ignore = Run(reader.reader().RunQuery(GetAttributesQuery{cached_file}));
    return cluster_->GetMetric("client_leased_answers_total", reader.host().name()) > 5;
  }));
  for (const std::string_view text : {"one", "two"}) {
    ASSERT_THAT(Run(writer.volume().WriteBuffered({buffered_file, kRange.offset}, Buffer::Copy(text))), IsOk());
  }

  BeginRevert("good");
  WaitForRevert(volume_);
  EXPECT_THAT(Read(reader, cached_file), IsOkAndHolds(1));
  EXPECT_THAT(Read(writer, buffered_file), IsOkAndHolds(1));
  EXPECT_THAT(Run(writer.volume().Flush(buffered_file)), IsOk());
  ViewReader backup(reader.pool(), {volume_.id, *Run(FindSnapshot(reader.pool(), volume_, "before"))});
  EXPECT_EQ(Run(backup.Read(buffered_file, {kRange.offset, 3}))->Flatten().view(), "two");
}

TEST_F(BackupTest, ScheduleSurvivesFailoverAndPausesWhileTheVolumeIsDeleted) {
  const auto list_snapshots = [&] { return *Run(MountVolume().reader().RunQuery(ListSnapshotsQuery())); };
  ASSERT_THAT(Run(cluster_->CallVolume(SetSnapshotScheduleRequest{volume_.group, volume_.id, 5s, 4})), IsOk());
  CutPowerAndRestart({cluster_->FindLeader(volume_.group)});
  cluster_->RunFor(30s);
  const std::vector<SnapshotInfo> snapshots = list_snapshots();
  ASSERT_EQ(snapshots.size(), 4U);
  EXPECT_EQ(snapshots.back().creation_time / 5s - snapshots.front().creation_time / 5s, 3);

  ASSERT_THAT(Run(cluster_->CallCatalog(DeleteVolumeRequest{.name = kVolumeName})), IsOk());
  cluster_->RunFor(30s);
  ASSERT_THAT(Run(cluster_->CallCatalog(RestoreVolumeRequest{.name = kVolumeName})), IsOk());
  EXPECT_EQ(std::ranges::count(list_snapshots(), snapshots.back().name, &SnapshotInfo::name), 1);
}

}  // namespace
}  // namespace rowan
