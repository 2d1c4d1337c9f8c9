#include "rpc/server_channel.h"

#include "base/log.h"
#include "rpc/server_clock.h"

namespace rowan {
namespace {

constexpr int kChecksPerTimeout = 4;
// The cost of a request in an AdmissionQueue is its bytes plus this, which take about as much CPU time as the request.
constexpr size_t kRequestCost = 32 * kKiB;
// A request that has waited for long starts only with this much time left, or else every reply would just be too late.
constexpr Duration kMaxDeadlineMargin = 500ms;
// The least time that a request gets while its host's frames arrive slowly, because the host then extends its timeouts.
constexpr Duration kMaxAdmissionWait = 9s;
// The flows of one client name try for its tokens at random times, so that each gets a share. The jitter is below the
// throttle's burst, so no token is lost. The maximum bounds the wait after a limit has been raised.
constexpr Duration kThrottleJitter = 50ms;
constexpr Duration kMaxThrottleDelay = 500ms;
// Bounds the delay after a step of the wall clock.
constexpr Duration kMaxExpiryCheckInterval = 60s;
// Of one channel. The users of further flows share one queue, but keep their own limits.
constexpr size_t kMaxUserFlowCount = 1024;

Status CountExpiredRequest(Metrics& metrics) {
  ++metrics.GetValue("rpc_requests_expired_total");
  return MakeError(ErrorCode::kOverloaded, "the request's deadline passed before the server could start it");
}

Buffer EncodeErrorBody(const Status& error) {
  if (error.code == ErrorCode::kNotLeader) return error.leader_address ? Buffer::Copy(*error.leader_address) : Buffer();
  return Buffer::Copy(static_cast<char>(error.cause) + error.message);
}

PeerIdentity GetIdentity(const NegotiatedConnection& negotiated) {
  PeerIdentity identity = negotiated.connection->peer();
  identity.uses_wire_version_5 = negotiated.wire_version == 5;
  const auto& host_name = negotiated.hello.host_name;
  identity.host_name.assign(host_name.begin(), std::ranges::find(host_name, '\0'));
  return identity;
}

bool SupportsFeatureVersion(const PeerIdentity& peer, FeatureVersion version) {
  return !peer.uses_wire_version_5 || version <= kFeatureVersion5;
}

void CountChannel(Metrics& metrics, const PeerIdentity& peer, int64_t change) {
  metrics.GetValue("rpc_server_connections") += change;
  if (peer.uses_wire_version_5) metrics.GetValue("rpc_server_outdated_connections") += change;
}

}  // namespace

Result<ServerContext::RegisteredMethod*> ServerContext::FindPermittedMethod(const PeerIdentity& peer,
                                                                            uint16_t method_id) {
  if (only_admitted_method_id && method_id != *only_admitted_method_id) {
    return MakeError(ErrorCode::kUnavailable, "server is stopping");
  }
  const auto found = methods.find(method_id);
  if (found == methods.end()) return MakeError(ErrorCode::kUnavailable, "method {} is not served here", method_id);
  RegisteredMethod& registered = found->second;
  const Method& method = registered.method;
  ++*registered.request_count;
  if (peer.role < method.required_role) {
    ++*registered.error_count;
    return MakeError(ErrorCode::kPermissionDenied, "the role of {:?} does not permit {}", peer.name, method.name);
  }
  if (only_host_method_id && method_id != *only_host_method_id && method.required_role == Role::kClient &&
      method.kind != MethodKind::kDiscovery && peer.role != Role::kServer) {
    return MakeError(ErrorCode::kUnavailable, "server is in maintenance");
  }
  // An outdated directory exempts only what a new node needs to elect a catalog, which then updates the directory. The
  // error is retryable, because the node may have been added since the last heartbeat.
  if (peer.role == Role::kServer && !peers->node_names.empty() && !peers->node_names.contains(peer.name) &&
      (method.kind != MethodKind::kDiscovery || runtime.Now() < peers_expiry_time)) {
    ++*registered.error_count;
    return MakeError(ErrorCode::kUnavailable, "{:?} is not a node of this cluster", peer.name);
  }
  // Only hosts may lag. A server or a command would act on a topology and on maps without their added fields.
  if (method.required_role > Role::kClient && !SupportsFeatureVersion(peer, peers->feature_version)) {
    ++*registered.error_count;
    // An old gateway or site passes the error on to its hosts, which must try another.
    return MakeError(peer.role == Role::kServer ? ErrorCode::kUnavailable : ErrorCode::kNotSupported,
                     "the cluster has feature version {}, so {} needs a newer rowan on {:?}", peers->feature_version,
                     method.name, peer.name);
  }
  return &registered;
}

AdmissionPolicy::Classification ServerContext::ClassifyRequest(const RegisteredMethod& registered,
                                                               const Buffer& request) const {
  if (admission_policy && registered.method.kind == MethodKind::kHostIo) {
    if (const auto result = admission_policy->ClassifyRequest(registered.method.id, request)) return *result;
  }
  return {.max_reply_size = registered.get_reply_size ? registered.get_reply_size(request) : 0};
}

AdmissionQueue& ServerContext::GetAdmissionQueue(AdmissionKey key) {
  const auto get_queue = [&](std::string_view lane_name, ConcurrencyLimit::Bounds bounds, size_t max_cost_per_turn) {
    const auto get_load = [this, key] {
      return admission_policy ? admission_policy->GetLoad(key.first, key.second) : ResourceLoad();
    };
    return &admission_queues.try_emplace(key, runtime, lane_name, bounds, max_cost_per_turn, get_load).first->second;
  };
  if (key.second == Lane::kBulk) return *get_queue("bulk", {8 * kMiB, 32 * kMiB, 512 * kMiB}, 2 * kMiB);
  const auto get_cost = [&](size_t count) { return std::min(count, options.max_host_request_count) * kRequestCost; };
  return *get_queue("short", {get_cost(128), get_cost(512), get_cost(SIZE_MAX)}, get_cost(256));
}

void ServerChannel::HostFlow::AddRequest(WaitingRequest waiting) {
  const TimePoint now = waiting.arrival_time;
  if (!is_throttled_ && queue_.CanStartAtOnce(now) && TryPassRateLimit(waiting, now)) return StartRequest(waiting, now);
  waiting.is_counted = !is_throttled_;
  const uint64_t call_id = waiting.request.header.call_id;
  waiting_requests_.emplace_hint(waiting_requests_.end(), call_id, std::move(waiting));
  if (is_throttled_) return;
  ++channel_.context_.waiting_request_count;
  queue_.Add(*this);
}

bool ServerChannel::HostFlow::TryPassRateLimit(const WaitingRequest& waiting, TimePoint now) {
  ClientThrottle& throttle = *channel_.context_.throttle;
  if (!throttle.has_limits()) return true;
  const Duration delay = throttle.TryAcquire(channel_.peer(), waiting.request.header.user_id, waiting.byte_count, now);
  if (delay == Duration::zero()) return true;
  Runtime& runtime = channel_.context_.runtime;
  ++runtime.metrics().GetValue("rpc_rate_limit_waits_total");
  is_throttled_ = true;
  const TimePoint retry_time = now + std::min(delay, kMaxThrottleDelay) + runtime.GetRandomDuration(kThrottleJitter);
  throttle_timer_.emplace(runtime, retry_time, [this] {
    is_throttled_ = false;
    if (!waiting_requests_.empty()) queue_.Add(*this);
  });
  return false;
}

void ServerChannel::HostFlow::CancelRequest(uint64_t call_id) {
  const auto found = waiting_requests_.find(call_id);
  if (found == waiting_requests_.end()) return;
  channel_.FinishRequest(TakeRequest(found).request, CountExpiredRequest(channel_.context_.runtime.metrics()));
  if (waiting_requests_.empty()) queue_.Remove(*this);
}

void ServerChannel::HostFlow::DropRequests() {
  while (!waiting_requests_.empty()) CancelRequest(waiting_requests_.begin()->first);
}

bool ServerChannel::HostFlow::DequeueRequest(TimePoint now) {
  const WaitingRequest& first = waiting_requests_.begin()->second;
  const bool has_time = now + std::min(now - first.arrival_time, kMaxDeadlineMargin) <= first.deadline;
  if (has_time && !TryPassRateLimit(first, now)) return false;
  WaitingRequest waiting = TakeRequest(waiting_requests_.begin());
  if (has_time) {
    if (!waiting.is_counted) waiting.arrival_time = now;  // Keeps its wait out of the announced queueing delay.
    StartRequest(waiting, now);
  } else {
    channel_.FinishRequest(waiting.request, CountExpiredRequest(channel_.context_.runtime.metrics()));
  }
  return !waiting_requests_.empty();
}

ServerChannel::WaitingRequest ServerChannel::HostFlow::TakeRequest(Requests::iterator position) {
  WaitingRequest waiting = std::move(position->second);
  waiting_requests_.erase(position);
  if (waiting.is_counted) --channel_.context_.waiting_request_count;
  return waiting;
}

void ServerChannel::HostFlow::StartRequest(WaitingRequest& waiting, TimePoint now) {
  Request& request = waiting.request;
  request.queue = &queue_;
  request.ticket = queue_.Acquire(*this, kRequestCost + waiting.byte_count, now);
  Duration& recent_wait = channel_.context_.recent_admission_waits[static_cast<size_t>(SelectLane(waiting.byte_count))];
  recent_wait += (now - waiting.arrival_time - recent_wait) / 16;
  channel_.context_.admission_waits.Record(now - waiting.arrival_time);
  const uint32_t previous_user_id = std::exchange(current_task_user_id, request.header.user_id);
  channel_.StartRequest(request, std::move(waiting.body));
  current_task_user_id = previous_user_id;
}

ServerChannel::ServerChannel(ServerContext& context, NegotiatedConnection primary)
    : context_(context),
      peer_(GetIdentity(primary)),
      shared_used_bytes_(peer().role == Role::kClient ? context.client_bytes : context.server_bytes),
      link_(new Link(context.runtime, std::move(primary), *this, context.pacer)) {
  CountChannel(context_.runtime.metrics(), peer(), 1);
}

ServerChannel::~ServerChannel() {
  CloseLink();
  shared_used_bytes_ -= used_bytes_;
  CountChannel(context_.runtime.metrics(), peer(), -1);
}

Task<> ServerChannel::Run() {
  TaskGroup timeouts;
  timeouts.Spawn(EnforceTimeouts());
  // The certificates of a cluster's nodes expire together, and closing their links would stop it at once.
  if (peer().role != Role::kServer) timeouts.Spawn(EnforceCertificateExpiry());
  const Status failure = co_await link_->WaitForFailure();
  timeouts.Cancel();
  CloseLink();
  if (failure.code == ErrorCode::kCorrupt || failure.code == ErrorCode::kTooLarge) {
    ++context_.runtime.metrics().GetValue("rpc_malformed_frames_total");
    LogWarning("closed the connection from {:?}: {}", peer().name, failure);
  }
  while (request_count_ > 0) co_await budget_returned_.Wait();
}

void ServerChannel::CloseLink() {
  link_.reset();
  UpdateUnsentBytes();
  for (auto& [key, flow] : flows_) flow.DropRequests();
}

void ServerChannel::RequestReconnect() {
  if (link_) link_->Send(MakeHeader(FrameType::kReconnect));
}

void ServerChannel::PrepareWrite(Link& /*link*/, Lane lane) {
  if (lane == Lane::kShort) backlog_taken_.NotifyAll();
}

Duration ServerChannel::GetWriteInterval(TimePoint now) const {
  const bool is_paced = context_.admission_policy && peer().role != Role::kServer;
  return is_paced ? context_.admission_policy->GetWriteInterval(now) : Duration();
}

void ServerChannel::HandleWriteCompletion() {
  UpdateUnsentBytes();
  if (!backlog_taken_.empty()) silence_ = {};
}

void ServerChannel::HandleInput(Link& link, Lane lane, bool is_inside_frame) {
  silence_ = {};
  if (!is_inside_frame) return;
  // On a slow network, the client's ping waits behind its large frames.
  SendHeartbeat(lane);
  if (peer().role == Role::kServer) return;
  const TimePoint now = context_.runtime.Now();
  if (slow_request_detectors_[static_cast<size_t>(lane)].RecordProgress(link.GetIncompleteCallId(lane), now)) {
    min_deadline_ = now + kMaxAdmissionWait;
  }
}

bool ServerChannel::CanHandleFrame(const FrameHeader& header) const {
  return !HasResponseBacklog() &&
         (header.type == FrameType::kPing || header.type == FrameType::kCancel || is_shedding_ || HasBudget());
}

Task<> ServerChannel::WaitForCapacity(Lane lane) {
  while (HasResponseBacklog()) co_await backlog_taken_.Wait();
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.Now() + RpcServerOptions::kAdmissionTimeout;
  while (!is_shedding_ && !HasBudget() && runtime.Now() < deadline) {
    SendHeartbeat(lane);  // The client's pings are not read meanwhile.
    const TimePoint heartbeat_time = last_pong_times_[static_cast<size_t>(lane)] + context_.options.heartbeat_interval;
    co_await WaitUntil(runtime, budget_returned_, std::min(deadline, heartbeat_time));
  }
  silence_ = {};
}

Status ServerChannel::HandleFrame(Link& /*link*/, Lane lane, Frame frame) {
  const FrameHeader header = frame.header;
  if (header.type == FrameType::kPing) {
    SendPong(lane);
  } else if (header.type == FrameType::kCancel) {
    for (auto& [key, flow] : flows_) flow.CancelRequest(header.call_id);
  } else if (header.type != FrameType::kRequest && header.type != FrameType::kMessage) {
    return MakeError(ErrorCode::kCorrupt, "unexpected frame type {}", static_cast<int>(header.type));
  } else if (Status refusal = AcceptRequest(std::move(frame)); !refusal.ok()) {
    SendResponse(header, std::move(refusal));
  }
  return {};
}

// Counts periods instead of reading the clock, so that a pause of this process is not taken for the peer's.
Task<> ServerChannel::EnforceTimeouts() {
  const Duration period =
      std::min(RpcServerOptions::kPartialFrameTimeout, RpcServerOptions::kIdleTimeout) / kChecksPerTimeout;
  while (silence_ <=
         (link_->HasIncompleteFrame() ? RpcServerOptions::kPartialFrameTimeout : RpcServerOptions::kIdleTimeout)) {
    co_await context_.runtime.Sleep(period);
    silence_ += period;
  }
  ++context_.runtime.metrics().GetValue("rpc_connection_timeouts_total");
  link_->Fail(MakeError(ErrorCode::kUnavailable, "no progress for {:g} s", ConvertToSeconds(silence_)));
}

// The peer then connects again, with its renewed certificate if it has one.
Task<> ServerChannel::EnforceCertificateExpiry() {
  const WallTime expiry_time = link_->primary_connection().GetPeerExpiryTime();
  if (expiry_time == WallTime::max()) co_return;
  Runtime& runtime = context_.runtime;
  for (WallTime now = runtime.GetWallTime(); now <= expiry_time; now = runtime.GetWallTime()) {
    co_await runtime.Sleep(std::min<Duration>(expiry_time - now + 1s, kMaxExpiryCheckInterval));
  }
  link_->Fail(MakeError(ErrorCode::kPermissionDenied, "the certificate of {:?} has expired", peer().name));
}

bool ServerChannel::HasBudget() const {
  return used_bytes_ < RpcServerOptions::kReservedBytesPerConnection ||
         used_bytes_ + shared_used_bytes_ < context_.options.request_budget_bytes;
}

void ServerChannel::UpdateUsedBytes(size_t added_bytes, size_t removed_bytes) {
  used_bytes_ += added_bytes - removed_bytes;
  shared_used_bytes_ += added_bytes - removed_bytes;
  if (removed_bytes > added_bytes) budget_returned_.NotifyAll();
}

void ServerChannel::UpdateUnsentBytes() {
  const size_t unsent_bytes = link_ ? link_->GetUnsentBytes() : 0;
  UpdateUsedBytes(unsent_bytes, std::exchange(unsent_bytes_, unsent_bytes));
}

Status ServerChannel::AcceptRequest(Frame frame) {
  is_shedding_ = !HasBudget();
  if (is_shedding_) {
    ++context_.runtime.metrics().GetValue("rpc_requests_shed_total");
    return MakeError(ErrorCode::kOverloaded, "server is overloaded: {} requests of {:?} hold {} bytes", request_count_,
                     peer().name, used_bytes_);
  }
  const TimePoint now = context_.runtime.Now();
  if (const uint8_t level = frame.header.load_level; level > 1 && peer().role == Role::kServer) {
    context_.runtime.RaiseLoadLevel(std::min(level, Runtime::kMaxLoadLevel) - 1, now);
  }
  const TimePoint deadline = std::max(DecodeDeadline(frame.header.time, now), min_deadline_);
  if (deadline < now) return CountExpiredRequest(context_.runtime.metrics());
  ROWAN_ASSIGN_OR_RETURN(auto* const method, context_.FindPermittedMethod(peer(), frame.header.method_id));
  if (peer().role == Role::kServer) context_.queue_meter.RecordArrival(now);
  const auto [request_class, max_reply_size] = context_.ClassifyRequest(*method, frame.body);
  const size_t reply_size =
      method->get_reply_size ? std::min(max_reply_size, kMaxMessageBytes) : method->recent_reply_size;
  Request request{frame.header, method, context_.options.request_overhead_bytes + frame.body.size() + reply_size};
  ++total_request_count_;
  total_byte_count_ += frame.body.size();
  ++request_count_;
  UpdateUsedBytes(request.memory_bytes, 0);
  if (method->method.kind != MethodKind::kHostIo) {
    request.ticket = {now, kRequestCost + frame.body.size()};
    StartRequest(request, std::move(frame.body));
    return {};
  }
  ++total_host_io_count_;
  request.max_reply_size = method->get_reply_size ? reply_size : 0;
  const size_t byte_count = frame.body.size() + request.max_reply_size;
  HostFlow& flow = GetFlow({request_class, SelectLane(byte_count)}, request.header.user_id);
  flow.AddRequest({request, std::move(frame.body), byte_count, now, std::min(deadline, now + kMaxAdmissionWait)});
  return {};
}

ServerChannel::HostFlow& ServerChannel::GetFlow(AdmissionKey key, uint32_t user_id) {
  std::pair flow_key(key, context_.throttle->has_user_limits() ? user_id : kUnknownUserId);
  if (const auto found = flows_.find(flow_key); found != flows_.end()) return found->second;
  if (flows_.size() >= kMaxUserFlowCount) flow_key.second = kUnknownUserId;
  return flows_.try_emplace(flow_key, *this, context_.GetAdmissionQueue(key)).first->second;
}

void ServerChannel::StartRequest(const Request& request, Buffer body) {
  handlers_.Spawn(RunHandler(request, std::move(body)));
}

Task<> ServerChannel::RunHandler(Request request, Buffer body) {
  FinishRequest(request, co_await request.method->handler(peer(), std::move(body)));
}

void ServerChannel::FinishRequest(const Request& request, const Result<BufferList>& result) {
  ServerContext::RegisteredMethod& method = *request.method;
  if (result.ok()) {
    total_byte_count_ += result->size();
    method.recent_reply_size = std::max(result->size(), method.recent_reply_size / 8 * 7);
  } else {
    ++*method.error_count;
  }
  const size_t reply_size = result.ok() ? result->size() : 0;
  if (method.method.kind == MethodKind::kDiskIo) {
    const TimePoint now = context_.runtime.Now();
    context_.queue_meter.RecordDiskIo(request.ticket.cost + reply_size, now - request.ticket.start_time, now);
  }
  if (request.queue != nullptr) {
    request.queue->Release(request.ticket, context_.runtime.Now());
    context_.throttle->ChargeBytes(peer(), request.header.user_id,
                                   static_cast<int64_t>(reply_size - request.max_reply_size));
  }
  SendResponse(request.header, result);
  --request_count_;
  UpdateUsedBytes(0, request.memory_bytes);
}

FrameHeader ServerChannel::MakeHeader(FrameType type) const {
  const TimePoint now = context_.runtime.Now();
  Duration delay = context_.GetAdmissionWait(Lane::kShort);
  if (peer().role == Role::kServer) delay += context_.queue_meter.GetQueueingDelay(now) + link_->GetSendDelay(now);
  const bool reads_utilization = peer().role == Role::kServer;
  const ServerLoad load{static_cast<uint16_t>(std::min<int64_t>(delay / 1ms, UINT16_MAX)),
                        static_cast<uint8_t>(reads_utilization ? 100 * context_.queue_meter.GetUtilization(now) : 0),
                        static_cast<uint8_t>(GetWriteInterval(now) / 1ms)};
  return {.type = type, .time = ConvertToFrameTime(now), .server_load = load};
}

void ServerChannel::SendResponse(const FrameHeader& request, const Result<BufferList>& result) {
  if (!link_ || request.type == FrameType::kMessage) return;
  FrameHeader header = MakeHeader(FrameType::kResponse);
  header.call_id = request.call_id;
  if (!result.ok()) {
    header.error = result.code();
    link_->Send(header, EncodeErrorBody(result.status()));
  } else if (result->size() > kMaxMessageBytes) {
    return SendResponse(request, CheckMessageSize(result->size()));
  } else if (unsent_bytes_ > context_.options.request_budget_bytes) {
    // Only replies that are far larger than expected get here.
    return SendResponse(
        request, MakeError(ErrorCode::kOutcomeUnknown, "response dropped behind {} unsent bytes", unsent_bytes_));
  } else {
    link_->Send(header, *result);
  }
  UpdateUnsentBytes();
}

void ServerChannel::SendPong(Lane lane) {
  last_pong_times_[static_cast<size_t>(lane)] = context_.runtime.Now();
  FrameHeader header = MakeHeader(FrameType::kPong);
  header.call_id = link_->GetIncompleteCallId(lane);
  link_->SendOn(lane, header);
}

void ServerChannel::SendHeartbeat(Lane lane) {
  const TimePoint due_time = last_pong_times_[static_cast<size_t>(lane)] + context_.options.heartbeat_interval;
  if (context_.runtime.Now() >= due_time) SendPong(lane);
}

}  // namespace rowan
