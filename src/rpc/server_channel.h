// One client's link to an RpcServer, and the handlers that it has started.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "rpc/admission_policy.h"
#include "rpc/admission_queue.h"
#include "rpc/client_throttle.h"
#include "rpc/link.h"
#include "rpc/peer_directory.h"
#include "rpc/queue_meter.h"
#include "rpc/rpc_server.h"
#include "rpc/slow_link.h"
#include "rpc/wait_histogram.h"
#include "runtime/synchronization.h"

namespace rowan {

// An AdmissionPolicy's request class, and a lane.
using AdmissionKey = std::pair<uint64_t, Lane>;

// What the channels of one server share.
struct ServerContext {
  struct RegisteredMethod {
    Method method;
    RpcServer::EncodedHandler handler;
    // If it is null, a reply is assumed to have `recent_reply_size`: a maximum that decays with each reply.
    RpcServer::ReplySizeFunction get_reply_size = nullptr;
    size_t recent_reply_size = 0;
    uint64_t* request_count = nullptr;
    uint64_t* error_count = nullptr;
  };

  // Counts the request, and fails unless `peer` may make it.
  Result<RegisteredMethod*> FindPermittedMethod(const PeerIdentity& peer, uint16_t method_id);
  AdmissionPolicy::Classification ClassifyRequest(const RegisteredMethod& registered, const Buffer& request) const;
  AdmissionQueue& GetAdmissionQueue(AdmissionKey key);
  // How long the last requests have waited; zero if none is waiting.
  Duration GetAdmissionWait(Lane lane) const {
    return waiting_request_count > 0 ? recent_admission_waits[static_cast<size_t>(lane)] : Duration();
  }

  Runtime& runtime;
  RpcServerOptions options;
  absl::node_hash_map<uint16_t, RegisteredMethod> methods;
  std::shared_ptr<const PeerDirectory> peers = std::make_shared<PeerDirectory>();
  TimePoint peers_expiry_time = TimePoint::min();  // As in RpcServer::SetPeerDirectoryExpiry.
  std::shared_ptr<ClientThrottle> throttle = std::make_shared<ClientThrottle>();
  // The used parts of the two memory budgets.
  size_t client_bytes = 0;
  size_t server_bytes = 0;
  // Set while the server is stopping.
  std::optional<uint16_t> only_admitted_method_id;
  // Set while the server is in maintenance.
  std::optional<uint16_t> only_host_method_id;
  BulkPacer pacer{runtime};
  QueueMeter queue_meter{runtime};
  std::unique_ptr<AdmissionPolicy> admission_policy;
  std::map<AdmissionKey, AdmissionQueue> admission_queues;
  // Moving averages, by Lane.
  std::array<Duration, kLaneCount> recent_admission_waits{};
  uint64_t& waiting_request_count = runtime.metrics().GetValue("rpc_requests_waiting");
  WaitHistogram admission_waits{runtime, "admission"};
};

class ServerChannel final : public internal::ListHook, private Link::Owner {
 public:
  ServerChannel(ServerContext& context, NegotiatedConnection primary);
  ~ServerChannel();

  // Completes when the link has closed and every handler has completed.
  Task<> Run();
  // Null once the link has closed.
  Link* link() const { return link_.get(); }
  const PeerIdentity& peer() const { return peer_; }
  uint64_t total_request_count() const { return total_request_count_; }
  uint64_t total_byte_count() const { return total_byte_count_; }
  uint64_t total_host_io_count() const { return total_host_io_count_; }
  size_t request_count() const { return request_count_; }
  bool IsIdle() const { return request_count_ == 0 && unsent_bytes_ == 0; }
  void RequestReconnect();

 private:
  // A request that holds a part of the memory budget.
  struct Request {
    FrameHeader header;
    ServerContext::RegisteredMethod* method;
    // Its size, the expected size of its reply, and RpcServerOptions::request_overhead_bytes.
    size_t memory_bytes;
    // Set once a request of MethodKind::kHostIo has started.
    AdmissionQueue* queue = nullptr;
    // Set then too, and for MethodKind::kDiskIo.
    ConcurrencyLimit::Ticket ticket;
    // What the ClientThrottle is charged in advance for the reply.
    size_t max_reply_size = 0;
  };

  struct WaitingRequest {
    Request request;
    Buffer body;
    // Of the request and its reply.
    size_t byte_count;
    TimePoint arrival_time;
    TimePoint deadline;
    // Whether it is in `waiting_request_count`. A wait for a rate limit is no load on the server.
    bool is_counted = false;
  };

  // This channel's requests of MethodKind::kHostIo with one AdmissionKey.
  class HostFlow final : public AdmissionQueue::Flow {
   public:
    HostFlow(ServerChannel& channel, AdmissionQueue& queue) : channel_(channel), queue_(queue) {}

    void AddRequest(WaitingRequest waiting);
    void CancelRequest(uint64_t call_id);
    void DropRequests();

   private:
    // By call id, which is the order of the calls.
    using Requests = std::multimap<uint64_t, WaitingRequest>;

    bool DequeueRequest(TimePoint now) override;
    // Unless the rate limits admit `waiting`, returns false and keeps this flow out of the queue for a while.
    bool TryPassRateLimit(const WaitingRequest& waiting, TimePoint now);
    WaitingRequest TakeRequest(Requests::iterator position);
    void StartRequest(WaitingRequest& waiting, TimePoint now);

    ServerChannel& channel_;
    AdmissionQueue& queue_;
    Requests waiting_requests_;
    bool is_throttled_ = false;
    std::optional<Timer> throttle_timer_;
  };

  void PrepareWrite(Link& link, Lane lane) override;
  Duration GetWriteInterval(TimePoint now) const override;
  void HandleWriteCompletion() override;
  void HandleInput(Link& link, Lane lane, bool is_inside_frame) override;
  bool CanHandleFrame(const FrameHeader& header) const override;
  Task<> WaitForCapacity(Lane lane) override;
  Status HandleFrame(Link& link, Lane lane, Frame frame) override;
  Task<> EnforceTimeouts();
  Task<> EnforceCertificateExpiry();
  void CloseLink();

  bool HasBudget() const;
  bool HasResponseBacklog() const { return link_->GetPrimaryBacklog() > context_.options.response_backlog_bytes; }
  void UpdateUsedBytes(size_t added_bytes, size_t removed_bytes);
  void UpdateUnsentBytes();

  Status AcceptRequest(Frame frame);
  HostFlow& GetFlow(AdmissionKey key, uint32_t user_id);
  void StartRequest(const Request& request, Buffer body);
  Task<> RunHandler(Request request, Buffer body);
  void FinishRequest(const Request& request, const Result<BufferList>& result);
  FrameHeader MakeHeader(FrameType type) const;
  void SendResponse(const FrameHeader& request, const Result<BufferList>& result);
  void SendPong(Lane lane);
  // Sends a pong unless the connection has had one within RpcServerOptions::heartbeat_interval.
  void SendHeartbeat(Lane lane);

  ServerContext& context_;
  const PeerIdentity peer_;
  WaitQueue backlog_taken_;

  uint64_t total_request_count_ = 0;
  uint64_t total_byte_count_ = 0;
  uint64_t total_host_io_count_ = 0;
  size_t request_count_ = 0;
  // The memory of the requests in progress plus the unsent bytes: of this channel, and of all that share its budget.
  size_t used_bytes_ = 0;
  size_t& shared_used_bytes_;
  size_t unsent_bytes_ = 0;
  WaitQueue budget_returned_;
  // Set by an admission timeout. Requests are then refused without waiting, until one is admitted.
  bool is_shedding_ = false;

  // While any user has a rate limit, they are also by user id, so that no user waits behind another's limit.
  std::map<std::pair<AdmissionKey, uint32_t>, HostFlow> flows_;

  // Since a reader last made progress, in whole periods of EnforceTimeouts.
  Duration silence_{};
  // By Lane.
  std::array<TimePoint, kLaneCount> last_pong_times_{};
  std::array<SlowFrameDetector, kLaneCount> slow_request_detectors_;
  // A host restarts its timeouts while a slow frame makes progress, which outdates the deadlines that it has sent.
  TimePoint min_deadline_ = TimePoint::min();

  std::unique_ptr<Link> link_;
  TaskGroup handlers_;
};

}  // namespace rowan
