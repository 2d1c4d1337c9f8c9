// Nodes, volumes and access, on a simulated cluster.
#include "catalog/topology/placement.h"
#include "cluster/topology_change.h"
#include "rpc/schema/gateway.h"
#include "unit/catalog/test_cluster.h"

namespace rowan {
namespace {

using testing::Contains;
using testing::HasSubstr;

uint32_t CountGroupsOf(TestCluster& cluster, const std::string& name) {
  const Topology topology = cluster.GetTopology();
  return CountPlacementGroups(topology)[FindNodeByName(topology, name)->id];
}

std::vector<NodeInfo> AddAndStartNodes(TestCluster& cluster, std::vector<NodeInfo> nodes) {
  nodes = *cluster.Call(AddNodesRequest{.nodes = nodes});
  for (const NodeInfo& node : nodes) cluster.AddNodeHost(node);
  return nodes;
}

TEST(Cluster, NewClusterHasLeadersPlacementAndCapacity) {
  TestCluster cluster;
  const ClusterStatus status = cluster.GetStatus();
  EXPECT_EQ(status.nodes.size(), 11);
  ASSERT_EQ(status.groups.size(), 4);
  for (const GroupOverview& group : status.groups) EXPECT_TRUE(group.info.has_started && group.status.leader);
  EXPECT_EQ(status.placement_group_count, 64);
  EXPECT_EQ(status.available_bytes, 4 * kGiB);
  EXPECT_TRUE(cluster.GetView("gateway-0").is_topology_confirmed());
}

TEST(Cluster, IdleClusterAppendsNothingToTheLog) {
  TestCluster cluster;
  cluster.simulator().RunFor(10s);
  const CommitPoint commit_point = cluster.GetStatus().groups.front().status.commit_point;
  cluster.simulator().RunFor(2min);
  EXPECT_EQ(cluster.GetStatus().groups.front().status.commit_point, commit_point);
}

TEST(Cluster, NewLeaderMarksOnlyTheDeadNode) {
  TestCluster cluster;
  const std::string leader = cluster.FindLeader(kCatalogGroup);
  cluster.simulator().RunFor(1s);
  cluster.GetHost(leader).CutPower();
  for (int step = 0; step < 1000; ++step) {
    cluster.simulator().RunFor(10ms);
    ASSERT_EQ(cluster.GetView("gateway-0").GetAvailableBytes(), 4 * kGiB);
  }
  for (const auto& [id, node] : cluster.GetTopology().nodes) EXPECT_EQ(node.is_live, node.name != leader) << node.name;
  EXPECT_THAT(cluster.GetStatus().problems, Contains(HasSubstr(leader)));
  cluster.StartNode(leader);
  EXPECT_THAT(cluster.WaitUntilHealthy(), IsOk());
}

TEST(Cluster, StateSurvivesPowerLossOfAllMetaServers) {
  TestCluster cluster;
  const VolumeInfo first = cluster.CreateVolume("checkpointed");
  cluster.simulator().RunFor(2min);
  const VolumeInfo second = cluster.CreateVolume("logged");
  for (const char* name : {"meta-0", "meta-1", "meta-2"}) cluster.GetHost(name).CutPower();
  for (const char* name : {"meta-0", "meta-1", "meta-2"}) cluster.StartNode(name);
  ASSERT_THAT(cluster.WaitUntilHealthy(), IsOk());
  EXPECT_EQ(cluster.Call(LookUpVolumeRequest{.name = first.name})->id, first.id);
  EXPECT_EQ(cluster.Call(LookUpVolumeRequest{.name = second.name})->id, second.id);
}

TEST(Cluster, NodesFollowTheTopologyThroughChangesAndAfterALongAbsence) {
  TestCluster cluster;
  cluster.GetHost("site-0").Kill();
  for (int index = 0; index < 70; ++index) {
    ASSERT_THAT(cluster.Call(SetGrantRequest{.grant = {fmt::format("host-{}", index), GrantScope::kVolume, "*"}}),
                IsOk());
  }
  cluster.StartNode("site-0");
  cluster.simulator().RunFor(5s);
  for (const char* name : {"site-0", "gateway-0"}) {
    EXPECT_EQ(EncodeToString(cluster.GetView(name).topology()), EncodeToString(cluster.GetTopology())) << name;
  }
}

TEST(Cluster, HeartbeatRatePerNodeIsBoundedWhileNodesDie) {
  TestCluster cluster({.store_count = 37, .gateway_count = 120, .site_count = 40});
  const std::string metric = "rpc_requests_total{method=\"Heartbeat\"}";
  const uint64_t initial_count = cluster.GetMetric(metric);
  for (int index = 0; index < 20; ++index) {
    cluster.GetHost(fmt::format("gateway-{}", index)).Kill();
    cluster.simulator().RunFor(500ms);
  }
  // Per node and second: the periodic heartbeats, and an acknowledgement for each that brought a change.
  EXPECT_LT(cluster.GetMetric(metric) - initial_count, 200 * 10 * 5);
  EXPECT_FALSE(FindNodeByName(cluster.GetView("site-39").topology(), "gateway-10")->is_live);
}

TEST(Stores, DeadStoreIsReplacedAfterTheTimeoutAndRefilledWhenItReturns) {
  TestCluster cluster;
  cluster.GetHost("store-1").CutPower();
  cluster.simulator().RunFor(25s);
  EXPECT_EQ(CountGroupsOf(cluster, "store-1"), 48);
  EXPECT_EQ(cluster.GetStatus().degraded_placement_group_count, 48);
  ASSERT_TRUE(cluster.WaitUntil([&] { return CountGroupsOf(cluster, "store-1") == 0; }));
  cluster.StartNode("store-1");
  EXPECT_TRUE(cluster.WaitUntil([&] { return CountGroupsOf(cluster, "store-1") == 48; }));
}

TEST(Stores, NothingIsReplacedWhileThreeFailureDomainsAreDown) {
  TestCluster cluster({.store_count = 8});
  const uint32_t group_count = CountGroupsOf(cluster, "store-0");
  cluster.GetHost("store-0").Kill();
  cluster.GetHost("store-1").Kill();
  cluster.GetHost("store-2").Kill();
  cluster.simulator().RunFor(2min);
  EXPECT_EQ(CountGroupsOf(cluster, "store-0"), group_count);
  EXPECT_THAT(cluster.GetStatus().problems, Contains(HasSubstr("3 failure domains are down")));
  cluster.StartNode("store-1");
  cluster.StartNode("store-2");
  cluster.simulator().RunFor(20s);
  EXPECT_EQ(CountGroupsOf(cluster, "store-0"), group_count);
  EXPECT_TRUE(cluster.WaitUntil([&] { return CountGroupsOf(cluster, "store-0") == 0; }));
}

TEST(Stores, ChangeWhoseNewMemberDiesIsFinishedByAnother) {
  TestCluster cluster;
  cluster.stalled_nodes = {"store-4"};
  AddAndStartNodes(cluster, {MakeNode(0, "store-4", NodeKind::kStore)});
  cluster.simulator().RunFor(10s);
  EXPECT_EQ(cluster.GetStatus().changing_placement_group_count, CatalogOptions().max_balancing_moves_per_store);
  cluster.GetHost("store-4").CutPower();
  EXPECT_TRUE(cluster.WaitUntil([&] { return CountGroupsOf(cluster, "store-4") == 0; }));
}

TEST(Stores, DrainThenRemove) {
  TestCluster cluster;
  EXPECT_THAT(cluster.Call(RemoveNodeRequest{.name = "store-0"}), IsError(ErrorCode::kBusy, "drain it first"));
  ASSERT_THAT(cluster.Call(DrainNodeRequest{.name = "store-0"}), IsOk());
  EXPECT_THAT(cluster.Call(DrainNodeRequest{.name = "store-1"}), IsError(ErrorCode::kInvalidArgument, "2 failure"));
  ASSERT_TRUE(cluster.WaitUntil([&] { return CountGroupsOf(cluster, "store-0") == 0; }));
  cluster.simulator().RunFor(1s);  // Its next heartbeat shows that it has no objects.
  ASSERT_THAT(cluster.Call(RemoveNodeRequest{.name = "store-0"}), IsOk());
  cluster.GetHost("store-0").Kill();
  cluster.simulator().RunFor(10s);
  EXPECT_TRUE(cluster.GetStatus().is_healthy);
  EXPECT_THAT(cluster.Call(DrainNodeRequest{.name = "store-0"}), IsError(ErrorCode::kNotFound, "store-0"));
}

TEST(MetaServers, EveryOriginalServerCanBeReplacedWhileServing) {
  TestCluster cluster;
  const VolumeInfo volume = cluster.CreateVolume("assets");
  EXPECT_THAT(cluster.Call(RemoveNodeRequest{.name = "meta-0"}), IsError(ErrorCode::kInvalidArgument, "replacement"));
  std::vector<Address> addresses = {"meta-0:1", "meta-1:1", "meta-2:1"};
  for (int index = 0; index < 3; ++index) {
    const NodeInfo node = MakeNode(0, fmt::format("meta-{}", index + 3), NodeKind::kMeta);
    AddAndStartNodes(cluster, {node});
    addresses.push_back(node.address);
    cluster.GetGroupClient(kCatalogGroup).SetMembers(addresses);
    ASSERT_THAT(cluster.WaitUntilHealthy(), IsOk());
    const std::string old_name = fmt::format("meta-{}", index);
    ASSERT_THAT(cluster.Call(RemoveNodeRequest{.name = old_name}), IsOk());
    ASSERT_THAT(cluster.WaitUntilHealthy(), IsOk());
    cluster.GetHost(old_name).Kill();
  }
  cluster.GetGroupClient(volume.group).SetMembers(addresses);
  EXPECT_THAT(cluster.Query(volume, Version(), GetAttributesQuery{kRootInode}), IsOk());
  EXPECT_THAT(cluster.Call(CreateVolumeRequest{.name = "shots"}), IsOk());
}

TEST(MetaServers, NewCellGetsShardsAndNewVolumes) {
  TestCluster cluster;
  for (const char* name : {"a", "b", "c"}) cluster.CreateVolume(name);
  std::vector<NodeInfo> nodes;
  for (const char* name : {"meta-3", "meta-4", "meta-5"}) {
    nodes.emplace_back(MakeNode(0, name, NodeKind::kMeta)).cell = 1;
  }
  EXPECT_THAT(cluster.Call(AddNodesRequest{.nodes = {nodes[0]}}), IsError(ErrorCode::kInvalidArgument, "3 or 5"));
  AddAndStartNodes(cluster, nodes);
  ASSERT_THAT(cluster.WaitUntilHealthy(), IsOk());
  const GroupId group = cluster.CreateVolume("d").group;
  EXPECT_EQ(cluster.GetTopology().groups.at(group).cell, 1);
}

TEST(MetaServers, ShardIdsOfARemovedCellAreNotReused) {
  TestCluster cluster;
  std::set<GroupId> ids;
  for (int round = 0; round < 2; ++round) {
    std::vector<NodeInfo> nodes;
    for (int index = 0; index < 3; ++index) {
      nodes.emplace_back(MakeNode(0, fmt::format("unstarted-{}-{}", round, index), NodeKind::kMeta)).cell = 1;
    }
    ASSERT_THAT(cluster.Call(AddNodesRequest{.nodes = nodes}), IsOk());
    for (const auto& [id, group] : cluster.GetTopology().groups) {
      if (group.cell == 1) ids.insert(id);
    }
    ASSERT_THAT(cluster.Call(RemoveNodeRequest{.name = nodes.front().name}), IsOk());
  }
  EXPECT_EQ(ids.size(), 6);
}

TEST(Volumes, SpreadOverShardsAndRetriesAreIdempotent) {
  TestCluster cluster;
  std::set<GroupId> groups;
  for (const char* name : {"a", "b", "c"}) groups.insert(cluster.CreateVolume(name).group);
  EXPECT_EQ(groups.size(), 3);
  const CreateVolumeRequest request{cluster.MakeRequestId(), "d"};
  EXPECT_EQ(cluster.Call(request)->id, cluster.Call(request)->id);
  EXPECT_THAT(cluster.Call(CreateVolumeRequest{.name = "d"}), IsError(ErrorCode::kAlreadyExists, "\"d\""));
  EXPECT_THAT(cluster.Call(CreateVolumeRequest{.name = "a/b"}), IsError(ErrorCode::kInvalidArgument, "\"a/b\""));
  EXPECT_EQ(cluster.Call(ListVolumesRequest())->size(), 4);
}

TEST(Volumes, DuplicateIsRefusedAfterItsOutcomeIsEvicted) {
  TestCluster cluster;
  cluster.CreateVolume("assets");
  const DeleteVolumeRequest deletion{cluster.MakeRequestId(), "assets"};
  ASSERT_THAT(cluster.Call(deletion), IsOk());
  cluster.CreateVolume("assets");
  for (int count = 0; count < 4096; ++count) std::ignore = cluster.Call(DeleteVolumeRequest{.name = "absent"});
  EXPECT_THAT(cluster.Call(deletion), IsError(ErrorCode::kConflict, "may be a duplicate"));
  EXPECT_THAT(cluster.Call(LookUpVolumeRequest{.name = "assets"}), IsOk());
}

TEST(Volumes, RefusalByTheShardFreesTheName) {
  TestCluster cluster;
  EXPECT_FALSE(cluster.Call(CreateVolumeRequest{.name = "disk", .block_size_bytes = ~uint64_t{0}}).ok());
  EXPECT_TRUE(cluster.Call(CreateVolumeRequest{.name = "disk", .block_size_bytes = kGiB})->is_block);
}

TEST(Volumes, DeletedVolumeIsRestorableUntilItIsPurged) {
  TestCluster cluster;
  const VolumeInfo volume = cluster.CreateVolume("assets");
  const auto find_at_gateway = [&] {
    return cluster.simulator().Run(cluster.GetView("gateway-0").FindVolume(volume.id));
  };
  ASSERT_THAT(find_at_gateway(), IsOk());
  ASSERT_THAT(cluster.Call(DeleteVolumeRequest{.name = "assets"}), IsOk());
  EXPECT_THAT(find_at_gateway(), IsError(ErrorCode::kStale, "deleted"));

  EXPECT_NE(cluster.CreateVolume("assets").id, volume.id);
  EXPECT_THAT(cluster.Call(RestoreVolumeRequest{.name = "assets"}), IsError(ErrorCode::kAlreadyExists, "assets"));
  EXPECT_EQ(cluster.Call(RestoreVolumeRequest{.name = "assets", .new_name = "old"})->id, volume.id);
  EXPECT_EQ(find_at_gateway()->name, "old");

  ASSERT_THAT(cluster.Call(DeleteVolumeRequest{.name = "old"}), IsOk());
  cluster.simulator().RunFor(4min);
  EXPECT_THAT(cluster.Query(volume, Version(), GetAttributesQuery{kRootInode}), IsOk());
  EXPECT_EQ(*cluster.Call(LocateVolumeRequest{volume.id}), volume.group);
  cluster.simulator().RunFor(3min);
  EXPECT_EQ(*cluster.Call(LocateVolumeRequest{volume.id}), std::nullopt);
  EXPECT_EQ(cluster.Query(volume, Version(), GetAttributesQuery{kRootInode}).code(), ErrorCode::kStale);
  EXPECT_THAT(cluster.Call(RestoreVolumeRequest{.name = "old"}), IsError(ErrorCode::kNotFound, "old"));
  EXPECT_TRUE(cluster.GetTopology().deleted_volumes.empty());
}

TEST(Access, GrantsAreEnforcedWhenTheRequestReturns) {
  TestCluster cluster;
  const PeerIdentity peer{"host-1", Role::kClient};
  const auto check_access = [&](Access access) {
    return cluster.GetView("gateway-0").CheckAccess(peer, GrantScope::kVolume, "assets", access);
  };
  EXPECT_THAT(check_access(Access::kRead), IsError(ErrorCode::kPermissionDenied, "host-1"));
  ASSERT_THAT(cluster.Call(SetGrantRequest{.grant = {"host-1", GrantScope::kVolume, "assets"}}), IsOk());
  EXPECT_THAT(check_access(Access::kRead), IsOk());
  EXPECT_THAT(check_access(Access::kWrite), IsError(ErrorCode::kPermissionDenied, "write"));
  ASSERT_THAT(cluster.Call(SetGrantRequest{.grant = {"host-1", GrantScope::kVolume, "assets", true}}), IsOk());
  EXPECT_THAT(check_access(Access::kWrite), IsOk());
  ASSERT_THAT(cluster.Call(RemoveGrantRequest{.client_name = "host-1"}), IsOk());
  EXPECT_THAT(check_access(Access::kRead), IsError(ErrorCode::kPermissionDenied, "read"));
}

TEST(Access, RevocationEndsOpenConnections) {
  TestCluster cluster;
  RpcClient client(cluster.simulator().AddHost("host-1", Role::kClient).runtime());
  const auto list_servers = [&] {
    return cluster.simulator().Run(client.Call("gateway-0:1", ListServersRequest(), 1s));
  };
  EXPECT_EQ(list_servers()->sites.size(), 3);
  EXPECT_EQ(cluster.simulator().Run(client.Call("meta-0:1", GetClusterStatusRequest(), 1s)).code(),
            ErrorCode::kPermissionDenied);
  ASSERT_THAT(cluster.Call(RevokeCertificateRequest{.serial = "host-1"}), IsOk());
  EXPECT_FALSE(list_servers().ok());
  EXPECT_THAT(cluster.Call(RevokeCertificateRequest{.serial = "controller"}),
              IsError(ErrorCode::kInvalidArgument, "own"));
}

}  // namespace
}  // namespace rowan
