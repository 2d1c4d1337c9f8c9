#include "client/direct/store_links.h"

#include <algorithm>

#include "base/log.h"
#include "rpc/peer_directory.h"
#include "runtime/cross_loop.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kMinCooldown = 250ms;
constexpr Duration kMinSlowLinkCooldown = 8s;
constexpr Duration kMaxCooldown = 64s;
constexpr size_t kCoresPerThread = 4;
constexpr size_t kMaxThreadCount = 4;
// It bounds the uploads that queue for a store that has stopped. It is just below the silence after which a link with
// only one-way messages is pinged, so a probe replaces that ping.
constexpr Duration kProbeInterval = 400ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kMinSilenceTimeout = 300ms;
// A new link is silent during its handshake, which competes with those of a whole group, and no latency is known yet.
// A read has a hedge meanwhile. Nothing waits for a probe, so that never abandons a handshake which a busy host or
// store would complete.
constexpr Duration kFirstReadSilenceTimeout = 1s;
constexpr Duration kFirstProbeSilenceTimeout = 4s;
constexpr int kPeaksPerSilenceTimeout = 4;
constexpr Duration kMaxPeakLatency = 500ms;
// Below RpcServerOptions::kIdleTimeout.
constexpr Duration kKeepaliveInterval = 1min;

}  // namespace

void Cooldown::RecordFailure(TimePoint now, Duration drain_time) {
  if (IsActive(now)) {
    return;
  }
  duration_ = now < end_time_ + duration_ + 2 * kCallTimeout ? std::min(2 * duration_, kMaxCooldown) : kMinCooldown;
  if (drain_time >= kCallTimeout / 2) duration_ = std::max(duration_, kMinSlowLinkCooldown);
  end_time_ = now + duration_;
}

// The links of one thread, by id. Each is an RpcClient, whose destruction closes it.
class StoreLinks::Connections {
 public:
  Connections(Runtime& runtime, const RpcClientOptions& options) : runtime_(runtime), options_(options) {}

  void OpenLink(uint64_t id, std::shared_ptr<const PeerDirectory> peers) {
    (clients_[id] = std::make_shared<RpcClient>(runtime_, options_))->SetPeerDirectory(std::move(peers));
  }
  void CloseLink(uint64_t id) { clients_.erase(id); }
  void Send(uint64_t id, const Address& address, EncodedRequest message) {
    clients_.at(id)->SendEncoded(address, std::move(message));
  }
  Task<Result<Buffer>> Call(uint64_t id, Address address, EncodedRequest request, Duration silence_timeout) {
    // A call that has been cancelled may start after its link was closed.
    const auto found = clients_.find(id);
    if (found == clients_.end()) {
      co_return MakeError(ErrorCode::kUnavailable);
    }
    const std::shared_ptr<RpcClient> client = found->second;
    co_return co_await client->CallEncoded(address, std::move(request), std::max(kCallTimeout, 2 * silence_timeout),
                                           silence_timeout);
  }

 private:
  Runtime& runtime_;
  const RpcClientOptions options_;
  std::map<uint64_t, std::shared_ptr<RpcClient>> clients_;
};

struct StoreLinks::Thread {
  Remote<Connections> GetConnections() const { return loop != nullptr ? loop->remote() : local_receiver.remote(); }

  Runtime& runtime;
  // If null, the client's own loop stands in for the thread.
  std::unique_ptr<LoopOwner<Connections>> loop;
  Connections local_connections;
  CallReceiver<Connections> local_receiver{runtime, local_connections};
};

struct StoreLinks::Link {
  ~Link() {
    connections.Post([id = id](Connections& target) { target.CloseLink(id); });
  }

  const uint64_t id;
  const Endpoint store;
  const uint64_t revocation_count;
  const Remote<Connections> connections;
  TimePoint last_use_time;
  TimePoint last_upload_time = TimePoint::min();
  uint64_t last_use_index = 0;  // Unlike the time, it orders the uses within one turn of the loop.
  TimePoint next_probe_time;
  bool is_responsive = false;
  bool is_new = true;  // No call has ended yet.
  Cooldown cooldown;
  WaitQueue probe_ended;
  TaskGroup probe;
};

StoreLinks::StoreLinks(RpcClient& rpc_client) : rpc_client_(rpc_client) {}
StoreLinks::~StoreLinks() = default;

uint64_t StoreLinks::GetRevocationCount() const { return rpc_client_.peer_directory().revoked_serials.size(); }

bool StoreLinks::PrepareLink(const Endpoint& store) {
  const std::shared_ptr<Link> link = GetLink(store);
  link->last_upload_time = link->last_use_time;
  if (link->cooldown.IsActive(link->last_use_time)) {
    return false;
  }
  if (link->probe.size() == 0 && (!link->is_responsive || link->last_use_time >= link->next_probe_time)) {
    link->next_probe_time = link->last_use_time + kProbeInterval;
    link->probe.Spawn(ProbeStore(*link));
  }
  return link->is_responsive;
}

Task<> StoreLinks::WaitForLink(Endpoint store, TimePoint deadline) {
  const std::shared_ptr<Link> link = GetLink(store);
  if (link->is_responsive || link->probe.size() == 0 || runtime_.Now() >= deadline) co_return;
  co_await WaitUntil(runtime_, link->probe_ended, deadline);
}

void StoreLinks::SendUpload(const Endpoint& store, const UploadFragmentRequest& upload) {
  const Link& link = *links_.at(store.address);
  link.connections.Post([id = link.id, address = store.address, message = rpc_client_.EncodeRequest(upload)](
                            Connections& connections) mutable { connections.Send(id, address, std::move(message)); });
}

bool StoreLinks::IsResponsive(const Endpoint& store) const {
  const auto found = links_.find(store.address);
  return found != links_.end() && found->second->is_responsive;
}

void StoreLinks::RequireProbes() {
  for (const auto& [address, link] : links_) link->is_responsive = false;
}

// A longer call has probably waited for a failover, which may have come with the loss of a store.
void StoreLinks::RecordGatewayLatency(Duration duration) {
  if (duration < kMaxPeakLatency) gateway_latency_ = duration;
}

Duration StoreLinks::GetPeakLatency() const {
  return std::clamp(latency_.GetPeak(runtime_.Now()), gateway_latency_, kMaxPeakLatency);
}

Task<Result<BufferList>> StoreLinks::Read(Endpoint store, ReadWithPermitRequest request) {
  const std::shared_ptr<Link> link = GetLink(store);
  if (link->cooldown.IsActive(link->last_use_time)) {
    co_return MakeError(ErrorCode::kUnavailable, "this host has no link to {}", store.name);
  }
  co_return co_await RpcClient::DecodeResponse<BufferList>(CallStore(*link, rpc_client_.EncodeRequest(request)));
}

std::shared_ptr<StoreLinks::Link> StoreLinks::GetLink(const Endpoint& store) {
  const TimePoint now = runtime_.Now();
  if (!links_.contains(store.address) && links_.size() == kMaxLinkCount) {
    links_.erase(std::ranges::min_element(links_, {}, [](const auto& entry) { return entry.second->last_use_index; }));
  }
  std::shared_ptr<Link>& link = links_[store.address];
  if (link == nullptr || link->store.name != store.name || link->revocation_count != GetRevocationCount()) {
    link.reset(new Link{++last_link_id_, store, GetRevocationCount(), ChooseThread().GetConnections()});
    const PeerDirectory& known = rpc_client_.peer_directory();
    const auto peers = std::make_shared<PeerDirectory>(PeerDirectory{.names_by_address = {{store.address, store.name}},
                                                                     .revoked_serials = known.revoked_serials,
                                                                     .feature_version = known.feature_version});
    link->connections.Post([id = link->id, peers](Connections& connections) { connections.OpenLink(id, peers); });
  }
  link->last_use_time = now;
  link->last_use_index = ++use_count_;
  if (idle_check_.size() == 0) {
    idle_check_.Spawn(CloseIdleLinks());
  }
  return link;
}

StoreLinks::Thread& StoreLinks::ChooseThread() {
  const size_t thread_count = std::min(runtime_.GetCoreCount() / kCoresPerThread, kMaxThreadCount);
  if (threads_.size() >= std::max<size_t>(thread_count, 1)) {
    return *threads_[last_link_id_ % threads_.size()];
  }
  RpcClientOptions options = rpc_client_.options();
  options.congestion_monitor = nullptr;    // A slow call has to fail, because the gateway can use other stores.
  options.opens_bulk_connections = false;  // No short call would gain from the second handshake.
  options.keepalive_interval = kKeepaliveInterval;
  Thread& thread = *threads_.emplace_back(new Thread{runtime_, nullptr, {runtime_, options}});
  if (thread_count > 0) {
    auto loop = LoopOwner<Connections>::Start(
        runtime_, fmt::format("stores-{}", threads_.size()),
        [options](Runtime& runtime) { return std::make_unique<Connections>(runtime, options); });
    if (loop.ok()) {
      thread.loop = *std::move(loop);
    } else {
      LogWarning("the links to stores use fewer threads: {}", loop.status());
    }
  }
  return thread;
}

Task<Result<Buffer>> StoreLinks::CallStore(Link& link, EncodedRequest request) {
  const Duration first_timeout =
      request.method.id == ProbeStoreRequest::kMethod.id ? kFirstProbeSilenceTimeout : kFirstReadSilenceTimeout;
  const Duration silence_timeout =
      std::max(link.is_new ? first_timeout : kMinSilenceTimeout, kPeaksPerSilenceTimeout * GetPeakLatency());
  auto call = [id = link.id, address = link.store.address, request = std::move(request),
               silence_timeout](Connections& connections) mutable {
    return connections.Call(id, address, std::move(request), silence_timeout);
  };
  const TimePoint start_time = runtime_.Now();
  Result<Buffer> response = co_await link.connections.Call(runtime_, std::move(call));
  if (const TimePoint now = runtime_.Now(); response.ok()) latency_.RecordResponse(link.id, now - start_time, now);
  link.is_new = false;
  link.is_responsive = !IsRetryable(response.code());
  if (!link.is_responsive && !link.cooldown.IsActive(runtime_.Now())) {
    LogInfo("bulk data for {} goes through gateways: {}", link.store.name, response.status());
    ++runtime_.metrics().GetValue("client_store_link_failures_total");
    link.cooldown.RecordFailure(runtime_.Now());
  }
  co_return response;
}

Task<> StoreLinks::ProbeStore(Link& link) {
  std::ignore = co_await CallStore(link, rpc_client_.EncodeRequest(ProbeStoreRequest{}));
  link.probe_ended.NotifyAll();
}

Task<> StoreLinks::CloseIdleLinks() {
  while (!links_.empty()) {
    co_await runtime_.Sleep(kIdleTimeout / 4);
    const TimePoint now = runtime_.Now();
    std::erase_if(links_, [&](const auto& entry) {
      const Link& link = *entry.second;
      return now >= link.last_use_time + kIdleTimeout && now >= link.last_upload_time + kUploadIdleTimeout;
    });
  }
}

}  // namespace rowan
