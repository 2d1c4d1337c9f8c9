#include "fuse/live/lock_waiters.h"

#include <vector>

namespace rowan {

Task<> LockWaiters::RecordClose(CallerInspector& inspector, uint64_t handle, uint64_t lock_owner) {
  // A request may end during an inspection, and erase its entry.
  std::vector<std::shared_ptr<Waiter>> waiters;
  for (auto [entry, end] = waiters_.equal_range(handle); entry != end; ++entry) {
    if (entry->second->lock_owner == lock_owner && entry->second->thread_id != 0) waiters.push_back(entry->second);
  }
  for (const std::shared_ptr<Waiter>& waiter : waiters) {
    if (co_await inspector.IsLockDescriptorClosed(waiter->thread_id)) waiter->is_descriptor_closed = true;
  }
}

}  // namespace rowan
