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

  std::vector<Future<Status>> errors_;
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
