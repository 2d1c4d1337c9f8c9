// `rowan maintenance`, and the clean stop of a store.
#include "rpc/schema/maintenance.h"

#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::HasSubstr;

class MaintenanceTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({.store_count = 5, .gateway_count = 2, .site_count = 2});
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  }

  Task<Result<Empty>> SetMaintenance(std::vector<std::string> names, Duration duration = 4h) {
    return cluster_->CallCatalog(SetMaintenanceRequest{.names = std::move(names), .duration = duration});
  }
  std::string GetRefusal(std::vector<std::string> names) {
    const Result<Empty> result = Run(SetMaintenance(std::move(names)));
    EXPECT_THAT(result, HasCode(ErrorCode::kBusy));
    return result.status().message;
  }
  NodeStatus GetNodeStatus(const std::string& name) {
    const std::vector<NodeStatus> nodes = Run(cluster_->CallCatalog(GetClusterStatusRequest{}))->nodes;
    return *std::ranges::find(nodes, name, [](const NodeStatus& node) { return node.info.name; });
  }
  void BeginMaintenance(const std::vector<std::string>& names) {
    ASSERT_THAT(Run(SetMaintenance(names)), IsOk());
    for (const std::string& name : names) {
      ASSERT_TRUE(cluster_->WaitUntil([&] { return GetNodeStatus(name).has_handed_over; }));
    }
  }
  std::vector<PlacementGroup> ListGroups() {
    return Run(cluster_->CallCatalog(GetTopologyRequest{}))->placement_groups;
  }
  size_t CountChangedGroups() {
    return std::ranges::count_if(ListGroups(), [](const PlacementGroup& group) { return group.epoch > Epoch(1); });
  }

  // One host overwrites a file, and another reads it and a file that stays leased.
  void StartLoad() {
    SimulatedClient& writer = MountVolume({.preferred_server = "gateway-0"});
    SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
    const InodeId file = CreateWrittenFile(writer, "frame");
    load_.Spawn(CallRepeatedly(writer, reader, file, CreateWrittenFile(writer, "texture")));
    cluster_->RunFor(3s);
    longest_call_ = {};
  }

  Duration longest_call_{};  // In virtual time.

 private:
  Task<> CallRepeatedly(SimulatedClient& writer, SimulatedClient& reader, InodeId file, InodeId leased_file) {
    Runtime& runtime = cluster_->runtime();
    for (uint64_t write_id = 2;; ++write_id, co_await runtime.Sleep(20ms)) {
      const TimePoint start_time = runtime.Now();
      EXPECT_THAT(co_await writer.WritePattern(file, kRange, write_id), IsOk());
      EXPECT_THAT(co_await ReadWriteId(reader.reader(), file, kRange), IsOkAndHolds(write_id));
      EXPECT_THAT(co_await ReadWriteId(reader.reader(), leased_file, kRange), IsOkAndHolds(1));
      longest_call_ = std::max(longest_call_, runtime.Now() - start_time);
    }
  }

  TaskGroup load_;
};

TEST_F(MaintenanceTest, CleanlyStoppedStoreIsReplacedAfterTenMinutesAlsoByANewLeader) {
  ASSERT_THAT(Run(cluster_->StopNode("store-0")), IsOk());
  CutPowerAndRestart({cluster_->FindLeader(kCatalogGroup)});
  cluster_->RunFor(9min);
  EXPECT_EQ(CountChangedGroups(), 0);
  cluster_->RunFor(70s);
  EXPECT_GT(CountChangedGroups(), 0);
}

TEST_F(MaintenanceTest, CrashAfterACleanRestartIsNoPlannedStop) {
  ASSERT_THAT(Run(cluster_->StopNode("store-0")), IsOk());
  cluster_->StartNode("store-0");
  cluster_->RunFor(2s);
  GetHost("store-0").Kill();
  cluster_->RunFor(35s);
  EXPECT_GT(CountChangedGroups(), 0);
}

TEST_F(MaintenanceTest, OnlyGroupsWithoutASpareMemberReplaceAStoppedStore) {
  const std::vector<PlacementGroup> original_groups = ListGroups();
  const auto count_stopped_members = [&](const PlacementGroup& group) {
    return std::ranges::count(group.stores, cluster_->GetNode("store-0").id) +
           std::ranges::count(group.stores, cluster_->GetNode("store-1").id);
  };
  ASSERT_THAT(Run(cluster_->StopNode("store-0")), IsOk());
  ASSERT_THAT(Run(cluster_->StopNode("store-1")), IsOk());
  cluster_->RunFor(1min);
  const std::vector<PlacementGroup> groups = ListGroups();
  for (size_t index = 0; index < groups.size(); ++index) {
    if (count_stopped_members(original_groups[index]) < 2) {
      EXPECT_EQ(groups[index].stores, original_groups[index].stores);
    } else {
      EXPECT_EQ(count_stopped_members(groups[index]), 1);
    }
  }
  EXPECT_GT(CountChangedGroups(), 0);
}

TEST_F(MaintenanceTest, StoreInMaintenanceIsReplacedOnlyWhenThatEnds) {
  ASSERT_THAT(Run(SetMaintenance({"store-0"}, 15min)), IsOk());
  GetHost("store-0").CutPower();
  cluster_->RunFor(14min);
  EXPECT_EQ(CountChangedGroups(), 0);
  EXPECT_THAT(Run(cluster_->CallCatalog(GetClusterStatusRequest{}))->problems,
              testing::ElementsAre(HasSubstr("store-0 has been stopped on purpose; start it within 1 min")));
  cluster_->RunFor(65s);
  EXPECT_GT(CountChangedGroups(), 0);
}

TEST_F(MaintenanceTest, RefusesWhatAQuorumNeeds) {
  EXPECT_THAT(GetRefusal({"meta-0", "meta-1"}), HasSubstr("the catalog would have 1 of 3 nodes in service"));
  EXPECT_THAT(GetRefusal({"store-0", "store-1"}), HasSubstr("store-0 would stop"));
  EXPECT_THAT(GetRefusal({"gateway-0", "gateway-1"}), HasSubstr("the gateways would have 0 of 2"));
  EXPECT_THAT(GetRefusal({"site-0", "site-1"}), HasSubstr("the sites would have 0 of 2"));
  EXPECT_THAT(Run(SetMaintenance({"store-9"})), HasCode(ErrorCode::kNotFound));
  EXPECT_THAT(Run(SetMaintenance({"store-0"}, 8 * 24h)), HasCode(ErrorCode::kInvalidArgument));

  // The catalog has not noticed this yet.
  GetHost("store-1").Kill();
  EXPECT_THAT(GetRefusal({"store-0"}), HasSubstr("store-1 is down"));
  EXPECT_THAT(Run(SetMaintenance({"store-1"})), IsOk());
  cluster_->StartNode("store-1");
  EXPECT_THAT(GetRefusal({"store-0"}), HasSubstr("store-1 is in maintenance"));
}

TEST_F(MaintenanceTest, MetaServerIsRefusedWhileMostWitnessesAreDown) {
  const ClusterStatus status = *Run(cluster_->CallCatalog(GetClusterStatusRequest{}));
  const std::vector<NodeId> witnesses = status.groups.front().status.witnesses;
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
    const NodeId id = cluster_->GetNode(name).id;
    if (id != witnesses.at(0) && std::ranges::count(witnesses, id) > 0) GetHost(name).Kill();
  }
  EXPECT_THAT(GetRefusal({"meta-1"}), HasSubstr("the witnesses of the catalog would have"));
}

TEST_F(MaintenanceTest, StoreThatIsCatchingUpCountsAsDown) {
  CreateWrittenFile(MountVolume(), "frame");
  GetHost("store-1").Kill();
  SetLinksBlocked("store-1", NodeKind::kStore, true);
  cluster_->StartNode("store-1");
  cluster_->RunFor(5s);
  EXPECT_THAT(GetRefusal({"store-0"}), HasSubstr("store-1 is catching up"));
  SetLinksBlocked("store-1", NodeKind::kStore, false);
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  EXPECT_THAT(Run(SetMaintenance({"store-0"})), IsOk());
}

TEST_F(MaintenanceTest, OneOfTwoConcurrentCommandsIsRefused) {
  const auto first = Start(SetMaintenance({"store-0"}));
  const auto second = Start(SetMaintenance({"store-1"}));
  EXPECT_NE(Run(first.Get()).ok(), Run(second.Get()).ok());
}

TEST_F(MaintenanceTest, LastRunningGatewayServesInMaintenance) {
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "frame");
  BeginMaintenance({"gateway-0"});
  EXPECT_EQ(client.pool().current_address(), cluster_->GetNode("gateway-1").address);
  GetHost("gateway-1").Kill();
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
}

TEST_F(MaintenanceTest, SiteHandsItsHostsOver) {
  ASSERT_THAT(cluster_->Publish(kVolumeName), IsOk());
  SimulatedClient& client = AddClient({.preferred_server = "site-0"});
  ASSERT_THAT(Run(client.OpenChannel(kVolumeName)), IsOk());
  BeginMaintenance({"site-0"});
  EXPECT_THAT(Run(client.channel().ResolveCurrent()), IsOk());
  EXPECT_EQ(client.pool().current_address(), cluster_->GetNode("site-1").address);
}

TEST_F(MaintenanceTest, PowerCutOfNodesInMaintenanceStallsNoCall) {
  StartLoad();
  const std::string leader = cluster_->FindLeader(volume_.group);
  const std::vector<std::string> names{leader, "store-0", "gateway-0", "site-0"};
  BeginMaintenance(names);
  EXPECT_NE(cluster_->FindLeader(volume_.group), leader);
  for (const std::string& name : names) GetHost(name).Pause(/*freezes_clock=*/false);
  cluster_->RunFor(1min);
  CutPowerAndRestart(names);
  cluster_->RunFor(20s);
  EXPECT_NE(cluster_->FindLeader(volume_.group), leader);
  ASSERT_THAT(Run(SetMaintenance(names, Duration::zero())), IsOk());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->FindLeader(volume_.group) == leader; }));
  cluster_->RunFor(2s);
  EXPECT_LT(longest_call_ / 1ms, 200);
  EXPECT_EQ(CountChangedGroups(), 0);
}

TEST_F(MaintenanceTest, RollingRestartStallsNoCall) {
  StartLoad();
  for (const std::string& name : cluster_->ListNodes()) {
    ASSERT_THAT(Run(cluster_->StopNode(name)), IsOk());
    cluster_->StartNode(name);
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    cluster_->RunFor(1s);
    EXPECT_LT(std::exchange(longest_call_, {}) / 1ms, 200) << name;
  }
}

}  // namespace
}  // namespace rowan
