// Meta servers that return with an old disk, and the witnesses that expose them (I15).
#include "rpc/schema/upgrade.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::HasSubstr;
using testing::Not;

class OldDiskTest : public ScenarioTest {
 protected:
  // Afterwards meta-0 leads the shard, and meta-1 has a disk image with the file's first content.
  void SetUpCluster(const SimulatedClusterOptions& options = {.store_count = 5}) {
    StartCluster(options);
    writer_ = &MountVolume({.preferred_server = "gateway-0"});
    file_ = CreateWrittenFile(*writer_, "frame");
    ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->FindLeader(volume_.group) == "meta-0"; }));
    cluster_->RunFor(5s);  // The shard becomes idle.
    GetHost("meta-1").Kill();
    GetHost("meta-1").SaveDiskImage();
    cluster_->StartNode("meta-1");
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    cluster_->RunFor(1s);
    GetHost("meta-2").Kill();
    ASSERT_EQ(cluster_->FindLeader(volume_.group), "meta-0");
  }
  Status Write(uint64_t write_id) { return Run(writer_->WritePattern(file_, kRange, write_id)).status(); }
  void RollBackAndStartOthers() {
    GetHost("meta-1").Kill();
    GetHost("meta-1").RestoreDiskImage();
    cluster_->StartNode("meta-1");
    cluster_->StartNode("meta-2");
  }
  void ReplaceDisk(const std::string& name) {
    GetHost(name).CutPower();
    GetHost(name).WipeDisk();
    cluster_->StartNode(name);
  }
  // A query without a floor, so that only the meta servers can refuse it.
  bool DoesShardAnswer() {
    const ValidateRequest request{volume_.group, {{.view = {volume_.id}, .query = GetAttributesQuery{file_}}}};
    return Run(cluster_->CallShard(request)).ok();
  }
  std::vector<std::string> ListWitnesses() {
    const ClusterStatus status = *Run(cluster_->CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
    const auto group =
        std::ranges::find(status.groups, volume_.group, [](const GroupOverview& other) { return other.info.id; });
    std::vector<std::string> names = cluster_->ListNodes(NodeKind::kStore);
    std::erase_if(names, [&](const std::string& name) {
      return std::ranges::count(group->status.witnesses, cluster_->GetNode(name).id) == 0;
    });
    return names;
  }
  static void UseFeatureVersion4(NodeConfig& config) { config.meta.catalog.initial_feature_version = kFeatureVersion4; }

  SimulatedClient* writer_ = nullptr;
  InodeId file_;
};

TEST_F(OldDiskTest, NoWriteIsLostWithEveryGatewayDisk) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster());
  ASSERT_THAT(Write(2), IsOk());
  GetHost("meta-0").Kill();
  RollBackAndStartOthers();
  for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) ReplaceDisk(name);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kStore));
  EXPECT_FALSE(DoesShardAnswer());
  cluster_->StartNode("meta-0");
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(2));
}

TEST_F(OldDiskTest, EmptyWitnessDoesNotCount) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster({.store_count = 3}));
  GetHost("store-2").Kill();
  ASSERT_THAT(Write(2), IsOk());
  for (const char* name : {"meta-0", "store-0"}) GetHost(name).Kill();
  RollBackAndStartOthers();
  for (const char* name : {"gateway-0", "gateway-1", "store-1"}) ReplaceDisk(name);
  cluster_->StartNode("store-2");
  EXPECT_FALSE(DoesShardAnswer());
  for (const char* name : {"meta-0", "store-0"}) cluster_->StartNode(name);
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(2));
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
}

TEST_F(OldDiskTest, PausedLeaderDoesNotCommitWhatTheOldDiskHasLost) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster());
  // The leader gets the acknowledgement of meta-1, and its calls to the witnesses stay in the network.
  SetLinksBlocked("meta-0", NodeKind::kStore, true);
  const auto write = Start(writer_->WritePattern(file_, kRange, 2));
  cluster_->RunFor(100ms);
  GetHost("meta-0").Pause(/*freezes_clock=*/true);
  GetHost("gateway-0").Pause(/*freezes_clock=*/true);
  writer_->host().Pause(/*freezes_clock=*/true);
  ASSERT_FALSE(write.is_set());
  for (const char* name : {"meta-1", "meta-2"}) cluster_->SetLinkCut("meta-0", name, true);
  RollBackAndStartOthers();
  ASSERT_TRUE(DoesShardAnswer());

  SetLinksBlocked("meta-0", NodeKind::kStore, false);
  for (const std::string& name : {std::string("meta-0"), std::string("gateway-0"), writer_->host().name()}) {
    GetHost(name).Resume();
  }
  ASSERT_THAT(Run(write.Get()), IsOk());
  EXPECT_THAT(Read(MountVolume({.preferred_server = "gateway-1"}), file_), IsOkAndHolds(2));
}

class AllOldDisksTest : public OldDiskTest {
 protected:
  // Saves the disk of each meta server, and then writes through gateway-0.
  void SetUp() override {
    StartCluster();
    writer_ = &MountVolume({.preferred_server = "gateway-0"});
    file_ = CreateWrittenFile(*writer_, "frame");
    const std::vector<std::string> meta_names = cluster_->ListNodes(NodeKind::kMeta);
    for (const std::string& name : meta_names) {
      GetHost(name).Kill();
      GetHost(name).SaveDiskImage();
    }
    for (const std::string& name : meta_names) cluster_->StartNode(name);
    ASSERT_THAT(Write(2), IsOk());
  }
  void RollBackWithoutStores() {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).Kill();
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
      GetHost(name).Kill();
      GetHost(name).RestoreDiskImage();
      cluster_->StartNode(name);
    }
  }
};

TEST_F(AllOldDisksTest, GatewayOfTheCommitExposesThem) {
  RollBackWithoutStores();
  EXPECT_FALSE(DoesShardAnswer());
}

TEST_F(AllOldDisksTest, AnotherGatewayExposesThemAfterAHeartbeat) {
  cluster_->RunFor(3s);
  GetHost("gateway-0").Kill();
  RollBackWithoutStores();
  EXPECT_FALSE(DoesShardAnswer());
}

TEST_F(OldDiskTest, RoomReturnsFromAPowerLossWithDeadMachines) {
  for (const size_t meta_count : {3, 5}) {
    StartCluster({.meta_count = meta_count, .store_count = 5, .gateway_count = 9});
    file_ = CreateWrittenFile(MountVolume({.preferred_server = "gateway-0"}), "frame");
    cluster_->RunFor(1s);  // Every store gets its copy.
    for (const std::string& name : cluster_->ListNodes()) GetHost(name).CutPower();
    for (size_t index = meta_count / 2; index < meta_count; ++index) cluster_->StartNode(fmt::format("meta-{}", index));
    for (const char* name : {"store-2", "store-3", "store-4", "gateway-8"}) cluster_->StartNode(name);
    EXPECT_THAT(Read(MountVolume({.preferred_server = "gateway-8"}), file_), IsOkAndHolds(1)) << meta_count;
  }
}

TEST_F(OldDiskTest, StatusNamesTheWitnessesThatAShardWaitsFor) {
  StartCluster({.cell_count = 2, .store_count = 3});
  GetHost("meta-5").Kill();
  for (const char* name : {"store-0", "store-1"}) GetHost(name).Kill();
  cluster_->RunFor(5s);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message,
              HasSubstr("so it needs every meta server of cell 0; start those stores"));
  Start(cluster_->SetFence("gateway-0", true));
  cluster_->RunFor(5s);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, HasSubstr("lacks a meta server and waits for its witnesses"));
  cluster_->StartNode("store-1");
  cluster_->RunFor(5s);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, Not(HasSubstr("witnesses")));
}

TEST_F(OldDiskTest, WitnessesFollowTheLossOfStoresWhileAMetaServerIsDown) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster({.store_count = 8}));
  for (uint64_t write_id = 2; write_id < 6; ++write_id) {
    const std::string name = ListWitnesses().front();
    GetHost(name).Kill();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return std::ranges::count(ListWitnesses(), name) == 0; }));
    ASSERT_THAT(Write(write_id), IsOk());
    cluster_->RunFor(20s);  // The placement groups get other members too.
  }
}

TEST_F(OldDiskTest, CommitDoesNotWaitForTheDiskOfAGateway) {
  StartCluster({.gateway_count = 1});
  SimulatedClient& client = MountVolume();
  file_ = CreateWrittenFile(client, "frame");
  GetHost("gateway-0").SetDiskStalled(true);
  EXPECT_THAT(Run(client.WritePattern(file_, kRange, 2)), IsOk());
}

TEST_F(OldDiskTest, BeforeTheUpgradeAGatewayThatCannotFlushAcknowledgesNothing) {
  StartCluster({.gateway_count = 1, .configure = UseFeatureVersion4});
  SimulatedClient& client = MountVolume({.io_timeout = 5s});
  file_ = CreateWrittenFile(client, "frame");
  EXPECT_THAT(ListWitnesses(), testing::IsEmpty());
  GetHost("gateway-0").SetDiskErrorProbability(1);
  EXPECT_THAT(Run(client.WritePattern(file_, kRange, 2)), Not(IsOk()));
  GetHost("gateway-0").SetDiskErrorProbability(0);
  GetHost("gateway-0").SetDiskStalled(true);
  EXPECT_THAT(Run(client.WritePattern(file_, kRange, 3)), Not(IsOk()));

  GetHost("gateway-0").SetDiskStalled(false);
  ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kFeatureVersion5})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return ListWitnesses().size() == 3; }));
  GetHost("gateway-0").SetDiskStalled(true);
  EXPECT_THAT(Run(client.WritePattern(file_, kRange, 4)), IsOk());
}

TEST_F(OldDiskTest, BeforeTheUpgradeHostsLeaveAGatewayThatCannotFlush) {
  StartCluster({.configure = UseFeatureVersion4});
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  file_ = CreateWrittenFile(client, "frame");
  GetHost("gateway-0").SetDiskErrorProbability(1);
  EXPECT_THAT(Run(client.WritePattern(file_, kRange, 2)), IsOk());
}

TEST_F(OldDiskTest, BeforeTheUpgradeTheGatewayExposesAnOldDiskAfterAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster({.configure = UseFeatureVersion4}));
  ASSERT_THAT(Write(2), IsOk());
  for (const char* name : {"meta-0", "gateway-0"}) GetHost(name).CutPower();
  RollBackAndStartOthers();
  EXPECT_FALSE(DoesShardAnswer());
  cluster_->StartNode("gateway-0");
  EXPECT_FALSE(DoesShardAnswer());
  cluster_->StartNode("meta-0");
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(2));
}

TEST_F(OldDiskTest, DiskFromBeforeTheUpgradeIsExposed) {
  ASSERT_NO_FATAL_FAILURE(SetUpCluster({.configure = UseFeatureVersion4}));
  cluster_->StartNode("meta-2");
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kFeatureVersion5})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !ListWitnesses().empty(); }));
  GetHost("meta-2").Kill();
  ASSERT_THAT(Write(2), IsOk());
  GetHost("meta-0").Kill();
  RollBackAndStartOthers();
  for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) ReplaceDisk(name);
  EXPECT_FALSE(DoesShardAnswer());
  cluster_->StartNode("meta-0");
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(2));
}

TEST_F(OldDiskTest, CellThatHasLostAServerAndMostWitnessesIsRepairedByIgnoringThem) {
  StartCluster({.store_count = 3});
  file_ = CreateWrittenFile(MountVolume(), "frame");
  cluster_->RunFor(1s);  // Every store gets its copy.
  for (const std::string& name : cluster_->ListNodes()) GetHost(name).CutPower();
  for (const char* name : {"meta-0", "store-0", "store-1"}) GetHost(name).WipeDisk();
  for (const std::string& name : cluster_->ListNodes()) cluster_->StartNode(name);
  ASSERT_FALSE(DoesShardAnswer());

  cluster_->config().meta.raft.ignores_witnesses = true;
  CutPowerAndRestart({"meta-1", "meta-2"});
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1));
  cluster_->RunFor(5s);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, HasSubstr("remove meta.ignore_witnesses"));
  cluster_->config().meta.raft.ignores_witnesses = false;
  GetHost("meta-0").Kill();
  CutPowerAndRestart({"meta-1", "meta-2"});
  EXPECT_TRUE(DoesShardAnswer());
}

}  // namespace
}  // namespace rowan
