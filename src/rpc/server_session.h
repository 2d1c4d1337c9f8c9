// One client's link to an RpcServer, and the handlers that it has started.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "rpc/link.h"
#include "rpc/peer_directory.h"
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
    // If it is null, a reply is assumed to have `recent_reply_size`: a maximum that decays with each reply.
    RpcServer::ReplySizeFunction get_reply_size = nullptr;
    size_t recent_reply_size = 0;
    uint64_t* request_count = nullptr;
    uint64_t* error_count = nullptr;
  };

  // Counts the request, and fails unless `peer` may make it.
  Result<RegisteredMethod*> FindPermittedMethod(const PeerIdentity& peer, uint16_t method_id);

  Runtime& runtime;
  RpcServerOptions options;
  absl::node_hash_map<uint16_t, RegisteredMethod> methods;
  std::shared_ptr<const PeerDirectory> peers = std::make_shared<PeerDirectory>();
  // The used parts of the two memory budgets.
  size_t client_bytes = 0;
  size_t server_bytes = 0;
  // Set while the server is stopping.
  std::optional<uint16_t> only_admitted_method_id;
  BulkPacer pacer{runtime};
};

class ServerSession final : public internal::ListHook, private Link::Owner {
 public:
  ServerSession(ServerContext& context, NegotiatedConnection primary);
  ~ServerSession();

  // Completes when the link has closed and every handler has completed.
  Task<> Run();
  // Null once the link has closed.
  Link* link() const { return link_.get(); }
  const PeerIdentity& peer() const { return target_->peer; }
  uint64_t total_request_count() const { return total_request_count_; }
  uint64_t total_byte_count() const { return total_byte_count_; }
  bool IsIdle() const { return request_count_ == 0 && unsent_bytes_ == 0; }
  void RequestReconnect();
  void FinishInlineRequest(uint64_t request_number, const Result<BufferList>& result);

 private:
  // A request that holds a part of the memory budget.
  struct Request {
    FrameHeader header;
    ServerContext::RegisteredMethod* method;
    // Its size, the expected size of its reply, and RpcServerOptions::request_overhead_bytes.
    size_t cost;
  };

  void PrepareWrite(Link& link, Lane lane) override;
  void HandleWriteCompletion() override;
  void HandleInput(size_t stream_index, bool is_inside_frame) override;
  bool CanHandleFrame(const FrameHeader& header) const override;
  Task<> WaitForCapacity(size_t stream_index) override;
  Status HandleFrame(Link& link, size_t stream_index, Frame frame) override;
  Task<> EnforceTimeouts();

  bool HasBudget() const;
  bool HasResponseBacklog() const { return link_->GetPrimaryBacklog() > context_.options.response_backlog_bytes; }
  void UpdateUsedBytes(size_t added_bytes, size_t removed_bytes);
  void UpdateUnsentBytes();

  Status AcceptRequest(Frame frame);
  void StartRequest(const Request& request, Buffer body);
  Task<> RunHandler(Request request, Buffer body);
  void FinishRequest(const Request& request, const Result<BufferList>& result);
  FrameHeader MakeHeader(FrameType type) const;
  void SendResponse(const FrameHeader& request, const Result<BufferList>& result);
  void SendPong(size_t stream_index);
  // Sends a pong unless the connection has had one within RpcServerOptions::heartbeat_interval.
  void SendHeartbeat(size_t stream_index);

  ServerContext& context_;
  const std::shared_ptr<RpcReply::Target> target_;
  WaitQueue backlog_taken_;

  uint64_t total_request_count_ = 0;
  uint64_t total_byte_count_ = 0;
  size_t request_count_ = 0;
  uint64_t last_inline_request_number_ = 0;
  absl::flat_hash_map<uint64_t, Request> inline_requests_;
  // The cost of the requests in progress plus the unsent bytes: of this session, and of all that share its budget.
  size_t used_bytes_ = 0;
  size_t& shared_used_bytes_;
  size_t unsent_bytes_ = 0;
  WaitQueue budget_returned_;
  // Set by an admission timeout. Requests are then refused without waiting, until one is admitted.
  bool is_shedding_ = false;

  // Since a reader last made progress, in whole periods of EnforceTimeouts.
  Duration silence_{};
  // By stream index.
  std::array<TimePoint, 1 + Link::kMaxBulkConnections> last_pong_times_{};

  std::unique_ptr<Link> link_;
  TaskGroup handlers_;
};

}  // namespace rowan
