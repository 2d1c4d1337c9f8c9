// An open-loop load, in virtual time, while the network of some nodes is slow.
#include <gtest/gtest-spi.h>

#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/session_limits.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class SlowNodeTest : public ScenarioTest {
 protected:
  struct Measurement {
    int64_t started_count = 0;
    int64_t completed_count = 0;
    int64_t max_latency_ms = 0;
  };

  // A client of each of three gateways overwrites a file, and reads the file of the next one.
  void StartLoad(Duration arrival_interval = 10ms, uint64_t seed = 1) {
    load_.Cancel();
    StartCluster({.seed = seed, .gateway_count = 3, .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = 0;
                  }});
    cluster_->simulator().SetNetworkLatency(1ms);
    std::vector<std::pair<SimulatedClient*, InodeId>> writers;
    for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) {
      SimulatedClient& client = MountVolume({.preferred_server = name});
      writers.emplace_back(&client, CreateWrittenFile(client, name));
    }
    for (size_t index = 0; index < writers.size(); ++index) {
      const auto [client, file] = writers[index];
      load_.Spawn(GenerateArrivals(*client, file, writers[(index + 1) % writers.size()].second, arrival_interval));
    }
    cluster_->RunFor(1s);
  }

  void SetDelay(const std::string& name, Duration delay) {
    cluster_->simulator().SetHostLink(name, {.round_trip_time = delay});
  }

  Measurement MeasureAfter(Duration warmup, Duration duration = 5s) {
    cluster_->RunFor(warmup);
    measurement_ = {};
    cluster_->RunFor(duration);
    EXPECT_NEAR(measurement_.completed_count, measurement_.started_count, 0.1 * measurement_.started_count);
    return measurement_;
  }

  std::vector<std::string> ListSlowNodes() {
    std::vector<std::string> names;
    for (const std::string& problem : ListProblems()) {
      if (const size_t end = problem.find(" is slow"); end != std::string::npos) {
        names.push_back(problem.substr(0, end));
      }
    }
    return names;
  }

  void SetPacketLoss(const std::string& name, uint32_t percent) {
    cluster_->simulator().SetHostLink(name, {.loss_percent = percent});
  }

  std::vector<std::string> ListProblems() {
    return Run(cluster_->CallCatalog(GetClusterStatusRequest{.checks_nodes = true}))->problems;
  }

  std::string FindLeader() { return cluster_->FindLeader(volume_.group); }

 private:
  static constexpr ByteRange kShortRange{kRange.offset, 16};

  Task<> GenerateArrivals(SimulatedClient& client, InodeId written_file, InodeId read_file, Duration interval) {
    TaskGroup operations;
    for (int count = 0;; ++count) {
      const bool is_write = count % 4 == 0;
      operations.Spawn(RunOperation(client, is_write ? written_file : read_file, is_write));
      co_await cluster_->runtime().Sleep(interval);
    }
  }

  Task<> RunOperation(SimulatedClient& client, InodeId file, bool is_write) {
    const TimePoint start_time = cluster_->runtime().Now();
    ++measurement_.started_count;
    if (is_write) {
      EXPECT_THAT(co_await client.WritePattern(file, kShortRange, 1), IsOk());
    } else {
      EXPECT_THAT(co_await ReadWriteId(client.reader(), file, kShortRange), IsOkAndHolds(1));
    }
    ++measurement_.completed_count;
    measurement_.max_latency_ms = std::max(measurement_.max_latency_ms, (cluster_->runtime().Now() - start_time) / 1ms);
  }

  Measurement measurement_;
  TaskGroup load_;
};

TEST_F(SlowNodeTest, SlowLeaderHandsOverUntilItRecovers) {
  StartLoad();
  const std::string leader = FindLeader();
  SetDelay(leader, 100ms);
  EXPECT_LT(MeasureAfter(5s, 20s).max_latency_ms, 50);
  EXPECT_NE(FindLeader(), leader);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre(leader));
  SetDelay(leader, 0ms);
  cluster_->RunFor(5s);
  EXPECT_NE(FindLeader(), leader);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return FindLeader() == leader; }));
  EXPECT_THAT(ListSlowNodes(), testing::IsEmpty());
}

TEST_F(SlowNodeTest, ShortDelaysCauseNoHandover) {
  StartLoad();
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  for (int round = 0; round < 5; ++round) {
    SetDelay(FindLeader(), 100ms);
    cluster_->RunFor(900ms);
    SetDelay(FindLeader(), 0ms);
    cluster_->RunFor(900ms);
  }
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
}

TEST_F(SlowNodeTest, SlowGatewayOrStoreLosesItsRequestsAndMovesNoLeader) {
  for (const std::string name : {"gateway-0", "store-0", "store-1"}) {
    SCOPED_TRACE(name);
    StartLoad();
    const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
    SetDelay(name, 100ms);
    EXPECT_LT(MeasureAfter(5s).max_latency_ms, 50);
    EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
    EXPECT_THAT(ListSlowNodes(), testing::ElementsAre(name));
  }
}

TEST_F(SlowNodeTest, LeaderThatLosesPacketsHandsOverUntilItRecovers) {
  StartLoad();
  const std::string leader = FindLeader();
  SetPacketLoss(leader, 5);
  EXPECT_LT(MeasureAfter(5s, 20s).max_latency_ms, 50);
  EXPECT_NE(FindLeader(), leader);
  EXPECT_THAT(ListProblems(), testing::ElementsAre(testing::HasSubstr("lost packets to " + leader)));
  SetPacketLoss(leader, 0);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return FindLeader() == leader; }));
  cluster_->RunFor(5s);  // The catalog has a new leader too.
  EXPECT_THAT(ListProblems(), testing::IsEmpty());
}

TEST_F(SlowNodeTest, GatewayThatLosesPacketsLosesItsSessionsAndMovesNoLeader) {
  StartLoad();
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  SetPacketLoss("gateway-0", 5);
  EXPECT_LT(MeasureAfter(5s, 40s).max_latency_ms, 50);
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
  EXPECT_THAT(ListProblems(), testing::AllOf(testing::Not(testing::IsEmpty()),
                                             testing::Each(testing::StartsWith("gateway-0 lost packets to "))));
}

TEST_F(SlowNodeTest, PacketLossAtAllGatewaysMovesNoLeaderOrSession) {
  StartLoad();
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) SetPacketLoss(name, 5);
  MeasureAfter(0s, 20s);
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
  EXPECT_EQ(cluster_->GetMetric("client_slow_servers_total"), 0);
}

// Expected to fail (KB48): with a few seeds, equal loss at all gateways makes one of them look slow.
TEST_F(SlowNodeTest, PacketLossAtAllGatewaysMovesNoSessionWithAnySeed) {
  uint64_t move_count = 0;
  // The search begins at a seed that has shown it, and goes on in case a change has shifted that seed's schedule.
  for (uint64_t seed = 135; seed <= 1000 && move_count == 0; ++seed) {
    StartLoad(/*arrival_interval=*/10ms, seed);
    for (const std::string& name : cluster_->ListNodes(NodeKind::kGateway)) SetPacketLoss(name, 5);
    cluster_->RunFor(20s);
    move_count = cluster_->GetMetric("client_slow_servers_total");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(move_count, 0), "move_count");
}

TEST_F(SlowNodeTest, DeepQueueBehindADelayedWriteStaysWithinTheShardsResults) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  const auto set_stores_stalled = [&](bool is_stalled) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) GetHost(name).SetDiskStalled(is_stalled);
  };
  set_stores_stalled(true);
  const auto delayed_write = Start(client.WritePattern(file, kRange, 2));
  std::vector<Future<Result<MutationResult>>> results;
  while (results.size() < kMaxUnfinishedResults + 1000) {
    results.push_back(Start(client.volume().Mutate(CloseFile{file})));
  }
  cluster_->RunFor(600ms);
  set_stores_stalled(false);
  EXPECT_THAT(Run(delayed_write.Get()), IsOk());
  for (const auto& result : results) ASSERT_THAT(Run(result.Get()), IsOk());
  EXPECT_EQ(cluster_->GetMetric("client_failovers_total"), 0);
}

TEST_F(SlowNodeTest, DelayAtAllMetaServersCostsNoThroughputAndMovesNoLeaderOrSession) {
  StartLoad(/*arrival_interval=*/400us);
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) SetDelay(name, 100ms);
  EXPECT_LT(MeasureAfter(5s, 3s).max_latency_ms, 1000);
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
  EXPECT_EQ(cluster_->GetMetric("client_slow_servers_total") + cluster_->GetMetric("client_failovers_total"), 0);
}

}  // namespace
}  // namespace rowan
