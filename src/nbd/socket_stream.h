// A connected non-blocking socket with buffered input. One read and one write may be pending at a time.
#pragma once

#include "base/buffer.h"
#include "base/codec.h"
#include "runtime/cross_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix_runtime.h"

namespace rowan::nbd {

class SocketStream {
 public:
  SocketStream(PosixRuntime& runtime, FileDescriptor socket);

  // Fills `destination`. The end of the stream is kUnavailable.
  Task<Status> Read(std::span<char> destination);
  Task<Result<Buffer>> ReadBuffer(size_t size);
  Task<Status> Skip(size_t size);
  // Much `data` is sent by a worker thread, and other data by the loop `thread` unless that is null. After a cancelled
  // write, the stream may only be destroyed.
  Task<Status> Write(BufferList data, const Remote<Empty>* thread = nullptr);

  int descriptor() const { return socket_->get(); }
  // Whether the socket has delivered bytes since the previous call.
  bool TakeReceiveFlag() { return std::exchange(has_received_, false); }

 private:
  Task<Result<size_t>> Receive(std::span<char> destination);
  // Returns the number of bytes that the socket has accepted.
  Task<Result<size_t>> SendPrefix(const BufferList& data, const Remote<Empty>* thread);

  PosixRuntime& runtime_;
  // A send on another thread keeps it open.
  std::shared_ptr<const FileDescriptor> socket_;
  std::unique_ptr<DescriptorWatcher> watcher_;
  Buffer input_storage_;
  std::string_view input_;
  size_t bytes_since_suspension_ = 0;
  // Whether the last recv has emptied the socket, so that the next one would fail with EAGAIN.
  bool is_drained_ = false;
  bool has_received_ = false;
};

}  // namespace rowan::nbd
