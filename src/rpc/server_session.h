// One authenticated connection of an RpcServer, and the handlers that it has started.
#pragma once

#include <absl/container/node_hash_map.h>

#include "rpc/frame_stream.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace rowan {

// What the sessions of one server share.
struct ServerContext {
  struct RegisteredMethod {
    Method method;
    // One of these two is set.
    RpcServer::EncodedHandler handler;
    RpcServer::InlineHandler inline_handler;
    uint64_t* request_count = nullptr;
    uint64_t* error_count = nullptr;
  };

  Runtime& runtime;
  RpcServerOptions options;
  absl::node_hash_map<uint16_t, RegisteredMethod> methods;
  // The used parts of the two request budgets.
  size_t client_request_bytes = 0;
  size_t server_request_bytes = 0;
  // Set while the server is stopping.
  std::optional<uint16_t> only_admitted_method_id;
};

class ServerSession : public internal::ListHook {
 public:
  ServerSession(ServerContext& context, std::unique_ptr<Connection> connection);
  ~ServerSession();

  // Completes when the connection has closed and every handler has completed.
  Task<> Run();
  void Close(Status reason) { close_reason_.Set(std::move(reason)); }
  const PeerIdentity& peer() const { return target_->peer; }
  bool IsIdle() const { return request_count_ == 0 && (!stream_ || (stream_->GetQueuedBytes() == 0 && !is_flushing_)); }
  // Answers a request that StartRequest has admitted.
  void FinishRequest(const FrameHeader& request, const Result<BufferList>& result);

 private:
  Task<Status> ReadFrames();
  Task<Status> WriteFrames();
  Task<Status> EnforceTimeouts();

  bool HasBudget() const;
  bool HasResponseBacklog() const { return stream_->GetQueuedBytes() > context_.options.response_backlog_bytes; }
  Task<> WaitForBudget();
  void StartRequest(Frame request);
  Task<> RunHandler(const ServerContext::RegisteredMethod& method, Frame request);
  size_t GetCost(const FrameHeader& request) const {
    return context_.options.request_overhead_bytes + request.body_size;
  }
  void QueueResponse(const FrameHeader& request, const Result<BufferList>& result);
  void QueuePong();

  ServerContext& context_;
  const std::shared_ptr<RpcReply::Target> target_;
  // Absent once the connection has closed.
  std::optional<FrameStream> stream_;
  Future<Status> close_reason_;
  WaitQueue frame_queued_;
  WaitQueue backlog_taken_;
  bool is_flushing_ = false;

  size_t request_count_ = 0;
  // The cost of the requests in progress: of this session, and of all that share its budget.
  size_t request_bytes_ = 0;
  size_t& shared_request_bytes_;
  WaitQueue handler_completed_;
  // Set by an admission timeout. Requests are then refused without waiting, until one is admitted.
  bool is_shedding_ = false;

  // Since the reader last made progress, in whole periods of EnforceTimeouts.
  Duration silence_{};
  TimePoint last_pong_time_;

  TaskGroup handlers_;
};

}  // namespace rowan
