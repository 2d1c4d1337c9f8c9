// The primitives on which runtime/cross_loop.h builds several event loops in one process.
#pragma once

#include <absl/functional/any_invocable.h>

namespace rowan {

class Runtime;

// The only part of an event loop that other threads may use. It may outlive the loop.
class Mailbox {
 public:
  virtual ~Mailbox() = default;
  // Runs `callback` in a later turn of the loop, in the order of the calls. If the loop ends first, `callback` is only
  // destroyed, on any thread.
  virtual void Post(absl::AnyInvocable<void()> callback) = 0;
};

// An additional event loop, as seen by the loop that has started it.
class ChildLoop {
 public:
  virtual ~ChildLoop() = default;
  // Other loops may use only its mailbox().
  virtual Runtime& runtime() = 0;
  // Runs `clean_up` on the child loop, and blocks until that loop has ended. Call it once, before the destructor.
  virtual void Stop(absl::AnyInvocable<void()> clean_up) = 0;
};

}  // namespace rowan
