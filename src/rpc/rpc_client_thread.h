// An RpcClient on an event loop of its own, so that its sockets, TLS and framing take no time from the calling loop.
#pragma once

#include <memory>
#include <string>

#include "rpc/rpc_client.h"

namespace rowan {

template <typename T>
class LoopOwner;

class RpcClientThread {
 public:
  // The thread has its own links, with the options and the PeerDirectory of `parent`. Only the loop of `parent` may use
  // the result. See Runtime::StartLoop for the errors.
  static Result<std::unique_ptr<RpcClientThread>> Start(RpcClient& parent, const std::string& thread_name);
  ~RpcClientThread();

  // As RpcClient::CallEncoded, except that a request may still be sent shortly after its task has been cancelled.
  Task<Result<Buffer>> CallEncoded(const Address& address, EncodedRequest request, Duration timeout,
                                   Duration silence_timeout);
  void AbandonCalls(const Address& address);

 private:
  RpcClientThread(RpcClient& parent, std::unique_ptr<LoopOwner<RpcClient>> loop);

  RpcClient& parent_;
  const std::unique_ptr<LoopOwner<RpcClient>> loop_;
};

}  // namespace rowan
