// A cancelled move ends on both the source and the catalog, and never resumes.
#include <gtest/gtest-spi.h>

#include "rpc/schema/move_space.h"
#include "rpc/schema/volume_move.h"
#include "rpc/schema/volume_space.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class MoveCancellationTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  GroupId FindShard() { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group; }
  void SetMetaDiskCapacity(uint64_t byte_count) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskCapacity(byte_count);
  }
};

TEST_P(MoveCancellationTest, CancelledMoveSurvivesALeaderFailureAndCanBeRepeated) {
  StartCluster(
      {.seed = GetParam(), .configure = [](NodeConfig& config) { config.meta.shard_state.page_record_count = 2; }});
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  for (int index = 0; index < 20; ++index) CreateWrittenFile(client, std::to_string(index));
  const GroupId source = volume_.group;
  const GroupId target = source == GroupId(2) ? GroupId(3) : GroupId(2);
  SetMetaDiskCapacity(60 * kMiB);

  const std::string leader = cluster_->FindLeader(std::array{source, target, kCatalogGroup}[GetParam() % 3]);
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  cluster_->RunFor(cluster_->runtime().GetRandomDuration(60ms));
  GetHost(leader).CutPower();
  cluster_->RunFor(3s);
  cluster_->StartNode(leader);
  ASSERT_TRUE(cluster_->WaitUntil([&] {
    const Result<GroupId> planned = Run(cluster_->CallCatalog(GetMoveTargetRequest{kVolumeName}));
    return planned.ok() && *planned == source;
  }));

  SetMetaDiskCapacity(kGiB);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  // The source must remember the cancellation, or a delayed request would move the volume unknown to the catalog.
  EXPECT_THAT(Run(cluster_->CallShard(MoveShardVolumeRequest{source, volume_.id, target, LogIndex(1)})),
              IsOkAndHolds(true));
  cluster_->RunFor(2s);
  EXPECT_EQ(FindShard(), source);
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());

  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return FindShard() == target; }));
  EXPECT_THAT(Read(client, file), IsOkAndHolds(2));
}

TEST_P(MoveCancellationTest, CancellationAtAnyStepLeavesTheVolumeOnOneShard) {
  StartCluster(
      {.seed = GetParam(), .configure = [](NodeConfig& config) { config.meta.shard_state.page_record_count = 2; }});
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  for (int index = 0; index < 20; ++index) CreateWrittenFile(client, std::to_string(index));
  for (uint64_t round = 0; round < 6; ++round) {
    const GroupId source = FindShard();
    const GroupId target = source == GroupId(2) ? GroupId(3) : GroupId(2);
    const std::string leader = cluster_->FindLeader(std::array{source, target, kCatalogGroup}[round % 3]);
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
    cluster_->RunFor(cluster_->runtime().GetRandomDuration(round == 0 ? 10ms : 200ms));
    const bool is_moving = FindShard() == source;
    if (is_moving) {
      ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = source})), IsOk());
    }
    cluster_->RunFor(cluster_->runtime().GetRandomDuration(40ms));
    GetHost(leader).CutPower();
    cluster_->RunFor(3s);
    cluster_->StartNode(leader);
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      const Result<GroupId> planned = Run(cluster_->CallCatalog(GetMoveTargetRequest{kVolumeName}));
      return planned.ok() && *planned == FindShard();
    }));
    if (round == 0) EXPECT_EQ(FindShard(), source);
    for (const GroupId shard : {source, target}) {
      const auto spaces = Run(cluster_->CallShard(ListVolumeSpaceRequest{shard}));
      ASSERT_THAT(spaces, IsOk());
      EXPECT_EQ(spaces->contains(volume_.id), shard == FindShard());
    }
    ASSERT_THAT(Run(client.WritePattern(file, kRange, round + 2)), IsOk());
    EXPECT_THAT(Read(client, file), IsOkAndHolds(round + 2));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MoveCancellationTest, testing::Range<uint64_t>(1, 13));

class InterruptedMoveTest : public MoveCancellationTest {
 protected:
  void StartMove(GroupId target) {
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  }
  // Returns the time until the volume is on `target`.
  Duration WaitForMove(GroupId target) {
    const TimePoint start_time = cluster_->runtime().Now();
    EXPECT_TRUE(cluster_->WaitUntil([&] { return FindShard() == target; }));
    return cluster_->runtime().Now() - start_time;
  }
};

TEST_F(InterruptedMoveTest, NewLeaderThawsAVolumeWhileOtherMovesWaitForTheLostTarget) {
  StartCluster({.cell_count = 2});
  const GroupId source = cluster_->shard_ids().front();
  const GroupId target = cluster_->shard_ids().back();
  if (FindShard() != source) StartMove(source);
  WaitForMove(source);
  std::vector<std::string> other_names;
  for (int index = 0; index < 24; ++index) {
    const VolumeInfo other = cluster_->CreateVolume(other_names.emplace_back(fmt::format("other-{}", index)));
    if (other.group == source) continue;
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = other.name, .target = source})), IsOk());
    ASSERT_TRUE(cluster_->WaitUntil(
        [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{other.id}))->group == source; }));
  }
  const std::array target_names{"meta-3", "meta-4", "meta-5"};
  // The source commits the cutover only after the target has flushed a page of the frozen volume.
  for (const char* name : target_names) GetHost(name).SetDiskLatency(100ms);
  const auto is_served = [&] { return Run(cluster_->CallShard(ListVolumeSpaceRequest{source}))->contains(volume_.id); };
  StartMove(target);
  while (is_served()) cluster_->RunFor(1ms);
  for (const char* name : target_names) GetHost(name).CutPower();
  for (const std::string& name : other_names) {
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = name, .target = target})), IsOk());
  }
  ASSERT_FALSE(is_served());
  CutPowerAndRestart({cluster_->FindLeader(source)});
  cluster_->RunFor(8s);
  EXPECT_TRUE(is_served());
}

// Expected failure, core7-4: the source cannot know that the target has served no write since the cutover.
TEST_F(InterruptedMoveTest, MoveCanBeCancelledIfItsTargetIsLostDuringTheCutover) {
  StartCluster({.cell_count = 2});
  const InodeId file = CreateWrittenFile(MountVolume(), "frame");
  const GroupId source = cluster_->shard_ids().front();
  const GroupId target = cluster_->shard_ids().back();
  if (FindShard() != source) StartMove(source);
  WaitForMove(source);
  StartMove(target);
  while (!Run(cluster_->CallShard(ListVolumeSpaceRequest{target}))->contains(volume_.id)) cluster_->RunFor(100us);
  for (const char* name : {"meta-3", "meta-4", "meta-5"}) GetHost(name).CutPower();
  ASSERT_EQ(FindShard(), source);
  StartMove(source);
  cluster_->RunFor(1min);
  const Status status = Run(cluster_->CallShard(ListVolumeObjectsRequest{source, volume_.id})).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(status, IsOk()), "status");
  for (const char* name : {"meta-3", "meta-4", "meta-5"}) cluster_->StartNode(name);
  WaitForMove(target);
  EXPECT_THAT(Read(MountVolume(), file), IsOkAndHolds(1));
}

TEST_F(InterruptedMoveTest, MoveContinuesItsCopyUnderANewLeader) {
  StartCluster({.configure = [](NodeConfig& config) { config.meta.shard_state.page_record_count = 2; }});
  SimulatedClient& client = MountVolume();
  for (int index = 0; index < 200; ++index) CreateWrittenFile(client, std::to_string(index));
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskLatency(50ms);
  const GroupId source = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  StartMove(source);
  const Duration full_duration = WaitForMove(source);
  ASSERT_GT(full_duration, 10s);
  StartMove(volume_.group);
  cluster_->RunFor(full_duration * 3 / 4);
  ASSERT_EQ(FindShard(), source);
  ASSERT_THAT(Run(cluster_->StopNode(cluster_->FindLeader(source))), IsOk());
  const Duration remaining_duration = WaitForMove(volume_.group);
  EXPECT_LT(remaining_duration, full_duration * 3 / 4);
}

}  // namespace
}  // namespace rowan
