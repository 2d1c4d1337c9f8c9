// Appends durably to a log file. Every write ends on a page boundary, padded with zeros, so that the kernel never reads
// a page to modify it. A write that bypasses the page cache also starts on one, and repeats the last page's bytes.
#pragma once

#include <memory>

#include "runtime/disk.h"

namespace rowan {

enum class CachePolicy : uint8_t { kCached, kUncached };

class LogAppender {
 public:
  // `contents` is what the log has so far, and is durable. Later bytes of the file are overwritten.
  LogAppender(std::shared_ptr<File> file, CachePolicy policy, const Buffer& contents = {});

  // The file's size after such an Append.
  uint64_t GetFileSizeAfter(size_t size, size_t growth_bytes) const;
  // If `data` extends the file, `growth_bytes` of zeros follow it, so that the next appends only overwrite allocated
  // blocks and flush no metadata. Calls must not overlap. A failure leaves offset() unchanged.
  Task<Status> Append(BufferList data, size_t growth_bytes);

  File& file() { return *file_; }
  uint64_t offset() const { return offset_; }

 private:
  uint64_t GetPaddedEndOffset(size_t size, size_t growth_bytes) const;

  std::shared_ptr<File> file_;
  CachePolicy policy_;
  uint64_t offset_;
  uint64_t file_size_;
  // The bytes before `offset_` that the next write repeats.
  Buffer repeated_bytes_;
};

}  // namespace rowan
