// Workloads act through clients and check every answer. A violation is a GoogleTest failure.
#pragma once

#include <memory>

#include "bench/history.h"
#include "simulation/random_source.h"
#include "simulation/simulated_client.h"

namespace rowan {

// What the workloads of one cluster share.
class WorkloadContext {
 public:
  WorkloadContext(SimulatedCluster& cluster, RandomSource random) : cluster_(cluster), random_(random) {}

  SimulatedCluster& cluster() { return cluster_; }
  RandomSource& random() { return random_; }

  // The virtual time in nanoseconds since the start of the workloads, but strictly increasing.
  uint64_t TakeTimestamp() {
    return last_timestamp_ = std::max<uint64_t>(last_timestamp_ + 1, (cluster_.runtime().Now() - start_time_).count());
  }
  // Counts an event among the metrics of `client`, as workload_NAME_total.
  void CountEvent(SimulatedClient& client, const std::string& name) {
    ++client.runtime().metrics().GetValue("workload_" + name + "_total");
  }
  void ReportViolation(SimulatedClient& client, const std::string& message);
  // Returns status.ok(). An error is a violation unless a fault may cause it.
  bool CheckStatus(SimulatedClient& client, std::string_view operation, const Status& status);
  // For kStale from something that `session` held: a violation unless that session has expired (I14).
  Task<> CheckSessionHasExpired(SimulatedClient& client, SessionId session, std::string operation);

  // While set, every error is a violation.
  bool expects_success = false;
  bool allows_full_disks = false;
  // By host: until then its disk is slow, so that saving its floor may exceed its io_timeout.
  std::map<std::string, TimePoint> slow_disk_end_times;
  // Set when the workloads should end their long operations.
  bool is_stopping = false;
  // Notified when a change is acknowledged, so that other clients read at the moment at which a cache would be stale.
  WaitQueue change_acknowledged;

 private:
  SimulatedCluster& cluster_;
  RandomSource random_;
  TimePoint start_time_ = cluster_.runtime().Now();
  uint64_t last_timestamp_ = 0;
};

// Any operation may be cancelled by the crash of its client.
class Workload {
 public:
  virtual ~Workload() = default;

  virtual Task<> SetUp(SimulatedClient& client) = 0;
  virtual Task<> RunWrite(SimulatedClient& client) = 0;
  virtual Task<> RunRead(SimulatedClient& client) = 0;
  // After the faults and the other clients have stopped: checks that everything acknowledged is there.
  virtual Task<> Verify(SimulatedClient& client) = 0;
};

// Overlapping, unaligned reads and writes of up to 1 MiB, with snapshots and pins, checked for linearizability.
std::unique_ptr<Workload> MakeRangeWorkload(WorkloadContext& context);
// Appends, of which each must apply exactly once.
std::unique_ptr<Workload> MakeAppendWorkload(WorkloadContext& context);
// Appends that are buffered under write leases, which every host must see unless a lease was broken (I18).
std::unique_ptr<Workload> MakeBufferedAppendWorkload(WorkloadContext& context);
// Buffered writes, each followed by another change. A snapshot or pin that has the change must have the write (I18).
std::unique_ptr<Workload> MakeCutOrderWorkload(WorkloadContext& context);
// Counters with one writer each, kept in data, attributes, sizes and names, checked for freshness and order.
std::unique_ptr<Workload> MakeCounterWorkload(WorkloadContext& context, std::vector<std::string> writer_names);
// Invalid calls and writes beyond `quota_bytes`, which must change nothing. It needs a volume of its own with that
// quota.
std::unique_ptr<Workload> MakeRefusalWorkload(WorkloadContext& context, uint64_t quota_bytes);
// Slow readers of a file that is replaced by rename.
std::unique_ptr<Workload> MakeReplacedFileWorkload(WorkloadContext& context);
// Concurrent transactions that replace all files of one directory, checked for atomicity and lost updates (I21).
std::unique_ptr<Workload> MakeTransactionWorkload(WorkloadContext& context);
// Writes, removals and renames below nested directory quotas. It needs feature version 5, and a volume of its own.
std::unique_ptr<Workload> MakeDirectoryWorkload(WorkloadContext& context);

inline CallOutcome GetCallOutcome(const Status& status) {
  if (status.ok()) return CallOutcome::kOk;
  return status.code == ErrorCode::kOutcomeUnknown ? CallOutcome::kUnknown : CallOutcome::kFailed;
}

}  // namespace rowan
