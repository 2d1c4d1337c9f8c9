#include "node/node.h"

#include <gmock/gmock.h>

#include "node/directory_identity.h"
#include "rpc/schema/catalog.h"
#include "runtime/record_file.h"
#include "runtime/synchronization.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::HasSubstr;

TEST(DirectoryIdentityTest, RefusesAnotherClusterNodeOrFormat) {
  Simulator simulator(1);
  Disk& disk = simulator.AddHost("host").runtime().disk();
  const auto claim = [&](uint64_t cluster, uint64_t node) {
    return simulator.Run(ClaimDataDirectory(disk, ClusterId(cluster), NodeId(node)));
  };
  EXPECT_TRUE(claim(1, 2).ok());
  EXPECT_THAT(claim(3, 2).message, HasSubstr("belongs to cluster 0000000000000001"));
  EXPECT_THAT(claim(1, 3).message, HasSubstr("belongs to node id 2"));
  EXPECT_TRUE(claim(1, 2).ok());

  ASSERT_TRUE(
      simulator.Run(SaveRecord(disk, kDirectoryIdentityPaths[0], DirectoryIdentity{99, ClusterId(1), NodeId(2)})).ok());
  EXPECT_THAT(claim(1, 2).message, HasSubstr("format version 99"));
}

TEST(DirectoryIdentityTest, DamagedRecordDoesNotLetAnotherNodeClaimTheDirectory) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.AddHost("host");
  Disk& disk = host.runtime().disk();
  const auto claim = [&](uint64_t node) { return simulator.Run(ClaimDataDirectory(disk, ClusterId(1), NodeId(node))); };
  ASSERT_TRUE(claim(2).ok());
  ASSERT_TRUE(simulator.Run(SaveRecord(disk, "disk_id", DiskId(5))).ok());
  const auto damage = [&](const char* path) {
    const std::unique_ptr<File> file = *simulator.Run(disk.OpenFile(path, Disk::OpenMode::kExisting));
    ASSERT_TRUE(simulator.Run(file->Write(0, Buffer::Copy("damage"), Durability::kSynced)).ok());
  };
  for (const char* path : kDirectoryIdentityPaths) {
    damage(path);
    EXPECT_THAT(claim(3).message, HasSubstr("belongs to node id 2"));
    EXPECT_TRUE(claim(2).ok());
  }
  std::ranges::for_each(kDirectoryIdentityPaths, damage);
  EXPECT_EQ(claim(2).code, ErrorCode::kCorrupt);
}

Task<> RunNode(Runtime& runtime, NodeConfig config) {
  Node node(runtime, std::move(config));
  EXPECT_EQ((co_await node.Start()).ToString(), Status().ToString());
  WaitQueue never_notified;
  co_await never_notified.Wait();
}

// Three meta servers, which are the first hosts, and three stores.
class BootstrapTest : public testing::Test {
 protected:
  BootstrapTest() {
    for (uint64_t id = 1; id <= 6; ++id) {
      const std::string name = fmt::format("node-{}", id);
      const NodeInfo node{NodeId(id), name, id <= 3 ? NodeKind::kMeta : NodeKind::kStore, name + ":1", name};
      config_.meta.catalog.initial_nodes.push_back(node);
      hosts_.push_back(&simulator_.AddHost(name));
      if (node.kind != NodeKind::kMeta) continue;
      config_.catalog_members.push_back({node.id, node.address});
      EXPECT_TRUE(simulator_.Run(MarkForBootstrap(hosts_.back()->runtime().disk())).ok());
    }
  }

  // As copying the directory that `cluster init` wrote to the machine again.
  void RestoreInitialDirectory(size_t index) {
    hosts_[index]->Kill();
    hosts_[index]->WipeDisk();
    EXPECT_TRUE(simulator_.Run(MarkForBootstrap(hosts_[index]->runtime().disk())).ok());
  }

  void StartHosts(const std::vector<size_t>& indexes = {0, 1, 2, 3, 4, 5}) {
    for (const size_t index : indexes) {
      config_.self = config_.meta.catalog.initial_nodes[index];
      hosts_[index]->Start([config = config_](Runtime& runtime) { return RunNode(runtime, config); });
    }
  }

  bool IsCatalogAvailable() {
    RpcClient rpc_client(simulator_.runtime());
    GroupClient catalog(rpc_client, kCatalogGroup, {"node-1:1", "node-2:1", "node-3:1"});
    return simulator_.Run(catalog.Call(GetTopologyRequest{}, 30s)).ok();
  }

  Simulator simulator_{1};
  NodeConfig config_{.cluster_id = ClusterId(1)};
  std::vector<SimulatedHost*> hosts_;
};

TEST_F(BootstrapTest, WipedServersDoNotFormANewCatalog) {
  StartHosts();
  ASSERT_TRUE(IsCatalogAvailable());
  for (SimulatedHost* host : hosts_) {
    EXPECT_THAT(*simulator_.Run(host->runtime().disk().ListDirectory("")),
                testing::Not(testing::Contains("bootstrap")));
    host->Kill();
    host->WipeDisk();
  }
  StartHosts();
  EXPECT_FALSE(IsCatalogAvailable());
}

TEST_F(BootstrapTest, RestoredMarkersDoNotFormANewCatalog) {
  StartHosts();
  ASSERT_TRUE(IsCatalogAvailable());
  simulator_.RunFor(2s);
  for (SimulatedHost* host : hosts_) host->Kill();
  for (const size_t index : {0, 1, 2}) RestoreInitialDirectory(index);
  StartHosts({0, 1, 2});
  EXPECT_FALSE(IsCatalogAvailable());
  StartHosts({3, 4, 5});
  EXPECT_FALSE(IsCatalogAvailable());
}

TEST_F(BootstrapTest, TwoRestoredMarkersDoNotOutvoteTheServerWithTheData) {
  StartHosts();
  ASSERT_TRUE(IsCatalogAvailable());
  hosts_[0]->Kill();
  for (const size_t index : {1, 2}) RestoreInitialDirectory(index);
  StartHosts({1, 2});
  EXPECT_FALSE(IsCatalogAvailable());
  StartHosts({0});
  EXPECT_TRUE(IsCatalogAvailable());
}

TEST_F(BootstrapTest, PowerLossDuringTheFirstStartIsRecovered) {
  for (Duration uptime = 100us; uptime < 1s; uptime = uptime * 3 / 2) {
    StartHosts();
    simulator_.RunFor(uptime);
    for (SimulatedHost* host : hosts_) host->CutPower();
  }
  StartHosts();
  EXPECT_TRUE(IsCatalogAvailable());
}

}  // namespace
}  // namespace rowan
