// An RpcClient's state for one address: the calls in progress, the queue of unsent requests, and the connection.
//
// A request stays in the queue until the connection is ready to write it, so a call that ends earlier is known not to
// have been sent. One timer serves the deadlines of all calls.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "rpc/frame_stream.h"
#include "rpc/pending_call.h"
#include "rpc/rpc_options.h"

namespace rowan {

class ClientChannel {
 public:
  ClientChannel(Runtime& runtime, const RpcClientOptions& options, Address address);
  ~ClientChannel();

  // After an error, the call has not started.
  Status StartCall(uint16_t method_id, BufferList request, Duration timeout, Duration silence_timeout,
                   PendingCall& call);
  void RemoveCall(PendingCall& call);
  void Send(uint16_t method_id, BufferList message);
  TimePoint last_receive_time() const { return last_receive_time_; }

 private:
  struct QueuedFrame {
    FrameHeader header;
    BufferList body;
    // Null for a one-way message, and for a request whose call has ended.
    PendingCall* call = nullptr;
  };

  Status CheckAdmission(size_t size, TimePoint now) const;
  void Enqueue(QueuedFrame frame);
  // In the order of their starts, which does not depend on the hash table.
  std::vector<PendingCall*> ListCalls(absl::FunctionRef<bool(const PendingCall&)> predicate) const;
  void CompleteCall(PendingCall& call, Result<Buffer> result);
  void FailSentCalls(const Status& cause);
  void FailQueuedCalls(const Status& error);
  void ArmDeadlineTimer(TimePoint deadline);
  void ExpireCalls();
  void ExpireCall(PendingCall& call, std::string_view awaited, Duration timeout);

  Task<> MaintainConnection();
  Task<Result<std::unique_ptr<Connection>>> Connect();
  Task<Status> UseConnection(std::unique_ptr<Connection> connection);
  Task<Status> WriteFrames(FrameStream& stream);
  Task<Status> ReadFrames(FrameStream& stream);
  Task<Status> MonitorLiveness();
  // Fails calls as they reach their silence timeouts. Returns false if nothing arrives until `max_silence`.
  Task<bool> WaitForReceive(Duration initial_silence, Duration max_silence);
  bool IsPingUrgent() const;
  void RequestPing();

  Runtime& runtime_;
  const RpcClientOptions& options_;
  Address address_;

  uint64_t last_call_id_ = 0;
  absl::flat_hash_map<uint64_t, PendingCall*> calls_by_id_;
  std::optional<Timer> deadline_timer_;
  TimePoint deadline_timer_expiry_ = TimePoint::max();

  std::vector<QueuedFrame> queue_;
  size_t queued_bytes_ = 0;
  WaitQueue frame_queued_;

  // Calls fail with `connect_error_` until `reconnect_time_`.
  Status connect_error_;
  TimePoint reconnect_time_;

  TimePoint last_receive_time_;
  // Both describe what was sent since bytes last arrived.
  bool has_unanswered_frames_ = false;
  bool has_unanswered_ping_ = false;
  bool should_send_ping_ = false;
  WaitQueue frames_sent_;

  TaskGroup tasks_;
};

}  // namespace rowan
