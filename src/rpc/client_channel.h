// An RpcClient's state for one address: the calls in progress, the queues of unsent requests, and the link.
//
// A request stays in its queue until a connection is ready to write it, so a call that ends earlier is known not to
// have been sent. One timer serves the deadlines of all calls.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <list>
#include <optional>
#include <vector>

#include "rpc/link.h"
#include "rpc/peer_directory.h"
#include "rpc/rpc_client.h"
#include "rpc/server_clock.h"
#include "rpc/slow_link.h"
#include "rpc/write_pacer.h"

namespace rowan {

// What the channels of one client share.
struct ClientContext {
  bool IsCongested() const {
    return options.congestion_monitor && options.congestion_monitor->IsCongested(runtime.Now());
  }

  Runtime& runtime;
  RpcClientOptions options;
  std::shared_ptr<const PeerDirectory> peers = std::make_shared<PeerDirectory>();
  BulkPacer pacer{runtime};
  // See RpcClient::GetLastStallTime. The addresses have no route key.
  absl::flat_hash_map<Address, TimePoint> stall_times;
  bool paces_writes = false;
  WritePacer write_pacer;
};

class ClientChannel final : private Link::Owner {
 public:
  ClientChannel(ClientContext& context, Address address, uint32_t route_key);
  ~ClientChannel();

  // After an error, the call has not started.
  Status StartCall(EncodedRequest request, Duration timeout, Duration silence_timeout, PendingCall& call);
  void RemoveCall(PendingCall& call);
  void AbandonCalls();
  void Send(EncodedRequest message);
  // Input from the wrong server does not count.
  TimePoint GetLastReceiveTime() const { return identity_error_.ok() ? last_receive_time_ : TimePoint(); }
  Duration server_queueing_delay() const { return server_queueing_delay_; }
  double GetServerUtilization() const { return server_utilization_percent_ / 100.0; }
  Duration GetSendDelay() const { return active_link_ != nullptr ? active_link_->GetSendDelay(runtime_.Now()) : 0s; }
  Duration round_trip_time() const { return round_trip_time_; }
  bool has_certificate_error() const { return has_certificate_error_; }

  // Closes the links whose server the context's PeerDirectory no longer accepts.
  void RecheckIdentity();
  // Why the server at this address was refused, if that happened in the last seconds.
  Status GetRecentIdentityError() const;

 private:
  using LinkIterator = std::list<Link>::iterator;

  struct QueuedRequest {
    EncodedRequest request;
    // Null for a one-way message, and for a request whose call has ended.
    PendingCall* call = nullptr;
    bool is_one_way = false;
  };

  Status CheckAdmission(size_t size, TimePoint now) const;
  void Enqueue(Lane lane, QueuedRequest queued);
  std::vector<QueuedRequest>& GetQueue(Lane lane) { return queues_[static_cast<size_t>(lane)]; }
  // In the order of their starts, which does not depend on the hash table.
  std::vector<PendingCall*> ListCalls(absl::FunctionRef<bool(const PendingCall&)> predicate) const;
  std::vector<PendingCall*> ListSentCalls(const Link& link) const;
  void CompleteCall(PendingCall& call, Result<Buffer> result);
  void FailQueuedCalls(const Status& error);
  // These three implement RpcClient::TolerateSlowLink.
  void RecordProgress(SlowFrameDetector& detector, uint64_t call_id);
  TimePoint GetDeadline(const PendingCall& call) const;
  Duration GetMinSilenceTimeout() const;
  void ArmDeadlineTimer(TimePoint deadline);
  void ExpireCalls();
  void ExpireCall(PendingCall& call, std::string_view awaited, Duration timeout);

  Task<> MaintainLink();
  Task<Result<NegotiatedConnection>> Connect();
  // Sets `identity_error_`. Fails if `server` may not even receive discovery requests.
  Status CheckServer(const PeerIdentity& server, uint16_t wire_version);
  // Completes when new requests need another link.
  Task<> UseLink(NegotiatedConnection primary);
  // Waits until `link` has carried enough bulk data to be worth the handshake.
  Task<> AddBulkConnection(Link& link);
  void CountBulkBytes(size_t body_size);
  // Closes `link` once it has failed or has no call left.
  Task<> DrainLink(LinkIterator link);
  void CloseLink(LinkIterator link, const Status& cause);

  void PrepareWrite(Link& link, Lane lane) override;
  Duration GetWriteInterval(TimePoint now) const override;
  // Links to Raft groups carry batches already.
  bool UsesWritePacer() const { return context_.paces_writes && route_key_ == 0; }
  void HandleInput(Link& link, Lane lane, bool is_inside_frame) override;
  Status HandleFrame(Link& link, Lane lane, Frame frame) override;

  Task<> MonitorLiveness(Link& link);
  // Fails calls as they reach their silence timeouts. Returns false if nothing arrives until `max_silence`.
  Task<bool> WaitForReceive(Duration initial_silence, Duration max_silence);
  // Whether TCP has repaired a segment since the previous call, or waits for an acknowledgement.
  bool HasLostSegments();
  bool IsPingUrgent() const;
  void SendPing();

  ClientContext& context_;
  Runtime& runtime_;
  const RpcClientOptions& options_;
  const Address address_;
  const uint32_t route_key_;

  uint64_t last_call_id_ = 0;
  absl::flat_hash_map<uint64_t, PendingCall*> calls_by_id_;
  std::optional<Timer> deadline_timer_;
  TimePoint deadline_timer_expiry_ = TimePoint::max();

  // By Lane.
  std::array<std::vector<QueuedRequest>, kLaneCount> queues_;
  // Zero only if both queues are empty.
  size_t queued_bytes_ = 0;
  WaitQueue request_queued_;

  // Calls fail with `connect_error_` until `reconnect_time_`.
  Status connect_error_;
  TimePoint reconnect_time_;
  bool has_certificate_error_ = false;
  // Of the last server that was reached.
  Status identity_error_;
  TimePoint identity_check_time_;

  // The active link takes new requests. The others are being drained.
  std::list<Link> links_;
  Link* active_link_ = nullptr;
  Future<Status> reconnect_request_;
  uint64_t previous_link_id_ = 0;
  // Of the large frames in both directions, since the active link was opened.
  size_t bulk_byte_count_ = 0;
  WaitQueue bulk_frame_counted_;

  // By Lane.
  std::array<SlowFrameDetector, kLaneCount> slow_request_detectors_;
  std::array<SlowFrameDetector, kLaneCount> slow_response_detectors_;
  TimePoint slow_frame_progress_time_ = TimePoint::min();

  Duration handshake_duration_{};
  Duration round_trip_time_{};
  ServerClock server_clock_;
  // From the latest frame; see FrameHeader.
  std::optional<uint32_t> unsampled_server_time_;
  Duration server_queueing_delay_{};
  uint8_t server_utilization_percent_ = 0;
  Duration requested_write_interval_{};
  // Of the unanswered ping for the WritePacer.
  std::optional<TimePoint> pacing_ping_time_;

  TimePoint last_receive_time_;
  // Both describe what was sent since bytes last arrived.
  bool has_unanswered_frames_ = false;
  bool has_unanswered_ping_ = false;
  uint32_t irregular_segment_count_ = 0;
  WaitQueue input_received_;
  WaitQueue frames_sent_;

  TaskGroup tasks_;
};

}  // namespace rowan
