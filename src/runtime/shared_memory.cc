#include "runtime/shared_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

namespace rowan {

Result<FileDescriptor> SharedMemory::CreateFile(const char* name) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, fmt::format("cannot create the shared memory {:?}", name));
  return file;
}

SharedMemory::SharedMemory(int file, size_t chunk_bytes) : file_(file), chunk_bytes_(chunk_bytes) {
  struct stat attributes{};
  ROWAN_CHECK(fstat(file, &attributes) == 0);
  while (chunks_.size() < attributes.st_size / chunk_bytes) MapNextChunk();
}

SharedMemory::~SharedMemory() {
  for (char* chunk : chunks_) munmap(chunk, chunk_bytes_);
}

char* SharedMemory::AddChunk() {
  ROWAN_CHECK(ftruncate(file_, static_cast<off_t>((chunks_.size() + 1) * chunk_bytes_)) == 0);
  MapNextChunk();
  return chunks_.back();
}

void SharedMemory::MapNextChunk() {
  const auto offset = static_cast<off_t>(chunks_.size() * chunk_bytes_);
  void* const chunk = mmap(nullptr, chunk_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED, file_, offset);
  ROWAN_CHECK(chunk != MAP_FAILED);
  chunks_.push_back(static_cast<char*>(chunk));
}

void SharedMemory::DiscardPages(std::span<char> bytes) {
  const size_t page_bytes = getpagesize();
  const size_t padding = -reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
  if (bytes.size() > padding) {
    madvise(bytes.data() + padding, (bytes.size() - padding) / page_bytes * page_bytes, MADV_REMOVE);
  }
}

}  // namespace rowan
