// Finds the names that the kernel must not forget. When the lookup of a name that it has cached fails, the kernel takes
// the name for removed: it detaches the mounts at and below it in every namespace, and getcwd fails in that directory.
// Only ENOMEM is exempt on all kernels.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// Parses the text of /proc/PID/mountinfo: whether `name` is on the path from the root of any Rowan mount to a mount
// point within it.
bool LeadsToMountPoint(std::string_view mount_table, std::string_view name);

// Whether `name` leads to a mount point of any process. If `inode` is set, also whether it is a working directory.
// It reads /proc for every process, so it is only for lookups that have failed.
Task<bool> IsEntryBusy(PosixRuntime& runtime, std::string name, InodeId inode);

}  // namespace rowan
