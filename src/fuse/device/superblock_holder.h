// Keeps a mount's connection alive beyond its last unmount, until the mount has read the RELEASE requests that it
// awaits. The kernel sends those in the background, and discards them with the superblock.
//
// A detached clone of the mount holds the superblock without making the mount point busy. That needs CAP_SYS_ADMIN,
// Linux 5.2, and a mount that is still attached. A block mount needs none, because its last unmount waits for DESTROY.
#pragma once

#include "base/codec.h"
#include "fuse/supervisor/mount_point.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class SuperblockHolder {
 public:
  SuperblockHolder(PosixRuntime& runtime, std::string mount_point)
      : runtime_(runtime), mount_point_(std::move(mount_point)) {}

  // Where possible, the superblock lasts as long as the result.
  Task<std::shared_ptr<void>> Hold(const KernelMount& mount);

 private:
  // Until `hold_` has no copy. It polls, so that a series of short writers shares one clone.
  Task<> KeepClone(dev_t device_number, Future<Empty> is_cloned);

  PosixRuntime& runtime_;
  const std::string mount_point_;
  const std::shared_ptr<void> hold_ = std::make_shared<Empty>();
  std::optional<Future<Empty>> is_cloned_;  // Set while KeepClone keeps or makes a clone.
  // A worker has a copy until its walk to the mount point returns, which may be long after the timeout.
  const std::shared_ptr<void> walk_ = std::make_shared<Empty>();
  TaskGroup clones_;
};

}  // namespace rowan
