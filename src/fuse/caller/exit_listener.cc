#include "fuse/caller/exit_listener.h"

#include <arpa/inet.h>
#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kPayloadOffset = sizeof(nlmsghdr) + sizeof(cn_msg);
constexpr uint32_t kExitEventType = 0x80000000;  // PROC_EVENT_EXIT, whose scope depends on the headers' version.
constexpr int kReceiveBufferBytes = 4 * kMiB;
constexpr std::string_view kInitialPidNamespace = "pid:[4026531836]";

// Drops all events but exits with a status other than 0. A filter loads words in network byte order.
bool AttachFilter(int socket) {
  std::array<sock_filter, 6> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kPayloadOffset + offsetof(proc_event, what)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(kExitEventType), 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kPayloadOffset + offsetof(proc_event, event_data.exit.exit_code)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0;
}

bool Subscribe(int socket) {
  constexpr uint32_t kOperation = PROC_CN_MCAST_LISTEN;
  std::array<char, kPayloadOffset + sizeof(kOperation)> message{};
  const nlmsghdr header{.nlmsg_len = message.size(), .nlmsg_type = NLMSG_DONE};
  const cn_msg connector_header{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof(kOperation)};
  std::memcpy(message.data(), &header, sizeof(header));
  std::memcpy(&message[sizeof(header)], &connector_header, sizeof(connector_header));
  std::memcpy(&message[kPayloadOffset], &kOperation, sizeof(kOperation));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = CN_IDX_PROC};
  return bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
         send(socket, message.data(), message.size(), 0) > 0;
}

}  // namespace

Status ExitListener::Start(PosixRuntime& runtime) {
  // Events have the ids of that namespace, whoever receives them.
  if (ReadLink("/proc/self/ns/pid") != kInitialPidNamespace) {
    return MakeError(ErrorCode::kNotSupported, "the process connector needs the host's PID namespace");
  }
  FileDescriptor connector(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_CONNECTOR));
  if (!connector.is_valid() || !AttachFilter(connector.get()) || !Subscribe(connector.get())) {
    return MakeSystemError(errno, "cannot subscribe to the process connector");
  }
  setsockopt(connector.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kReceiveBufferBytes, sizeof(kReceiveBufferBytes));
  socket_ = std::move(connector);
  tasks_.Spawn(WatchSocket(runtime));
  return {};
}

void ExitListener::ReadEvents() {
  while (socket_.is_valid()) {
    std::array<char, kPayloadOffset + sizeof(proc_event)> message{};
    sockaddr_nl sender{};
    socklen_t sender_size = sizeof(sender);
    if (recvfrom(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<sockaddr*>(&sender), &sender_size) <
        0) {
      if (errno == ENOBUFS) continue;
      return;
    }
    proc_event event{};
    std::memcpy(&event, &message[kPayloadOffset], sizeof(event));
    const auto& exit = event.event_data.exit;
    if (sender.nl_pid == 0 && exit.process_pid == exit.process_tgid) {
      on_failure_(exit.process_tgid, static_cast<int>(exit.exit_code));
    }
  }
}

Task<> ExitListener::WatchSocket(PosixRuntime& runtime) {
  const std::unique_ptr<DescriptorWatcher> watcher = runtime.Watch(socket_.get());
  while (true) {
    ReadEvents();
    co_await watcher->WaitUntilReadable();
  }
}

}  // namespace rowan
