// Tells the releases that programs use from those of which the kernel merely caches names. A release mount gets no
// OPEN requests, and invalidating the names would drop the cached pages that the next release shares, so this searches
// /proc. No release is retired on its word (journal/monitoring.md).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class OpenReleaseFinder {
 public:
  OpenReleaseFinder(PosixRuntime& runtime, std::string mount_point)
      : runtime_(runtime), mount_point_(std::move(mount_point)) {}

  // Those of `releases` in which the last search found no open file, mapping, working directory or bind mount. In the
  // background, it checks one known user of each other release, and searches all processes if one has none.
  std::vector<ReleaseNumber> SelectIdleReleases(std::vector<ReleaseNumber> releases);
  // Postpones searches of all processes, which would compete with the tasks that start on a new release.
  void RecordRead() { last_read_time_ = runtime_.Now(); }
  // A fresh search for the releases whose entry must not be invalidated: a process has the directory releases/N itself
  // open or as its working directory, or has its root or a mount in that release. `releases_by_inode` has the
  // st_ino of each such directory, because its path below a bind mount need not end in releases/N.
  Task<std::set<ReleaseNumber>> ListAttachedReleases(std::map<uint64_t, ReleaseNumber> releases_by_inode);

 private:
  Task<> UpdateIdleReleases(std::vector<ReleaseNumber> releases);

  PosixRuntime& runtime_;
  const std::string mount_point_;
  std::set<ReleaseNumber> idle_releases_;
  std::map<ReleaseNumber, pid_t> users_;  // One process for each release that was open.
  TimePoint last_read_time_ = TimePoint::min();
  // Of the next search of all processes.
  TimePoint min_search_time_;
  std::optional<TimePoint> max_search_time_;
  TimePoint last_search_time_;
  TaskGroup tasks_;
};

}  // namespace rowan
