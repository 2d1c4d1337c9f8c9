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
constexpr Duration kSilenceCheckInterval = 20ms;
constexpr Duration kMaxUnwatchedSilence = 500ms;

Result<Buffer> ConvertToResult(Frame response) {
  if (response.header.error == ErrorCode::kOk) return std::move(response.body);
  if (response.header.error == ErrorCode::kNotLeader) return MakeRedirectError(std::string(response.body.view()));
  return Status{response.header.error, std::string(response.body.view())};
}

}  // namespace

PendingCall::~PendingCall() {
  if (channel_ != nullptr) channel_->RemoveCall(*this);
}

ClientChannel::ClientChannel(Runtime& runtime, const RpcClientOptions& options, Address address)
    : runtime_(runtime), options_(options), address_(std::move(address)) {
  tasks_.Spawn(MaintainConnection());
}

ClientChannel::~ClientChannel() {
  const Status error = MakeError(ErrorCode::kUnavailable, "RPC client is stopping");
  FailQueuedCalls(error);
  FailSentCalls(error);
}

Status ClientChannel::StartCall(uint16_t method_id, BufferList request, Duration timeout, Duration silence_timeout,
                                PendingCall& call) {
  const TimePoint now = runtime_.Now();
  ROWAN_RETURN_IF_ERROR(CheckAdmission(request.size(), now));
  call.channel_ = this;
  call.id_ = ++last_call_id_;
  call.start_time_ = now;
  call.silence_timeout_ = silence_timeout;
  call.deadline_ = now + std::min(timeout, TimePoint::max() - now);
  call.queue_index_ = queue_.size();
  calls_by_id_.emplace(call.id_, &call);
  ArmDeadlineTimer(call.deadline_);
  Enqueue({{.type = FrameType::kRequest, .method_id = method_id, .call_id = call.id_}, std::move(request), &call});
  return {};
}

void ClientChannel::Send(uint16_t method_id, BufferList message) {
  if (CheckAdmission(message.size(), runtime_.Now()).ok()) {
    Enqueue({{.type = FrameType::kMessage, .method_id = method_id}, std::move(message)});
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

void ClientChannel::Enqueue(QueuedFrame frame) {
  queued_bytes_ += kQueueEntryBytes + frame.body.size();
  queue_.push_back(std::move(frame));
  frame_queued_.NotifyAll();
}

void ClientChannel::RemoveCall(PendingCall& call) {
  calls_by_id_.erase(call.id_);
  call.channel_ = nullptr;
  if (!call.queue_index_) return;
  QueuedFrame& frame = queue_[*call.queue_index_];
  queued_bytes_ -= frame.body.size();
  frame.body = {};
  frame.call = nullptr;
}

void ClientChannel::CompleteCall(PendingCall& call, Result<Buffer> result) {
  RemoveCall(call);
  call.Complete(std::move(result));
}

std::vector<PendingCall*> ClientChannel::ListCalls(absl::FunctionRef<bool(const PendingCall&)> predicate) const {
  std::vector<PendingCall*> calls;
  for (const auto& [id, call] : calls_by_id_) {
    if (predicate(*call)) calls.push_back(call);
  }
  std::ranges::sort(calls, {}, &PendingCall::id_);
  return calls;
}

void ClientChannel::FailSentCalls(const Status& cause) {
  const Status error = MakeError(ErrorCode::kOutcomeUnknown, "lost the connection to {}: {}", address_, cause);
  for (PendingCall* sent : ListCalls([](const PendingCall& call) { return !call.queue_index_; })) {
    CompleteCall(*sent, error);
  }
}

void ClientChannel::FailQueuedCalls(const Status& error) {
  for (const QueuedFrame& frame : queue_) {
    if (frame.call != nullptr) CompleteCall(*frame.call, error);
  }
  queue_ = std::vector<QueuedFrame>();
  queued_bytes_ = 0;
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
    if (call.deadline_ > now) next_deadline = std::min(next_deadline, call.deadline_);
    return call.deadline_ <= now;
  };
  for (PendingCall* call : ListCalls(is_expired)) {
    if (!call->queue_index_ && last_receive_time_ <= call->start_time_) RequestPing();
    ExpireCall(*call, "response", call->deadline_ - call->start_time_);
  }
  ArmDeadlineTimer(std::max(next_deadline, now + min_delay));
}

void ClientChannel::ExpireCall(PendingCall& call, std::string_view awaited, Duration timeout) {
  ++runtime_.metrics().GetValue("rpc_timeouts_total");
  CompleteCall(call, MakeError(call.queue_index_ ? ErrorCode::kUnavailable : ErrorCode::kOutcomeUnknown,
                               "no {} from {} within {:g} s", awaited, address_, ConvertToSeconds(timeout)));
}

Task<> ClientChannel::MaintainConnection() {
  Duration connect_timeout = options_.connect_timeout;
  Duration reconnect_delay = options_.reconnect_delay;
  while (true) {
    while (queue_.empty()) co_await frame_queued_.Wait();
    auto connection = co_await RunWithTimeout(runtime_, connect_timeout, Connect());
    if (connection.ok()) {
      connect_timeout = options_.connect_timeout;
      reconnect_delay = options_.reconnect_delay;
      ++runtime_.metrics().GetValue("rpc_connections_opened_total");
      const Status failure = co_await UseConnection(*std::move(connection));
      LogDebug("lost the connection to {}: {}", address_, failure);
      FailSentCalls(failure);
      continue;
    }
    ++runtime_.metrics().GetValue("rpc_connect_failures_total");
    const std::string reason = connection.status().ToString();
    const bool names_address = reason.find(address_) != std::string::npos;
    connect_error_ = {ErrorCode::kUnavailable,
                      names_address ? reason : fmt::format("cannot connect to {}: {}", address_, reason)};
    FailQueuedCalls(connect_error_);
    reconnect_time_ = runtime_.Now() + reconnect_delay / 2 + runtime_.GetRandomDuration(reconnect_delay / 2);
    reconnect_delay = std::min(2 * reconnect_delay, options_.max_reconnect_delay);
    if (connection.code() == ErrorCode::kOutcomeUnknown) {
      connect_timeout = std::min(2 * connect_timeout, options_.max_connect_timeout);
    }
  }
}

Task<Result<std::unique_ptr<Connection>>> ClientChannel::Connect() {
  std::optional<bool> has_received;
  TaskGroup silence_monitor;
  silence_monitor.Spawn(internal::StoreResult(WaitForReceive(0s, Duration::max()), has_received));
  ROWAN_CO_ASSIGN_OR_RETURN(std::unique_ptr<Connection> connection, co_await runtime_.network().Connect(address_));
  ROWAN_CO_RETURN_IF_ERROR(co_await WritePreamble(*connection, {}));
  ROWAN_CO_ASSIGN_OR_RETURN(const Preamble preamble, co_await ReadPreamble(*connection));
  ROWAN_CO_RETURN_IF_ERROR(ValidatePreamble(preamble));
  co_return std::move(connection);
}

Task<Status> ClientChannel::UseConnection(std::unique_ptr<Connection> connection) {
  last_receive_time_ = runtime_.Now();
  has_unanswered_frames_ = has_unanswered_ping_ = should_send_ping_ = false;
  FrameStream stream(runtime_, std::move(connection));
  co_return co_await RunUntilFirstCompletes(WriteFrames(stream), ReadFrames(stream), MonitorLiveness());
}

Task<Status> ClientChannel::WriteFrames(FrameStream& stream) {
  while (true) {
    while (queue_.empty() && !should_send_ping_) co_await frame_queued_.Wait();
    co_await runtime_.WaitForEndOfTurn();
    if (std::exchange(should_send_ping_, false)) stream.QueueFrame({.type = FrameType::kPing});
    for (const QueuedFrame& frame : queue_) {
      if (frame.call != nullptr) frame.call->queue_index_.reset();
      if (frame.call != nullptr || frame.header.type == FrameType::kMessage) {
        stream.QueueFrame(frame.header, frame.body);
      }
    }
    queue_.clear();
    if (queue_.capacity() > kMaxRetainedQueueCapacity) queue_.shrink_to_fit();
    queued_bytes_ = 0;
    if (stream.GetQueuedBytes() == 0) continue;
    has_unanswered_frames_ = true;
    frames_sent_.NotifyAll();
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.Flush());
  }
}

Task<Status> ClientChannel::ReadFrames(FrameStream& stream) {
  while (true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.Receive());
    last_receive_time_ = runtime_.Now();
    has_unanswered_frames_ = has_unanswered_ping_ = false;
    while (std::optional<Frame> frame = stream.ParseFrame()) {
      if (frame->header.type == FrameType::kPong) continue;
      if (frame->header.type != FrameType::kResponse) {
        co_return MakeError(ErrorCode::kCorrupt, "unexpected frame type {}", static_cast<int>(frame->header.type));
      }
      // The call is absent if it has timed out or been cancelled.
      const auto call = calls_by_id_.find(frame->header.call_id);
      if (call != calls_by_id_.end()) CompleteCall(*call->second, ConvertToResult(*std::move(frame)));
    }
  }
}

Task<Status> ClientChannel::MonitorLiveness() {
  TimePoint quiet_since = runtime_.Now();
  while (true) {
    co_await runtime_.Sleep(quiet_since + options_.ping_interval - runtime_.Now());
    if (calls_by_id_.empty() && !has_unanswered_frames_) {
      const bool is_in_use =
          co_await WaitUntil(runtime_, frames_sent_, last_receive_time_ + options_.keepalive_interval);
      quiet_since = runtime_.Now();
      if (is_in_use) continue;
    } else if (last_receive_time_ > quiet_since) {
      quiet_since = last_receive_time_;
      continue;
    } else if (!IsPingUrgent()) {
      quiet_since = runtime_.Now();
      continue;
    }
    RequestPing();
    if (!co_await WaitForReceive(options_.ping_interval, options_.ping_interval + options_.ping_timeout)) {
      co_return MakeError(ErrorCode::kUnavailable, "no answer to a ping for {:g} s",
                          ConvertToSeconds(options_.ping_timeout));
    }
    quiet_since = last_receive_time_;
  }
}

// Calls without a silence timeout, such as the long polls of thousands of clients, only need a dead connection
// replaced.
bool ClientChannel::IsPingUrgent() const {
  return calls_by_id_.empty() || runtime_.Now() - last_receive_time_ >= kMaxUnwatchedSilence ||
         std::ranges::any_of(calls_by_id_,
                             [](const auto& entry) { return entry.second->silence_timeout_ != Duration::max(); });
}

// Counts intervals instead of reading the clock, so that a stall of this process is not taken for the server's.
Task<bool> ClientChannel::WaitForReceive(Duration initial_silence, Duration max_silence) {
  const TimePoint receive_time = last_receive_time_;
  for (Duration silence = initial_silence; silence < max_silence;) {
    co_await runtime_.Sleep(kSilenceCheckInterval);
    if (last_receive_time_ != receive_time) co_return true;
    silence += kSilenceCheckInterval;
    const TimePoint now = runtime_.Now();
    const auto is_expired = [&](const PendingCall& call) {
      return std::min(silence, now - call.start_time_) >= call.silence_timeout_;
    };
    for (PendingCall* call : ListCalls(is_expired)) ExpireCall(*call, "data", call->silence_timeout_);
  }
  co_return false;
}

void ClientChannel::RequestPing() {
  if (std::exchange(has_unanswered_ping_, true)) return;
  should_send_ping_ = true;
  frame_queued_.NotifyAll();
}

}  // namespace rowan
