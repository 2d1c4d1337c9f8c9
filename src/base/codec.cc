#include "base/codec.h"

#include <utility>

#include "base/legacy_errors.h"
#include "base/units.h"

namespace rowan {
namespace {

// Below this size a copy is cheaper than another reference count and gather element.
constexpr size_t kMinReferencedSize = 2 * kKiB;
// Each chunk of an Encoder is twice as large as the last. The allocator has a size class just above the first.
constexpr size_t kMinChunkBytes = 1000;
constexpr size_t kMaxChunkBytes = 64 * kKiB;
// Memory that decoded containers may take: kBaseAllocationBudget plus kMaxExpansion per input byte.
constexpr size_t kBaseAllocationBudget = 4 * kMiB;
constexpr size_t kMaxExpansion = 64;

}  // namespace

void Encoder::WriteBuffer(const Buffer& buffer) {
  if (buffer.size() < kMinReferencedSize) return WriteBytes(buffer.view());
  FinishPending();
  finished_.Append(buffer);
}

void Encoder::WriteNested(Encoder& nested) {
  WriteVarint(nested.size());
  if (nested.finished_.empty()) return WriteBytes({nested.begin_, std::exchange(nested.cursor_, nested.begin_)});
  const BufferList content = nested.TakeBuffers();
  for (const Buffer& buffer : content.buffers()) WriteBuffer(buffer);
}

void Encoder::StartChunk(size_t min_size) {
  // Output that outgrows the inline bytes continues in one piece.
  const std::string_view moved = chunk_.empty() ? std::string_view(begin_, cursor_) : std::string_view();
  if (!chunk_.empty()) FinishPending();
  const size_t usual_size = std::clamp(2 * chunk_.size(), kMinChunkBytes, kMaxChunkBytes);
  chunk_ = Buffer::Allocate(std::max(usual_size, moved.size() + min_size));
  begin_ = chunk_.mutable_span().data();
  cursor_ = std::ranges::copy(moved, begin_).out;
  end_ = begin_ + chunk_.size();
}

void Encoder::FinishPending() {
  if (begin_ == cursor_) return;
  finished_.Append(chunk_.empty() ? Buffer::Copy({begin_, cursor_})
                                  : chunk_.Slice(begin_ - chunk_.data(), cursor_ - begin_));
  begin_ = cursor_;
}

BufferList Encoder::TakeBuffers() {
  FinishPending();
  chunk_ = {};
  begin_ = cursor_ = inline_bytes_;
  end_ = inline_bytes_ + kInlineBytes;
  return std::move(finished_);
}

std::string Encoder::TakeString() {
  if (finished_.empty() && chunk_.empty()) return {begin_, std::exchange(cursor_, begin_)};
  std::string bytes(size(), '\0');
  TakeBuffers().CopyTo(bytes);
  return bytes;
}

Decoder::Decoder(std::string_view input, const Buffer* owner, UnknownFields unknown_fields)
    : input_(input),
      owner_(owner),
      allocation_budget_(kBaseAllocationBudget + input.size() * kMaxExpansion),
      unknown_fields_(unknown_fields) {}

uint64_t Decoder::ReadLongVarint() {
  uint64_t value = 0;
  const std::string_view bytes = input_.substr(0, kMaxVarintBytes);
#pragma GCC unroll 10
  for (size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<uint8_t>(bytes[index]);
    if (index == kMaxVarintBytes - 1 && byte > 1) break;
    value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
    if (byte < 0x80) {
      input_.remove_prefix(index + 1);
      return value;
    }
  }
  Fail();
  return 0;
}

std::string_view Decoder::ReadBytes(uint64_t length) {
  if (length > input_.size()) {
    Fail();
    return {};
  }
  const std::string_view bytes = input_.substr(0, length);
  input_.remove_prefix(length);
  return bytes;
}

Buffer Decoder::ReadBuffer(uint64_t length) {
  const std::string_view bytes = ReadBytes(length);
  if (owner_ == nullptr || bytes.empty()) return Buffer::Copy(bytes);
  return owner_->Slice(bytes.data() - owner_->data(), bytes.size());
}

size_t Decoder::ReadElementCount(size_t element_size) {
  const uint64_t count = ReadVarint();
  if (count > input_.size() || count > allocation_budget_ / element_size) {
    Fail();
    return 0;
  }
  allocation_budget_ -= count * element_size;
  return count;
}

size_t Decoder::BeginAddedField() {
  const uint64_t length = ReadVarint();
  if (length <= input_.size()) return input_.size() - length;
  Fail();
  return 0;
}

void Decoder::EndAddedField(size_t expected_remaining_size) {
  if (input_.size() != expected_remaining_size) Fail();
}

void Decoder::SkipUnknownFields(uint64_t count) {
  if (unknown_fields_ == UnknownFields::kReject) return Fail();
  for (; count > 0 && !failed_; --count) ReadBytes(ReadVarint());
}

void Decoder::Fail() {
  failed_ = true;
  input_ = {};
}

// The low byte of the varint is the code. The rest is 0 if the cause is omitted, and otherwise the cause plus 1.
void EncodeStatusFields(Encoder& encoder, const Status& status) {
  const bool has_cause = !status.ok() && encoder.error_causes() == ErrorCauses::kInclude;
  const uint64_t encoded_cause = has_cause ? static_cast<uint64_t>(status.cause) + 1 : 0;
  encoder.WriteVarint(encoded_cause << 8 | static_cast<uint8_t>(status.code));
  EncodeValue(encoder, status.message);
}

Status DecodeStatusFields(Decoder& decoder, uint64_t encoded_code) {
  const auto code = static_cast<ErrorCode>(encoded_code & UINT8_MAX);
  const uint64_t encoded_cause = encoded_code >> 8;
  std::string message(decoder.ReadBytes(decoder.ReadVarint()));
  if (encoded_cause == 0) return MakeLegacyError(code, std::move(message));
  if (code == ErrorCode::kOk || encoded_cause - 1 > UINT8_MAX) {
    decoder.Fail();
    return MakeError(ErrorCode::kCorrupt);
  }
  return {.code = code, .message = std::move(message), .cause = static_cast<ErrorCause>(encoded_cause - 1)};
}

// The encoding of a struct with the fields `code` and `message`.
void Codec<Status>::Encode(Encoder& encoder, const Status& status) {
  encoder.WriteVarint(2);
  EncodeStatusFields(encoder, status);
}

void Codec<Status>::Decode(Decoder& decoder, Status& status) {
  if (decoder.ReadVarint() != 2) return decoder.Fail();
  status = DecodeStatusFields(decoder, decoder.ReadVarint());
}

Status MakeMalformedEncodingError(size_t size) {
  return MakeError(ErrorCode::kCorrupt, "malformed encoding of {} bytes", size);
}

}  // namespace rowan
