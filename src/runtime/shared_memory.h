// Memory that lasts as long as any process has its file open. It grows in chunks, whose addresses never change and
// whose pages occupy nothing until they are touched. It is not thread-safe.
#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class SharedMemory {
 public:
  // `name` appears in /proc/PID/maps.
  static Result<FileDescriptor> CreateFile(const char* name);

  // Maps the chunks that `file` has. The caller keeps `file` open. `chunk_bytes` is a multiple of 64 KiB.
  SharedMemory(int file, size_t chunk_bytes);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  const std::vector<char*>& chunks() const { return chunks_; }
  // Returns zeroed memory. Like any other allocation, it ends the process if there is none.
  char* AddChunk();
  // Frees the whole pages within `bytes`, which then read as zeros.
  static void DiscardPages(std::span<char> bytes);

 private:
  void MapNextChunk();

  const int file_;
  const size_t chunk_bytes_;
  std::vector<char*> chunks_;
};

}  // namespace rowan
