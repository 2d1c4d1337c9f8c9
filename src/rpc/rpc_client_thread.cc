#include "rpc/rpc_client_thread.h"

#include "runtime/cross_loop.h"

namespace rowan {

Result<std::unique_ptr<RpcClientThread>> RpcClientThread::Start(RpcClient& parent, const std::string& thread_name) {
  const auto create_client = [options = parent.options()](Runtime& runtime) {
    return std::make_unique<RpcClient>(runtime, options);
  };
  ROWAN_ASSIGN_OR_RETURN(auto loop, LoopOwner<RpcClient>::Start(parent.runtime(), thread_name, create_client));
  return std::unique_ptr<RpcClientThread>(new RpcClientThread(parent, std::move(loop)));
}

RpcClientThread::RpcClientThread(RpcClient& parent, std::unique_ptr<LoopOwner<RpcClient>> loop)
    : parent_(parent), loop_(std::move(loop)) {}

RpcClientThread::~RpcClientThread() = default;

Task<Result<Buffer>> RpcClientThread::CallEncoded(const Address& address, EncodedRequest request, Duration timeout,
                                                  Duration silence_timeout) {
  auto call = [=, request = std::move(request), peers = parent_.SharePeerDirectory()](RpcClient& client) mutable {
    if (peers != client.SharePeerDirectory()) client.SetPeerDirectory(peers);
    return client.CallEncoded(address, std::move(request), timeout, silence_timeout);
  };
  return loop_->remote().Call(parent_.runtime(), std::move(call));
}

void RpcClientThread::AbandonCalls(const Address& address) {
  loop_->remote().Post([address](RpcClient& client) { client.AbandonCalls(address); });
}

}  // namespace rowan
