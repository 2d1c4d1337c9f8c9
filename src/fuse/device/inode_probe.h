// Lets a mount call `stat` on one of its own inodes, without a path and so without any lock of a directory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace rowan {

struct InodePermissions {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t link_count = 0;  // At 0, the kernel refuses `link`.
};

// Makes the kernel send a GETATTR of `node`, and returns the kernel's copy of the permissions afterwards. Empty if the
// inode cannot be reached: without CAP_DAC_READ_SEARCH, that needs a process of this user that has it open.
// It waits for the mount's replies and changes the thread's working directory: use RunWithPrivateDescriptors.
std::optional<InodePermissions> ProbeInode(const std::string& mount_point, dev_t device_number, uint64_t node);

}  // namespace rowan
