// Marks every descendant of a pinned job, so that a mount recognizes one whose supervisors were both killed.
//
// The mark is in the soft RLIMIT_LOCKS, which Linux does not enforce, and which survives fork, exec, setsid and a
// cleared environment. It holds the tags of the last three mounts on which the process's ancestors pinned a release.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>

namespace rowan {

// The same for every mount on `mount_point`. It is positive and fits an int.
uint32_t ComputeJobTag(std::string_view mount_point);
// Marks the calling process, unless its hard limit is not unlimited.
void AddJobTag(uint32_t tag);
bool HasJobTag(pid_t thread_id, uint32_t tag);

}  // namespace rowan
