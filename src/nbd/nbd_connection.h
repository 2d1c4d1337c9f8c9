// One NBD client. Requests run concurrently and are answered in completion order, each after its commit.
//
// A request holds its share of the connection's memory from before its payload is read until its reply has been sent,
// so a client that sends too fast or does not read is slowed down. Destroying the connection abandons its mutations,
// which then cannot apply after a later one (I4).
#pragma once

#include "client/volume_client.h"
#include "nbd/socket_stream.h"
#include "nbd/transmission.h"

namespace rowan::nbd {

class NbdConnection {
 public:
  NbdConnection(PosixRuntime& runtime, VolumeClient& client, FileDescriptor socket);

  // Completes when the connection must be closed. `served.size` is read from the volume.
  Task<Status> Serve(Export served);

 private:
  Task<Status> Negotiate(Negotiation& negotiation);
  Task<Status> ReceiveRequests();
  Task<> HandleRequest(Request request, Buffer payload, Semaphore::Permit permit);
  Task<Result<BufferList>> Execute(const Request& request, Buffer payload);
  Task<Result<BufferList>> Read(ByteRange range);
  Task<Status> Write(uint64_t offset, Buffer payload);
  void QueueReply(const BufferList& reply, Semaphore::Permit permit);
  Task<> SendReplies();

  PosixRuntime& runtime_;
  VolumeClient& client_;
  SocketStream stream_;
  Agreement agreement_;
  Semaphore memory_;
  BufferList replies_;
  std::vector<Semaphore::Permit> reply_permits_;
  bool is_sending_ = false;
  TaskGroup tasks_;
};

}  // namespace rowan::nbd
