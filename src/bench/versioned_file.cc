#include "bench/versioned_file.h"

#include <fcntl.h>

#include <cstdio>
#include <cstring>
#include <vector>

#include "bench/call_profile.h"
#include "bench/content.h"
#include "bench/failure_counter.h"

namespace rowan {
namespace {

constexpr size_t kVersionBytes = sizeof(uint64_t);

std::span<char> GetThreadBuffer(size_t size) {
  thread_local std::vector<char> buffer;
  if (buffer.size() < size) buffer.resize(size);
  return {buffer.data(), size};
}

}  // namespace

TimedFile::~TimedFile() {
  if (!descriptor_.is_valid()) return;
  const auto start_time = std::chrono::steady_clock::now();
  descriptor_ = FileDescriptor();
  PhaseTimer::RecordCall("close", std::chrono::steady_clock::now() - start_time);
}

Result<TimedFile> OpenFile(const std::string& path, int flags) {
  const std::string_view call = (flags & O_CREAT) != 0 ? "create" : "open";
  FileDescriptor file(TimeCall(call, [&] { return open(path.c_str(), flags | O_CLOEXEC, 0644); }));
  if (!file.is_valid()) return MakeSystemError(errno, "open " + path);
  return TimedFile(std::move(file));
}

Status WriteVersionedFile(const std::string& path, uint64_t file_id, uint64_t version, uint64_t size,
                          size_t call_bytes) {
  const std::string temporary_path = path + ".tmp";
  {
    ROWAN_ASSIGN_OR_RETURN(const TimedFile file, OpenFile(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
    for (uint64_t offset = 0; offset < size;) {
      const std::span<char> chunk = GetThreadBuffer(std::min(call_bytes, size - offset));
      FillContent(CombineSeeds(file_id, version), offset, chunk);
      if (offset == 0) std::memcpy(chunk.data(), &version, kVersionBytes);
      const ssize_t written_size = TimeCall("write", [&] { return write(file.get(), chunk.data(), chunk.size()); });
      if (written_size < 0) return MakeSystemError(errno, "write " + temporary_path);
      offset += written_size;
    }
    if (TimeCall("fsync", [&] { return fsync(file.get()); }) != 0) {
      return MakeSystemError(errno, "fsync " + temporary_path);
    }
  }
  if (TimeCall("rename", [&] { return rename(temporary_path.c_str(), path.c_str()); }) != 0) {
    return MakeSystemError(errno, "rename " + temporary_path);
  }
  return {};
}

Result<VersionedFileReader> VersionedFileReader::Open(std::string path, uint64_t file_id, size_t header_size) {
  VersionedFileReader reader;
  ROWAN_ASSIGN_OR_RETURN(reader.file_, OpenFile(path, O_RDONLY));
  reader.path_ = std::move(path);
  reader.file_id_ = file_id;
  ROWAN_ASSIGN_OR_RETURN(const std::string_view header, reader.Read(0, header_size));
  if (header.size() < kVersionBytes) return MakeWrongAnswer("{} has only {} bytes", reader.path_, header.size());
  reader.header_size_ = header.size();
  std::memcpy(&reader.version_, header.data(), kVersionBytes);
  ROWAN_RETURN_IF_ERROR(reader.CheckBytes(kVersionBytes, header.substr(kVersionBytes)));
  return reader;
}

Status VersionedFileReader::CheckRange(uint64_t offset, size_t length) const {
  ROWAN_ASSIGN_OR_RETURN(const std::string_view bytes, Read(offset, length));
  if (bytes.size() == length) return CheckBytes(offset, bytes);
  return MakeWrongAnswer("{}: a read of {} bytes at offset {} returned {}", path_, length, offset, bytes.size());
}

Status VersionedFileReader::CheckRemainder(uint64_t expected_size) const {
  uint64_t offset = header_size_;
  while (true) {
    ROWAN_ASSIGN_OR_RETURN(const std::string_view bytes, Read(offset, kStreamCallBytes));
    if (bytes.empty()) break;
    ROWAN_RETURN_IF_ERROR(CheckBytes(offset, bytes));
    offset += bytes.size();
  }
  return offset == expected_size ? Status()
                                 : MakeWrongAnswer("{} has {} bytes, expected {}", path_, offset, expected_size);
}

Result<std::string_view> VersionedFileReader::Read(uint64_t offset, size_t length) const {
  char* data = GetThreadBuffer(length).data();
  const ssize_t size = TimeCall("read", [&] { return pread(file_.get(), data, length, offset); });
  if (size < 0) return MakeSystemError(errno, "read " + path_);
  return std::string_view(data, size);
}

Status VersionedFileReader::CheckBytes(uint64_t offset, std::string_view bytes) const {
  if (MatchesContent(CombineSeeds(file_id_, version_), offset, bytes)) return {};
  return MakeWrongAnswer("{}: the {} bytes at offset {} are not those of version {}", path_, bytes.size(), offset,
                         version_);
}

}  // namespace rowan
