// The shape of a render wave, and this process's part of it. journal/benchmarks.md explains the defaults.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace rowan {

// Which tasks write their frames into one directory.
enum class OutputSharing : uint8_t { kWave, kHost, kTask };

struct RenderOptions {
  // One of each per host.
  std::vector<std::string> asset_directories;
  std::vector<std::string> shot_directories;
  // If empty, a host's compositor uses the shot directory of the next host.
  std::vector<std::string> compositor_directories;
  uint32_t concurrent_task_count = 32;
  // No task starts after either limit.
  Duration duration = 20s;
  uint64_t max_task_count = std::numeric_limits<uint64_t>::max();

  // The hosts take turns among this many shots. A shot has its own part of the assets, and shares a tenth of its reads.
  uint32_t shot_count = 1;

  // Per task.
  uint32_t small_file_count = 50;
  uint32_t texture_count = 16;
  uint32_t log_line_count = 1;
  uint64_t frame_bytes = 4 * kMiB;
  // Frames use these sizes in turn for their write calls.
  std::vector<uint64_t> write_sizes = {256 * kKiB};
  OutputSharing output_sharing = OutputSharing::kWave;
  // Each call resolves the asset directory's symlinks, instead of each task.
  bool opens_through_current = false;
  // Unless empty, each task runs under this command, as PinnedJob describes, and its calls go through `current`.
  std::vector<std::string> exec_command;
  bool keeps_frames = false;

  // Processes with one `wave_id` and distinct `part_index` values form one wave. Part 0 replaces the live cache file.
  std::optional<uint64_t> wave_id;
  uint32_t part_index = 0;
  std::optional<WallTime> start_time;
  std::string cluster_directory;  // See CpuMeter.
};

}  // namespace rowan
