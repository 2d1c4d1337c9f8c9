#include "rpc/rpc_client.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "rpc/client_channel.h"

namespace rowan {
namespace {

Result<Buffer> KeepEncoded(const Buffer& response) { return response; }

}  // namespace

struct RpcClient::State {
  // Counts one call of `method`, and returns the channel for it.
  ClientChannel& GetChannel(const Address& address, const Method& method) {
    uint64_t*& call_count = call_counts[method.id];
    if (call_count == nullptr) {
      call_count = &runtime.metrics().GetValue(fmt::format("rpc_calls_total{{method=\"{}\"}}", method.name));
    }
    ++*call_count;
    ClientChannel*& channel = channels_by_address[address];
    if (channel == nullptr) channel = &channels.emplace_back(runtime, options, address);
    return *channel;
  }

  Runtime& runtime;
  RpcClientOptions options;
  absl::flat_hash_map<uint16_t, uint64_t*> call_counts;
  // A list, so that connections close in a deterministic order.
  std::list<ClientChannel> channels;
  absl::flat_hash_map<Address, ClientChannel*> channels_by_address;
};

RpcClient::RpcClient(Runtime& runtime, const RpcClientOptions& options) : state_(new State{runtime, options}) {}

RpcClient::~RpcClient() = default;

Task<Result<Buffer>> RpcClient::CallEncoded(const Address& address, Method method, BufferList request, Duration timeout,
                                            Duration silence_timeout) {
  return AwaitResponse<Buffer, KeepEncoded>(PrepareCall(address, method, std::move(request), timeout, silence_timeout));
}

RpcClient::PreparedCall RpcClient::PrepareCall(const Address& address, Method method, BufferList request,
                                               Duration timeout, Duration silence_timeout) {
  return {state_->GetChannel(address, method), method.id, std::move(request), timeout, silence_timeout};
}

Status RpcClient::PreparedCall::Start(PendingCall& call) {
  return channel.StartCall(method_id, std::move(request), timeout, silence_timeout, call);
}

void RpcClient::SendEncoded(const Address& address, Method method, BufferList message) {
  state_->GetChannel(address, method).Send(method.id, std::move(message));
}

TimePoint RpcClient::GetLastReceiveTime(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? TimePoint() : channel->second->last_receive_time();
}

Runtime& RpcClient::runtime() const { return state_->runtime; }
const RpcClientOptions& RpcClient::options() const { return state_->options; }

}  // namespace rowan
