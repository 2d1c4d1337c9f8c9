// Marks every descendant of a pinned job, so that a mount recognizes one whose supervisors were both killed.
//
// The mark is in the hard RLIMIT_LOCKS, which Linux does not enforce, which survives fork, exec, setsid and a cleared
// environment, and which only a privileged process can raise. It has three slots, one for each mount on which the
// process's ancestors pinned a release. An empty slot has all bits set, so filling it lowers the limit. RLIMIT_RSS,
// also unenforced, has three more, which are used if the first limit is full or has another value. RLIMIT_RTTIME,
// which no process can reach with such a value, has a copy of the first three, for a job that sets its RLIMIT_LOCKS.
//
// `sudo` may reset every limit. So a part of the first tag is also in the timer slack, which is inherited likewise.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace rowan {

// The same for every mount on `mount_point`. It is positive and fits an int.
uint32_t ComputeJobTag(std::string_view mount_point);
// Marks the calling process. It fails if no slot is empty.
Status AddJobTag(uint32_t tag);
// From here on, a change of the limit that has `tag` succeeds without any effect, in the calling process and all its
// descendants. Only AddJobTag still works. Without CAP_SYS_ADMIN, set-user-ID programs then gain no rights.
Status ProtectJobTag(uint32_t tag);
// False if the calling process has no tag in its limits.
bool MayHaveJobTag();
// The timer slack takes a read of /proc, and CAP_SYS_NICE.
bool HasJobTag(pid_t thread_id, uint32_t tag, bool checks_timer_slack);

}  // namespace rowan
