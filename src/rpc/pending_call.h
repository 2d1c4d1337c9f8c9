// The state of one call of an RpcClient, in the frame of the coroutine that awaits it. Destroying it cancels the call.
#pragma once

#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rowan {

class ClientChannel;
class Link;
enum class Lane : uint8_t;

class PendingCall : public std::suspend_always {
 public:
  PendingCall() = default;
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> handle) {
    waiter_.SetCoroutine(handle);
  }

  Result<Buffer> result;

 private:
  friend class ClientChannel;

  Waiter waiter_;
  // Null unless the call is in progress.
  ClientChannel* channel_ = nullptr;
  uint64_t id_ = 0;
  // The link that has sent the request. While it is null, the request is at `queue_index_` in the queue of `lane_`.
  Link* link_ = nullptr;
  Lane lane_{};
  uint32_t queue_index_ = 0;
  // Whether the server is to be told if the call ends without a response.
  bool needs_cancellation_ = false;
  TimePoint start_time_;
  TimePoint deadline_;
  Duration silence_timeout_{};
};

}  // namespace rowan
