#include "rpc/schema/catalog.h"
#include "rpc/schema/volume_name.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr uint64_t kBlockCount = 16;

ByteRange GetBlockRange(uint64_t write_id) { return {write_id % kBlockCount * kMiB, 4 * kKiB}; }

class VolumeMoveTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Each write is read back at once through another gateway, and each append must land directly after the last.
  Task<Status> RunWorkload(SimulatedClient& writer, SimulatedClient& reader, InodeId file, InodeId log) {
    for (; !is_stopping_; ++write_count_) {
      const uint64_t write_id = write_count_ + 1;
      ROWAN_CO_RETURN_IF_ERROR(co_await writer.WritePattern(file, GetBlockRange(write_id), write_id));
      EXPECT_THAT(co_await ReadWriteId(reader.reader(), file, GetBlockRange(write_id)), IsOkAndHolds(write_id));
      ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult append,
                                co_await writer.volume().Write({log, 0, true}, Buffer::Copy("x")));
      EXPECT_EQ(append.range.offset, write_count_);
      co_await writer.runtime().Sleep(10ms);
    }
    co_return {};
  }

  GroupId FindShard() { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group; }

  // The fault hits the source's or the target's leader, at a time that the seed chooses.
  void MoveUnderFault(GroupId target) {
    const uint64_t choice = cluster_->runtime().GetRandom();
    const std::string leader = cluster_->FindLeader(choice % 2 == 0 ? FindShard() : target);
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
    cluster_->RunFor(cluster_->runtime().GetRandomDuration(80ms));
    const bool is_pause = choice % 3 == 0;
    is_pause ? GetHost(leader).Pause(/*freezes_clock=*/true) : GetHost(leader).CutPower();
    cluster_->RunFor(3s);
    is_pause ? GetHost(leader).Resume() : cluster_->StartNode(leader);
    ASSERT_TRUE(cluster_->WaitUntil([&] { return FindShard() == target; }));
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  }

  bool is_stopping_ = false;
  uint64_t write_count_ = 0;
};

TEST_P(VolumeMoveTest, VolumeMovesAwayAndBackUnderLoadAndFaults) {
  StartCluster(
      {.seed = GetParam(), .configure = [](NodeConfig& config) { config.meta.shard_state.page_record_count = 8; }});
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-0"});
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
  const InodeId file = *Run(writer.CreateFile("cache"));
  const InodeId log = *Run(writer.CreateFile("log"));
  const InodeId quiet_file = *Run(writer.CreateFile("texture"));
  ASSERT_THAT(Run(writer.WritePattern(quiet_file, kRange, 1)), IsOk());
  ViewReader pin_reader(reader.pool(), {volume_.id, Run(reader.volume().Mutate(CreatePin{}))->version});
  const SessionId session = writer.volume().session();
  const Future<Status> workload = Start(RunWorkload(writer, reader, file, log));

  const GroupId other_shard = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  uint64_t write_id = 1;
  for (const GroupId target : {other_shard, volume_.group}) {
    // The reader takes a lease from the shard that the volume is about to leave.
    for (int count = 0; count < 10; ++count, cluster_->RunFor(300ms)) {
      EXPECT_THAT(Run(ReadWriteId(reader.reader(), quiet_file, kRange)), IsOkAndHolds(write_id));
    }
    ASSERT_NO_FATAL_FAILURE(MoveUnderFault(target));
    ASSERT_THAT(Run(writer.WritePattern(quiet_file, kRange, ++write_id)), IsOk());
    EXPECT_THAT(Run(ReadWriteId(reader.reader(), quiet_file, kRange)), IsOkAndHolds(write_id));
  }
  is_stopping_ = true;
  EXPECT_THAT(Run(workload.Get()), IsOk());
  EXPECT_EQ(writer.volume().session(), session);

  // Collection on both shards has had time to delete anything that it wrongly takes for dead.
  cluster_->RunFor(30s);
  for (const std::string& gateway : cluster_->ListNodes(NodeKind::kGateway)) {
    GetHost(gateway).Kill();
    cluster_->StartNode(gateway);
  }
  EXPECT_THAT(Run(ReadWriteId(pin_reader, quiet_file, kRange)), IsOkAndHolds(1));
  ASSERT_GT(write_count_, kBlockCount);
  for (write_id = write_count_; write_id > write_count_ - kBlockCount; --write_id) {
    EXPECT_THAT(Run(ReadWriteId(reader.reader(), file, GetBlockRange(write_id))), IsOkAndHolds(write_id));
  }
  EXPECT_EQ(Run(reader.reader().Read(log, {0, kMiB}))->size(), write_count_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, VolumeMoveTest, testing::Range<uint64_t>(0, 40));

using FailedMoveTest = ScenarioTest;
using MovedRequestTest = ScenarioTest;

TEST_F(MovedRequestTest, DuplicateDoesNotApplyOnTheVolumesNextShard) {
  StartCluster();
  const GroupId target = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  CreateSnapshotRequest creation{target, volume_.id, "daily", cluster_->MakeRequestId()};
  ASSERT_EQ(Run(cluster_->CallShard(creation)).code(), ErrorCode::kVolumeMoved);
  ASSERT_THAT(Run(cluster_->CallVolume(creation)), IsOk());
  ASSERT_THAT(Run(cluster_->CallShard(DeleteSnapshotRequest{volume_.group, volume_.id, "daily"})), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group == target; }));
  ASSERT_THAT(Run(cluster_->CallShard(creation)), IsOk());
  EXPECT_TRUE(Run(MountVolume().reader().RunQuery(ListSnapshotsQuery{}))->empty());
}

TEST_F(FailedMoveTest, VolumeServesAfterTheLossOfTheTargetAndOfTheSourceLeader) {
  StartCluster({.cell_count = 2});
  const Topology topology = *Run(cluster_->CallCatalog(GetTopologyRequest{}));
  ASSERT_EQ(topology.groups.at(volume_.group).cell, 0);
  const GroupId target = cluster_->shard_ids().back();
  SimulatedClient& writer = MountVolume();
  SimulatedClient& holder = MountVolume();
  const InodeId file = CreateWrittenFile(writer, "frame");
  for (int count = 0; count < 10; ++count, cluster_->RunFor(100ms)) ASSERT_THAT(Read(holder, file), IsOkAndHolds(1));
  const std::string source_leader = cluster_->FindLeader(volume_.group);

  // The freeze waits for the lease of the paused host, and the target fails meanwhile.
  GetHost("client-1").Pause(/*freezes_clock=*/false);
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  cluster_->RunFor(300ms);
  std::vector<std::string> target_names;
  for (const GroupMember& member : topology.groups.at(target).members) {
    GetHost(target_names.emplace_back(topology.nodes.at(member.node).name)).Kill();
  }
  cluster_->RunFor(1500ms);
  GetHost("client-1").Resume();
  ASSERT_EQ(Run(cluster_->CallShard(GetVolumeDeletionIndexRequest{volume_.group, volume_.id})).code(),
            ErrorCode::kVolumeMoved);
  GetHost(source_leader).Kill();
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());

  for (const std::string& name : target_names) cluster_->StartNode(name);
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group == target; }));
  EXPECT_THAT(Read(holder, file), IsOkAndHolds(2));
}

}  // namespace
}  // namespace rowan
