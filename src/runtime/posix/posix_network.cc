#include "runtime/posix/posix_network.h"

#include <absl/cleanup/cleanup.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "runtime/posix/socket_address.h"
#include "runtime/posix/tls_connection.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {
namespace {

// These only free the connections of a dead peer. Failover uses the much shorter timeouts of the RPC layer.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kUnacknowledgedTimeoutMilliseconds = 60'000;
constexpr size_t kResolverThreadCount = 8;

bool IsLoopback(const addrinfo& endpoint) {
  if (endpoint.ai_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(endpoint.ai_addr)->sin6_addr);
  }
  const in_addr_t address = ntohl(reinterpret_cast<const sockaddr_in*>(endpoint.ai_addr)->sin_addr.s_addr);
  return address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// Invalid on failure, with errno set. Accepted sockets inherit these options from their listener.
FileDescriptor CreateSocket(const addrinfo& endpoint) {
  FileDescriptor created(socket(endpoint.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!created.is_valid()) return created;
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(created.get(), level, name, &value, sizeof(value));
  };
  // Also on outgoing sockets, so that one whose ephemeral port is a stopped node's port does not block its restart.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMilliseconds);
  // Loopback has no congestion, so the pacing of an algorithm such as BBR only costs (journal/message-costs.md).
  if (constexpr std::string_view kAlgorithm = "reno"; IsLoopback(endpoint)) {
    setsockopt(created.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  }
  return created;
}

Status MakeNetworkError(int error_number, std::string_view operation, const Address& address) {
  return {ErrorCode::kUnavailable,
          MakeSystemError(error_number, fmt::format("cannot {} {}", operation, address)).message};
}

class PosixListener final : public Listener {
 public:
  PosixListener(TlsEnvironment& environment, FileDescriptor socket, Address address)
      : environment_(environment),
        socket_(std::move(socket)),
        watcher_(environment.loop.Watch(socket_.get())),
        address_(std::move(address)) {}

  // One connection per turn of the loop, so that a burst of handshakes does not stall the established connections.
  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (true) {
      co_await watcher_->WaitUntilReadable();
      sockaddr_storage peer{};
      socklen_t peer_size = sizeof(peer);
      FileDescriptor accepted(
          accept4(socket_.get(), reinterpret_cast<sockaddr*>(&peer), &peer_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted.is_valid()) {
        co_return CreateTlsConnection(environment_, std::move(accepted), TlsSide::kAccepting,
                                      FormatAddress(peer, peer_size));
      }
      if (errno != EAGAIN && errno != ECONNABORTED) co_return MakeNetworkError(errno, "accept on", address_);
    }
  }

 private:
  TlsEnvironment& environment_;
  const FileDescriptor socket_;
  const std::unique_ptr<DescriptorWatcher> watcher_;
  const Address address_;
};

class PosixNetwork final : public TlsNetwork {
 public:
  PosixNetwork(EventLoop& loop, TlsContext context)
      : environment_{loop, std::move(context)}, resolvers_(loop, "resolver", kResolverThreadCount) {}

  TlsEnvironment& environment() override { return environment_; }

  Task<Result<std::unique_ptr<Connection>>> ConnectToRole(Address address, Role role) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const Endpoints endpoints, co_await Resolve(address));
    Status failure;
    for (const addrinfo* endpoint = endpoints.get(); endpoint != nullptr; endpoint = endpoint->ai_next) {
      FileDescriptor socket = CreateSocket(*endpoint);
      const int error_number = socket.is_valid() ? co_await ConnectSocket(socket.get(), *endpoint) : errno;
      if (error_number == 0) {
        auto connection = CreateTlsConnection(environment_, std::move(socket), TlsSide::kConnecting, address, role);
        ROWAN_CO_RETURN_IF_ERROR(co_await connection->CompleteHandshake());
        co_return connection;
      }
      failure = MakeNetworkError(error_number, "connect to", address);
    }
    co_return failure;
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    ROWAN_ASSIGN_OR_RETURN(const Endpoints endpoints, ResolveAddress(address, AI_PASSIVE));
    Status failure;
    for (const addrinfo* endpoint = endpoints.get(); endpoint != nullptr; endpoint = endpoint->ai_next) {
      FileDescriptor socket = CreateSocket(*endpoint);
      if (socket.is_valid() && bind(socket.get(), endpoint->ai_addr, endpoint->ai_addrlen) == 0 &&
          listen(socket.get(), SOMAXCONN) == 0) {
        return std::unique_ptr<Listener>(std::make_unique<PosixListener>(environment_, std::move(socket), address));
      }
      const int error_number = errno;
      failure = MakeNetworkError(error_number, "listen on", address);
      // Clients would reach the port's owner at this endpoint before they try the next one.
      if (error_number == EADDRINUSE) break;
    }
    return failure;
  }

 private:
  Task<Result<Endpoints>> Resolve(Address address) {
    Result<Endpoints> numeric = ResolveAddress(address, AI_NUMERICHOST);
    if (numeric.code() != ErrorCode::kUnavailable) co_return numeric;
    // A cancelled lookup is skipped, so that retries do not pile up while the name server is down.
    const auto request = std::make_shared<Address>(std::move(address));
    co_return co_await resolvers_.Run([weak_request = std::weak_ptr(request)] {
      const auto pending = weak_request.lock();
      return pending ? ResolveAddress(*pending, 0) : MakeError(ErrorCode::kInterrupted);
    });
  }

  // Completes with 0 or an errno value.
  Task<int> ConnectSocket(int socket, const addrinfo& endpoint) {
    if (connect(socket, endpoint.ai_addr, endpoint.ai_addrlen) == 0) co_return 0;
    if (errno != EINPROGRESS) co_return errno;
    const auto watcher = environment_.loop.Watch(socket);
    bool has_timed_out = false;
    const Runtime::TimerId timer = environment_.loop.StartTimer(EventLoop::Now() + kTransportConnectTimeout, [&] {
      // After a stall of this loop, the timer may run although the socket has long been connected.
      pollfd request{.fd = socket, .events = POLLOUT};
      has_timed_out = poll(&request, 1, 0) == 0;
      if (has_timed_out) shutdown(socket, SHUT_RDWR);  // Ends the wait below.
    });
    const absl::Cleanup cancel_timer = [&] { environment_.loop.CancelTimer(timer); };
    co_await watcher->WaitUntilWritable();
    if (has_timed_out) co_return ETIMEDOUT;
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    co_return getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 ? error_number : errno;
  }

  TlsEnvironment environment_;
  WorkerPool resolvers_;
};

}  // namespace

Result<std::unique_ptr<Network>> CreatePosixNetwork(EventLoop& loop, const TlsFiles& files) {
  ROWAN_ASSIGN_OR_RETURN(TlsContext context, TlsContext::Load(files));
  return std::unique_ptr<Network>(std::make_unique<PosixNetwork>(loop, std::move(context)));
}

std::unique_ptr<Network> SharePosixNetwork(EventLoop& loop, Network& original) {
  return std::make_unique<PosixNetwork>(loop, static_cast<PosixNetwork&>(original).environment().context);
}

}  // namespace rowan
