// Issues overlapping, unaligned reads and writes of up to 1 MiB through mounts and NBD sockets, and records each call
// for CheckHistory. Times are CLOCK_MONOTONIC, so other processes of the machine can record histories to check with it.
//
// All mounts must be of one volume, and so must all sockets. The run ends by reading everything through every target.
#pragma once

#include <string>
#include <vector>

#include "bench/history.h"
#include "bench/latency_histogram.h"

namespace rowan {

struct RecorderOptions {
  std::string history_path;
  std::vector<std::string> mount_paths;
  std::vector<std::string> socket_paths;
  uint32_t threads_per_target = 2;
  // Of the file on the mounts, and of the overwritten start of the NBD export.
  uint64_t region_bytes = 4 * kMiB;
  // SIGINT or SIGTERM ends the run earlier.
  Duration duration = 10s;
  // The mean pause of a thread between two calls.
  Duration call_interval{};
  // Keeps the data and appends to the history of an earlier run, for example after a restart of the cluster.
  bool resumes = false;
  // Records a write error as "failed", which must never become visible, instead of "unknown".
  bool has_definite_errors = false;
};

struct TargetReport {
  std::string path;
  uint64_t read_count = 0;  // Successful, as is write_count.
  uint64_t write_count = 0;
  uint64_t error_count = 0;
  std::string first_error;
  LatencyHistogram latencies;  // Of all calls.
};

struct RecorderReport {
  std::vector<TargetReport> targets;
};

// Errors of single calls are part of the history, and do not fail the run. Blocks SIGINT and SIGTERM.
Result<RecorderReport> RecordHistory(const RecorderOptions& options);
Result<History> LoadHistory(const std::string& path);

}  // namespace rowan
