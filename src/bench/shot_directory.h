// The live data of one render wave: frames, logs and the live cache file, in a new directory that several mounts share.
// A host writes through its own mount, and its frames and log are checked through its compositor's mount. Thread-safe,
// but only one thread may call ReplaceLiveCache.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/render_options.h"
#include "bench/version_floor.h"

namespace rowan {

class ShotDirectory {
 public:
  explicit ShotDirectory(RenderOptions options);

  // Checks that every mount shows the directory. Part 0 of the wave also writes the first live cache file.
  Status Create();
  // Leaves the directory of a wave with several parts, because another part may still use it.
  Status Remove() const;

  Status ReplaceLiveCache();
  // The file must be whole, and at least as new as any that this process renamed or read before this call.
  Status CheckLiveCache(size_t worker_index);

  // Worker N runs on host N modulo the number of hosts.
  Status WriteFrame(size_t worker_index, uint64_t frame_number) const;
  Status ConsumeFrame(size_t worker_index, uint64_t frame_number) const;

  // The workers of one host share a log.
  Status AppendToLog(size_t worker_index, uint64_t frame_number, uint32_t line_index);
  // Each acknowledged line appears once, a failed one at most once, and nothing else.
  Status CheckLog(size_t host_index);

  // The wave's directory on the worker's own mount.
  std::string GetHostPath(size_t worker_index) const;
  size_t host_count() const { return options_.shot_directories.size(); }

 private:
  Status CreateHostFiles(size_t host_index) const;
  std::string GetCompositorPath(size_t worker_index) const;
  // These three start with a slash, and are relative to the wave's directory.
  std::string GetFrameDirectory(size_t worker_index) const;
  std::string GetFrameName(size_t worker_index, uint64_t frame_number) const;
  std::string GetLogName(size_t worker_index) const;
  uint64_t GetFrameId(uint64_t frame_number) const;

  const RenderOptions options_;
  const uint64_t wave_id_;
  uint64_t last_cache_version_ = 0;
  VersionFloor cache_floor_;
  std::mutex log_mutex_;
  // For each host: whether each line was acknowledged.
  std::vector<std::map<std::string, bool, std::less<>>> log_lines_;
};

}  // namespace rowan
