// How long calls wait, in virtual time, when one node is killed, paused or starved of CPU time.
#include "simulation/scenario.h"

namespace rowan {
namespace {

enum class Fault : uint8_t { kKill, kPause, kStarve };

class StallTest : public ScenarioTest {
 protected:
  // Through gateway-0, one client writes and reads, and another reads a leased file.
  void StartLoad(uint64_t seed) {
    StartCluster({.seed = seed, .gateway_count = 3, .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = 0;
                  }});
    cluster_->simulator().SetNetworkLatency(1ms);
    errors_.clear();
    for (const bool is_writer : {true, false}) {
      SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
      errors_.push_back(Start(CallUntilError(client, CreateWrittenFile(client, client.host().name()), is_writer)));
    }
    cluster_->RunFor(3s + cluster_->runtime().GetRandomDuration(1s));
  }

  void ExpectStalls(NodeKind kind, Fault fault, Duration max_stall) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      SCOPED_TRACE(fmt::format("fault {}, seed {}", static_cast<int>(fault), seed));
      StartLoad(seed);
      const std::string name =
          kind == NodeKind::kMeta ? cluster_->FindLeader(volume_.group) : cluster_->ListNodes(kind).front();
      TaskGroup throttle;
      InjectFault(name, fault, throttle);
      EXPECT_LT(MeasureLongestCall(3s) / 1ms, max_stall / 1ms);
      EXPECT_LT(MeasureLongestCall(4s) / 1ms, 100);
      EXPECT_TRUE(std::ranges::none_of(errors_, &Future<Status>::is_set));
    }
  }

  // The shard's leader, the clients' gateway and one store fail together.
  void ExpectStallsOfFailureDomain(Fault fault, Duration max_stall) {
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      SCOPED_TRACE(fmt::format("fault {}, seed {}", static_cast<int>(fault), seed));
      StartLoad(seed);
      TaskGroup throttles;
      for (const std::string& name :
           {cluster_->FindLeader(volume_.group), std::string("gateway-0"), fmt::format("store-{}", seed % 4)}) {
        InjectFault(name, fault, throttles);
      }
      EXPECT_LT(MeasureLongestCall(4s) / 1ms, max_stall / 1ms);
      EXPECT_LT(MeasureLongestCall(4s) / 1ms, 100);
      EXPECT_TRUE(std::ranges::none_of(errors_, &Future<Status>::is_set));
    }
  }

  // 4 of 10 gateways and stores are cut off, with the leader or a follower. So a host's next gateway may be cut off
  // too, and a third of the placement groups have no write quorum.
  void ExpectStallsOfMinority(bool includes_leader, Duration max_stall) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      StartCluster({.seed = seed, .store_count = 10, .gateway_count = 10});
      cluster_->simulator().SetNetworkLatency(1ms);
      errors_.clear();
      std::vector<std::pair<SimulatedClient*, InodeId>> writers;
      for (size_t index = 0; index < 30; ++index) {
        SimulatedClient& client = MountVolume({.preferred_server = fmt::format("gateway-{}", index % 10)});
        writers.emplace_back(&client, CreateWrittenFile(client, client.host().name()));
      }
      for (const auto& [client, file] : writers) errors_.push_back(Start(WriteUntilError(*client, file)));
      cluster_->RunFor(500ms + cluster_->runtime().GetRandomDuration(500ms));
      const std::string leader = cluster_->FindLeader(volume_.group);
      std::set<std::string> minority = {includes_leader ? leader : leader == "meta-0" ? "meta-1" : "meta-0"};
      for (const int index : {0, 3, 5, 8}) {
        minority.insert({fmt::format("gateway-{}", index), fmt::format("store-{}", index)});
      }
      cluster_->SetPartitioned(minority, true);
      EXPECT_LT(MeasureLongestCall(6s) / 1ms, max_stall / 1ms);
      EXPECT_TRUE(std::ranges::none_of(errors_, &Future<Status>::is_set));
      EXPECT_THAT(last_completion_times_,
                  testing::Each(testing::Pair(testing::_, testing::Gt(cluster_->runtime().Now() - 1s))));
      last_completion_times_.clear();
    }
  }

  void InjectFault(const std::string& name, Fault fault, TaskGroup& throttles) {
    if (fault == Fault::kStarve) {
      throttles.Spawn(ThrottleHost(name));
    } else {
      fault == Fault::kKill ? GetHost(name).Kill() : GetHost(name).Pause(/*freezes_clock=*/false);
    }
  }

  Duration MeasureLongestCall(Duration duration) {
    longest_call_ = {};
    cluster_->RunFor(duration);
    return longest_call_;
  }

 private:
  Task<Status> CallUntilError(SimulatedClient& client, InodeId file, bool is_writer) {
    Runtime& runtime = cluster_->runtime();
    for (uint64_t write_id = 1;; co_await runtime.Sleep(10ms)) {
      const TimePoint start_time = runtime.Now();
      if (is_writer) {
        ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(file, kRange, ++write_id));
      }
      ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t read_id, co_await ReadWriteId(client.reader(), file, kRange));
      EXPECT_EQ(read_id, write_id);
      longest_call_ = std::max(longest_call_, runtime.Now() - start_time);
    }
  }

  Task<Status> WriteUntilError(SimulatedClient& client, InodeId file) {
    Runtime& runtime = cluster_->runtime();
    for (uint64_t write_id = 2;; co_await runtime.Sleep(runtime.GetRandomDuration(100ms))) {
      const TimePoint start_time = runtime.Now();
      ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(file, kRange, write_id++));
      longest_call_ = std::max(longest_call_, runtime.Now() - start_time);
      last_completion_times_[file] = runtime.Now();
    }
  }

  std::vector<Future<Status>> errors_;
  std::map<InodeId, TimePoint> last_completion_times_;
  Duration longest_call_{};
};

TEST_F(StallTest, LeaderFault) {
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kStarve}) {
    ExpectStalls(NodeKind::kMeta, fault, 1500ms);
  }
}

TEST_F(StallTest, GatewayFault) {
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kStarve}) {
    ExpectStalls(NodeKind::kGateway, fault, 1500ms);
  }
}

TEST_F(StallTest, StoreFault) {
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kStarve}) {
    ExpectStalls(NodeKind::kStore, fault, 250ms);
  }
}

TEST_F(StallTest, FailureDomainFault) {
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kStarve}) ExpectStallsOfFailureDomain(fault, 1500ms);
}

TEST_F(StallTest, MinorityWithLeaderIsCutOff) { ExpectStallsOfMinority(/*includes_leader=*/true, 1500ms); }

TEST_F(StallTest, MinorityWithFollowerIsCutOff) { ExpectStallsOfMinority(/*includes_leader=*/false, 1500ms); }

TEST_F(StallTest, SingleShortPausesCauseNoFailover) {
  StartLoad(/*seed=*/1);
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  for (int round = 0; round < 5; ++round) {
    for (const std::string& name : {cluster_->FindLeader(volume_.group), std::string("gateway-0")}) {
      GetHost(name).Pause(/*freezes_clock=*/false);
      cluster_->RunFor(300ms);
      GetHost(name).Resume();
      cluster_->RunFor(700ms);
    }
  }
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);
  EXPECT_EQ(cluster_->GetMetric("client_slow_servers_total") + cluster_->GetMetric("client_failovers_total"), 0);
}

}  // namespace
}  // namespace rowan
