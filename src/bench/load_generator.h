// One thread's share of the peak load: its sessions, arrivals and measurements, on one event loop.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "bench/block_checker.h"
#include "bench/peak_load.h"
#include "bench/zipf_distribution.h"
#include "client/volume_client.h"

namespace rowan {

// What the threads of one process share.
struct LoadContext {
  const LoadOptions& options;
  // In random order, so that processes with few sessions do not all use the same ones.
  std::vector<Endpoint> gateways;
  std::vector<std::unique_ptr<BlockChecker>> checkers;  // By volume.
  ZipfDistribution ranks;
  FailureCounter failures;
};

class LoadGenerator {
 public:
  LoadGenerator(Runtime& runtime, LoadContext& context, size_t thread_index);

  Task<Status> OpenSessions();
  // Runs the warm-up and the measurement, and waits for the last operation.
  Task<> Run(TimePoint start_time);
  Task<> CloseSessions();
  void AddToReport(PeakLoadReport& report) const;

 private:
  struct LoadSession {
    BlockChecker* checker = nullptr;
    std::unique_ptr<RpcClient> own_rpc_client;
    std::unique_ptr<ServerPool> pool;
    std::unique_ptr<VolumeClient> client;
  };

  // This thread's part of `total`.
  uint64_t GetShare(uint64_t total) const;
  Task<Status> OpenSession(LoadSession& session, size_t session_index, Semaphore& concurrency_limit);
  Task<> GenerateArrivals(TimePoint start_time);
  Task<> RunClosedLoop();
  Task<> RunOperation(TimePoint arrival_time);
  static Task<Status> ReadBlock(LoadSession& session, uint64_t block_index);
  Task<Status> WriteBlock(LoadSession& session, uint64_t block_index);

  Runtime& runtime_;
  LoadContext& context_;
  const LoadOptions& options_;
  const size_t thread_index_;
  RandomGenerator random_{CreateRandomSeed()};
  RpcClient shared_rpc_client_;
  std::vector<LoadSession> sessions_;

  TimePoint measurement_start_time_;
  TimePoint end_time_;
  std::vector<LoadInterval> timeline_;
  LoadInterval late_operations_;
  uint64_t dropped_count_ = 0;
  std::deque<LoggedWrite> writes_;
  TaskGroup operations_;
};

}  // namespace rowan
