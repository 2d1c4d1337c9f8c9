// An RpcClient's state for one address: the calls in progress, the queue of unsent requests, and the connection.
//
// A request stays in the queue until the connection is ready to write it, so a call that ends earlier is known not to
// have been sent. One timer serves the deadlines of all calls.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/set.hpp>
#include <optional>
#include <vector>

#include "rpc/frame_stream.h"
#include "rpc/rpc_options.h"

namespace rowan {

class ClientChannel {
 public:
  ClientChannel(Runtime& runtime, const RpcClientOptions& options, Address address);
  ~ClientChannel();

  Task<Result<Buffer>> Call(uint16_t method_id, BufferList request, Duration timeout, Duration silence_timeout);
  void Send(uint16_t method_id, BufferList message);
  TimePoint last_receive_time() const { return last_receive_time_; }

 private:
  // Lives in the frame of Call, and unregisters itself if that is cancelled.
  struct PendingCall : boost::intrusive::set_base_hook<> {
    ~PendingCall() {
      if (is_linked()) channel->RemoveCall(*this);
    }
    bool operator<(const PendingCall& other) const { return deadline < other.deadline; }

    ClientChannel* channel = nullptr;
    uint64_t id = 0;
    TimePoint start_time;
    TimePoint deadline;
    Duration silence_timeout{};
    // Absent once the request has been sent.
    std::optional<size_t> queue_index;
    Result<Buffer> result;
    WaitQueue completed;
  };

  struct QueuedFrame {
    FrameHeader header;
    BufferList body;
    // Null for a one-way message, and for a request whose call has ended.
    PendingCall* call = nullptr;
  };

  Status CheckAdmission(size_t size, TimePoint now) const;
  void Enqueue(QueuedFrame frame);
  void RemoveCall(PendingCall& call);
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
  boost::intrusive::multiset<PendingCall> calls_by_deadline_;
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
