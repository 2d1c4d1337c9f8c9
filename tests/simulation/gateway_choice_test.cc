#include "simulation/scenario.h"

namespace rowan {
namespace {

class GatewayChoiceTest : public ScenarioTest {
 protected:
  // Returns once the gateways know each other's loads.
  void StartFarm(size_t store_count = 4) {
    StartCluster({.store_count = store_count, .gateway_count = 12, .configure = [](NodeConfig& config) {
                    config.meta.catalog.shards_per_cell = 3;
                    config.meta.catalog.placement_group_count = 64;
                    config.gateway.payload.cache_bytes = 0;
                  }});
    cluster_->RunFor(2s);
  }

  std::vector<SimulatedClient*> MountVolumes(size_t count, const std::string& volume_name = kVolumeName) {
    std::vector<SimulatedClient*> clients;
    while (clients.size() < count) clients.push_back(&MountVolume({}, volume_name));
    return clients;
  }

  static std::map<Address, size_t> CountSessions(const std::vector<SimulatedClient*>& clients) {
    std::map<Address, size_t> counts;
    for (SimulatedClient* client : clients) ++counts[client->pool().current_address()];
    return counts;
  }

  static Task<Status> WriteUntilError(SimulatedClient& client, InodeId file) {
    while (true) ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(file, {0, 16}, 1));
  }
};

TEST_F(GatewayChoiceTest, SessionsOfDifferentShardsUseDifferentGateways) {
  StartFarm();
  ASSERT_NE(cluster_->CreateVolume("other").group, volume_.group);
  const std::map<Address, size_t> counts = CountSessions(MountVolumes(30));
  const std::map<Address, size_t> other_counts = CountSessions(MountVolumes(30, "other"));
  EXPECT_EQ(counts.size(), 4);
  EXPECT_EQ(other_counts.size(), 4);
  for (const auto& [address, count] : counts) EXPECT_FALSE(other_counts.contains(address)) << address;
}

TEST_F(GatewayChoiceTest, NamedGatewayIsKept) {
  StartFarm();
  for (const Endpoint& gateway : cluster_->ListEndpoints(NodeKind::kGateway)) {
    EXPECT_EQ(MountVolume({.preferred_server = gateway.name}).pool().current_address(), gateway.address);
  }
}

TEST_F(GatewayChoiceTest, BusyVolumeSpreadsBeyondItsHomeGateways) {
  StartFarm();
  cluster_->simulator().SetNetworkLatency(40ms);
  const std::vector<SimulatedClient*> clients = MountVolumes(24);
  ASSERT_LE(CountSessions(clients).size(), 4);
  const InodeId file = CreateWrittenFile(*clients.front(), "frame");
  std::vector<Future<Status>> errors;
  for (SimulatedClient* client : clients) {
    for (int stream = 0; stream < 20; ++stream) errors.push_back(Start(WriteUntilError(*client, file)));
  }
  EXPECT_TRUE(cluster_->WaitUntil([&] { return CountSessions(clients).size() > 6; }));
  EXPECT_TRUE(std::ranges::none_of(errors, &Future<Status>::is_set));
}

TEST_F(GatewayChoiceTest, GatewayThatCannotAttachIsNotRecommended) {
  StartFarm();
  const Address home_address = MountVolume().pool().current_address();
  const std::vector<Endpoint> gateways = cluster_->ListEndpoints(NodeKind::kGateway);
  const std::string fenced_name = std::ranges::find(gateways, home_address, &Endpoint::address)->name;
  ASSERT_THAT(Run(cluster_->SetFence(fenced_name, true)), IsOk());
  cluster_->RunFor(30s);
  MountVolume({.preferred_server = fenced_name});
  cluster_->RunFor(3s);

  size_t moved_count = 0;
  for (SimulatedClient* client : MountVolumes(30)) {
    if (cluster_->GetMetric("client_gateway_moves_total", client->host().name()) == 0) continue;
    ++moved_count;
    EXPECT_EQ(cluster_->GetMetric("client_failovers_total", client->host().name()), 0);
  }
  EXPECT_GT(moved_count, 10);
}

TEST_F(GatewayChoiceTest, FailoverSkipsUnreachableGatewaysAtOnce) {
  StartFarm();
  const InodeId file = CreateWrittenFile(MountVolume(), "frame");
  for (int round = 0; round < 10; ++round) {
    SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
    SetLinksBlocked(client.host().name(), NodeKind::kGateway, true);
    cluster_->simulator().SetLinkBlocked(client.host().name(), "gateway-7", false);
    EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
    EXPECT_EQ(cluster_->GetMetric("client_failovers_total", client.host().name()), 1);
  }
}

TEST_F(GatewayChoiceTest, SmallWritesOfOneGatewayAreReadFromFewStores) {
  StartFarm(/*store_count=*/12);
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-0"});
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
  for (int index = 0; index < 40; ++index) {
    ASSERT_THAT(Read(reader, CreateWrittenFile(writer, std::to_string(index))), IsOkAndHolds(1));
    cluster_->RunFor(300ms);
  }
  const auto count_stores = [&](const std::string& metric) {
    return std::ranges::count_if(cluster_->ListNodes(NodeKind::kStore),
                                 [&](const std::string& name) { return cluster_->GetMetric(metric, name) > 0; });
  };
  // The home store may change once meanwhile.
  EXPECT_LE(count_stores("store_reads_total"), 2);
  EXPECT_GT(count_stores("store_puts_total"), 6);
}

}  // namespace
}  // namespace rowan
