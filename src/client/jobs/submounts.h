// The mounts below an open directory. The servers know of none, so a command that acts on a whole tree would pass them.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rowan {

// The mount points below `descriptor` in the mount namespace of `thread_id`, relative to that directory. They depend on
// the path by which it was opened. `descriptor` belongs to the calling process. Fails if the thread's mount table does
// not cover the directory. It sends no request to a file system.
Result<std::vector<std::string>> ListSubmounts(pid_t thread_id, int descriptor);

// kBusy if one of `submounts` is at or below the entry `name`. An empty `name` stands for every entry.
Status CheckNoSubmount(const std::vector<std::string>& submounts, std::string_view name = {});

}  // namespace rowan
