// The obligation to answer one request. It may outlive its connection and its server; the answer is then discarded.
#pragma once

#include <memory>

#include "rpc/frame.h"

namespace rowan {

class ServerSession;

class RpcReply {
 public:
  struct Target {
    PeerIdentity peer;
    // Null after the server has stopped.
    ServerSession* session = nullptr;
  };

  RpcReply(std::shared_ptr<Target> target, const FrameHeader& request, uint64_t& error_count)
      : target_(std::move(target)), request_(request), error_count_(&error_count) {}
  RpcReply(RpcReply&&) = default;
  // Answers kOutcomeUnknown if Send has not been called.
  ~RpcReply();

  // Both require that Send has not been called.
  const PeerIdentity& peer() const { return target_->peer; }
  template <typename Response>
  void Send(const Result<Response>& response) {
    SendEncoded(response.ok() ? Result<BufferList>(EncodeToBuffers(*response)) : response.status());
  }
  void SendEncoded(const Result<BufferList>& response);

 private:
  std::shared_ptr<Target> target_;
  FrameHeader request_;
  uint64_t* error_count_;
};

}  // namespace rowan
