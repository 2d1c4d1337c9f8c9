// Partitions, lost and damaged disks, full disks and changes of membership (I9, I15).
#include <gtest/gtest-spi.h>

#include "payload/block_checksums.h"
#include "rpc/schema/store.h"
#include "simulation/cluster_load.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class NodeFailureTest : public ScenarioTest {
 protected:
  void ReplaceDisk(const std::string& name) {
    GetHost(name).CutPower();
    GetHost(name).WipeDisk();
    cluster_->StartNode(name);
  }
  // Creates `count` files, of which number N has the write id N + 1.
  std::vector<InodeId> CreateFiles(SimulatedClient& client, size_t count) {
    std::vector<InodeId> files;
    while (files.size() < count) {
      files.push_back(CreateWrittenFile(client, std::to_string(files.size()), files.size() + 1));
      cluster_->RunFor(100ms);  // Spreads them over the placement groups.
    }
    return files;
  }
  // Without the gateways' caches.
  void ExpectFiles(const std::vector<InodeId>& files) {
    CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
    cluster_->RunFor(1s);
    SimulatedClient& reader = MountVolume();
    for (size_t index = 0; index < files.size(); ++index) {
      ASSERT_THAT(Read(reader, files[index]), IsOkAndHolds(index + 1));
    }
  }
  ClusterStatus GetClusterStatus() { return *Run(cluster_->CallCatalog(GetClusterStatusRequest{})); }
  uint32_t CountPlacementGroups(const std::string& store_name) {
    const std::vector<NodeStatus> nodes = GetClusterStatus().nodes;
    return std::ranges::find(nodes, store_name, [](const NodeStatus& node) { return node.info.name; })
        ->placement_group_count;
  }
};

TEST_F(NodeFailureTest, TenMinutePartitionWithClientsOnBothSides) {
  StartCluster({.store_count = 5});
  SimulatedClient& majority = MountVolume({.preferred_server = "gateway-0"});
  SimulatedClient& minority = MountVolume({.preferred_server = "gateway-1", .io_timeout = 10s});
  const InodeId file = CreateWrittenFile(majority, "frame");
  ASSERT_THAT(Read(minority, file), IsOkAndHolds(1));
  const std::set<std::string> side{cluster_->FindLeader(volume_.group), "gateway-1", "store-0", minority.host().name()};
  cluster_->SetPartitioned(side, true);

  uint64_t write_id = 1;
  for (const TimePoint end_time = cluster_->runtime().Now() + 10min; cluster_->runtime().Now() < end_time;) {
    ASSERT_THAT(Run(majority.WritePattern(file, kRange, ++write_id)), IsOk());
    ASSERT_TRUE(IsRetryable(Read(minority, file).code()));
    ASSERT_TRUE(IsRetryable(Run(minority.WritePattern(file, kRange, 1000)).code()));
    ASSERT_THAT(Read(majority, file), IsOkAndHolds(write_id));
  }
  cluster_->SetPartitioned(side, false);
  EXPECT_THAT(Read(minority, file), IsOkAndHolds(write_id));
  EXPECT_THAT(Run(minority.WritePattern(file, kRange, 2000)), IsOk());
  EXPECT_THAT(Read(majority, file), IsOkAndHolds(2000));
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(NodeFailureTest, MetadataMinorityAndOneStoreAreDestroyedAndLaterAnotherStore) {
  for (const size_t meta_count : {3, 5}) {
    StartCluster({.meta_count = meta_count, .store_count = 5});
    const std::vector<InodeId> files = CreateFiles(MountVolume(), 30);
    std::set<std::string> destroyed_meta_names{cluster_->FindLeader(volume_.group)};
    for (size_t index = 0; destroyed_meta_names.size() < meta_count / 2; ++index) {
      destroyed_meta_names.insert(fmt::format("meta-{}", index));
    }
    for (const std::string& name : destroyed_meta_names) GetHost(name).CutPower();
    GetHost("store-0").CutPower();
    ExpectFiles(files);

    ASSERT_TRUE(cluster_->WaitUntil([&] { return CountPlacementGroups("store-0") == 0; }));
    ASSERT_THAT(Run(cluster_->RemoveNode("store-0")), IsOk());
    for (const std::string& name : destroyed_meta_names) ReplaceDisk(name);
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    ASSERT_THAT(WaitForCleanStorage(), IsOk());
    GetHost("store-1").CutPower();
    ExpectFiles(files);
  }
}

TEST_F(NodeFailureTest, RolledBackMetaServerAndALaggingOneDoNotAnswer) {
  StartCluster();
  SimulatedClient& writer = MountVolume();
  const InodeId file = CreateWrittenFile(writer, "frame");
  SimulatedClient& reader = MountVolume({.io_timeout = 20s});  // Its floor does not cover the next write.
  GetHost("meta-1").Kill();
  GetHost("meta-1").SaveDiskImage();
  cluster_->StartNode("meta-1");
  cluster_->RunFor(2s);
  GetHost("meta-2").Kill();
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  cluster_->SetPartitioned({reader.host().name()}, true);
  GetHost("meta-0").Kill();
  GetHost("meta-1").Kill();
  GetHost("meta-1").RestoreDiskImage();
  cluster_->StartNode("meta-1");
  cluster_->StartNode("meta-2");
  cluster_->SetPartitioned({reader.host().name()}, false);

  // A query without a floor, so that only the meta servers can refuse it.
  const ValidateRequest request{volume_.group, {{.view = {volume_.id}, .query = GetAttributesQuery{file}}}};
  EXPECT_FALSE(Run(cluster_->CallShard(request)).ok());
  EXPECT_FALSE(Read(reader, file).ok());
  cluster_->StartNode("meta-0");
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));
}

TEST_F(NodeFailureTest, StoresWitnessTheCommitsOfGatewaysThatAreDown) {
  StartCluster();
  SimulatedClient& writer = MountVolume();
  const InodeId file = CreateWrittenFile(writer, "frame");
  GetHost("meta-1").Kill();
  GetHost("meta-1").SaveDiskImage();
  cluster_->StartNode("meta-1");
  cluster_->RunFor(2s);
  GetHost("meta-2").Kill();
  cluster_->RunFor(2s);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  cluster_->RunFor(1500ms);

  for (const char* name : {"gateway-0", "gateway-1", "meta-0", "meta-1"}) GetHost(name).Kill();
  GetHost("meta-1").RestoreDiskImage();
  cluster_->StartNode("meta-1");
  cluster_->StartNode("meta-2");
  const ValidateRequest request{volume_.group, {{.view = {volume_.id}, .query = GetAttributesQuery{file}}}};
  EXPECT_FALSE(Run(cluster_->CallShard(request)).ok());

  for (const char* name : {"gateway-0", "gateway-1", "meta-0"}) cluster_->StartNode(name);
  EXPECT_THAT(Read(writer, file), IsOkAndHolds(2));
}

TEST_F(NodeFailureTest, TwoOfThreeMetaServersWithGoodDisksRecoverUnaided) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  GetHost("meta-0").CutPower();
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
  CutPowerAndRestart({"meta-1", "meta-2"});
  EXPECT_THAT(Read(client, file), IsOkAndHolds(2));
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 3)), IsOk());
}

TEST_F(NodeFailureTest, DrainedStoreIsRemovedJustAfterItsRestart) {
  StartCluster();
  ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{.name = "store-0"})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountPlacementGroups("store-0") == 0; }));
  GetHost("store-0").SetDiskLatency(50ms);  // Its first heartbeat leaves before it has opened its objects.
  CutPowerAndRestart({"store-0"});
  const auto is_opening = [&] {
    return std::ranges::any_of(GetClusterStatus().nodes, [](const NodeStatus& node) {
      return node.info.name == "store-0" && node.report.capacity_bytes == 0;
    });
  };
  ASSERT_TRUE(cluster_->WaitUntil(is_opening, 3s, /*poll_interval=*/1ms));
  GetHost("store-0").SetDiskStalled(true);
  const Future<Status> removal = Start(cluster_->RemoveNode("store-0"));
  cluster_->RunFor(600ms);
  GetHost("store-0").SetDiskLatency(500us);
  GetHost("store-0").SetDiskStalled(false);
  EXPECT_THAT(Run(removal.Get()), IsOk());
}

class LostObjectTest : public NodeFailureTest {
 protected:
  // The stores lose the 20 objects that follow the first `intact_count`.
  void LoseNewestObjects(uint64_t intact_count) {
    StartCluster({.store_count = 3});
    SimulatedClient& client = MountVolume();
    const InodeId file = *Run(client.CreateFile("sparse"));
    // Each write is one object, and the holes keep compaction from merging them.
    for (uint64_t index = 0; index < intact_count; ++index) {
      ASSERT_THAT(Run(client.WritePattern(file, {index * 8 * kKiB, 16}, 1)), IsOk());
    }
    const std::vector<std::string> stores = cluster_->ListNodes(NodeKind::kStore);
    for (const std::string& name : stores) {
      GetHost(name).Kill();
      GetHost(name).SaveDiskImage();
      cluster_->StartNode(name);
      ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    }
    CreateFiles(client, 20);
    for (const std::string& name : stores) GetHost(name).Kill();
    for (const std::string& name : stores) {
      GetHost(name).RestoreDiskImage();
      cluster_->StartNode(name);
    }
    cluster_->RunFor(3s);
  }
  // A new leader's first sample begins with the oldest objects.
  std::vector<std::string> ListProblemsUnderNewLeader() {
    EXPECT_THAT(Run(cluster_->StopNode(cluster_->FindLeader(volume_.group))), IsOk());
    cluster_->RunFor(2s);
    return Run(cluster_->CallCatalog(GetClusterStatusRequest{.checks_nodes = true}))->problems;
  }
};

TEST_F(LostObjectTest, OneCheckFindsALostObjectAmongSeveralSamples) {
  ASSERT_NO_FATAL_FAILURE(LoseNewestObjects(13'000));
  EXPECT_THAT(ListProblemsUnderNewLeader(), testing::Contains(testing::HasSubstr("at least 20 objects")));
}

// Expected failure, KB27: a check inspects 32,768 objects of a shard, and more only for a bounded time.
TEST_F(LostObjectTest, OneCheckFindsALostObjectInALargeShard) {
  ASSERT_NO_FATAL_FAILURE(LoseNewestObjects(40'000));
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
    cluster_->simulator().SetHostLink(name, {.round_trip_time = 80ms});
  }
  const std::vector<std::string> problems = ListProblemsUnderNewLeader();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(problems, testing::Contains(testing::HasSubstr("at least 20 objects"))),
                          "problems");
}

TEST_F(NodeFailureTest, DrainingMetaServerVotesAfterARestart) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  // While its replacement is down, the draining server remains a voter.
  GetHost(Run(cluster_->AddNode(NodeKind::kMeta))).Pause(/*freezes_clock=*/false);
  const auto drain = Start(cluster_->CallCatalog(DrainNodeRequest{.name = "meta-2"}));
  ASSERT_THAT(Run(drain.Get()), IsOk());
  cluster_->RunFor(2s);
  CutPowerAndRestart({"meta-2"});
  cluster_->RunFor(2s);
  GetHost("meta-0").Kill();
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
}

TEST_F(NodeFailureTest, GatewayWithAnOldTopologyCannotPutOnDrainedStores) {
  StartCluster({.store_count = 3});
  const std::string catalog_leader = cluster_->FindLeader(kCatalogGroup);
  for (int number = 0; cluster_->FindLeader(volume_.group) == catalog_leader; ++number) {
    volume_ = cluster_->CreateVolume(fmt::format("shots-{}", number));
  }
  SimulatedClient& writer =
      MountVolume({.preferred_server = "gateway-0", .allows_failover = false, .io_timeout = 3s}, volume_.name);
  const InodeId file = CreateWrittenFile(writer, "frame");
  cluster_->simulator().SetLinkBlocked("gateway-0", catalog_leader, true);
  const std::vector<std::string> old_stores = cluster_->ListNodes(NodeKind::kStore);
  for (size_t count = 0; count < old_stores.size(); ++count) Run(cluster_->AddNode(NodeKind::kStore));
  for (const std::string& name : old_stores) {
    ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{.name = name})), IsOk());
    ASSERT_TRUE(cluster_->WaitUntil([&] { return CountPlacementGroups(name) == 0; }));
  }
  const bool is_acknowledged = Run(writer.WritePattern(file, kRange, 2)).ok();
  for (const std::string& name : old_stores) GetHost(name).CutPower();
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1", .allows_failover = false}, volume_.name);
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(is_acknowledged ? 2 : 1));
  cluster_->simulator().UnblockAllLinks();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return Run(writer.WritePattern(file, kRange, 3)).ok(); }));
}

// A gateway soon learns the new topology, so this test sends the delayed puts itself.
TEST_F(NodeFailureTest, NoStoreAcknowledgesAPutOfASealedEpoch) {
  StartCluster({.store_count = 3});
  const std::vector<std::string> old_stores = cluster_->ListNodes(NodeKind::kStore);
  const auto put_object = [&](const std::string& store_name, uint64_t sequence) {
    const ObjectId object{volume_.id, Generation(1), sequence, Placement(1)};
    const PutObjectRequest request{object, Epoch(1), EncodeBlocks(object, Buffer::Copy("pixels"))};
    return Run(cluster_->CallNode(store_name, request)).status();
  };
  for (const std::string& name : old_stores) ASSERT_THAT(put_object(name, 1), IsOk());
  Run(cluster_->AddNode(NodeKind::kStore));
  ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{.name = "store-0"})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountPlacementGroups("store-0") == 0; }));
  for (const std::string& name : old_stores) EXPECT_EQ(put_object(name, 2).code, ErrorCode::kStaleEpoch) << name;
}

TEST_F(NodeFailureTest, FlippedBitsAreDetectedAndRepairedAndNeverReturned) {
  StartCluster({.store_count = 3});
  std::vector<InodeId> files = CreateFiles(MountVolume(), 20);
  cluster_->RunFor(15s);  // Until the indexes and the maps have been checkpointed.
  const std::string raft_directory = fmt::format("raft/{}/", volume_.group);
  struct Damage {
    std::string node_name;
    std::string path_prefix;
    std::string metric;
  };
  for (const Damage& damage : std::vector<Damage>{{"store-0", "objects/segments", "store_corrupt_objects_total"},
                                                  {"store-1", "objects/index", "object_log_index_rebuilds_total"},
                                                  {"meta-0", raft_directory + "log", "raft_log_corruptions_total"},
                                                  {"meta-1", raft_directory + "store", "raft_store_rebuilds_total"}}) {
    SCOPED_TRACE(damage.path_prefix);
    if (damage.path_prefix.ends_with("log")) {
      // Damage to entries that a checkpoint covers loses nothing, and is not counted.
      SimulatedClient& writer = MountVolume();
      for (int count = 0; count < 50; ++count) {
        files.push_back(CreateWrittenFile(writer, fmt::format("recent-{}", count), files.size() + 1));
      }
    }
    for (int count = 0; count < 200; ++count) ASSERT_TRUE(GetHost(damage.node_name).CorruptDisk(damage.path_prefix));
    CutPowerAndRestart({damage.node_name});
    ExpectFiles(files);
    ASSERT_THAT(WaitForCleanStorage(), IsOk());
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    EXPECT_GT(cluster_->GetMetric(damage.metric, damage.node_name), 0U);
  }
  // Only the repaired copies remain.
  GetHost("store-2").CutPower();
  GetHost("meta-2").CutPower();
  ExpectFiles(files);
}

TEST_F(NodeFailureTest, ScrubRepairsAMetaServerThatNobodyReads) {
  StartCluster({.configure = [](NodeConfig& config) { config.meta.raft.scrub_interval = 20s; }});
  const std::vector<InodeId> files = CreateFiles(MountVolume(), 20);
  cluster_->RunFor(15s);
  const std::string follower = cluster_->FindLeader(volume_.group) == "meta-0" ? "meta-1" : "meta-0";
  for (const auto& [prefix, metric] :
       {std::pair{"log", "raft_log_repairs_total"}, {"store", "raft_snapshots_installed_total"}}) {
    for (int count = 0; count < 200; ++count) {
      ASSERT_TRUE(GetHost(follower).CorruptDisk(fmt::format("raft/{}/{}", volume_.group, prefix)));
    }
    cluster_->RunFor(30s);
    EXPECT_EQ(cluster_->GetMetric(metric, follower), 1U) << metric;
    CutPowerAndRestart({follower});
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  }
  EXPECT_EQ(cluster_->GetMetric("raft_log_corruptions_total", follower), 0U);
  GetHost("meta-2").CutPower();
  ExpectFiles(files);
}

TEST_F(NodeFailureTest, MetaDisksThatFillDirectlyAfterTheStartRefuseWrites) {
  StartCluster({.configure = [](NodeConfig& config) { config.meta.raft.segment_bytes = 4 * kKiB; }});
  SimulatedClient& client = MountVolume({.io_timeout = 10s});
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
    const DiskSpace space = *Run(GetHost(name).runtime().disk().GetSpace());
    GetHost(name).SetDiskCapacity(space.total_bytes - space.available_bytes);
  }
  Status status;
  for (int index = 0; status.ok(); ++index) status = Run(client.CreateFile(std::to_string(index))).status();
  EXPECT_THAT(status, HasCode(ErrorCode::kNoSpace));
}

class FullDiskTest : public NodeFailureTest {
 protected:
  static constexpr uint64_t kCapacityBytes = 16 * kMiB;
  static constexpr uint64_t kBlockBytes = 64 * kKiB;

  void SetUp() override {
    StartCluster({.store_count = 3});
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).SetDiskCapacity(kCapacityBytes);
    cluster_->RunFor(2s);
  }
};

TEST_F(FullDiskTest, FullStoresRefuseWritesServeReadsAndRecoverByDeletion) {
  SimulatedClient& client = MountVolume();
  const InodeId kept_file = CreateWrittenFile(client, "kept");
  const InodeId file = *Run(client.CreateFile("large"));
  Status status;
  uint64_t size = 0;
  while ((status = Run(client.WritePattern(file, {size, kBlockBytes}, 1)).status()).ok()) size += kBlockBytes;
  EXPECT_THAT(status, HasCode(ErrorCode::kNoSpace));
  EXPECT_GT(size, kCapacityBytes * 7 / 10);
  ExpectFiles({kept_file});

  ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{kRootInode, "large"})), IsOk());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return Run(SumStoreStatuses(*cluster_))->disk_bytes < kCapacityBytes / 4; }));
  EXPECT_THAT(Run(client.WritePattern(kept_file, {0, kMiB}, 2)), IsOk());
}

TEST_F(FullDiskTest, WriteThatTimesOutWhileSpaceIsFreedReportsNoSpace) {
  SimulatedClient& client = MountVolume();
  SimulatedClient& short_timeout_client = MountVolume({.io_timeout = 1s});
  const InodeId file = *Run(client.CreateFile("large"));
  uint64_t size = 0;
  while (Run(client.WritePattern(file, {size, kBlockBytes}, 1)).ok()) size += kBlockBytes;
  ASSERT_THAT(Run(client.volume().Mutate(SetAttributes{.inode = file, .size = size - kBlockBytes})), IsOk());
  const Status status = Run(short_timeout_client.WritePattern(file, {size, kMiB}, 2)).status();
  EXPECT_THAT(status, HasCode(ErrorCode::kNoSpace));
  EXPECT_THAT(status.message, testing::HasSubstr("space is being freed"));
}

TEST_F(FullDiskTest, OverwritingAtEightyPercentReachesASteadyState) {
  SimulatedClient& client = MountVolume();
  const InodeId file = *Run(client.CreateFile("large"));
  const uint64_t usable_bytes = Run(SumStoreStatuses(*cluster_))->capacity_bytes / 3;
  std::vector<uint64_t> write_ids(usable_bytes * 8 / 10 / kBlockBytes);
  RandomSource random(1);
  for (uint64_t count = 0; count < 5 * write_ids.size(); ++count) {
    const uint64_t index = count < write_ids.size() ? count : random.DrawInteger(0, write_ids.size() - 1);
    write_ids[index] = count + 1;
    ASSERT_THAT(Run(client.WritePattern(file, {index * kBlockBytes, kBlockBytes}, count + 1)), IsOk()) << count;
    cluster_->RunFor(250ms);
  }
  for (uint64_t index = 0; index < write_ids.size(); ++index) {
    ASSERT_THAT(Read(client, file, {index * kBlockBytes, kBlockBytes}), IsOkAndHolds(write_ids[index]));
  }
}

TEST_F(FullDiskTest, FullMetaServersRefuseWritesServeReadsAndAllowDeletion) {
  SimulatedClient& client = MountVolume();
  const InodeId kept_file = CreateWrittenFile(client, "kept");
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskCapacity(2 * kMiB);
  const auto set_xattr = [&](size_t index) -> Status {
    ROWAN_ASSIGN_OR_RETURN(const InodeId file, Run(client.CreateFile(std::to_string(index))));
    return Run(client.volume().Mutate(SetXattr{file, "user.note", std::string(8 * kKiB, 'x')})).status();
  };
  Status status;
  size_t file_count = 0;
  while ((status = set_xattr(file_count)).ok()) ++file_count;
  EXPECT_THAT(status, HasCode(ErrorCode::kNoSpace));
  EXPECT_THAT(Read(client, kept_file), IsOkAndHolds(1));
  for (size_t index = 0; index < file_count; ++index) {
    ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{kRootInode, std::to_string(index)})), IsOk());
  }
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskCapacity(64 * kMiB);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return Run(client.WritePattern(kept_file, kRange, 2)).ok(); }));
}

TEST_F(NodeFailureTest, PowerLossOfEveryMachineUnderLoadLosesNothing) {
  StartCluster({.site_count = 2});
  ClusterLoad load(*cluster_, {});
  for (int round = 0; round < 5; ++round) {
    cluster_->RunFor(3s);
    CutPowerAndRestart(cluster_->ListNodes());
    for (const std::string& name : load.ListClients()) {
      GetHost(name).CutPower();
      load.StartClient(name);
    }
  }
  load.Finish();
}

}  // namespace
}  // namespace rowan
