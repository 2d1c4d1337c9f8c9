#include "runtime/posix/posix_mailbox.h"

#include <sys/eventfd.h>

namespace rowan {

PosixMailbox::PosixMailbox() : wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

void PosixMailbox::Post(absl::AnyInvocable<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return;
    callbacks_.push_back(std::move(callback));
    has_callbacks_ = true;
  }
  if (is_sleeping_.exchange(false)) eventfd_write(wake_event_.get(), 1);
}

PosixMailbox::Callbacks PosixMailbox::TakeCallbacks() {
  const std::lock_guard lock(mutex_);
  has_callbacks_ = false;
  return std::exchange(callbacks_, {});
}

void PosixMailbox::Close() {
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
  }
  // Outside the lock, because the destructor of a callback may post.
  TakeCallbacks();
}

}  // namespace rowan
