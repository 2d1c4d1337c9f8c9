// The number of probes that a stall, a new release mount and `rowan status` cause.
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kListCountMetric[] = R"(rpc_requests_total{method="ListServers"})";
constexpr char kProbeCountMetric[] = R"(rpc_requests_total{method="Probe"})";

class ProbeCostTest : public ScenarioTest {
 protected:
  Task<> WriteRepeatedly(SimulatedClient& client, InodeId file) {
    while (true) {
      EXPECT_THAT(co_await client.WritePattern(file, kRange, 1), IsOk());
      co_await cluster_->runtime().Sleep(10ms);
    }
  }

  std::vector<std::string> ListProblems() {
    return Run(cluster_->CallCatalog(GetClusterStatusRequest{.checks_nodes = true}))->problems;
  }

  // Returns the number of probes, and adds the chosen site to `choice_counts`.
  uint64_t ConnectToSites(RpcClient& rpc_client, std::map<Address, int>& choice_counts) {
    const uint64_t initial_count = cluster_->GetMetric(kListCountMetric);
    ServerPool pool(rpc_client, {.kind = NodeKind::kSite, .servers = cluster_->ListEndpoints(NodeKind::kSite)});
    EXPECT_THAT(Run(pool.Connect()), IsOk());
    ++choice_counts[pool.current_address()];
    return cluster_->GetMetric(kListCountMetric) - initial_count;
  }
};

TEST_F(ProbeCostTest, ProbeListsNoServers) {
  StartCluster({.site_count = 1});
  const Result<ServerList> list = Run(cluster_->CallNode("gateway-0", ListServersRequest{.is_probe = true}));
  ASSERT_THAT(list, IsOk());
  EXPECT_EQ(list->gateways.size() + list->sites.size(), 0);
}

TEST_F(ProbeCostTest, PausesOfAGatewayCauseFewProbes) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  TaskGroup load;
  load.Spawn(WriteRepeatedly(client, CreateWrittenFile(client, "texture")));
  cluster_->RunFor(1s);
  const uint64_t initial_count = cluster_->GetMetric(kListCountMetric);
  constexpr int kPauseCount = 4;
  for (int count = 0; count < kPauseCount; ++count) {
    GetHost("gateway-0").Pause(/*freezes_clock=*/false);
    cluster_->RunFor(400ms);
    GetHost("gateway-0").Resume();
    cluster_->RunFor(2s);
  }
  EXPECT_LE(cluster_->GetMetric(kListCountMetric) - initial_count, 3 * kPauseCount);
}

TEST_F(ProbeCostTest, HostThatMakesEachGatewaySlowMovesRarely) {
  StartCluster({.gateway_count = 16});
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  TaskGroup load;
  load.Spawn(WriteRepeatedly(client, CreateWrittenFile(client, "texture")));
  for (int step = 0; step < 80; ++step) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) {
      const bool is_in_use = cluster_->GetNode(name).address == client.pool().current_address();
      cluster_->simulator().SetHostLink(name, {.round_trip_time = is_in_use ? 100ms : 0ms});
    }
    cluster_->RunFor(500ms);
  }
  EXPECT_THAT(cluster_->GetMetric("client_slow_servers_total"), testing::AllOf(testing::Ge(2), testing::Le(4)));
}

TEST_F(ProbeCostTest, HostsProbeFewSitesAndSpreadOverAll) {
  StartCluster({.site_count = 24});
  cluster_->RunFor(10s);
  // The second host sees no local site, as if it were overloaded.
  for (const Duration delay : {0ms, 20ms}) {
    const std::string name = fmt::format("host-{}", delay / 1ms);
    RpcClient rpc_client(cluster_->AddClientHost(name).runtime());
    cluster_->simulator().SetHostLink(name, {.round_trip_time = delay});
    std::map<Address, int> choice_counts;
    for (int index = 0; index < 240; ++index) ASSERT_LE(ConnectToSites(rpc_client, choice_counts), 17);
    EXPECT_EQ(choice_counts.size(), 24);
    EXPECT_THAT(choice_counts, testing::Each(testing::Pair(testing::_, testing::Le(25))));
  }
}

TEST_F(ProbeCostTest, StatusProbesInProportionToTheNodes) {
  std::vector<uint64_t> counts_per_gateway;
  for (const size_t count : {20, 60}) {
    StartCluster({.store_count = count, .gateway_count = count});
    const uint64_t initial_count = cluster_->GetMetric(kProbeCountMetric);
    EXPECT_THAT(ListProblems(), testing::IsEmpty());
    counts_per_gateway.push_back((cluster_->GetMetric(kProbeCountMetric) - initial_count) / count);
  }
  EXPECT_GE(counts_per_gateway.front(), 20);
  EXPECT_LE(counts_per_gateway.back(), counts_per_gateway.front() * 5 / 4);
}

TEST_F(ProbeCostTest, SampledStatusFindsAnUnreachableStoreAtOnceAndAnyCutLinkByRepetition) {
  StartCluster({.store_count = 40, .gateway_count = 16});
  SetLinksBlocked("store-33", NodeKind::kGateway, true);
  EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("cannot reach store-33;")));
  SetLinksBlocked("store-33", NodeKind::kGateway, false);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return ListProblems().empty(); }));

  cluster_->SetLinkCut("gateway-0", "store-25", true);
  for (int count = 0; count < 4; ++count) ListProblems();
  for (int count = 0; count < 4; ++count) {
    EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("gateway-0 cannot reach store-25;")));
  }
}

}  // namespace
}  // namespace rowan
