// A mutation that has failed applies before its client's next read or never, and a move fails none.
#include "rpc/schema/catalog_admin.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using LateRequestTest = ScenarioTest;

TEST_F(LateRequestTest, AbandonedWriteDoesNotApplyAfterARead) {
  StartCluster({.gateway_count = 1});
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  ASSERT_THAT(Read(client, file), IsOkAndHolds(1));
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).SetDiskStalled(true);
  ASSERT_FALSE(Run(RunWithTimeout(client.runtime(), 20ms, client.WritePattern(file, kRange, 2))).ok());
  const Result<Attributes> before = Run(client.reader().RunQuery(GetAttributesQuery{file}));
  ASSERT_THAT(before, IsOk());
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).SetDiskStalled(false);
  cluster_->RunFor(5s);
  EXPECT_EQ(Run(client.reader().RunQuery(GetAttributesQuery{file}))->content_version, before->content_version);
  EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
}

TEST_F(LateRequestTest, LookupDoesNotMissACreationThatMayStillCommit) {
  StartCluster({.gateway_count = 1});
  SimulatedClient& client = MountVolume({.io_timeout = 200ms});
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskStalled(true);
  ASSERT_FALSE(Run(RunWithTimeout(client.runtime(), 20ms, client.CreateFile("frame"))).ok());
  EXPECT_THAT(Run(client.reader().ResolvePath("frame")), HasCode(ErrorCode::kUnavailable));
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskStalled(false);
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  const ErrorCode outcome = Run(client.reader().ResolvePath("frame")).code();
  EXPECT_THAT(outcome, testing::AnyOf(ErrorCode::kOk, ErrorCode::kNotFound));
  cluster_->RunFor(10s);
  EXPECT_THAT(Run(client.reader().ResolvePath("frame")), HasCode(outcome));
}

TEST_F(LateRequestTest, DeletionNamesTheVolumeThatWasChecked) {
  StartCluster();
  const DeleteVolumeRequest request{.name = kVolumeName, .is_permanent = true, .volume = volume_.id};
  ASSERT_THAT(Run(cluster_->CallCatalog(request)), IsOk());
  cluster_->CreateVolume(kVolumeName);
  EXPECT_THAT(Run(cluster_->CallCatalog(request)), HasCode(ErrorCode::kConflict));
}

TEST_F(LateRequestTest, MovesFailNoWriteWithoutFailover) {
  StartCluster({.cell_count = 2, .gateway_count = 1});
  SimulatedClient& client = MountVolume({.allows_failover = false});
  const InodeId file = CreateWrittenFile(client, "frame");
  const GroupId groups[] = {volume_.group, cluster_->shard_ids()[volume_.group == cluster_->shard_ids()[0] ? 1 : 0]};
  for (uint64_t move_count = 1; move_count <= 6; ++move_count) {
    const GroupId target = groups[move_count % 2];
    ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
    while (Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group != target) cluster_->RunFor(5ms);
    cluster_->RunFor(20ms * move_count);
    EXPECT_THAT(Run(client.WritePattern(file, kRange, 1 + move_count)), IsOk());
  }
}

}  // namespace
}  // namespace rowan
