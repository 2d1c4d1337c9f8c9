// The files of the render wave, through plain POSIX calls. A file starts with its 8-byte version, and the rest is the
// content of (file id, version), so a reader detects wrong bytes, a wrong file and a mix of versions.
#pragma once

#include <string>

#include "base/status.h"
#include "base/units.h"
#include "bench/content.h"
#include "runtime/file_descriptor.h"

namespace rowan {

inline constexpr size_t kStreamCallBytes = 256 * kKiB;

// A descriptor whose `close` appears in the call profile, because some file systems flush there.
class TimedFile {
 public:
  TimedFile() = default;
  explicit TimedFile(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
  TimedFile(TimedFile&&) = default;
  TimedFile& operator=(TimedFile&&) = default;
  ~TimedFile();

  int get() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

Result<TimedFile> OpenFile(const std::string& path, int flags);
// Writes a temporary file in calls of `call_bytes`, calls fsync, and renames it to `path`. Both sizes are at least 8.
Status WriteVersionedFile(const std::string& path, uint64_t file_id, uint64_t version, uint64_t size,
                          size_t call_bytes = kStreamCallBytes);

class VersionedFileReader {
 public:
  // Opens the file, and reads and checks its first `header_size` bytes, or all of a shorter file.
  static Result<VersionedFileReader> Open(std::string path, uint64_t file_id, size_t header_size);

  uint64_t version() const { return version_; }
  // Differs between files, and between versions of a file.
  uint64_t GetContentId() const { return CombineSeeds(file_id_, version_); }
  // One read of a range after the version, inside the file.
  Status CheckRange(uint64_t offset, size_t length) const;
  // Streams what follows the header, and checks that the file ends at `expected_size`.
  Status CheckRemainder(uint64_t expected_size) const;

 private:
  // The result is valid until this thread's next call.
  Result<std::string_view> Read(uint64_t offset, size_t length) const;
  Status CheckBytes(uint64_t offset, std::string_view bytes) const;

  std::string path_;
  TimedFile file_;
  uint64_t file_id_ = 0;
  uint64_t version_ = 0;
  size_t header_size_ = 0;
};

}  // namespace rowan
