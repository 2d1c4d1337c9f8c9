#include "rpc/link.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinPieceBytes = 128 * kKiB;
// Pieces wait for the slowest connection. A sender has less than this in progress (RpcServerOptions).
constexpr size_t kMaxReceivedPieceBytes = kGiB;

}  // namespace

struct Link::Stream {
  void RequestWrite() {
    is_write_requested = true;
    write_requested.NotifyAll();
  }

  FrameStream frames;
  bool is_write_requested = false;
  WaitQueue write_requested;
  bool has_unanswered_probe = false;
};

Link::Link(Runtime& runtime, NegotiatedConnection primary, Owner& owner, BulkPacer& pacer)
    : runtime_(runtime), owner_(owner), pacer_(pacer), id_(primary.hello.link_id), wire_version_(primary.wire_version) {
  AddStream(std::move(primary));
}

Link::~Link() = default;

const Connection& Link::primary_connection() const { return streams_[kPrimaryIndex]->frames.connection(); }

bool Link::AddBulkConnection(NegotiatedConnection bulk) {
  if (GetBulkConnectionCount() == kMaxBulkConnections || bulk.wire_version != wire_version_ ||
      bulk.connection->peer().certificate_serial != primary_connection().peer().certificate_serial) {
    return false;
  }
  AddStream(std::move(bulk));
  streams_.back()->RequestWrite();
  return true;
}

void Link::AddStream(NegotiatedConnection negotiated) {
  streams_.emplace_back(new Stream{{runtime_, std::move(negotiated), streams_.empty() ? nullptr : &pacer_}});
  tasks_.Spawn(FailOnCompletion(WriteFrames(streams_.size() - 1)));
  tasks_.Spawn(FailOnCompletion(ReadFrames(streams_.size() - 1)));
}

Task<> Link::FailOnCompletion(Task<Status> task) { Fail(co_await task); }

void Link::Send(FrameHeader header, const BufferList& body) {
  const size_t bulk_count = GetBulkConnectionCount();
  if (bulk_count == 0 || SelectLane(body.size()) == Lane::kShort || header.type == FrameType::kMessage) {
    return SendOn(kPrimaryIndex, header, body);
  }
  header.piece_count = std::clamp<size_t>(body.size() / kMinPieceBytes, 1, bulk_count);
  for (size_t offset = 0; header.piece_index < header.piece_count; ++header.piece_index) {
    const size_t length = (body.size() - offset) / (header.piece_count - header.piece_index);
    SendOn(1 + sent_piece_count_++ % bulk_count, header, body.Slice(offset, length));
    offset += length;
  }
}

void Link::SendOn(size_t stream_index, const FrameHeader& header, const BufferList& body) {
  Stream& stream = *streams_[stream_index];
  stream.frames.QueueFrame(header, body);
  stream.RequestWrite();
}

void Link::RequestWrite(Lane lane) {
  if (lane == Lane::kShort || GetBulkConnectionCount() == 0) return streams_[kPrimaryIndex]->RequestWrite();
  for (size_t index = 1; index < streams_.size(); ++index) streams_[index]->RequestWrite();
}

size_t Link::GetUnsentBytes() const {
  size_t byte_count = 0;
  for (const auto& stream : streams_) byte_count += stream->frames.GetUnsentBytes();
  return byte_count;
}

size_t Link::GetPrimaryBacklog() const { return streams_[kPrimaryIndex]->frames.GetQueuedBytes(); }

bool Link::HasIncompleteFrame() const {
  return !received_pieces_.empty() ||
         std::ranges::any_of(streams_, [](const auto& stream) { return stream->frames.has_unparsed_bytes(); });
}

Task<Status> Link::WriteFrames(size_t stream_index) {
  Stream& stream = *streams_[stream_index];
  while (true) {
    while (!stream.is_write_requested) co_await stream.write_requested.Wait();
    co_await runtime_.WaitForEndOfTurn();
    if (has_failed()) co_return {};
    if (stream_index == kPrimaryIndex) owner_.PrepareWrite(*this, Lane::kShort);
    if (stream_index != kPrimaryIndex || GetBulkConnectionCount() == 0) owner_.PrepareWrite(*this, Lane::kBulk);
    stream.is_write_requested = false;
    if (stream.frames.GetQueuedBytes() == 0) continue;
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.frames.Flush());
    owner_.HandleWriteCompletion();
  }
}

Task<Status> Link::ReadFrames(size_t stream_index) {
  Stream& stream = *streams_[stream_index];
  while (true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.frames.Receive());
    stream.has_unanswered_probe = false;
    while (std::optional<Frame> frame = stream.frames.ParseFrame()) {
      if (frame->header.piece_count > 1) {
        ROWAN_CO_ASSIGN_OR_RETURN(const bool is_complete, AssemblePieces(*frame));
        if (!is_complete) continue;
      }
      if (!owner_.CanHandleFrame(frame->header)) co_await owner_.WaitForCapacity(stream_index);
      if (has_failed()) co_return {};
      ROWAN_CO_RETURN_IF_ERROR(owner_.HandleFrame(*this, stream_index, *std::move(frame)));
    }
    owner_.HandleInput(stream_index, stream.frames.has_unparsed_bytes());
  }
}

Result<bool> Link::AssemblePieces(Frame& frame) {
  FrameHeader& header = frame.header;
  const auto entry = received_pieces_.try_emplace(header.call_id, header.piece_count).first;
  std::vector<Buffer>& pieces = entry->second;
  if (pieces.size() != header.piece_count || header.piece_index >= pieces.size() ||
      !pieces[header.piece_index].empty() || frame.body.size() < kMinPieceBytes) {
    return MakeError(ErrorCode::kCorrupt, "invalid piece {} of {}, with {} bytes", header.piece_index,
                     header.piece_count, frame.body.size());
  }
  received_piece_bytes_ += frame.body.size();
  if (received_piece_bytes_ > kMaxReceivedPieceBytes) {
    return MakeError(ErrorCode::kTooLarge, "incomplete frames exceed {} bytes", kMaxReceivedPieceBytes);
  }
  pieces[header.piece_index] = std::move(frame.body);
  if (std::ranges::any_of(pieces, &Buffer::empty)) return false;

  BufferList body;
  for (Buffer& piece : pieces) body.Append(std::move(piece));
  received_pieces_.erase(entry);
  received_piece_bytes_ -= body.size();
  ROWAN_RETURN_IF_ERROR(CheckMessageSize(body.size()));
  frame.body = body.Flatten();
  header.body_size = body.size();
  return true;
}

void Link::ProbeBulkConnections(Duration timeout) {
  if (GetBulkConnectionCount() > 0 && probe_.size() == 0) probe_.Spawn(RunProbe(timeout));
}

Task<> Link::RunProbe(Duration timeout) {
  for (size_t index = 1; index < streams_.size(); ++index) {
    streams_[index]->has_unanswered_probe = true;
    SendOn(index, {.type = FrameType::kPing});
  }
  // Two steps, so that one pause of this process is not taken for the peer's silence.
  co_await runtime_.Sleep(timeout / 2);
  co_await runtime_.Sleep(timeout / 2);
  const auto is_broken = [](const auto& stream) {
    return stream->has_unanswered_probe && stream->frames.connection().HasUnacknowledgedData();
  };
  if (std::ranges::none_of(streams_, is_broken)) co_return;
  Fail(MakeError(ErrorCode::kUnavailable, "no answer on a bulk connection for {:g} s", ConvertToSeconds(timeout)));
}

}  // namespace rowan
