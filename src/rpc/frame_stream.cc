#include "rpc/frame_stream.h"

namespace rowan {
namespace {

// A peer that always has bytes ready must not keep the event loop from other connections.
constexpr size_t kMaxBytesBetweenYields = 512 * kKiB;

}  // namespace

Task<Status> WritePreamble(Connection& connection, Preamble preamble) {
  return connection.Write(Buffer::Copy({reinterpret_cast<const char*>(&preamble), sizeof(preamble)}));
}

Task<Result<Preamble>> ReadPreamble(Connection& connection) {
  std::array<char, sizeof(Preamble)> bytes;
  for (size_t offset = 0; offset < bytes.size();) {
    ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await connection.Read(std::span(bytes).subspan(offset)));
    offset += size;
  }
  co_return std::bit_cast<Preamble>(bytes);
}

Task<> internal::ReportStatus(Task<Status> task, Future<Status> result) { result.Set(co_await task); }

FrameStream::FrameStream(Runtime& runtime, std::unique_ptr<Connection> connection)
    : runtime_(runtime),
      connection_(std::move(connection)),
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
  bytes_sent_ += queued_frames_.size();
  return connection_->Write(queued_frames_.TakeBuffers());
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
