// The records of a segment: a header, then the object's encoded blocks. The header's checksum is bound to the segment's
// salt and the record's offset, so a scan can resume at the next intact header after any damage.
#pragma once

#include <optional>

#include "base/formats.h"
#include "object_log/segment_set.h"
#include "payload/block_checksums.h"

namespace rowan {

inline constexpr size_t kRecordHeaderBytes = 48;

struct ObjectLocation {
  using Format = StoredRecordFormat;
  SegmentNumber segment = 0;
  uint32_t offset = 0;  // Of the header.
  uint32_t size = 0;    // Of the object, without checksums.

  uint64_t GetBlocksOffset() const { return uint64_t{offset} + kRecordHeaderBytes; }
  uint64_t GetRecordBytes() const { return kRecordHeaderBytes + GetEncodedSize(size); }
  bool operator==(const ObjectLocation&) const = default;
};

struct LogRecord {
  using Format = StoredRecordFormat;
  ObjectId object;
  ObjectLocation location;
};

// Requires destination.size() >= kRecordHeaderBytes.
void EncodeRecordHeader(const LogRecord& record, uint64_t salt, std::span<char> destination);

// Reads a segment in pieces of at least `window_bytes`.
class SegmentScanner {
 public:
  SegmentScanner(std::shared_ptr<File> file, SegmentNumber number, uint64_t salt, uint64_t offset,
                 size_t window_bytes = 512 * kKiB)
      : file_(std::move(file)), number_(number), salt_(salt), offset_(offset), window_bytes_(window_bytes) {}

  // The next record with an intact header; nullopt at the end of the file.
  Task<Result<std::optional<LogRecord>>> FindNextRecord();
  // Not verified. What is beyond the end of the file reads as zeros.
  Task<Result<Buffer>> ReadBlocks(ObjectLocation location);

 private:
  // At least `length` bytes from `offset` on, unless the file ends first.
  Task<Result<Buffer>> ReadAtLeast(uint64_t offset, size_t length);

  std::shared_ptr<File> file_;
  SegmentNumber number_;
  uint64_t salt_;
  uint64_t offset_;
  size_t window_bytes_;
  Buffer window_;
  uint64_t window_offset_ = 0;
};

}  // namespace rowan
