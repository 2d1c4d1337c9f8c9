// What a thread needs to run on the core of a caller while that caller sleeps. The scheduler treats a core with only
// SCHED_IDLE threads as idle, so the caller stays there, and its wake-up needs no interrupt between cores.
#pragma once

#include <sched.h>

#include <optional>
#include <thread>

namespace rowan {

// Only root can leave SCHED_IDLE. With few cores, the scheduler would move the mount's other threads to the caller's.
bool IsColocationPossible();
bool SetSchedulingPolicy(std::thread& thread, int policy);
// Tries that on `thread`, which keeps SCHED_IDLE if the process lacks CAP_SYS_NICE.
bool CanLeaveIdlePolicy(std::thread& thread);
// The core on which `thread_id` has last run, if it is in `allowed_cores`. It takes no lock, not even the allocator's.
std::optional<int> FindLastCore(pid_t thread_id, const cpu_set_t& allowed_cores);
bool PinThread(pthread_t thread, int core);

}  // namespace rowan
