// The frames of one connection: batched writes, and reads into a FrameParser.
#pragma once

#include <memory>

#include "rpc/bulk_pacer.h"
#include "rpc/frame.h"
#include "runtime/synchronization.h"

namespace rowan {

class FrameStream {
 public:
  // `pacer` is null except for a bulk connection.
  FrameStream(Runtime& runtime, NegotiatedConnection negotiated, BulkPacer* pacer = nullptr);

  Connection& connection() const { return *connection_; }

  void QueueFrame(const FrameHeader& header, const BufferList& body = {});
  size_t GetQueuedBytes() const { return queued_frames_.size(); }
  // Also counts the bytes of a Flush in progress.
  size_t GetUnsentBytes() const { return queued_frames_.size() + flushing_bytes_; }
  // How long the Flush in progress has taken; zero if there is none.
  Duration GetFlushDuration(TimePoint now) const { return flushing_bytes_ > 0 ? now - flush_start_time_ : Duration(); }
  TimePoint flush_start_time() const { return flush_start_time_; }
  // Writes all queued frames. Frames may be queued meanwhile, for the next call.
  Task<Status> Flush();

  // Waits for more bytes. Requires that ParseFrame has returned all complete frames; fails if one was malformed.
  Task<Status> Receive();
  std::optional<Frame> ParseFrame() { return parser_.ParseFrame(); }
  bool has_unparsed_bytes() const { return parser_.has_unparsed_bytes(); }
  uint64_t GetIncompleteCallId() const { return parser_.GetIncompleteCallId(); }

 private:
  Task<Status> WriteInSlices(BufferList data);

  Runtime& runtime_;
  const std::unique_ptr<Connection> connection_;
  BulkPacer* const pacer_;
  Encoder queued_frames_;
  size_t flushing_bytes_ = 0;
  TimePoint flush_start_time_;
  FrameParser parser_;
  size_t bytes_since_yield_ = 0;
  uint64_t& frames_sent_;
  uint64_t& writes_;
  uint64_t& bytes_sent_;
  uint64_t& bytes_received_;
};

}  // namespace rowan
