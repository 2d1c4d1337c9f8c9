#include "object_log/log_record.h"

#include <array>
#include <cstring>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr std::array<char, 4> kRecordMagic = {'R', 'O', 'B', 'J'};

struct RecordHeader {
  std::array<char, 4> magic = kRecordMagic;
  uint32_t size = 0;
  ObjectId object;
  uint64_t checksum = 0;
};
static_assert(sizeof(RecordHeader) == kRecordHeaderBytes && std::has_unique_object_representations_v<RecordHeader>);

uint64_t ComputeHeaderChecksum(const RecordHeader& header, uint64_t salt, uint64_t offset) {
  return ComputeChecksum({reinterpret_cast<const char*>(&header), offsetof(RecordHeader, checksum)}, salt + offset);
}

}  // namespace

void EncodeRecordHeader(const LogRecord& record, uint64_t salt, std::span<char> destination) {
  RecordHeader header{.size = record.location.size, .object = record.object};
  header.checksum = ComputeHeaderChecksum(header, salt, record.location.offset);
  std::memcpy(destination.data(), &header, sizeof(header));
}

Task<Result<Buffer>> SegmentScanner::ReadAtLeast(uint64_t offset, size_t length) {
  if (offset < window_offset_ || offset + length > window_offset_ + window_.size()) {
    ROWAN_CO_ASSIGN_OR_RETURN(window_, co_await file_->Read(offset, std::max(length, window_bytes_)));
    window_offset_ = offset;
  }
  co_return window_.Slice(offset - window_offset_, window_.size() - (offset - window_offset_));
}

Task<Result<std::optional<LogRecord>>> SegmentScanner::FindNextRecord() {
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await ReadAtLeast(offset_, kRecordHeaderBytes));
    if (bytes.size() < kRecordHeaderBytes) co_return std::optional<LogRecord>();
    RecordHeader header;
    std::memcpy(&header, bytes.data(), sizeof(header));
    if (header.checksum == ComputeHeaderChecksum(header, salt_, offset_) && header.size <= kMaxObjectBytes) {
      const LogRecord record{header.object, {number_, static_cast<uint32_t>(offset_), header.size}};
      offset_ += record.location.GetRecordBytes();
      co_return std::optional(record);
    }
    const size_t magic_index = bytes.view().find(std::string_view(kRecordMagic.data(), kRecordMagic.size()), 1);
    offset_ += std::min(magic_index, bytes.size() - kRecordMagic.size());
  }
}

Task<Result<Buffer>> SegmentScanner::ReadBlocks(ObjectLocation location) {
  const size_t size = GetEncodedSize(location.size);
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await ReadAtLeast(location.GetBlocksOffset(), size));
  if (bytes.size() >= size) co_return bytes.Slice(0, size);
  Buffer padded = Buffer::AllocateZeroed(size);
  bytes.view().copy(padded.mutable_span().data(), bytes.size());
  co_return padded;
}

}  // namespace rowan
