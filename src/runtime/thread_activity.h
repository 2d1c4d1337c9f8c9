// What the kernel has recorded about the execution of another thread.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/units.h"

namespace rowan {

// The sums of the timer interrupts that have found a thread in each mode. Each needs its CPU to execute.
struct SampledTimes {
  Duration user_time{};
  Duration system_time{};
};

struct ThreadActivity {
  bool is_runnable = false;  // Otherwise it sleeps or has exited, and the other fields are unset.
  // It also grows while a hypervisor has descheduled the thread's CPU.
  Duration cpu_time{};
  // Known for a process of one thread, and for every thread with CAP_NET_ADMIN in the host's network namespace.
  std::optional<SampledTimes> sampled_times;
};

// Empty if that is unknown. It takes no lock that a thread can hold while it waits for a FUSE reply.
std::optional<ThreadActivity> ReadThreadActivity(pid_t thread_id);

}  // namespace rowan
