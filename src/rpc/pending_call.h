// The state of one call of an RpcClient, in memory that the caller provides. Destroying it cancels the call.
#pragma once

#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"

namespace rowan {

class ClientChannel;
class Link;
enum class Lane : uint8_t;

class PendingCall {
 public:
  PendingCall() = default;
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  virtual ~PendingCall();

 private:
  friend class ClientChannel;

  // Runs once, inside the client. It may destroy this call, but must not start or cancel another one.
  virtual void Complete(Result<Buffer> result) = 0;

  // Null unless the call is in progress.
  ClientChannel* channel_ = nullptr;
  uint64_t id_ = 0;
  // The link that has sent the request. While it is null, the request is at `queue_index_` in the queue of `lane_`.
  const Link* link_ = nullptr;
  Lane lane_{};
  uint32_t queue_index_ = 0;
  TimePoint start_time_;
  TimePoint deadline_;
  Duration silence_timeout_{};
};

}  // namespace rowan
