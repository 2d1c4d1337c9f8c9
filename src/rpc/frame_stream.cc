#include "rpc/frame_stream.h"

namespace rowan {
namespace {

// A peer that always has bytes ready must not keep the event loop from other connections.
constexpr size_t kMaxBytesBetweenYields = 512 * kKiB;

}  // namespace

FrameStream::FrameStream(Runtime& runtime, NegotiatedConnection negotiated)
    : runtime_(runtime),
      connection_(std::move(negotiated.connection)),
      wire_version_(negotiated.wire_version),
      parser_(wire_version_),
      frames_sent_(runtime.metrics().GetValue("rpc_frames_sent_total")),
      writes_(runtime.metrics().GetValue("rpc_writes_total")),
      bytes_sent_(runtime.metrics().GetValue("rpc_bytes_sent_total")),
      bytes_received_(runtime.metrics().GetValue("rpc_bytes_received_total")) {}

void FrameStream::QueueFrame(const FrameHeader& header, const BufferList& body) {
  EncodeFrame(queued_frames_, header, body, wire_version_);
  ++frames_sent_;
}

Task<Status> FrameStream::Flush() {
  ++writes_;
  flushing_bytes_ = queued_frames_.size();
  bytes_sent_ += flushing_bytes_;
  ROWAN_CO_RETURN_IF_ERROR(co_await connection_->Write(queued_frames_.TakeBuffers()));
  flushing_bytes_ = 0;
  co_return {};
}

Task<Status> FrameStream::Receive() {
  ROWAN_CO_RETURN_IF_ERROR(parser_.status());
  if (bytes_since_yield_ >= kMaxBytesBetweenYields) {
    bytes_since_yield_ = 0;
    co_await runtime_.Yield();
  }
  co_await connection_->WaitForInput();
  ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await connection_->Read(parser_.PrepareRead()));
  parser_.CommitRead(size);
  bytes_since_yield_ += size;
  bytes_received_ += size;
  co_return Status();
}

}  // namespace rowan
