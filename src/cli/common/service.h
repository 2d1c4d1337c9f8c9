// Running a long-lived process, in the foreground or detached.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <thread>

#include "base/status.h"
#include "base/units.h"

namespace rowan {

// Calls `on_ready` with the id of the serving process once that serves, and returns when it stops.
using Service = std::function<Status(const std::function<void(pid_t)>& on_ready)>;

// Runs `service` in a child process that has its own session, no inherited descriptors, "/" as its working directory
// and `log_path` as its output. Returns the serving process once it is ready, or the error that ended it before then.
// The calling process must have a single thread.
Result<pid_t> StartDetachedService(const Service& service, const std::string& log_path);

// A predecessor that was just killed or unmounted keeps its locks until it has exited.
template <typename Function>
auto RetryWhileBusy(Function attempt) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  for (;;) {
    auto result = attempt();
    if (result.code() != ErrorCode::kBusy || std::chrono::steady_clock::now() >= deadline) return result;
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace rowan
