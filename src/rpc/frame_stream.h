// The I/O that both ends of an RPC connection share: the preamble, batched writes, and reads into a FrameParser.
#pragma once

#include <memory>

#include "rpc/frame.h"
#include "runtime/synchronization.h"

namespace rowan {

Task<Status> WritePreamble(Connection& connection, Preamble preamble);
// Does not validate it.
Task<Result<Preamble>> ReadPreamble(Connection& connection);

namespace internal {
Task<> ReportStatus(Task<Status> task, Future<Status> result);
}  // namespace internal

// Runs `tasks`, each a Task<Status>, concurrently. Returns the first result and cancels the other tasks.
template <typename... Tasks>
Task<Status> RunUntilFirstCompletes(Tasks... tasks) {
  const Future<Status> result;
  TaskGroup group;
  (group.Spawn(internal::ReportStatus(std::move(tasks), result)), ...);
  co_return co_await result.Take();
}

class FrameStream {
 public:
  FrameStream(Runtime& runtime, std::unique_ptr<Connection> connection);

  void QueueFrame(const FrameHeader& header, const BufferList& body = {});
  size_t GetQueuedBytes() const { return queued_frames_.size(); }
  // Writes all queued frames at once. Frames may be queued meanwhile, for the next call.
  Task<Status> Flush();

  // Waits for more bytes. Requires that ParseFrame has returned all complete frames; fails if one was malformed.
  Task<Status> Receive();
  std::optional<Frame> ParseFrame() { return parser_.ParseFrame(); }
  bool has_unparsed_bytes() const { return parser_.has_unparsed_bytes(); }

 private:
  Runtime& runtime_;
  std::unique_ptr<Connection> connection_;
  Encoder queued_frames_;
  FrameParser parser_;
  size_t bytes_since_yield_ = 0;
  uint64_t& frames_sent_;
  uint64_t& writes_;
  uint64_t& bytes_sent_;
  uint64_t& bytes_received_;
};

}  // namespace rowan
