#include "rpc/rpc_server.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "rpc/server_channel.h"

namespace rowan {
namespace {

// Accept fails while the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kIdlePollInterval = 1ms;

struct PendingHandshake : internal::ListHook {
  Semaphore::Permit permit;
  TimePoint start_time;
  Future<Status> eviction;
};

// The server of another event loop that has a link. The link's channel owns it.
using LinkRoute = std::shared_ptr<const Remote<RpcServer>>;

}  // namespace

struct RpcServer::State {
  Task<> AcceptConnections(std::unique_ptr<Listener> listener);
  Task<Semaphore::Permit> AcquireHandshakePermit();
  Task<> ServeConnection(std::unique_ptr<Connection> connection, Semaphore::Permit permit);
  Task<Status> RunEvictableHandshake(NegotiatedConnection& accepted, Semaphore::Permit permit);
  Task<Status> RunHandshake(NegotiatedConnection& accepted);
  // Null if this loop serves the connection's link.
  LinkRoute FindRoute(const NegotiatedConnection& accepted);
  // Serves the connection here, or passes it to the loop of its link. `passed_routes` have led it to this loop.
  Task<> RouteConnection(NegotiatedConnection accepted, std::vector<LinkRoute> passed_routes);
  Task<> AdoptConnection(NegotiatedConnection accepted);
  ServerChannel* FindChannel(uint64_t link_id);

  ServerContext context;
  CallReceiver<RpcServer> receiver;
  ConnectionRouter router;
  // By link id. Expired entries are removed whenever the size has doubled.
  std::map<uint64_t, LinkRoute::weak_type> routes;
  size_t route_count_after_cleanup = 0;
  Semaphore handshake_permits{context.options.max_handshakes};
  // Oldest first.
  internal::IntrusiveList<PendingHandshake> handshakes;
  internal::IntrusiveList<ServerChannel> channels;
  TaskGroup tasks;
};

Task<> RpcServer::State::AcceptConnections(std::unique_ptr<Listener> listener) {
  while (true) {
    Result<std::unique_ptr<Connection>> connection = co_await listener->Accept();
    if (connection.ok()) {
      Semaphore::Permit permit = co_await AcquireHandshakePermit();
      tasks.Spawn(ServeConnection(*std::move(connection), std::move(permit)));
    } else {
      LogWarning("cannot accept a connection: {}", connection.status());
      co_await context.runtime.Sleep(kAcceptRetryDelay);
    }
  }
}

// Peers that connect and stay silent delay others by at most kHandshakeEvictionAge, and a burst of real ones waits in
// the listen queue without evicting each other.
Task<Semaphore::Permit> RpcServer::State::AcquireHandshakePermit() {
  if (std::optional<Semaphore::Permit> permit = handshake_permits.TryAcquire()) co_return *std::move(permit);
  const TimePoint oldest_start_time = handshakes.empty() ? context.runtime.Now() : handshakes.front().start_time;
  const Timer timer(context.runtime, oldest_start_time + RpcServerOptions::kHandshakeEvictionAge, [this] {
    if (handshakes.empty()) return;
    handshakes.front().eviction.Set(
        MakeError(ErrorCode::kUnavailable, "{} handshakes are in progress", context.options.max_handshakes));
  });
  co_return co_await handshake_permits.Acquire();
}

Task<> RpcServer::State::ServeConnection(std::unique_ptr<Connection> connection, Semaphore::Permit permit) {
  NegotiatedConnection accepted{std::move(connection)};
  if (const Status status = co_await RunEvictableHandshake(accepted, std::move(permit)); !status.ok()) {
    ++context.runtime.metrics().GetValue("rpc_handshake_failures_total");
    LogDebug("refused a connection: {}", status);
    co_return;
  }
  co_await RouteConnection(std::move(accepted), {});
}

Task<> RpcServer::State::RouteConnection(NegotiatedConnection accepted, std::vector<LinkRoute> passed_routes) {
  const LinkRoute route = FindRoute(accepted);
  if (!route) co_return co_await AdoptConnection(std::move(accepted));
  passed_routes.push_back(route);
  accepted.connection->Detach();
  route->Post([accepted = std::move(accepted), passed_routes = std::move(passed_routes)](RpcServer& server) mutable {
    State& state = *server.state_;
    accepted.connection->Attach(state.context.runtime.network());
    state.tasks.Spawn(state.RouteConnection(std::move(accepted), std::move(passed_routes)));
  });
}

Task<Status> RpcServer::State::RunEvictableHandshake(NegotiatedConnection& accepted, Semaphore::Permit permit) {
  PendingHandshake handshake{{}, std::move(permit), context.runtime.Now()};
  handshakes.push_back(handshake);
  co_return co_await RunUntilFirstCompletes(
      RunWithTimeout(context.runtime, context.options.handshake_timeout, RunHandshake(accepted)),
      handshake.eviction.Get());
}

Task<Status> RpcServer::State::RunHandshake(NegotiatedConnection& accepted) {
  ROWAN_CO_RETURN_IF_ERROR(co_await ReceiveHello(accepted, context.options.max_wire_version));
  const PeerIdentity& peer = accepted.connection->peer();
  // A refused client gets an answer too, and so can report the reason.
  const bool is_revoked = context.peers->IsRevoked(peer);
  ROWAN_CO_RETURN_IF_ERROR(co_await AnswerHello(accepted, is_revoked));
  co_return is_revoked ? MakeError(ErrorCode::kPermissionDenied, "{:?} is revoked", peer.name) : Status();
}

LinkRoute RpcServer::State::FindRoute(const NegotiatedConnection& accepted) {
  const Hello& hello = accepted.hello;
  if (hello.is_bulk != 0) {
    const auto found = routes.find(hello.link_id);
    return found == routes.end() ? nullptr : found->second.lock();
  }
  const std::optional<Remote<RpcServer>> target = router ? router(accepted.connection->peer(), hello) : std::nullopt;
  if (!target) return nullptr;
  if (routes.size() > 2 * route_count_after_cleanup) {
    std::erase_if(routes, [](const auto& entry) { return entry.second.expired(); });
    route_count_after_cleanup = routes.size();
  }
  LinkRoute route = std::make_shared<Remote<RpcServer>>(*target);
  routes[hello.link_id] = route;
  return route;
}

Task<> RpcServer::State::AdoptConnection(NegotiatedConnection accepted) {
  if (context.peers->IsRevoked(accepted.connection->peer())) co_return;  // Since the handshake.
  if (accepted.hello.is_bulk != 0) {
    if (ServerChannel* channel = FindChannel(accepted.hello.link_id)) {
      channel->link()->AddBulkConnection(std::move(accepted));
    }
    co_return;
  }
  ServerChannel channel(context, std::move(accepted));
  channels.push_back(channel);
  co_await channel.Run();
}

ServerChannel* RpcServer::State::FindChannel(uint64_t link_id) {
  for (ServerChannel& channel : channels) {
    if (channel.link() != nullptr && channel.link()->id() == link_id) return &channel;
  }
  return nullptr;
}

RpcServer::RpcServer(Runtime& runtime, const RpcServerOptions& options)
    : state_(new State{{runtime, options}, {runtime, *this}}) {}

RpcServer::~RpcServer() { Stop(); }

Status RpcServer::Listen(const Address& address) {
  ROWAN_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, state_->context.runtime.network().Listen(address));
  state_->tasks.Spawn(state_->AcceptConnections(std::move(listener)));
  return {};
}

void RpcServer::Stop() {
  state_->receiver.Close();
  state_->tasks.Cancel();
}

void RpcServer::RefuseRequests(Method exempt_method) { state_->context.only_admitted_method_id = exempt_method.id; }

void RpcServer::SetHostsRefused(bool is_refused, Method exempt_method) {
  state_->context.only_host_method_id = is_refused ? std::optional(exempt_method.id) : std::nullopt;
}

// Polling keeps notifications off the path of each request.
Task<> RpcServer::WaitUntilIdle() {
  const auto is_idle = [](const ServerChannel& channel) { return channel.IsIdle(); };
  while (!std::all_of(state_->channels.begin(), state_->channels.end(), is_idle)) {
    co_await state_->context.runtime.Sleep(kIdlePollInterval);
  }
}

size_t RpcServer::GetWaitingRequestCount() const { return state_->context.waiting_request_count; }

Duration RpcServer::GetQueueingDelay() const {
  return std::max(state_->context.GetAdmissionWait(Lane::kShort), state_->context.GetAdmissionWait(Lane::kBulk));
}

RpcServer::SendProgressMap RpcServer::ListSendProgress() const {
  SendProgressMap connections;
  for (const ServerChannel& channel : state_->channels) {
    if (channel.total_host_io_count() == 0) continue;  // Thousands of hosts may only probe a site.
    for (size_t lane = 0; lane < kLaneCount && channel.link() != nullptr; ++lane) {
      if (const std::optional<SendProgress> progress = channel.link()->GetSendProgress(static_cast<Lane>(lane))) {
        connections[{channel.link()->id(), lane}] = *progress;
      }
    }
  }
  return connections;
}

void RpcServer::SetPeerDirectory(std::shared_ptr<const PeerDirectory> peers) {
  for (const ServerChannel& channel : state_->channels) {
    if (channel.link() == nullptr || !peers->IsRevoked(channel.peer())) continue;
    channel.link()->Fail(MakeError(ErrorCode::kPermissionDenied));
  }
  state_->context.peers = std::move(peers);
}

void RpcServer::SetPeerDirectoryExpiry(TimePoint time) { state_->context.peers_expiry_time = time; }

void RpcServer::SetClientThrottle(std::shared_ptr<ClientThrottle> throttle) {
  state_->context.throttle = std::move(throttle);
}

void RpcServer::SetAdmissionPolicy(std::unique_ptr<AdmissionPolicy> policy) {
  state_->context.admission_policy = std::move(policy);
}

Status RpcServer::CheckSender(NodeId node, const PeerIdentity& peer) const {
  return state_->context.peers->CheckSender(node, peer);
}

double RpcServer::GetUtilization() const {
  return state_->context.queue_meter.GetUtilization(state_->context.runtime.Now());
}

RpcServer::Load RpcServer::GetLoad() const {
  return {state_->context.queue_meter.GetQueueingDelay(state_->context.runtime.Now()), GetUtilization()};
}

void RpcServer::SetDownstreamLoad(Load load) {
  state_->context.queue_meter.SetMinimum(load.queueing_delay, load.utilization);
}

std::vector<RpcServer::LinkInfo> RpcServer::ListLinks() const {
  std::vector<LinkInfo> channels;
  for (const ServerChannel& channel : state_->channels) {
    if (const Link* link = channel.link()) {
      channels.push_back({link->id(), channel.peer(), channel.total_request_count(), channel.total_byte_count(),
                          channel.total_host_io_count(), channel.request_count()});
    }
  }
  return channels;
}

void RpcServer::RequestReconnect(uint64_t link_id) {
  if (ServerChannel* channel = state_->FindChannel(link_id)) channel->RequestReconnect();
}

Remote<RpcServer> RpcServer::remote() const { return state_->receiver.remote(); }

void RpcServer::SetConnectionRouter(ConnectionRouter router) { state_->router = std::move(router); }

void RpcServer::ForwardMethod(Method method, Remote<RpcServer> server) {
  RegisterEncoded(method, [this, id = method.id, server = std::move(server)](const PeerIdentity& peer, Buffer request) {
    return server.Call(state_->context.runtime, [id, peer, request = std::move(request)](RpcServer& target) {
      return target.state_->context.methods.at(id).handler(peer, request);
    });
  });
}

std::vector<Method> RpcServer::ListMethods() const {
  std::vector<Method> methods;
  for (const auto& [id, registered] : state_->context.methods) methods.push_back(registered.method);
  std::ranges::sort(methods, {}, &Method::id);
  return methods;
}

const RpcServerOptions& RpcServer::options() const { return state_->context.options; }

Task<Result<BufferList>> RpcServer::DispatchAs(const PeerIdentity& caller, uint16_t method_id, Buffer request) {
  if (state_->context.peers->IsRevoked(caller)) {
    co_return MakeError(ErrorCode::kPermissionDenied, "{:?} is revoked", caller.name);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const auto* const method, state_->context.FindPermittedMethod(caller, method_id));
  co_return co_await method->handler(caller, std::move(request));
}

void RpcServer::RegisterEncoded(Method method, EncodedHandler handler, ReplySizeFunction get_reply_size) {
  const auto get_counter = [&](std::string_view name) {
    return &state_->context.runtime.metrics().GetValue(fmt::format("{}{{method=\"{}\"}}", name, method.name));
  };
  ServerContext::RegisteredMethod& registered = state_->context.methods[method.id];
  ROWAN_CHECK(registered.request_count == nullptr || registered.method.name == method.name);
  registered = {.method = method,
                .handler = std::move(handler),
                .get_reply_size = get_reply_size,
                .request_count = get_counter("rpc_requests_total"),
                .error_count = get_counter("rpc_errors_total")};
}

}  // namespace rowan
