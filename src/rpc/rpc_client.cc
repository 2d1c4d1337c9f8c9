#include "rpc/rpc_client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <list>

#include "rpc/client_channel.h"

namespace rowan {
namespace {

constexpr char kRouteKeySeparator = '#';

Result<Buffer> KeepEncoded(const Buffer& response) { return response; }

}  // namespace

Address AddRouteKey(const Address& address, uint32_t route_key) {
  return fmt::format("{}{}{}", address, kRouteKeySeparator, route_key);
}

struct RpcClient::State {
  // Counts one call of `method`, and returns the channel for it.
  ClientChannel& GetChannel(const Address& address, const Method& method) {
    uint64_t*& call_count = call_counts[method.id];
    if (call_count == nullptr) {
      call_count = &context.runtime.metrics().GetValue(fmt::format("rpc_calls_total{{method=\"{}\"}}", method.name));
    }
    ++*call_count;
    ClientChannel*& channel = channels_by_address[address];
    if (channel != nullptr) return *channel;
    const size_t separator = address.rfind(kRouteKeySeparator);
    uint32_t route_key = 0;
    const bool has_route_key =
        separator != Address::npos && absl::SimpleAtoi(address.substr(separator + 1), &route_key);
    channel = &channels.emplace_back(context, has_route_key ? address.substr(0, separator) : address, route_key);
    return *channel;
  }

  ClientContext context;
  absl::flat_hash_map<uint16_t, uint64_t*> call_counts;
  // A list, so that connections close in a deterministic order.
  std::list<ClientChannel> channels;
  absl::flat_hash_map<Address, ClientChannel*> channels_by_address;
};

RpcClient::RpcClient(Runtime& runtime, const RpcClientOptions& options) : state_(new State{{runtime, options}}) {}

RpcClient::~RpcClient() = default;

Task<Result<Buffer>> RpcClient::CallEncoded(const Address& address, EncodedRequest request, Duration timeout,
                                            Duration silence_timeout) {
  return AwaitResponse<Buffer, KeepEncoded>(PrepareCall(address, std::move(request), timeout, silence_timeout));
}

RpcClient::PreparedCall RpcClient::PrepareCall(const Address& address, EncodedRequest request, Duration timeout,
                                               Duration silence_timeout) {
  ClientChannel& channel = state_->GetChannel(address, request.method);
  return {channel, std::move(request), timeout, silence_timeout};
}

Status RpcClient::PreparedCall::Start(PendingCall& call) {
  return channel.StartCall(std::move(request), timeout, silence_timeout, call);
}

void RpcClient::SendEncoded(const Address& address, EncodedRequest message) {
  ClientChannel& channel = state_->GetChannel(address, message.method);
  channel.Send(std::move(message));
}

void RpcClient::AbandonCalls(const Address& address) {
  const auto channel = state_->channels_by_address.find(address);
  if (channel != state_->channels_by_address.end()) channel->second->AbandonCalls();
}

void RpcClient::TolerateSlowLink() {
  std::shared_ptr<CongestionMonitor>& monitor = state_->context.options.congestion_monitor;
  if (monitor == nullptr) monitor = std::make_shared<CongestionMonitor>();
}

bool RpcClient::IsCongested() const { return state_->context.IsCongested(); }

void RpcClient::EnableWritePacing() { state_->context.paces_writes = true; }

Duration RpcClient::GetWriteInterval(TimePoint now) const { return state_->context.write_pacer.GetInterval(now); }

void RpcClient::SetPeerDirectory(std::shared_ptr<const PeerDirectory> peers) {
  state_->context.peers = std::move(peers);
  for (ClientChannel& channel : state_->channels) channel.RecheckIdentity();
}

const PeerDirectory& RpcClient::peer_directory() const { return *state_->context.peers; }
const std::shared_ptr<const PeerDirectory>& RpcClient::SharePeerDirectory() const { return state_->context.peers; }

std::vector<std::string> RpcClient::ListIdentityErrors() const {
  std::set<std::string> errors;
  for (const ClientChannel& channel : state_->channels) {
    if (Status error = channel.GetRecentIdentityError(); !error.ok()) errors.insert(std::move(error.message));
  }
  return {errors.begin(), errors.end()};
}

bool RpcClient::HasCertificateError(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel != state_->channels_by_address.end() && channel->second->has_certificate_error();
}

Duration RpcClient::GetRoundTripTime(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? Duration() : channel->second->round_trip_time();
}

TimePoint RpcClient::GetLastReceiveTime(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? TimePoint() : channel->second->GetLastReceiveTime();
}

TimePoint RpcClient::GetLastStallTime(const Address& address) const {
  const auto found = state_->context.stall_times.find(address);
  return found == state_->context.stall_times.end() ? TimePoint() : found->second;
}

void RpcClient::RecordStall(const Address& address) { state_->context.stall_times[address] = runtime().Now(); }

Duration RpcClient::GetQueueingDelay(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? Duration() : channel->second->server_queueing_delay();
}

double RpcClient::GetServerUtilization(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? 0 : channel->second->GetServerUtilization();
}

Duration RpcClient::GetSendDelay(const Address& address) const {
  const auto channel = state_->channels_by_address.find(address);
  return channel == state_->channels_by_address.end() ? Duration() : channel->second->GetSendDelay();
}

Runtime& RpcClient::runtime() const { return state_->context.runtime; }
const RpcClientOptions& RpcClient::options() const { return state_->context.options; }

}  // namespace rowan
