// One NBD client. Requests run concurrently and are answered in completion order, each after its commit.
//
// A request holds its share of the connection's memory from before its payload is read until its reply has been sent,
// so a client that sends too fast or does not read is slowed down. Destroying the connection abandons its mutations,
// which then cannot apply after a later one (I4).
//
// A client may hang up with requests in its socket. They must be handled if NBD_CMD_DISC follows them, and must not
// overwrite what another client writes after the hangup. So no request starts until the connections that were closed
// before it have ended.
#pragma once

#include "client/volume_client.h"
#include "nbd/send_threads.h"
#include "nbd/socket_stream.h"
#include "nbd/transmission.h"

namespace rowan::nbd {

class NbdConnection;

// Shared by a server's connections.
struct ServerActivity {
  // With fewer requests in progress the main loop has idle time, and a thread hop only adds latency.
  static constexpr int kMinBusyRequestCount = 32;

  SendThreads send_threads;
  std::vector<NbdConnection*> connections;         // Those past their negotiation, oldest first.
  std::vector<NbdConnection*> closed_connections;  // By their clients, in the order in which that was noticed.
  WaitQueue connection_ended;
  // While this is set, new requests fail with NBD_ESHUTDOWN.
  bool is_stopping = false;
  // Counts the requests in progress: each holds a copy until its reply has been sent.
  std::shared_ptr<Empty> request_token = std::make_shared<Empty>();
  // A shard refuses trims while 64 large ones await reclamation. In this queue they use up no I/O timeout.
  Semaphore large_trim_mutex{1};
  uint64_t failed_trim_count = 0;

  bool has_requests() const { return request_token.use_count() > 1; }
  bool is_busy() const { return request_token.use_count() > kMinBusyRequestCount; }
};

class NbdConnection {
 public:
  NbdConnection(PosixRuntime& runtime, VolumeClient& client, FileDescriptor socket, ServerActivity& activity);
  NbdConnection(const NbdConnection&) = delete;
  ~NbdConnection();

  // Completes when the connection must be closed. `served.size` is read from the volume.
  Task<Status> Serve(Export served);

 private:
  // The resources that a request holds until its reply has been sent.
  struct RequestResources {
    Semaphore::Permit memory;
    std::shared_ptr<Empty> token;
  };

  Task<Status> Negotiate(Negotiation& negotiation);
  Task<Status> ReceiveRequests();
  void FindClosedConnections();
  Task<> HandleRequest(Request request, Buffer payload, RequestResources resources);
  Task<Result<BufferList>> ExecuteRequest(const Request& request, Buffer payload);
  Task<Result<BufferList>> Read(ByteRange range);
  Task<Status> Write(uint64_t offset, Buffer payload);
  Task<Status> WriteZeros(ByteRange range);
  Task<Status> PunchHole(ByteRange range);
  void QueueReply(const BufferList& reply, RequestResources resources);
  Task<> SendReplies();

  PosixRuntime& runtime_;
  VolumeClient& client_;
  ServerActivity& activity_;
  SocketStream stream_;
  NegotiatedSettings settings_;
  Semaphore memory_;
  // Assigned when the server is first busy.
  std::optional<Remote<Empty>> send_thread_;
  BufferList replies_;
  std::vector<RequestResources> reply_resources_;
  bool is_sending_ = false;
  bool is_closed_ = false;
  TaskGroup tasks_;
};

}  // namespace rowan::nbd
