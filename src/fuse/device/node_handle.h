// Opens an inode of this process's own mount by its node id, without a path and so without any lock of a directory.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <string>
#include <tuple>

#include "runtime/process_status.h"

namespace rowan {

// Returns a descriptor with the open `flags`, or -1. It needs CAP_DAC_READ_SEARCH, waits for the mount's replies and
// changes the thread's working directory: use RunWithPrivateDescriptors.
inline long OpenByHandle(const std::string& mount_point, dev_t device_number, uint64_t node, uint32_t generation,
                         int flags) {
  // The layout of the kernel's fuse_encode_fh.
  struct NodeHandle {
    uint32_t byte_count = sizeof(words);
    int32_t type = 0x81;
    std::array<uint32_t, 3> words{};  // The node's upper and lower half, and its generation.
  };
  if (FindDeviceNumber(mount_point) != device_number || unshare(CLONE_FS) != 0 || chdir(mount_point.c_str()) != 0) {
    return -1;
  }
  NodeHandle handle{.words = {static_cast<uint32_t>(node >> 32), static_cast<uint32_t>(node), generation}};
  const long descriptor = syscall(SYS_open_by_handle_at, AT_FDCWD, &handle, flags);
  std::ignore = chdir("/");  // The thread's exit would release the mount only after the join.
  return descriptor;
}

}  // namespace rowan
