// The queue of callbacks that other threads post to an event loop. A post makes a system call only if the loop sleeps.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "runtime/file_descriptor.h"
#include "runtime/loop.h"

namespace rowan {

// All methods but Post are for the loop's own thread.
class PosixMailbox final : public Mailbox {
 public:
  using Callbacks = std::vector<absl::AnyInvocable<void()>>;

  PosixMailbox();

  void Post(absl::AnyInvocable<void()> callback) override;

  // An eventfd that is written when a callback is posted to a sleeping loop.
  int wake_descriptor() const { return wake_event_.get(); }
  // After SetSleeping(true), the loop must check has_callbacks() before it sleeps. Each side sets its own flag before
  // it reads the other's, so a callback is never left with a sleeping loop.
  void SetSleeping(bool is_sleeping) { is_sleeping_ = is_sleeping; }
  bool has_callbacks() const { return has_callbacks_; }
  Callbacks TakeCallbacks();
  // Discards the queued callbacks, and all later ones.
  void Close();

 private:
  const FileDescriptor wake_event_;
  std::atomic<bool> has_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;

  std::mutex mutex_;  // Guards the members below.
  Callbacks callbacks_;
  bool is_closed_ = false;
};

}  // namespace rowan
