#include "nbd/nbd_server.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cerrno>

#include "base/log.h"
#include "nbd/nbd_connection.h"

namespace rowan {
namespace {

constexpr size_t kMaxConnectionCount = 128;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kShutdownTimeout = 3s;
constexpr Duration kShutdownPollInterval = 10ms;

FileDescriptor CreateSocket() { return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

Status RemoveStaleSocket(const std::string& path, const sockaddr_un& address) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) return MakeError(ErrorCode::kAlreadyExists, "{:?} exists and is not a socket", path);
  if (connect(CreateSocket().get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 ||
      errno != ECONNREFUSED) {
    return MakeError(ErrorCode::kBusy, "socket {:?} is in use", path);
  }
  return unlink(path.c_str()) == 0 ? Status{} : MakeSystemError(errno, fmt::format("cannot replace {:?}", path));
}

Result<FileDescriptor> Listen(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) {
    return MakeError(ErrorCode::kInvalidArgument, "socket path {:?} must have from 1 to {} bytes", path,
                     sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  ROWAN_RETURN_IF_ERROR(RemoveStaleSocket(path, address));
  FileDescriptor listener = CreateSocket();
  // bind gives the file the socket's mode, so it is private from the start.
  if (!listener.is_valid() || fchmod(listener.get(), S_IRUSR | S_IWUSR) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return MakeSystemError(errno, fmt::format("cannot listen on {:?}", path));
  }
  return listener;
}

Task<> ServeConnection(PosixRuntime& runtime, VolumeClient& client, FileDescriptor socket, nbd::Export served,
                       nbd::ServerActivity& activity) {
  nbd::NbdConnection connection(runtime, client, std::move(socket), activity);
  const Status status = co_await connection.Serve(std::move(served));
  if (!status.ok()) LogInfo("closed an NBD connection: {}", status);
}

Task<> AcceptConnections(PosixRuntime& runtime, VolumeClient& client, const NbdListener& listener,
                         NbdServerOptions options, nbd::ServerActivity& activity, std::function<void()> on_ready) {
  const nbd::Export served{.name = options.export_name,
                           .is_read_only = options.is_read_only || client.reader().view().snapshot};
  const auto watcher = runtime.Watch(listener.descriptor());
  TaskGroup connections;
  on_ready();
  while (true) {
    co_await watcher->WaitUntilReadable();
    FileDescriptor socket(accept4(listener.descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_valid()) {
      if (errno != EAGAIN) co_await runtime.Sleep(kAcceptRetryDelay);
    } else if (connections.size() == kMaxConnectionCount) {
      LogWarning("refused an NBD connection: the limit is {}", kMaxConnectionCount);
    } else {
      connections.Spawn(ServeConnection(runtime, client, std::move(socket), served, activity));
    }
  }
}

Task<> WaitForTermination(PosixRuntime& runtime, Future<Status> ended) {
  co_await runtime.WaitForTerminationSignal();
  ended.Set({});
}

}  // namespace

Result<std::unique_ptr<NbdListener>> NbdListener::Create(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(FileDescriptor socket, Listen(path));
  return std::make_unique<NbdListener>(path, std::move(socket));
}

NbdListener::~NbdListener() { unlink(path_.c_str()); }

Task<Status> ServeNbd(PosixRuntime& runtime, VolumeClient& client, std::unique_ptr<NbdListener> listener,
                      NbdServerOptions options, std::function<void()> on_ready) {
  if (!client.volume().is_block) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is a file volume: use `rowan mount`",
                        client.volume().name);
  }
  const Future<Status> ended;
  nbd::ServerActivity activity{nbd::SendThreads(runtime)};
  TaskGroup tasks;
  tasks.Spawn(WaitForTermination(runtime, ended));
  tasks.Spawn(AcceptConnections(runtime, client, *listener, std::move(options), activity, std::move(on_ready)));
  Status status = co_await ended.Take();
  activity.is_stopping = true;
  const TimePoint deadline = runtime.Now() + kShutdownTimeout;
  while (activity.has_requests() && runtime.Now() < deadline) co_await runtime.Sleep(kShutdownPollInterval);
  co_return status;
}

}  // namespace rowan
