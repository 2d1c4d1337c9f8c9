// Finds the waiting F_SETLKW calls whose descriptor another thread has closed.
//
// The kernel fails such a call with EBADF after the grant, and sends no unlock. Its FLUSH equals that for a duplicate
// of the descriptor, after which the call must still get its lock, so only /proc tells them apart.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <memory>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class LockWaiters {
 public:
  struct Waiter {
    pid_t thread_id = 0;
    uint64_t lock_owner = 0;
    bool is_descriptor_closed = false;
  };

  // Keep the result until the reply to the request of `waiter`.
  auto AddWaiter(uint64_t handle, std::shared_ptr<Waiter> waiter) {
    return absl::MakeCleanup(
        [this, position = waiters_.emplace(handle, std::move(waiter))] { waiters_.erase(position); });
  }
  // Call it before the reply to a FLUSH, after which the closing thread may reuse the descriptor's number.
  Task<> RecordClose(CallerInspector& inspector, uint64_t handle, uint64_t lock_owner);

 private:
  std::multimap<uint64_t, std::shared_ptr<Waiter>> waiters_;  // By handle.
};

}  // namespace rowan
