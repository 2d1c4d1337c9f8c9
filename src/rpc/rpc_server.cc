#include "rpc/rpc_server.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "rpc/server_session.h"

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

}  // namespace

struct RpcServer::State {
  Task<> AcceptConnections(std::unique_ptr<Listener> listener);
  Task<Semaphore::Permit> AcquireHandshakePermit();
  Task<> ServeConnection(std::unique_ptr<Connection> connection, Semaphore::Permit permit);
  Task<> RunSession(std::unique_ptr<Connection> connection);
  // Both set `preamble` to the client's.
  Task<Status> RunEvictableHandshake(Connection& connection, Semaphore::Permit permit, Preamble& preamble);
  Task<Status> RunHandshake(Connection& connection, Preamble& preamble);
  ServerContext::RegisteredMethod& AddMethod(Method method);
  bool IsRejected(const PeerIdentity& peer) const { return rejection_predicate && rejection_predicate(peer); }

  ServerContext context;
  CallReceiver<RpcServer> receiver;
  ConnectionRouter router;
  std::function<bool(const PeerIdentity&)> rejection_predicate;
  uint64_t version_mismatch_count = 0;
  Semaphore handshake_permits{context.options.max_handshakes};
  // Oldest first.
  internal::IntrusiveList<PendingHandshake> handshakes;
  internal::IntrusiveList<ServerSession> sessions;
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

// Peers that connect and stay silent delay others by at most handshake_eviction_age, and a burst of real ones waits in
// the listen queue without evicting each other.
Task<Semaphore::Permit> RpcServer::State::AcquireHandshakePermit() {
  if (std::optional<Semaphore::Permit> permit = handshake_permits.TryAcquire()) co_return *std::move(permit);
  const TimePoint oldest_start_time = handshakes.empty() ? context.runtime.Now() : handshakes.front().start_time;
  const Timer timer(context.runtime, oldest_start_time + context.options.handshake_eviction_age, [this] {
    if (handshakes.empty()) return;
    handshakes.front().eviction.Set(
        MakeError(ErrorCode::kUnavailable, "{} handshakes are in progress", context.options.max_handshakes));
  });
  co_return co_await handshake_permits.Acquire();
}

Task<> RpcServer::State::ServeConnection(std::unique_ptr<Connection> connection, Semaphore::Permit permit) {
  Preamble preamble;
  const Status status = co_await RunEvictableHandshake(*connection, std::move(permit), preamble);
  if (!status.ok()) {
    ++context.runtime.metrics().GetValue("rpc_handshake_failures_total");
    // Clients retry several times per second, so only refusals number 1, 2, 4, 8, ... are warnings.
    if (status.code == ErrorCode::kNotSupported && std::has_single_bit(++version_mismatch_count)) {
      LogWarning("refused a connection from {:?}: {}", connection->peer().name, status);
    } else {
      LogDebug("refused a connection: {}", status);
    }
    co_return;
  }
  const std::optional<Remote<RpcServer>> target = router ? router(connection->peer(), preamble) : std::nullopt;
  if (!target) co_return co_await RunSession(std::move(connection));
  connection->Detach();
  target->Post([connection = std::move(connection)](RpcServer& server) mutable {
    connection->Attach(server.state_->context.runtime.network());
    server.state_->tasks.Spawn(server.state_->RunSession(std::move(connection)));
  });
}

Task<> RpcServer::State::RunSession(std::unique_ptr<Connection> connection) {
  if (IsRejected(connection->peer())) co_return;  // The predicate may have changed since the handshake.
  ServerSession session(context, std::move(connection));
  sessions.push_back(session);
  co_await session.Run();
}

Task<Status> RpcServer::State::RunEvictableHandshake(Connection& connection, Semaphore::Permit permit,
                                                     Preamble& preamble) {
  PendingHandshake handshake{{}, std::move(permit), context.runtime.Now()};
  handshakes.push_back(handshake);
  co_return co_await RunUntilFirstCompletes(
      RunWithTimeout(context.runtime, context.options.handshake_timeout, RunHandshake(connection, preamble)),
      handshake.eviction.Get());
}

Task<Status> RpcServer::State::RunHandshake(Connection& connection, Preamble& preamble) {
  ROWAN_CO_RETURN_IF_ERROR(co_await connection.CompleteHandshake());
  ROWAN_CO_ASSIGN_OR_RETURN(preamble, co_await ReadPreamble(connection));
  // A refused client gets the preamble too, and so can report the reason.
  const bool is_rejected = IsRejected(connection.peer());
  ROWAN_CO_RETURN_IF_ERROR(co_await WritePreamble(connection, {.is_rejected = is_rejected}));
  if (is_rejected) co_return MakeError(ErrorCode::kPermissionDenied, "{:?} is rejected", connection.peer().name);
  co_return ValidatePreamble(preamble);
}

ServerContext::RegisteredMethod& RpcServer::State::AddMethod(Method method) {
  const auto get_counter = [&](std::string_view name) {
    return &context.runtime.metrics().GetValue(fmt::format("{}{{method=\"{}\"}}", name, method.name));
  };
  ServerContext::RegisteredMethod& registered = context.methods[method.id];
  ROWAN_CHECK(registered.request_count == nullptr || registered.method.name == method.name);
  return registered = {method, nullptr, nullptr, get_counter("rpc_requests_total"), get_counter("rpc_errors_total")};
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

// Polling keeps notifications off the path of each request.
Task<> RpcServer::WaitUntilIdle() {
  const auto is_idle = [](const ServerSession& session) { return session.IsIdle(); };
  while (!std::all_of(state_->sessions.begin(), state_->sessions.end(), is_idle)) {
    co_await state_->context.runtime.Sleep(kIdlePollInterval);
  }
}

void RpcServer::SetRejectionPredicate(std::function<bool(const PeerIdentity&)> predicate) {
  state_->rejection_predicate = std::move(predicate);
  for (ServerSession& session : state_->sessions) {
    if (state_->IsRejected(session.peer())) session.Close(MakeError(ErrorCode::kPermissionDenied));
  }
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
  const auto found = state_->context.methods.find(method_id);
  if (found == state_->context.methods.end() || !found->second.handler) {
    co_return MakeError(ErrorCode::kUnavailable, "method {} is not served here", method_id);
  }
  const ServerContext::RegisteredMethod& registered = found->second;
  if (state_->IsRejected(caller) || caller.role < registered.method.required_role) {
    co_return MakeError(ErrorCode::kPermissionDenied, "{:?} may not call {}", caller.name, registered.method.name);
  }
  co_return co_await registered.handler(caller, std::move(request));
}

void RpcServer::RegisterEncoded(Method method, EncodedHandler handler) {
  state_->AddMethod(method).handler = std::move(handler);
}

void RpcServer::RegisterInlineEncoded(Method method, InlineHandler handler) {
  state_->AddMethod(method).inline_handler = std::move(handler);
}

}  // namespace rowan
