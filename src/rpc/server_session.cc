#include "rpc/server_session.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr int kChecksPerTimeout = 4;

Buffer EncodeErrorBody(const Status& error) {
  if (error.code != ErrorCode::kNotLeader) return Buffer::Copy(error.message);
  return error.leader_address ? Buffer::Copy(*error.leader_address) : Buffer();
}

}  // namespace

RpcReply::~RpcReply() {
  if (target_ != nullptr) SendEncoded(MakeError(ErrorCode::kOutcomeUnknown, "the server has abandoned the request"));
}

void RpcReply::SendEncoded(const Result<BufferList>& response) {
  ServerSession* const session = std::exchange(target_, nullptr)->session;
  if (session == nullptr) return;
  if (!response.ok()) ++*error_count_;
  session->FinishRequest(request_, response);
}

ServerSession::ServerSession(ServerContext& context, std::unique_ptr<Connection> connection)
    : context_(context),
      target_(std::make_shared<RpcReply::Target>(connection->peer(), this)),
      stream_(std::in_place, context.runtime, std::move(connection)),
      shared_request_bytes_(peer().role == Role::kClient ? context.client_request_bytes
                                                         : context.server_request_bytes) {
  ++context_.runtime.metrics().GetValue("rpc_server_connections");
}

ServerSession::~ServerSession() {
  target_->session = nullptr;
  shared_request_bytes_ -= request_bytes_;
  --context_.runtime.metrics().GetValue("rpc_server_connections");
}

Task<> ServerSession::Run() {
  const Status failure =
      co_await RunUntilFirstCompletes(ReadFrames(), WriteFrames(), EnforceTimeouts(), close_reason_.Get());
  stream_.reset();
  if (failure.code == ErrorCode::kCorrupt || failure.code == ErrorCode::kTooLarge) {
    ++context_.runtime.metrics().GetValue("rpc_malformed_frames_total");
    LogWarning("closed the connection from {:?}: {}", peer().name, failure);
  }
  while (request_count_ > 0) co_await handler_completed_.Wait();
}

Task<Status> ServerSession::ReadFrames() {
  while (true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await stream_->Receive());
    silence_ = {};
    size_t frame_count = 0;
    while (std::optional<Frame> frame = stream_->ParseFrame()) {
      if (frame_count++ == context_.options.max_requests_per_turn) {
        co_await context_.runtime.Yield();
        frame_count = 1;
      }
      while (HasResponseBacklog()) co_await backlog_taken_.Wait();
      const FrameType type = frame->header.type;
      if (type == FrameType::kPing) {
        QueuePong();
      } else if (type == FrameType::kRequest || type == FrameType::kMessage) {
        if (!HasBudget() && !is_shedding_) co_await WaitForBudget();
        StartRequest(*std::move(frame));
      } else {
        co_return MakeError(ErrorCode::kCorrupt, "unexpected frame type {}", static_cast<int>(type));
      }
    }
    // On a slow link, the client's ping waits behind its large frames.
    if (stream_->has_unparsed_bytes() &&
        context_.runtime.Now() >= last_pong_time_ + context_.options.heartbeat_interval) {
      QueuePong();
    }
  }
}

Task<Status> ServerSession::WriteFrames() {
  while (true) {
    while (stream_->GetQueuedBytes() == 0) co_await frame_queued_.Wait();
    co_await context_.runtime.WaitForEndOfTurn();
    backlog_taken_.NotifyAll();
    is_flushing_ = true;
    ROWAN_CO_RETURN_IF_ERROR(co_await stream_->Flush());
    is_flushing_ = false;
    if (!backlog_taken_.empty()) silence_ = {};
  }
}

// Counts periods instead of reading the clock, so that a pause of this process is not taken for the peer's.
Task<Status> ServerSession::EnforceTimeouts() {
  const RpcServerOptions& options = context_.options;
  const Duration period = std::min(options.partial_frame_timeout, options.idle_timeout) / kChecksPerTimeout;
  while (silence_ <= (stream_->has_unparsed_bytes() ? options.partial_frame_timeout : options.idle_timeout)) {
    co_await context_.runtime.Sleep(period);
    silence_ += period;
  }
  ++context_.runtime.metrics().GetValue("rpc_connection_timeouts_total");
  co_return MakeError(ErrorCode::kUnavailable, "no progress for {:g} s", ConvertToSeconds(silence_));
}

bool ServerSession::HasBudget() const {
  return request_bytes_ < context_.options.reserved_bytes_per_connection ||
         request_bytes_ + shared_request_bytes_ < context_.options.request_budget_bytes;
}

Task<> ServerSession::WaitForBudget() {
  Runtime& runtime = context_.runtime;
  const Duration interval = context_.options.heartbeat_interval;
  const TimePoint deadline = runtime.Now() + context_.options.admission_timeout;
  while (!HasBudget() && runtime.Now() < deadline) {
    // The client's pings are not read meanwhile.
    if (runtime.Now() >= last_pong_time_ + interval) QueuePong();
    co_await WaitUntil(runtime, handler_completed_, std::min(deadline, last_pong_time_ + interval));
  }
  silence_ = {};
}

void ServerSession::StartRequest(Frame request) {
  const FrameHeader& header = request.header;
  if (context_.only_admitted_method_id && header.method_id != *context_.only_admitted_method_id) {
    return QueueResponse(header, MakeError(ErrorCode::kUnavailable, "server is stopping"));
  }
  is_shedding_ = !HasBudget();
  if (is_shedding_) {
    ++context_.runtime.metrics().GetValue("rpc_requests_shed_total");
    return QueueResponse(header,
                         MakeError(ErrorCode::kUnavailable, "server is overloaded: {} requests of {:?} are in progress",
                                   request_count_, peer().name));
  }
  const auto found = context_.methods.find(header.method_id);
  if (found == context_.methods.end()) {
    return QueueResponse(header, MakeError(ErrorCode::kUnavailable, "method {} is not served here", header.method_id));
  }
  const ServerContext::RegisteredMethod& method = found->second;
  ++*method.request_count;
  if (peer().role < method.method.required_role) {
    ++*method.error_count;
    return QueueResponse(header, MakeError(ErrorCode::kPermissionDenied, "the role of {:?} does not permit {}",
                                           peer().name, method.method.name));
  }
  ++request_count_;
  request_bytes_ += GetCost(header);
  shared_request_bytes_ += GetCost(header);
  if (method.inline_handler) return method.inline_handler(request.body, RpcReply(target_, header, *method.error_count));
  handlers_.Spawn(RunHandler(method, std::move(request)));
}

Task<> ServerSession::RunHandler(const ServerContext::RegisteredMethod& method, Frame request) {
  const Result<BufferList> result = co_await method.handler(peer(), std::move(request.body));
  if (!result.ok()) ++*method.error_count;
  FinishRequest(request.header, result);
}

void ServerSession::FinishRequest(const FrameHeader& request, const Result<BufferList>& result) {
  QueueResponse(request, result);
  --request_count_;
  request_bytes_ -= GetCost(request);
  shared_request_bytes_ -= GetCost(request);
  handler_completed_.NotifyAll();
}

void ServerSession::QueueResponse(const FrameHeader& request, const Result<BufferList>& result) {
  if (!stream_ || request.type == FrameType::kMessage) return;
  const FrameHeader header{.type = FrameType::kResponse, .error = result.code(), .call_id = request.call_id};
  if (!result.ok()) {
    stream_->QueueFrame(header, EncodeErrorBody(result.status()));
  } else if (result->size() > kMaxMessageBytes) {
    return QueueResponse(request, CheckMessageSize(result->size()));
  } else if (stream_->GetQueuedBytes() > context_.options.max_response_backlog_bytes) {
    return QueueResponse(request, MakeError(ErrorCode::kOutcomeUnknown, "response dropped behind {} unsent bytes",
                                            stream_->GetQueuedBytes()));
  } else {
    stream_->QueueFrame(header, *result);
  }
  frame_queued_.NotifyAll();
}

void ServerSession::QueuePong() {
  last_pong_time_ = context_.runtime.Now();
  stream_->QueueFrame({.type = FrameType::kPong});
  frame_queued_.NotifyAll();
}

}  // namespace rowan
