// Lets a mount read and refresh the kernel's copy of one of its own inodes, without a path and so without any lock of a
// directory. No notification sets a mode or an owner, or lowers a size: only the reply to a request does.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/timespec.h"

namespace rowan {

struct InodeStatus {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t link_count = 0;  // At 0, the kernel refuses `link`.
  uint64_t size = 0;
  WallTime access_time{};
  WallTime modification_time{};
  WallTime change_time{};
};

// A *link* is an entry of /proc/PID/fd that leads to the inode.
struct InodeProbe {
  // `process` is a glob pattern of the ids to search. Empty if /proc shows no link.
  std::string FindLink(const std::string& process) const;
  // Sends no request. Empty once the link's descriptor has been closed.
  std::optional<InodeStatus> ReadStatus(const std::string& link) const;
  // Makes the kernel send a GETATTR, and returns its copy afterwards. Empty if the inode cannot be reached: with an
  // empty `link`, that needs CAP_DAC_READ_SEARCH, or a process of this user that has it open.
  // It waits for the mount's replies and changes the thread's working directory: use RunWithPrivateDescriptors.
  std::optional<InodeStatus> Refresh(std::string link) const;

  // Starts the write-back of all dirty pages of the mount, with the same requirements as Refresh. The close of a
  // directory, unlike that of the inode, needs no inode's lock.
  void SyncMount() const;

  std::string mount_point;
  dev_t device_number = 0;
  uint64_t node = 0;
  uint32_t generation = 0;
};

}  // namespace rowan
