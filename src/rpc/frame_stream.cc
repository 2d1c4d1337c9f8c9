#include "rpc/frame_stream.h"

namespace rowan {
namespace {

// A peer that always has bytes ready must not keep the event loop from other connections.
constexpr size_t kMaxBytesBetweenYields = 512 * kKiB;

}  // namespace

FrameStream::FrameStream(Runtime& runtime, NegotiatedConnection negotiated, BulkPacer* pacer)
    : runtime_(runtime),
      connection_(std::move(negotiated.connection)),
      pacer_(pacer),
      frames_sent_(runtime.metrics().GetValue("rpc_frames_sent_total")),
      writes_(runtime.metrics().GetValue("rpc_writes_total")),
      bytes_sent_(runtime.metrics().GetValue("rpc_bytes_sent_total")),
      bytes_received_(runtime.metrics().GetValue("rpc_bytes_received_total")) {}

void FrameStream::QueueFrame(const FrameHeader& header, const BufferList& body) {
  EncodeFrame(queued_frames_, header, body);
  ++frames_sent_;
}

Task<Status> FrameStream::Flush() {
  ++writes_;
  flush_start_time_ = runtime_.Now();
  flushing_bytes_ = queued_frames_.size();
  bytes_sent_ += flushing_bytes_;
  BufferList data = queued_frames_.TakeBuffers();
  Task<Status> write = pacer_ == nullptr ? connection_->Write(std::move(data)) : WriteInSlices(std::move(data));
  ROWAN_CO_RETURN_IF_ERROR(co_await write);
  flushing_bytes_ = 0;
  co_return {};
}

Task<Status> FrameStream::WriteInSlices(BufferList data) {
  while (flushing_bytes_ > 0) {
    // Headers and checksums make a frame a little larger than a whole number of slices.
    const size_t length = flushing_bytes_ < BulkPacer::kSliceBytes / 4 * 5 ? flushing_bytes_ : BulkPacer::kSliceBytes;
    co_await pacer_->WaitForTurn(length);
    ROWAN_CO_RETURN_IF_ERROR(co_await connection_->Write(data.Slice(data.size() - flushing_bytes_, length)));
    flushing_bytes_ -= length;
  }
  co_return {};
}

Task<Status> FrameStream::Receive() {
  ROWAN_CO_RETURN_IF_ERROR(parser_.status());
  if (bytes_since_yield_ >= kMaxBytesBetweenYields) {
    bytes_since_yield_ = 0;
    co_await runtime_.Yield();
  }
  co_await connection_->WaitForInput();
  std::span<char> destination = parser_.PrepareRead();
  if (pacer_ != nullptr) {
    destination = destination.first(std::min(destination.size(), BulkPacer::kSliceBytes));
    co_await pacer_->WaitForTurn(destination.size());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await connection_->Read(destination));
  parser_.CommitRead(size);
  bytes_since_yield_ += size;
  bytes_received_ += size;
  co_return Status();
}

}  // namespace rowan
