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

  // Each result is set if its stream fails.
  std::vector<Future<Status>> StartWriters(const std::vector<SimulatedClient*>& clients, int stream_count) {
    const InodeId file = CreateWrittenFile(*clients.front(), "frame");
    std::vector<Future<Status>> errors;
    for (SimulatedClient* client : clients) {
      for (int stream = 0; stream < stream_count; ++stream) errors.push_back(Start(WriteUntilError(*client, file)));
    }
    return errors;
  }

  Address GetGatewayAddress(const std::string& name) {
    const std::vector<Endpoint> gateways = cluster_->ListEndpoints(NodeKind::kGateway);
    return std::ranges::find(gateways, name, &Endpoint::name)->address;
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

TEST_F(GatewayChoiceTest, IdleSessionsOfACrowdedVolumeUseMoreGateways) {
  StartFarm();
  SimulatedClient& client = MountVolume();
  const Address gateway = client.pool().current_address();
  const Generation generation = *Run(client.pool().Call(GetGenerationRequest{volume_.id}));
  for (size_t count = 0; count < 600; ++count) {
    const MutateRequest request{generation, {.volume = volume_.id, .sequence = 1, .operation = OpenSession{}}};
    ASSERT_THAT(Run(client.pool().rpc_client().Call(gateway, request, 5s)), IsOk());
  }
  EXPECT_GT(CountSessions(MountVolumes(60)).size(), 8);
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
  const std::vector<Future<Status>> errors = StartWriters(clients, /*stream_count=*/20);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return CountSessions(clients).size() > 6; }));
  EXPECT_TRUE(std::ranges::none_of(errors, &Future<Status>::is_set));
}

TEST_F(GatewayChoiceTest, BacklogOfAnOutageLeavesTheFirstGatewayThatReturns) {
  StartCluster({.gateway_count = 4, .configure = [](NodeConfig& config) { config.gateway.max_request_count = 16; }});
  const std::vector<SimulatedClient*> clients = MountVolumes(24);
  const InodeId file = CreateWrittenFile(*clients.front(), "frame");
  cluster_->simulator().SetNetworkLatency(30ms);
  const std::vector<std::string> gateways = cluster_->ListNodes(NodeKind::kGateway);
  for (const std::string& name : gateways) GetHost(name).Kill();
  std::vector<Future<Result<DataRanges>>> answers;
  // A search for data is never leased.
  for (size_t index = 0; index < 400 * clients.size(); ++index) {
    answers.push_back(Start(clients[index % clients.size()]->reader().RunQuery(FindDataQuery{file, {index, 1}})));
  }
  cluster_->StartNode("gateway-0");
  cluster_->RunFor(2s);
  for (const std::string& name : std::span(gateways).subspan(1)) cluster_->StartNode(name);
  const size_t backlog_size = answers.size() - std::ranges::count_if(answers, &Future<Result<DataRanges>>::is_set);
  ASSERT_GT(backlog_size, answers.size() / 2);
  const uint64_t initial_count = cluster_->GetMetric("gateway_queries_total", "gateway-0");
  for (const auto& answer : answers) ASSERT_THAT(Run(answer.Get()), IsOk());
  EXPECT_LT(cluster_->GetMetric("gateway_queries_total", "gateway-0") - initial_count, backlog_size / 2);
}

TEST_F(GatewayChoiceTest, CommitsOfManyGatewaysShareTheMessagesToFollowers) {
  StartCluster({.gateway_count = 32});
  std::vector<SimulatedClient*> clients;
  for (const Endpoint& gateway : cluster_->ListEndpoints(NodeKind::kGateway)) {
    clients.push_back(&MountVolume({.preferred_server = gateway.name}));
  }
  cluster_->simulator().SetNetworkLatency(20ms);
  const auto create_files = [](SimulatedClient& client, size_t stream_index) -> Task<Status> {
    for (size_t index = 0;; ++index) {
      ROWAN_CO_RETURN_IF_ERROR(co_await client.CreateFile(fmt::format("{}.{}", stream_index, index)));
    }
  };
  for (size_t index = 0; index < 8 * clients.size(); ++index) {
    Start(create_files(*clients[index % clients.size()], index));
  }
  cluster_->RunFor(1s);
  const auto count_requests = [&](std::string_view method) {
    return cluster_->GetMetric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
  };
  const uint64_t initial_commit_count = count_requests("Commit");
  const uint64_t initial_message_count = count_requests("RaftMessage");
  cluster_->RunFor(1s);
  const uint64_t commit_count = count_requests("Commit") - initial_commit_count;
  const uint64_t message_count = count_requests("RaftMessage") - initial_message_count;
  // Without pacing, each commit is sent to two followers, which also answer most of them singly.
  EXPECT_LT(message_count, 5 * commit_count / 2);
}

TEST_F(GatewayChoiceTest, AdvisedMoveCostsFewProbes) {
  StartFarm();
  cluster_->simulator().SetNetworkLatency(10ms);
  const std::vector<SimulatedClient*> clients = MountVolumes(24);
  const auto sum_metric = [&](const std::string& name) {
    uint64_t sum = 0;
    for (SimulatedClient* client : clients) sum += cluster_->GetMetric(name, client->host().name());
    return sum;
  };
  const std::string probes = R"(rpc_calls_total{method="ListServers"})";
  const uint64_t initial_probe_count = sum_metric(probes);
  const uint64_t expected_move_count = sum_metric("client_gateway_moves_total") + 8;
  StartWriters(clients, /*stream_count=*/20);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return sum_metric("client_gateway_moves_total") >= expected_move_count; }));
  EXPECT_LT(sum_metric(probes) - initial_probe_count, 8 * 50);
}

TEST_F(GatewayChoiceTest, GatewayThatLosesPacketsGetsNoSessionUntilItRecovers) {
  StartCluster({.gateway_count = 3});
  cluster_->simulator().SetNetworkLatency(10ms);
  std::vector<SimulatedClient*> clients = MountVolumes(12);
  std::erase_if(clients, [address = GetGatewayAddress("gateway-0")](SimulatedClient* client) {
    return client->pool().current_address() == address;
  });
  const auto is_in_use = [&] { return CountSessions(clients).contains(GetGatewayAddress("gateway-0")); };
  cluster_->simulator().SetHostLink("gateway-0", {.loss_percent = 5});
  cluster_->RunFor(30s);
  StartWriters(clients, /*stream_count=*/8);
  EXPECT_FALSE(cluster_->WaitUntil(is_in_use, 20s));
  cluster_->simulator().SetHostLink("gateway-0", {});
  EXPECT_TRUE(cluster_->WaitUntil(is_in_use, 120s));
}

TEST_F(GatewayChoiceTest, OnlySessionDoesNotMoveBecauseOfItsOwnLoad) {
  StartCluster({.gateway_count = 3});
  cluster_->simulator().SetNetworkLatency(40ms);
  const std::vector<SimulatedClient*> clients = MountVolumes(1);
  StartWriters(clients, /*stream_count=*/64);
  cluster_->RunFor(30s);
  EXPECT_EQ(cluster_->GetMetric("client_gateway_moves_total", clients.front()->host().name()), 0);
}

TEST_F(GatewayChoiceTest, SessionsLeaveASlowGatewayUntilItRecovers) {
  StartCluster({.gateway_count = 3});
  cluster_->simulator().SetNetworkLatency(10ms);
  std::vector<SimulatedClient*> clients = MountVolumes(8);
  clients.push_back(&MountVolume({.preferred_server = "gateway-0"}));
  const std::vector<Future<Status>> errors = StartWriters(clients, /*stream_count=*/4);
  const auto is_in_use = [&, address = GetGatewayAddress("gateway-0")] {
    return CountSessions(clients).contains(address);
  };

  TaskGroup throttle;
  throttle.Spawn(ThrottleHost("gateway-0"));
  cluster_->RunFor(5s);
  for (int second = 5; second < 35; ++second) {
    ASSERT_FALSE(is_in_use()) << "after " << second << " s";
    cluster_->RunFor(1s);
  }
  throttle.Cancel();
  EXPECT_TRUE(cluster_->WaitUntil(is_in_use));
  EXPECT_TRUE(std::ranges::none_of(errors, &Future<Status>::is_set));
}

TEST_F(GatewayChoiceTest, SessionStaysWhenAllGatewaysAreSlow) {
  StartCluster({.gateway_count = 3});
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  StartWriters({&client}, /*stream_count=*/1);
  cluster_->simulator().SetNetworkLatency(80ms);
  cluster_->RunFor(30s);
  EXPECT_EQ(cluster_->GetMetric("client_slow_servers_total", client.host().name()), 0);
  EXPECT_LT(cluster_->GetMetric(R"(rpc_calls_total{method="ListServers"})", client.host().name()), 120);
}

TEST_F(GatewayChoiceTest, SessionsOfAFailedGatewayEvenOutTheLoadOfTheOthers) {
  StartCluster({.gateway_count = 3});
  cluster_->simulator().SetNetworkLatency(40ms);
  std::vector<SimulatedClient*> clients = MountVolumes(6);
  for (const char* name : {"gateway-0", "gateway-1"}) {
    for (int count = 0; count < 13; ++count) clients.push_back(&MountVolume({.preferred_server = name}));
  }
  const std::vector<Future<Status>> errors = StartWriters(clients, /*stream_count=*/8);
  const Address failed_address = GetGatewayAddress("gateway-0");
  const Address idle_address = GetGatewayAddress("gateway-2");
  GetHost("gateway-0").Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !CountSessions(clients).contains(failed_address); }));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountSessions(clients)[idle_address] >= 14; }, 10s));
  cluster_->RunFor(10s);
  EXPECT_NEAR(CountSessions(clients)[idle_address], 16, 2);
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

  // The recommended gateway is a random draw, so only about half of the sessions move.
  size_t moved_count = 0;
  for (SimulatedClient* client : MountVolumes(90)) {
    if (cluster_->GetMetric("client_gateway_moves_total", client->host().name()) == 0) continue;
    ++moved_count;
    EXPECT_EQ(cluster_->GetMetric("client_failovers_total", client->host().name()), 0);
  }
  EXPECT_GT(moved_count, 30);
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
