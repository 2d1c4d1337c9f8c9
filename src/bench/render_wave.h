// The render wave, on any POSIX directories. journal/benchmarks.md explains its parameters.
//
// Each of `concurrent_task_count` threads runs one task after another on its host: one asset directory and one shot
// directory. A task is verified once its own reads were right and a compositor has read its frame on the next host.
#pragma once

#include <limits>
#include <map>
#include <string>
#include <vector>

#include "bench/cpu_meter.h"
#include "bench/failure_counter.h"
#include "bench/latency_histogram.h"

namespace rowan {

struct RenderOptions {
  std::vector<std::string> asset_directories;
  std::vector<std::string> shot_directories;
  uint32_t concurrent_task_count = 32;
  // No task starts after either limit.
  Duration duration = 20s;
  uint64_t max_task_count = std::numeric_limits<uint64_t>::max();
  uint64_t frame_bytes = 4 * kMiB;
  // Each call resolves the asset directory's symlinks, instead of each task.
  bool opens_through_current = false;
  std::string cluster_directory;  // See CpuMeter.
};

struct RenderReport {
  Duration elapsed_time{};
  // Verified tasks, by the asset version that they started on.
  std::map<uint32_t, uint64_t> task_counts;
  // Until the small files are loaded, for the first task of each thread.
  LatencyHistogram cold_starts;
  // Without the compositor.
  LatencyHistogram task_latencies;
  Failures failures;
  CpuUsage cpu_usage;

  uint64_t CountVerifiedTasks() const;
};

// Fails only if the wave cannot start.
Result<RenderReport> RunRenderWave(const RenderOptions& options);

}  // namespace rowan
