// The live data of one render wave: frames, logs and the live cache file, in a new directory that several mounts share.
// `host_index` selects the mount. Thread-safe, but only one thread may call ReplaceLiveCache.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/version_floor.h"

namespace rowan {

class ShotDirectory {
 public:
  ShotDirectory(const std::vector<std::string>& mount_paths, uint64_t wave_id, uint64_t frame_bytes);

  // Also writes the first live cache file, and checks that every mount shows the directory.
  Status Create();
  Status Remove() const;

  Status ReplaceLiveCache(size_t host_index);
  // The file must be whole, and at least as new as any that was renamed or read before this call.
  Status CheckLiveCache(size_t host_index);

  Status WriteFrame(size_t host_index, uint64_t frame_number) const;
  Status CheckAndDeleteFrame(size_t host_index, uint64_t frame_number) const;

  // The tasks of one host share a log.
  Status AppendToLog(size_t host_index, uint64_t frame_number);
  // Through another mount: each acknowledged line appears once, a failed one at most once, and nothing else.
  Status CheckLog(size_t host_index);

  const std::string& GetPath(size_t host_index) const { return paths_[host_index % paths_.size()]; }
  size_t mount_count() const { return paths_.size(); }

 private:
  std::string GetFramePath(size_t host_index, uint64_t frame_number) const;
  std::string GetLogPath(size_t reader_index, size_t writer_index) const;

  std::vector<std::string> paths_;
  uint64_t wave_id_;
  uint64_t frame_bytes_;
  uint64_t last_cache_version_ = 0;
  VersionFloor cache_floor_;
  std::mutex log_mutex_;
  // For each mount: whether each line was acknowledged.
  std::vector<std::map<std::string, bool, std::less<>>> log_lines_;
};

}  // namespace rowan
