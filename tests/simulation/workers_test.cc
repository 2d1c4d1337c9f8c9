// Gateways with several workers. The random seeds also run sites and stores with them.
#include "rpc/schema/load.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr size_t kWorkerCount = 3;

class WorkersTest : public ScenarioTest {
 protected:
  // With a fixed number of workers, each gets one of the clients.
  void StartGateway(WorkerOptions workers = {.min_count = kWorkerCount}) {
    StartCluster({.gateway_count = 1, .configure = [&](NodeConfig& config) { config.gateway.workers = workers; }});
    while (writers_.size() < kWorkerCount) {
      writers_.push_back(&MountVolume());
      files_.push_back(CreateWrittenFile(*writers_.back(), std::to_string(files_.size())));
    }
  }

  // Each client gets a lease on its own file.
  void LeaseFiles() {
    for (int round = 0; round < 5; ++round) {
      for (size_t index = 0; index < kWorkerCount; ++index) ASSERT_THAT(Read(*writers_[index], files_[index]), IsOk());
      cluster_->RunFor(100ms);
    }
    for (SimulatedClient* reader : writers_) {
      ASSERT_GT(cluster_->GetMetric("client_leased_answers_total", reader->host().name()), 0U);
    }
  }

  // Each write must be visible at once to another client.
  Task<Status> WriteAndCheck(size_t index, Duration duration) {
    const TimePoint end_time = cluster_->runtime().Now() + duration;
    for (uint64_t write_id = 2; cluster_->runtime().Now() < end_time; ++write_id) {
      ROWAN_CO_RETURN_IF_ERROR(co_await writers_[index]->WritePattern(files_[index], kRange, write_id));
      ROWAN_CO_ASSIGN_OR_RETURN(
          const uint64_t read_id,
          co_await ReadWriteId(writers_[(index + 1) % kWorkerCount]->reader(), files_[index], kRange));
      if (read_id != write_id) co_return MakeError(ErrorCode::kCorrupt, "read {} after write {}", read_id, write_id);
    }
    co_return Status();
  }

  // For 3 s, past the client's cache.
  Task<Status> ReadRepeatedly(size_t index, Duration pause) {
    Runtime& runtime = cluster_->runtime();
    for (const TimePoint end_time = runtime.Now() + 3s; runtime.Now() < end_time; co_await runtime.Sleep(pause)) {
      ROWAN_CO_RETURN_IF_ERROR(
          co_await writers_[index]->pool().Call(ReadRequest{{volume_.id}, {}, files_[index], {0, 16}}));
    }
    co_return Status();
  }

  std::vector<SimulatedClient*> writers_;
  std::vector<InodeId> files_;
};

TEST_F(WorkersTest, FenceCoversEveryWorker) {
  StartGateway();
  ASSERT_THAT(Run(cluster_->SetFence("gateway-0", true)), IsOk());
  for (size_t index = 0; index < kWorkerCount; ++index) {
    EXPECT_THAT(Run(writers_[index]->WritePattern(files_[index], kRange, 2)), testing::Not(IsOk()));
  }
  ASSERT_THAT(Run(cluster_->SetFence("gateway-0", false)), IsOk());
  for (const InodeId file : files_) {
    SimulatedClient& client = MountVolume();
    EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
    EXPECT_THAT(Run(client.WritePattern(file, kRange, 3)), IsOk());
  }
  EXPECT_EQ(cluster_->GetMetric("attachment_fences_total", "gateway-0"), 1U);
}

TEST_F(WorkersTest, SessionsSpreadUnderLoadAndReturnWithoutAFailedCall) {
  StartGateway({.saturated_utilization = 0.02, .shrink_delay = 2s});
  cluster_->RunFor(3s);
  EXPECT_EQ(cluster_->GetMetric("node_active_workers", "gateway-0"), 1U);
  std::vector<Task<Status>> loads;
  while (loads.size() < kWorkerCount) loads.push_back(WriteAndCheck(loads.size(), 2s));
  EXPECT_THAT(Run(RunAll(std::move(loads))), testing::Each(IsOk()));
  EXPECT_GT(cluster_->GetMetric("node_active_workers", "gateway-0"), 1U);
  const uint64_t move_count = cluster_->GetMetric("node_session_moves_total");
  EXPECT_GT(move_count, 0U);
  cluster_->RunFor(10s);
  EXPECT_EQ(cluster_->GetMetric("node_active_workers", "gateway-0"), 1U);
  EXPECT_GT(cluster_->GetMetric("node_session_moves_total"), move_count);
  const LoadReport load = *Run(cluster_->CallNode("gateway-0", GetLoadRequest{}));
  EXPECT_EQ(load.total.write_count, cluster_->GetMetric("gateway_writes_total"));
  EXPECT_EQ(load.total.error_count, 0U);
}

TEST_F(WorkersTest, LightSessionHasItsOwnWorkerWhileTheGatewayIsSaturated) {
  StartGateway({.machine_node_count = 1000, .saturated_utilization = 0.02, .shrink_delay = 2s});
  std::vector<Future<Status>> results;
  for (int index = 0; index < 64; ++index) results.push_back(Start(ReadRepeatedly(0, 5ms)));
  results.push_back(Start(ReadRepeatedly(1, 50ms)));
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("node_light_sessions") == 1; }, 3s));
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("node_light_sessions") == 0; }));
  for (const Future<Status>& result : results) EXPECT_THAT(Run(result.Get()), IsOk());
  EXPECT_EQ(cluster_->GetMetric("node_session_moves_total", "gateway-0"), 2U);
  EXPECT_EQ(cluster_->GetMetric("client_failovers_total"), 0U);
}

TEST_F(WorkersTest, MovedSessionDelaysNoWriter) {
  StartGateway({.machine_node_count = 1000, .saturated_utilization = 0.02});
  cluster_->RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(LeaseFiles());
  std::vector<Future<Status>> results;
  for (int index = 0; index < 64; ++index) results.push_back(Start(ReadRepeatedly(0, 5ms)));
  results.push_back(Start(ReadRepeatedly(1, 50ms)));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("node_light_sessions") > 0; }, 3s));
  const TimePoint start_time = cluster_->runtime().Now();
  EXPECT_THAT(Run(writers_[0]->WritePattern(files_[1], kRange, 2)), IsOk());
  EXPECT_LT(cluster_->runtime().Now() - start_time, 100ms);  // Virtual time, far below a lease's duration.
  EXPECT_THAT(Read(*writers_[1], files_[1]), IsOkAndHolds(2));
  for (const Future<Status>& result : results) EXPECT_THAT(Run(result.Get()), IsOk());
}

TEST_F(WorkersTest, CommitsThatWaitForALeaseDelayNoOtherCommit) {
  StartGateway({.max_count = 1});
  cluster_->RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(LeaseFiles());
  writers_[1]->host().Pause(/*freezes_clock=*/false);
  std::vector<Future<Result<MutationResult>>> results;
  for (int index = 0; index < 8; ++index) {
    results.push_back(Start(writers_[0]->WritePattern(files_[1], kRange, 2)));
    cluster_->RunFor(10ms);
  }
  const TimePoint start_time = cluster_->runtime().Now();
  EXPECT_THAT(Run(writers_[2]->WritePattern(files_[2], kRange, 2)), IsOk());
  EXPECT_LT(cluster_->runtime().Now() - start_time, 100ms);
  for (const auto& result : results) EXPECT_THAT(Run(result.Get()), IsOk());
  writers_[1]->host().Resume();
}

TEST_F(WorkersTest, PlannedStopReturnsTheLeasesOfEveryWorker) {
  StartGateway();
  const std::string other_gateway = Run(cluster_->AddNode(NodeKind::kGateway));
  cluster_->RunFor(5s);
  SimulatedClient& writer = MountVolume({.preferred_server = other_gateway});
  ASSERT_NO_FATAL_FAILURE(LeaseFiles());
  ASSERT_THAT(Run(cluster_->StopNode("gateway-0")), IsOk());
  const TimePoint start_time = cluster_->runtime().Now();
  for (const InodeId file : files_) EXPECT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  EXPECT_LT(cluster_->runtime().Now() - start_time, 100ms);  // Virtual time, far below a lease's duration.
}

}  // namespace
}  // namespace rowan
