#include "rpc/client_channel.h"

#include <algorithm>

#include "base/log.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// What a queue entry counts for besides its body, so that empty messages are bounded too.
constexpr size_t kQueueEntryBytes = 256;
constexpr size_t kMaxRetainedQueueCapacity = 1024;
// Finding the expired calls scans all calls. With many, a timeout may be this much late, which bounds the scans' cost.
constexpr size_t kCallsPerScanDelay = 256;
constexpr Duration kScanDelay = 1ms;
// After this many calls, only one in as many is timed, which saves clock readings.
constexpr uint64_t kCallsPerRoundTripSample = 32;
constexpr Duration kSilenceCheckInterval = 20ms;
// TCP repeats a lost packet 100 ms after the ping that its loss has caused.
constexpr Duration kLatePongDelay = 3 * kSilenceCheckInterval;
constexpr Duration kMaxUnwatchedSilence = 500ms;
constexpr Duration kMaxExpectedSilence = 2s;
// A link to an unexpected server is replaced this often, in case that the address has been corrected.
constexpr Duration kMisroutedLinkDuration = 1s;
constexpr Duration kIdentityErrorDuration = 10s;
constexpr Duration kDrainCheckInterval = 100ms;
// A handshake takes about as much CPU time as the transfer of this many bytes.
constexpr size_t kBytesBeforeBulkConnection = kMiB;
// TCP, TLS and the Hello.
constexpr int kRoundTripsPerHandshake = 3;
// Enough for a ping that TCP has to retransmit.
constexpr int kRoundTripsPerSilenceTimeout = 8;
// The same behind a full queue, where several retransmissions in a row may be lost.
constexpr Duration kCongestedSilenceTimeout = 5s;
// A sample of a connection's segments suggests packet loss if this share of them is irregular.
constexpr uint32_t kMinSampledSegmentCount = 200;
constexpr double kMinIrregularShare = 0.02;

// Evaluates the segments since `sampled_counts`, and advances it, once they are enough for a sample.
bool SampleForPacketLoss(const Connection& connection, SegmentCounts& sampled_counts) {
  const SegmentCounts counts = connection.GetSegmentCounts();
  const uint32_t segment_count = counts.total_count - sampled_counts.total_count;
  if (segment_count < kMinSampledSegmentCount) return false;
  return static_cast<int32_t>(counts.irregular_count - std::exchange(sampled_counts, counts).irregular_count) >=
         kMinIrregularShare * segment_count;
}

Result<Buffer> ConvertToResult(Frame response) {
  if (response.header.error == ErrorCode::kOk) return std::move(response.body);
  if (response.header.error == ErrorCode::kNotLeader) return MakeRedirectError(std::string(response.body.view()));
  const std::string_view body = response.body.view();
  if (body.empty()) return MakeError(response.header.error);
  return MakeError(response.header.error, static_cast<ErrorCause>(body.front()), "{}", body.substr(1));
}

}  // namespace

PendingCall::~PendingCall() {
  if (channel_ != nullptr) channel_->RemoveCall(*this);
}

ClientChannel::ClientChannel(ClientContext& context, Address address, uint32_t route_key)
    : context_(context),
      runtime_(context.runtime),
      options_(context.options),
      address_(std::move(address)),
      route_key_(route_key) {
  tasks_.Spawn(MaintainLink());
}

ClientChannel::~ClientChannel() {
  tasks_.Cancel();
  const Status error = MakeError(ErrorCode::kUnavailable, "RPC client is stopping");
  FailQueuedCalls(error);
  while (!links_.empty()) CloseLink(links_.begin(), error);
}

Status ClientChannel::StartCall(EncodedRequest request, Duration timeout, Duration silence_timeout, PendingCall& call) {
  const TimePoint now = runtime_.Now();
  ROWAN_RETURN_IF_ERROR(CheckAdmission(request.body.size(), now));
  call.channel_ = this;
  call.id_ = ++last_call_id_;
  call.start_time_ = now;
  call.silence_timeout_ = silence_timeout;
  call.deadline_ = now + std::min(timeout, TimePoint::max() - now);
  call.link_ = nullptr;
  call.lane_ = SelectLane(request.body.size());
  call.queue_index_ = GetQueue(call.lane_).size();
  calls_by_id_.emplace(call.id_, &call);
  ArmDeadlineTimer(call.deadline_);
  Enqueue(call.lane_, {std::move(request), &call});
  return {};
}

void ClientChannel::Send(EncodedRequest message) {
  if (CheckAdmission(message.body.size(), runtime_.Now()).ok()) {
    Enqueue(Lane::kShort, {.request = std::move(message), .is_one_way = true});
  } else {
    ++runtime_.metrics().GetValue("rpc_messages_dropped_total");
  }
}

Status ClientChannel::CheckAdmission(size_t size, TimePoint now) const {
  if (now < reconnect_time_) return connect_error_;
  if (queued_bytes_ >= options_.max_queued_bytes) {
    return MakeError(ErrorCode::kUnavailable, "send queue for {} is full at {} bytes", address_, queued_bytes_);
  }
  return CheckMessageSize(size);
}

void ClientChannel::Enqueue(Lane lane, QueuedRequest queued) {
  queued_bytes_ += kQueueEntryBytes + queued.request.body.size();
  GetQueue(lane).push_back(std::move(queued));
  active_link_ != nullptr ? active_link_->RequestWrite(lane) : request_queued_.NotifyAll();
}

void ClientChannel::RemoveCall(PendingCall& call) {
  calls_by_id_.erase(call.id_);
  call.channel_ = nullptr;
  if (call.link_ != nullptr) {
    // The request may still wait for admission, where it would compete with its own retry.
    if (call.needs_cancellation_) call.link_->Send({.type = FrameType::kCancel, .call_id = call.id_});
    return;
  }
  QueuedRequest& queued = GetQueue(call.lane_)[call.queue_index_];
  queued_bytes_ -= queued.request.body.size();
  queued = {};
}

void ClientChannel::CompleteCall(PendingCall& call, Result<Buffer> result) {
  RemoveCall(call);
  call.result = std::move(result);
  call.waiter_.Schedule();
}

std::vector<PendingCall*> ClientChannel::ListCalls(absl::FunctionRef<bool(const PendingCall&)> predicate) const {
  std::vector<PendingCall*> calls;
  for (const auto& [id, call] : calls_by_id_) {
    if (predicate(*call)) calls.push_back(call);
  }
  std::ranges::sort(calls, {}, &PendingCall::id_);
  return calls;
}

std::vector<PendingCall*> ClientChannel::ListSentCalls(const Link& link) const {
  return ListCalls([&](const PendingCall& call) { return call.link_ == &link; });
}

void ClientChannel::FailQueuedCalls(const Status& error) {
  for (std::vector<QueuedRequest>& queue : queues_) {
    for (const QueuedRequest& queued : queue) {
      if (queued.call != nullptr) CompleteCall(*queued.call, error);
    }
    queue = std::vector<QueuedRequest>();
  }
  queued_bytes_ = 0;
}

void ClientChannel::RecordProgress(SlowFrameDetector& detector, uint64_t call_id) {
  if (!options_.congestion_monitor || call_id == 0) return;
  const TimePoint now = runtime_.Now();
  if (!detector.RecordProgress(call_id, now)) return;
  slow_frame_progress_time_ = now;
  options_.congestion_monitor->RecordSlowFrame(now);
  CountBulkBytes(kBytesBeforeBulkConnection);  // Short calls must not wait behind the next such frame.
}

TimePoint ClientChannel::GetDeadline(const PendingCall& call) const {
  if (call.silence_timeout_ == Duration::max() || slow_frame_progress_time_ <= call.start_time_) return call.deadline_;
  return call.deadline_ + std::min(slow_frame_progress_time_ - call.start_time_, TimePoint::max() - call.deadline_);
}

Duration ClientChannel::GetMinSilenceTimeout() const {
  if (!options_.congestion_monitor) return {};
  if (context_.IsCongested()) return kCongestedSilenceTimeout;
  // Both include time that the server has taken.
  const Duration round_trip_time = std::min(round_trip_time_, handshake_duration_ / kRoundTripsPerHandshake);
  return std::min(kRoundTripsPerSilenceTimeout * round_trip_time, kCongestedSilenceTimeout);
}

// The timer is left running when calls complete, so under steady load it fires once per timeout, not once per call.
void ClientChannel::ArmDeadlineTimer(TimePoint deadline) {
  if (deadline >= deadline_timer_expiry_) return;
  deadline_timer_expiry_ = deadline;
  deadline_timer_.emplace(runtime_, deadline, [this] { ExpireCalls(); });
}

void ClientChannel::ExpireCalls() {
  deadline_timer_expiry_ = TimePoint::max();
  const TimePoint now = runtime_.Now();
  const Duration min_delay = calls_by_id_.size() / kCallsPerScanDelay * kScanDelay;
  TimePoint next_deadline = TimePoint::max();
  const auto is_expired = [&](const PendingCall& call) {
    const TimePoint deadline = GetDeadline(call);
    if (deadline > now) next_deadline = std::min(next_deadline, deadline);
    return deadline <= now;
  };
  for (PendingCall* call : ListCalls(is_expired)) {
    if (call->link_ != nullptr && call->link_ == active_link_) {
      if (last_receive_time_ <= call->start_time_) SendPing();
      active_link_->ProbeBulkConnection(RpcClientOptions::kPingTimeout);
    }
    ExpireCall(*call, "response", call->deadline_ - call->start_time_);
  }
  ArmDeadlineTimer(std::max(next_deadline, now + min_delay));
}

void ClientChannel::ExpireCall(PendingCall& call, std::string_view awaited, Duration timeout) {
  ++runtime_.metrics().GetValue("rpc_timeouts_total");
  CompleteCall(call, MakeError(call.link_ == nullptr ? ErrorCode::kUnavailable : ErrorCode::kOutcomeUnknown,
                               "no {} from {} within {:g} s", awaited, address_, ConvertToSeconds(timeout)));
}

void ClientChannel::AbandonCalls() {
  const auto has_silence_timeout = [](const PendingCall& call) { return call.silence_timeout_ != Duration::max(); };
  const TimePoint now = runtime_.Now();
  for (PendingCall* call : ListCalls(has_silence_timeout)) ExpireCall(*call, "response", now - call->start_time_);
}

Task<> ClientChannel::MaintainLink() {
  Duration connect_timeout = RpcClientOptions::kConnectTimeout;
  Duration reconnect_delay = RpcClientOptions::kReconnectDelay;
  while (true) {
    while (queued_bytes_ == 0) co_await request_queued_.Wait();
    if (context_.IsCongested()) connect_timeout = std::max(connect_timeout, kCongestedSilenceTimeout);
    for (const auto& [id, call] : calls_by_id_) {
      if (call->silence_timeout_ == Duration::max()) continue;
      connect_timeout = std::max(connect_timeout, call->silence_timeout_);
    }
    const TimePoint connect_time = runtime_.Now();
    Result<NegotiatedConnection> primary = co_await RunWithTimeout(runtime_, connect_timeout, Connect());
    const Status status =
        primary.ok() ? CheckServer(primary->connection->peer(), primary->wire_version) : primary.status();
    has_certificate_error_ = status.code == ErrorCode::kPermissionDenied;
    if (status.ok()) {
      handshake_duration_ = runtime_.Now() - connect_time;
      connect_timeout = RpcClientOptions::kConnectTimeout;
      reconnect_delay = RpcClientOptions::kReconnectDelay;
      ++runtime_.metrics().GetValue("rpc_connections_opened_total");
      co_await UseLink(*std::move(primary));
      continue;
    }
    ++runtime_.metrics().GetValue("rpc_connect_failures_total");
    const std::string reason = status.ToString();
    const bool names_address = reason.find(address_) != std::string::npos;
    connect_error_ = {ErrorCode::kUnavailable,
                      names_address ? reason : fmt::format("cannot connect to {}: {}", address_, reason)};
    FailQueuedCalls(connect_error_);
    reconnect_time_ = runtime_.Now() + reconnect_delay / 2 + runtime_.GetRandomDuration(reconnect_delay / 2);
    reconnect_delay = std::min(2 * reconnect_delay, RpcClientOptions::kMaxReconnectDelay);
    if (status.code == ErrorCode::kOutcomeUnknown) {
      connect_timeout = std::min(4 * connect_timeout, RpcClientOptions::kMaxConnectTimeout);
    }
  }
}

Task<Result<NegotiatedConnection>> ClientChannel::Connect() {
  std::optional<bool> has_received;
  TaskGroup silence_monitor;
  silence_monitor.Spawn(internal::StoreResult(WaitForReceive(0s, Duration::max()), has_received));
  Hello hello{.link_id = runtime_.GetRandom() | 1, .previous_link_id = previous_link_id_, .route_key = route_key_};
  options_.host_name.copy(hello.host_name.data(), hello.host_name.size());
  co_return co_await OpenConnection(runtime_.network(), address_, hello, options_.max_wire_version,
                                    options_.server_role);
}

Status ClientChannel::CheckServer(const PeerIdentity& server, uint16_t wire_version) {
  const PeerDirectory& peers = *context_.peers;
  if (wire_version < options_.max_wire_version && GetMaxFeatureVersion(wire_version) < peers.feature_version) {
    return MakeError(ErrorCode::kNotSupported, "{} is too old for feature version {}", server.name,
                     peers.feature_version);
  }
  identity_error_ = peers.CheckServer(address_, server);
  identity_check_time_ = runtime_.Now();
  if (identity_error_.ok()) return {};
  ++runtime_.metrics().GetValue("rpc_identity_failures_total");
  return peers.MayBeNewServer(server) ? Status() : identity_error_;
}

void ClientChannel::RecheckIdentity() {
  const bool was_trusted = identity_error_.ok();
  for (Link& link : links_) {
    const Status status = CheckServer(link.primary_connection().peer(), link.wire_version());
    if (!status.ok()) link.Fail(status);
    // Responses to the calls in progress must not count either.
    if (was_trusted && !identity_error_.ok()) link.Fail(identity_error_);
  }
}

Status ClientChannel::GetRecentIdentityError() const {
  return runtime_.Now() < identity_check_time_ + kIdentityErrorDuration ? identity_error_ : Status();
}

Task<> ClientChannel::UseLink(NegotiatedConnection primary) {
  const auto link =
      links_.emplace(links_.end(), runtime_, std::move(primary), static_cast<Owner&>(*this), context_.pacer);
  active_link_ = &*link;
  reconnect_request_ = {};
  bulk_byte_count_ = 0;
  server_clock_ = {};
  unsampled_server_time_.reset();
  server_queueing_delay_ = {};
  server_utilization_percent_ = 0;
  requested_write_interval_ = {};
  pacing_ping_time_.reset();
  last_receive_time_ = runtime_.Now();
  has_unanswered_frames_ = has_unanswered_ping_ = false;
  link->RequestWrite(Lane::kShort);

  std::optional<Timer> expiry;
  if (!identity_error_.ok()) {
    expiry.emplace(runtime_, runtime_.Now() + kMisroutedLinkDuration, [this, link] {
      if (!identity_error_.ok()) link->Fail(identity_error_);
    });
  }
  TaskGroup tasks;
  tasks.Spawn(MonitorLiveness(*link));
  if (options_.opens_bulk_connections) tasks.Spawn(AddBulkConnection(*link));
  const Status failure = co_await RunUntilFirstCompletes(link->WaitForFailure(), reconnect_request_.Get());
  active_link_ = nullptr;
  previous_link_id_ = failure.ok() ? link->id() : 0;
  failure.ok() ? tasks_.Spawn(DrainLink(link)) : CloseLink(link, failure);
}

Task<> ClientChannel::AddBulkConnection(Link& link) {
  while (bulk_byte_count_ < kBytesBeforeBulkConnection) co_await bulk_frame_counted_.Wait();
  const Hello hello{.link_id = link.id(), .is_bulk = 1};
  for (Backoff backoff(runtime_, 1s, 1min);; co_await backoff.Wait()) {
    // No call waits for this, and abandoning a connection that the server has adopted would fail the link.
    auto bulk = co_await RunWithTimeout(
        runtime_, 1min, OpenConnection(runtime_.network(), address_, hello, link.wire_version(), options_.server_role));
    if (bulk.ok() && link.AddBulkConnection(*std::move(bulk))) break;
  }
  ++runtime_.metrics().GetValue("rpc_bulk_connections_opened_total");
}

void ClientChannel::CountBulkBytes(size_t body_size) {
  if (SelectLane(body_size) == Lane::kShort) return;
  bulk_byte_count_ += body_size;
  bulk_frame_counted_.NotifyAll();
}

Task<> ClientChannel::DrainLink(LinkIterator link) {
  while (!link->has_failed() && (link->GetUnsentBytes() > 0 || !ListSentCalls(*link).empty())) {
    std::ignore = co_await RunWithTimeout(runtime_, kDrainCheckInterval, link->WaitForFailure());
  }
  link->Fail(MakeError(ErrorCode::kUnavailable, "replaced at the server's request"));
  CloseLink(link, co_await link->WaitForFailure());
}

void ClientChannel::CloseLink(LinkIterator link, const Status& cause) {
  const Status error = MakeError(ErrorCode::kOutcomeUnknown, "lost the connection to {}: {}", address_, cause);
  LogDebug("{}", error);
  for (PendingCall* call : ListSentCalls(*link)) CompleteCall(*call, error);
  links_.erase(link);
}

void ClientChannel::PrepareWrite(Link& link, Lane lane) {
  if (&link != active_link_) return;
  std::vector<QueuedRequest>& queue = GetQueue(lane);
  const uint8_t load_level = queue.empty() ? 0 : runtime_.GetLoadLevel();
  if (UsesWritePacer() && lane == Lane::kShort && !queue.empty()) {
    const TimePoint now = runtime_.Now();
    if (context_.write_pacer.RecordWrite(runtime_, queue.size(), now) && !pacing_ping_time_) {
      pacing_ping_time_ = now;
      link.Send({.type = FrameType::kPing});
    }
  }
  for (const auto& [request, call, is_one_way] : queue) {
    const bool is_permitted = identity_error_.ok() || request.method.kind == MethodKind::kDiscovery;
    if (call != nullptr && !is_permitted) CompleteCall(*call, identity_error_);
    queued_bytes_ -= kQueueEntryBytes + request.body.size();
    if (!is_permitted || (call == nullptr && !is_one_way)) continue;

    FrameHeader header{.type = is_one_way ? FrameType::kMessage : FrameType::kRequest, .method_id = request.method.id};
    header.load_level = load_level;
    if (call != nullptr) {
      call->link_ = &link;
      call->needs_cancellation_ = request.method.kind == MethodKind::kHostIo;
      CountBulkBytes(request.body.size());
      header.call_id = call->id_;
      header.user_id = request.user_id;
      header.time = server_clock_.ConvertDeadline(GetDeadline(*call), call->start_time_);
    }
    link.Send(header, request.body);
    has_unanswered_frames_ = true;
    frames_sent_.NotifyAll();
  }
  queue.clear();
  if (queue.capacity() > kMaxRetainedQueueCapacity) queue.shrink_to_fit();
}

Duration ClientChannel::GetWriteInterval(TimePoint now) const {
  return UsesWritePacer() ? context_.write_pacer.GetInterval(now) : requested_write_interval_;
}

Status ClientChannel::HandleFrame(Link& link, Lane lane, Frame frame) {
  const FrameHeader header = frame.header;
  if (&link == active_link_) {
    unsampled_server_time_ = header.time;
    server_queueing_delay_ = header.server_load.queueing_delay_ms * 1ms;
    server_utilization_percent_ = header.server_load.utilization_percent;
    requested_write_interval_ =
        std::min<Duration>(header.server_load.write_interval_ms * 1ms, WritePacer::kMaxInterval);
  }
  switch (header.type) {
    case FrameType::kResponse:
      CountBulkBytes(frame.body.size());
      // The call is absent if it has timed out or been cancelled.
      if (const auto call = calls_by_id_.find(header.call_id);
          call != calls_by_id_.end() && call->second->link_ == &link) {
        call->second->needs_cancellation_ = false;
        if (header.call_id < kCallsPerRoundTripSample || header.call_id % kCallsPerRoundTripSample == 0) {
          const Duration sample = runtime_.Now() - call->second->start_time_;
          if (round_trip_time_ == Duration::zero() || sample < round_trip_time_) round_trip_time_ = sample;
        }
        CompleteCall(*call->second, ConvertToResult(std::move(frame)));
      }
      return {};
    case FrameType::kReconnect:
      if (&link == active_link_) reconnect_request_.Set({});
      return {};
    case FrameType::kPong:
      if (pacing_ping_time_ && lane == Lane::kShort) {
        context_.write_pacer.RecordQueueingDelay(runtime_.Now() - *pacing_ping_time_ - round_trip_time_ -
                                                 server_queueing_delay_);
        pacing_ping_time_.reset();
      }
      RecordProgress(slow_request_detectors_[static_cast<size_t>(lane)], header.call_id);
      return {};
    default:
      return MakeError(ErrorCode::kCorrupt, "unexpected frame type {}", static_cast<int>(header.type));
  }
}

void ClientChannel::HandleInput(Link& link, Lane lane, bool is_inside_frame) {
  if (is_inside_frame) {
    RecordProgress(slow_response_detectors_[static_cast<size_t>(lane)], link.GetIncompleteCallId(lane));
  }
  last_receive_time_ = runtime_.Now();
  has_unanswered_frames_ = has_unanswered_ping_ = false;
  if (unsampled_server_time_) server_clock_.AddSample(*unsampled_server_time_, last_receive_time_);
  unsampled_server_time_.reset();
  input_received_.NotifyAll();
}

Task<> ClientChannel::MonitorLiveness(Link& link) {
  TimePoint quiet_since = runtime_.Now();
  SegmentCounts sampled_counts;
  for (bool is_rarely_used = false;;) {
    // A server that has announced a long queue is busy, not dead, and the pings of all its clients would only add load.
    const Duration expected_silence = std::min(2 * server_queueing_delay_, kMaxExpectedSilence);
    const TimePoint check_time = quiet_since + RpcClientOptions::kPingInterval + expected_silence;
    if (std::exchange(is_rarely_used, false)) {
      co_await WaitUntil(runtime_, input_received_, check_time);  // Saves an idle node one wake-up per call.
    } else {
      co_await runtime_.Sleep(check_time - runtime_.Now());
    }
    if (calls_by_id_.empty() && !has_unanswered_frames_) {
      const bool is_in_use =
          co_await WaitUntil(runtime_, frames_sent_, last_receive_time_ + options_.keepalive_interval);
      quiet_since = runtime_.Now();
      is_rarely_used = is_in_use && quiet_since > last_receive_time_ + RpcClientOptions::kPingInterval;
      if (is_in_use) continue;
    } else if (last_receive_time_ > quiet_since) {
      quiet_since = last_receive_time_;
      // A busy connection repairs a loss before a ping is late.
      if (SampleForPacketLoss(link.primary_connection(), sampled_counts)) {
        context_.stall_times[address_] = runtime_.Now();
      }
      continue;
    } else if (!IsPingUrgent()) {
      // A link with only one-way messages needs no check until a call starts or the ping is due.
      const TimePoint wake_time = last_receive_time_ + kMaxUnwatchedSilence - RpcClientOptions::kPingInterval;
      while (calls_by_id_.empty() && co_await WaitUntil(runtime_, frames_sent_, wake_time)) {
      }
      quiet_since = runtime_.Now();
      continue;
    }
    SendPing();
    for (int ping_count = 1;; ++ping_count) {
      const Duration max_silence = RpcClientOptions::kPingInterval + ping_count * RpcClientOptions::kPingTimeout;
      if (co_await WaitForReceive(max_silence - RpcClientOptions::kPingTimeout, max_silence)) break;
      if (ping_count == RpcClientOptions::kMaxPingCount ||
          (max_silence >= GetMinSilenceTimeout() && link.primary_connection().HasUnacknowledgedData())) {
        co_return link.Fail(MakeError(ErrorCode::kUnavailable, "no answer to a ping for {:g} s",
                                      ConvertToSeconds(ping_count * RpcClientOptions::kPingTimeout)));
      }
      link.Send({.type = FrameType::kPing});
    }
    quiet_since = last_receive_time_;
  }
}

// One-way messages and calls without a silence timeout, such as the long polls of thousands of clients, only need a
// dead connection replaced.
bool ClientChannel::IsPingUrgent() const {
  return runtime_.Now() - last_receive_time_ >= kMaxUnwatchedSilence ||
         std::ranges::any_of(calls_by_id_,
                             [](const auto& entry) { return entry.second->silence_timeout_ != Duration::max(); });
}

// Counts intervals instead of reading the clock, so that a stall of this process is not taken for the server's.
Task<bool> ClientChannel::WaitForReceive(Duration initial_silence, Duration max_silence) {
  const TimePoint receive_time = last_receive_time_;
  for (Duration silence = initial_silence; silence < max_silence;) {
    co_await WaitUntil(runtime_, input_received_, runtime_.Now() + kSilenceCheckInterval);
    if (last_receive_time_ != receive_time) co_return true;
    silence += kSilenceCheckInterval;
    if (has_unanswered_ping_ && silence == initial_silence + kLatePongDelay && HasLostSegments()) {
      context_.stall_times[address_] = runtime_.Now();
    }
    const Duration min_timeout = GetMinSilenceTimeout();
    if (silence < min_timeout) continue;
    const TimePoint now = runtime_.Now();
    const auto is_expired = [&](const PendingCall& call) {
      return std::min(silence, now - call.start_time_) >= call.silence_timeout_;
    };
    for (PendingCall* call : ListCalls(is_expired)) {
      ExpireCall(*call, "data", std::max(call->silence_timeout_, min_timeout));
    }
  }
  co_return false;
}

// The kernel of a paused or busy server still acknowledges everything.
bool ClientChannel::HasLostSegments() {
  if (active_link_ == nullptr) return false;
  const Connection& connection = active_link_->primary_connection();
  const uint32_t count = connection.GetSegmentCounts().irregular_count;
  return static_cast<int32_t>(count - std::exchange(irregular_segment_count_, count)) > 0 ||
         connection.HasUnacknowledgedData();
}

void ClientChannel::SendPing() {
  if (std::exchange(has_unanswered_ping_, true)) return;
  active_link_->Send({.type = FrameType::kPing});
  has_unanswered_frames_ = true;
  frames_sent_.NotifyAll();
}

}  // namespace rowan
