// The peak load: fresh 4 KiB reads and durable 4 KiB writes on block volumes, sent straight to the gateways, with every
// answer checked. Any number of processes may run it on the same volumes. journal/benchmarks.md explains the method.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/cpu_meter.h"
#include "bench/failure_counter.h"
#include "bench/latency_histogram.h"
#include "bench/write_log.h"
#include "rpc/schema/gateway.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct LoadOptions {
  TlsFiles tls;
  std::vector<Endpoint> gateways;
  // Existing block volumes of `volume_bytes` each. The load overwrites them.
  std::vector<std::string> volume_names;
  uint64_t volume_bytes = 2 * kGiB;

  uint32_t thread_count = 4;
  uint32_t session_count = 64;
  // Otherwise the sessions of a thread share one connection per gateway.
  bool has_connection_per_session = false;
  // Otherwise each volume's sessions are spread evenly over all gateways, and stay there.
  bool balances_sessions = false;

  // Operations per second, with Poisson arrivals. If 0, `depth` operations are kept in flight instead.
  uint64_t arrival_rate = 0;
  uint32_t depth = 1024;
  double reads_per_write = 10;
  double zipf_exponent = 0.99;

  std::optional<WallTime> start_time;
  Duration warmup_duration = 2s;
  Duration duration = 20s;
  std::string cluster_directory;  // See CpuMeter.
  // Unless empty, every write is saved in this file, for CheckDurability.
  std::string write_log_path;
};

// Latencies run from the scheduled arrival, so they include any delay in sending.
struct LoadInterval {
  void Merge(const LoadInterval& other);

  LatencyHistogram reads;
  LatencyHistogram writes;
  uint64_t failure_count = 0;
};

struct PeakLoadReport {
  LoadOptions options;
  size_t gateway_count = 0;
  // The operations that finished in each second after the warm-up.
  std::vector<LoadInterval> timeline;
  // Those that were still in flight at the end. They count toward the latencies, but not the rates.
  LoadInterval late_operations;
  // Arrivals that were never sent, because too many operations were in flight until the end.
  uint64_t dropped_count = 0;
  Failures failures;
  CpuUsage cpu_usage;
  std::vector<LoggedWrite> writes;  // Only with a `write_log_path`.
};

Status ValidateLoadOptions(const LoadOptions& options);
// Prefills the volumes unless an earlier run has. Fails only if the load cannot start.
Result<PeakLoadReport> RunPeakLoad(const LoadOptions& options);

}  // namespace rowan
