#include "rpc/frame.h"

#include <algorithm>
#include <cstring>

namespace rowan {
namespace {

constexpr size_t kMinChunkBytes = 2 * kKiB;
constexpr size_t kMaxChunkBytes = 256 * kKiB;
constexpr size_t kReadsPerChunk = 8;
// A read into less space than this is not worth its system call.
constexpr size_t kMinReadBytes = 512;
// A larger frame gets its memory in steps, each a multiple of what has arrived.
constexpr size_t kMaxUnreceivedBytes = 2 * kMiB;
constexpr size_t kGrowthFactor = 8;

}  // namespace

Status CheckMessageSize(size_t size) {
  if (size <= kMaxMessageBytes) return {};
  return MakeError(ErrorCode::kTooLarge, "message of {} bytes exceeds the limit of {}", size, kMaxMessageBytes);
}

void EncodeFrame(Encoder& encoder, FrameHeader header, const BufferList& body) {
  header.body_size = static_cast<uint32_t>(body.size());
  encoder.WriteBytes({reinterpret_cast<const char*>(&header), sizeof(header)});
  for (const Buffer& buffer : body.buffers()) encoder.WriteBuffer(buffer);
}

std::span<char> FrameParser::PrepareRead() {
  // The start of the chunk is likely to be in the CPU's cache.
  if (begin_ == end_ && !chunk_.IsShared()) begin_ = end_ = 0;
  const size_t unparsed_size = end_ - begin_;
  const size_t usual_size = std::clamp(kReadsPerChunk * typical_read_size_, kMinChunkBytes, kMaxChunkBytes);
  const size_t frame_size = std::min(frame_size_, std::max(kMaxUnreceivedBytes, kGrowthFactor * unparsed_size));
  const size_t free_size = chunk_.size() - end_;
  const bool has_space = frame_size_ == 0 ? free_size >= kMinReadBytes
                                          : begin_ + frame_size_ <= chunk_.size() ||
                                                (begin_ == 0 && free_size > 0 && chunk_.size() >= kMaxUnreceivedBytes);
  const bool is_oversized = unparsed_size == 0 && free_size > kGrowthFactor * usual_size;
  if (!has_space || is_oversized) {
    // Little space follows a large frame, so that little of the next one has to be moved.
    Buffer chunk = Buffer::Allocate(std::max(usual_size, frame_size + kMinChunkBytes));
    chunk_.view().copy(chunk.mutable_span().data(), unparsed_size, begin_);
    chunk_ = std::move(chunk);
    begin_ = 0;
    end_ = unparsed_size;
  }
  return chunk_.mutable_span().subspan(end_);
}

void FrameParser::CommitRead(size_t size) {
  end_ += size;
  typical_read_size_ = (typical_read_size_ + size) / 2;
}

uint64_t FrameParser::GetIncompleteCallId() const {
  FrameHeader header;
  if (frame_size_ > 0) std::memcpy(&header, chunk_.data() + begin_, sizeof(header));
  return header.call_id;
}

std::optional<Frame> FrameParser::ParseFrame() {
  FrameHeader header;
  if (end_ - begin_ < sizeof(header)) return std::nullopt;
  std::memcpy(&header, chunk_.data() + begin_, sizeof(header));
  if (header.type < FrameType::kRequest || header.type > FrameType::kCancel) {
    status_ = MakeError(ErrorCode::kCorrupt, "unknown frame type {}", static_cast<int>(header.type));
    return std::nullopt;
  }
  if (header.body_size > kMaxMessageBytes) {
    status_ = CheckMessageSize(header.body_size);
    return std::nullopt;
  }
  frame_size_ = sizeof(header) + header.body_size;
  if (end_ - begin_ < frame_size_) return std::nullopt;
  const size_t body_offset = begin_ + sizeof(header);
  begin_ += std::exchange(frame_size_, 0);
  return Frame{header, chunk_.Slice(body_offset, header.body_size)};
}

}  // namespace rowan
