// A gateway or site that stops as at SIGTERM.
#include "simulation/scenario.h"

namespace rowan {
namespace {

class PlannedStopTest : public ScenarioTest {
 protected:
  uint64_t CountLeaderRevocations() {
    uint64_t count = 0;
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
      count += cluster_->GetMetric("lease_revocations_total", name);
    }
    return count;
  }

  // Repeats `read` until `server` has passed on a lease.
  void AcquireLease(const std::string& server, const std::function<void()>& read) {
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      read();
      return cluster_->GetMetric("lease_grants_total", server) > 0;
    }));
  }
};

TEST_F(PlannedStopTest, GatewayReturnsItsLeases) {
  StartCluster();
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-1"});
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(writer, "file");
  AcquireLease("gateway-0", [&] { EXPECT_THAT(Read(reader, file), IsOkAndHolds(1)); });

  EXPECT_THAT(Run(cluster_->StopNode("gateway-0")), IsOk());
  const uint64_t expected_count = CountLeaderRevocations();
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  EXPECT_EQ(CountLeaderRevocations(), expected_count);
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));
}

TEST_F(PlannedStopTest, SiteReturnsItsLeases) {
  StartCluster({.site_count = 2});
  ASSERT_THAT(cluster_->Publish(kVolumeName), IsOk());
  SimulatedClient& client = AddClient({.preferred_server = "site-0"});
  ASSERT_THAT(Run(client.OpenChannel(kVolumeName)), IsOk());
  AcquireLease("site-0", [&] { EXPECT_THAT(Run(client.channel().ResolveCurrent()), IsOk()); });

  EXPECT_THAT(Run(cluster_->StopNode("site-0")), IsOk());
  EXPECT_GT(cluster_->GetMetric("lease_revocations_total", "site-0"), 0);
  EXPECT_THAT(Run(client.channel().ResolveCurrent()), IsOk());
}

TEST_F(PlannedStopTest, GatewayFinishesTheWriteInProgressAndRefusesTheNext) {
  StartCluster();
  // Without failover, only this gateway can acknowledge the write.
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0", .allows_failover = false, .io_timeout = 3s});
  SimulatedClient& other_client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "file");
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).Pause(/*freezes_clock=*/false);
  const auto write = Start(client.WritePattern(file, kRange, 2));
  cluster_->RunFor(50ms);
  const Future<Status> stop = Start(cluster_->StopNode("gateway-0"));
  cluster_->RunFor(10ms);

  EXPECT_THAT(Run(cluster_->CallNode("gateway-0", FindVolumeRequest{kVolumeName})), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(other_client.CreateFile("other")), IsOk());
  EXPECT_FALSE(stop.is_set());
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).Resume();
  EXPECT_THAT(Run(stop.Get()), IsOk());
  EXPECT_THAT(Run(write.Get()), IsOk());
  EXPECT_THAT(Read(other_client, file), IsOkAndHolds(2));
}

TEST_F(PlannedStopTest, GatewayStopsAlthoughARequestCannotFinish) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "file");
  SetLinksBlocked("gateway-0", NodeKind::kMeta, true);
  const auto write = Start(client.WritePattern(file, kRange, 2));
  cluster_->RunFor(50ms);
  std::ignore = Run(cluster_->StopNode("gateway-0"));
  EXPECT_THAT(Run(write.Get()), IsOk());
  EXPECT_THAT(Read(client, file), IsOkAndHolds(2));
}

}  // namespace
}  // namespace rowan
