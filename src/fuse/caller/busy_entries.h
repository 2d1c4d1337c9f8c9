// Finds the names that the kernel must not forget. When the lookup of a name that it has cached fails, the kernel takes
// the name for removed: it detaches the mounts at and below it in every namespace, and getcwd fails in that directory.
// Only ENOMEM is exempt on all kernels.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "runtime/batcher.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// Parses the text of /proc/PID/mountinfo: whether `name` is on the path from the root of any Rowan mount to a mount
// point within it.
bool LeadsToMountPoint(std::string_view mount_table, std::string_view name);

class BusyEntries {
 public:
  struct Entry {
    std::string name;
    InodeId directory_inode;  // Set if the name may be that of a working directory.
  };

  explicit BusyEntries(PosixRuntime& runtime);

  // Whether the failure of the thread's lookup would make the kernel forget a name that leads to a mount point of any
  // process, or is a working directory. Only a name that the kernel has cached costs a scan of /proc, and concurrent
  // calls share one.
  Task<bool> IsBusy(pid_t thread_id, Entry entry);

 private:
  PosixRuntime& runtime_;
  Batcher<Entry, Result<bool>> scans_;
};

}  // namespace rowan
