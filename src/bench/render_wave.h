// The render wave, on any POSIX directories.
//
// Each of `concurrent_task_count` threads runs one task after another on its host: one asset directory and one shot
// directory. A task is verified once its own reads were right and a compositor has read its frame on another mount.
#pragma once

#include <map>

#include "bench/call_profile.h"
#include "bench/cpu_meter.h"
#include "bench/failure_counter.h"
#include "bench/latency_histogram.h"
#include "bench/render_options.h"

namespace rowan {

struct RenderReport {
  Duration elapsed_time{};
  // Verified tasks, by the asset version that they started on.
  std::map<uint32_t, uint64_t> task_counts;
  // Until the small files and texture headers are read, for the first task of each thread.
  LatencyHistogram cold_starts;
  // Whole tasks without the compositor: all of them, the first of each thread, and the later ones.
  LatencyHistogram task_latencies;
  LatencyHistogram cold_task_latencies;
  LatencyHistogram warm_task_latencies;
  // Times since the start of the wave: of the end of each phase of each thread's first task, and of each verification.
  std::map<std::string_view, LatencyHistogram> cold_phase_ends;
  LatencyHistogram verification_times;
  // The sum over the hosts.
  uint64_t distinct_asset_bytes = 0;
  CallProfile profile;
  Failures failures;
  CpuUsage cpu_usage;

  uint64_t CountVerifiedTasks() const;
};

// Fails only if the wave cannot start.
Result<RenderReport> RunRenderWave(const RenderOptions& options);

}  // namespace rowan
