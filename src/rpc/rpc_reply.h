// The obligation to answer one request. It may outlive its connection and its server; the answer is then discarded.
#pragma once

#include <memory>

#include "rpc/method.h"

namespace rowan {

class ServerSession;

class RpcReply {
 public:
  struct Target {
    PeerIdentity peer;
    // Null after the server has stopped.
    ServerSession* session = nullptr;
  };

  RpcReply(std::shared_ptr<Target> target, uint64_t request_number)
      : target_(std::move(target)), request_number_(request_number) {}
  RpcReply(RpcReply&&) = default;
  // Answers kOutcomeUnknown if Send has not been called.
  ~RpcReply();

  // Both require that Send has not been called.
  const PeerIdentity& peer() const { return target_->peer; }
  template <typename Response>
  void Send(const Result<Response>& response) {
    SendEncoded(response.ok() ? Result<BufferList>(EncodeToBuffers(*response, GetDialect(peer()))) : response.status());
  }
  void SendEncoded(const Result<BufferList>& response);

 private:
  std::shared_ptr<Target> target_;
  uint64_t request_number_;
};

}  // namespace rowan
