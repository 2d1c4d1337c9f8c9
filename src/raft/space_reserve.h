// A file of zeros that is deleted when the disk fills, so that the log and the checkpoints of deletions still fit.
#pragma once

#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rowan {

class SpaceReserve {
 public:
  SpaceReserve(Runtime& runtime, uint64_t reserve_bytes) : runtime_(runtime), reserve_bytes_(reserve_bytes) {}

  // Never completes. Watches the free space, and creates the file whenever there is room for it.
  Task<> Maintain();
  // Call it after kNoSpace.
  Task<> Release();
  // True while so little space is free that only commands that free space should be proposed.
  bool is_space_low() const { return is_space_low_; }

 private:
  Task<Status> Refresh();
  Task<Status> Allocate();

  Runtime& runtime_;
  const uint64_t reserve_bytes_;
  bool is_allocated_ = false;
  bool is_space_low_ = false;
};

}  // namespace rowan
