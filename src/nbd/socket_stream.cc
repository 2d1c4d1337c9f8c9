#include "nbd/socket_stream.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>

namespace rowan::nbd {
namespace {

constexpr size_t kInputBufferBytes = 128 * kKiB;
// A read yields after this much input, so that a client whose socket is always readable cannot starve the event loop.
constexpr size_t kMaxBytesPerTurn = kMiB;
// The kernel limits the send buffer to net.core.wmem_max.
constexpr int kSendBufferBytes = 4 * kMiB;
// Several large replies accumulate only when copying them limits the event loop. One alone is not worth a thread hop.
constexpr size_t kMinThreadSendBytes = 2 * kMiB;
// A client that has stopped reading must not keep a worker thread.
constexpr std::chrono::milliseconds kThreadSendTimeout = 10ms;

Status MakeDisconnectError() { return MakeError(ErrorCode::kUnavailable, "the client has disconnected"); }

// Returns the number of bytes sent, which is less than data.size() if `socket` has stayed full for `timeout`.
Result<size_t> Send(int socket, const BufferList& data, std::chrono::milliseconds timeout) {
  std::vector<iovec> parts;
  parts.reserve(data.buffers().size());
  for (const Buffer& buffer : data.buffers()) parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  size_t sent_size = 0;
  for (std::span<iovec> unsent = parts; !unsent.empty();) {
    const msghdr message{.msg_iov = unsent.data(), .msg_iovlen = std::min<size_t>(unsent.size(), IOV_MAX)};
    const ssize_t result = sendmsg(socket, &message, MSG_NOSIGNAL);
    if (result < 0) {
      if (errno != EAGAIN && errno != EINTR) return MakeDisconnectError();
      pollfd request{.fd = socket, .events = POLLOUT};
      if (timeout == 0ms || poll(&request, 1, static_cast<int>(timeout.count())) <= 0) break;
      continue;
    }
    size_t size = result;
    sent_size += size;
    for (; !unsent.empty() && size >= unsent.front().iov_len; unsent = unsent.subspan(1)) {
      size -= unsent.front().iov_len;
    }
    if (size > 0) unsent.front() = {static_cast<char*>(unsent.front().iov_base) + size, unsent.front().iov_len - size};
  }
  return sent_size;
}

}  // namespace

SocketStream::SocketStream(PosixRuntime& runtime, FileDescriptor socket)
    : runtime_(runtime),
      socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      watcher_(runtime.Watch(socket_->get())),
      input_storage_(Buffer::Allocate(kInputBufferBytes)) {
  setsockopt(socket_->get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
}

Task<Status> SocketStream::Read(std::span<char> destination) {
  while (!destination.empty()) {
    if (!input_.empty()) {
      const size_t size = input_.copy(destination.data(), destination.size());
      input_.remove_prefix(size);
      destination = destination.subspan(size);
    } else if (destination.size() >= kInputBufferBytes / 4) {
      ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await Receive(destination));
      destination = destination.subspan(size);
    } else {
      ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await Receive(input_storage_.mutable_span()));
      input_ = input_storage_.view().substr(0, size);
    }
  }
  co_return Status{};
}

Task<Result<Buffer>> SocketStream::ReadBuffer(size_t size) {
  Buffer buffer = Buffer::Allocate(size);
  ROWAN_CO_RETURN_IF_ERROR(co_await Read(buffer.mutable_span()));
  co_return buffer;
}

Task<Status> SocketStream::Skip(size_t size) {
  while (size > 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer skipped, co_await ReadBuffer(std::min(size, kInputBufferBytes)));
    size -= skipped.size();
  }
  co_return Status{};
}

Task<Result<size_t>> SocketStream::Receive(std::span<char> destination) {
  if (bytes_since_suspension_ >= kMaxBytesPerTurn) {
    co_await runtime_.Yield();
    bytes_since_suspension_ = 0;
  }
  while (true) {
    if (is_drained_) {
      co_await watcher_->WaitUntilReadable();
      bytes_since_suspension_ = 0;
    }
    const ssize_t size = recv(socket_->get(), destination.data(), destination.size(), 0);
    is_drained_ = std::cmp_less(size, destination.size());
    if (size > 0) {
      bytes_since_suspension_ += size;
      has_received_ = true;
      co_return static_cast<size_t>(size);
    }
    if (size == 0 || (errno != EAGAIN && errno != EINTR)) co_return MakeDisconnectError();
  }
}

Task<Status> SocketStream::Write(BufferList data, const Remote<Empty>* thread) {
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const size_t sent_size, co_await SendPrefix(data, thread));
    if (sent_size == data.size()) co_return Status{};
    data = data.Slice(sent_size, data.size() - sent_size);
    co_await watcher_->WaitUntilWritable();
  }
}

Task<Result<size_t>> SocketStream::SendPrefix(const BufferList& data, const Remote<Empty>* thread) {
  if (data.size() >= kMinThreadSendBytes) {
    const auto sent_size = std::make_shared<Result<size_t>>();
    co_await runtime_.RunBlocking(
        [sent_size, socket = socket_, data] { *sent_size = Send(socket->get(), data, kThreadSendTimeout); });
    co_return *sent_size;
  }
  if (thread == nullptr) co_return Send(socket_->get(), data, 0ms);
  co_return co_await thread->Call(
      runtime_, [socket = socket_, data](Empty&) -> Task<Result<size_t>> { co_return Send(socket->get(), data, 0ms); });
}

}  // namespace rowan::nbd
