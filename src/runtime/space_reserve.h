// A file that is deleted when the disk fills, so that the node can still start, and record deletions.
#pragma once

#include "runtime/cross_loop.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rowan {

// The free bytes below which a SpaceReserve that keeps headroom reports low space.
uint64_t ComputeHeadroomBytes(const DiskSpace& space);

class SpaceReserve {
 public:
  static constexpr Duration kShortPollInterval = 100ms;

  // The file is `directory`/reserve. With `keeps_headroom`, space is low while a key-value store still has room for
  // the compactions that deletions need.
  SpaceReserve(Runtime& runtime, const std::string& directory, uint64_t reserve_bytes, bool keeps_headroom = false)
      : runtime_(runtime),
        path_(directory + "/reserve"),
        release_count_(runtime.metrics().GetValue(directory + "_full_disk_errors_total")),
        reserve_bytes_(reserve_bytes),
        keeps_headroom_(keeps_headroom) {}

  // Never completes. Watches the free space, and creates the file whenever there is space for it.
  Task<> Maintain();
  // Call it after kNoSpace.
  Task<> Release();
  // Call it after kNoSpace during startup. Also deletes the startup reserve, a smaller file that exists with
  // `keeps_headroom` and that Release keeps, because a running node consumes whatever Release frees.
  Task<> ReleaseForStartup();
  // Call it after ReleaseForStartup and the startup, before the node can consume that space.
  Task<Status> RestoreStartupReserve();
  // True while so little space is free that only commands that free space should be proposed.
  bool is_space_low() const { return is_space_low_; }
  // True while writes could use up the headroom within seconds. Poll at kShortPollInterval then.
  bool is_near_threshold() const { return is_near_threshold_; }
  Remote<SpaceReserve> remote() const { return receiver_.remote(); }

 private:
  Task<Status> Refresh();
  Task<Status> Allocate();
  Task<Status> FillFile(std::string path, uint64_t size_bytes);
  Task<Status> FillFileInSteps(std::string path, uint64_t size_bytes);

  Runtime& runtime_;
  const std::string path_;
  uint64_t& release_count_;
  const uint64_t reserve_bytes_;
  const bool keeps_headroom_;
  bool is_near_threshold_ = false;
  bool is_allocated_ = false;
  bool is_space_low_ = false;
  CallReceiver<SpaceReserve> receiver_{runtime_, *this};
};

}  // namespace rowan
