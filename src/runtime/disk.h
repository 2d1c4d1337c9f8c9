// A node's data directory. Nothing is durable until it has been synced: a crash may lose, reorder or tear unsynced
// writes at 512-byte granularity. A cancelled operation may still take effect.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "runtime/key_value_store.h"
#include "runtime/task.h"

namespace rowan {

inline constexpr size_t kPageBytes = 4096;

constexpr uint64_t RoundUpToPage(uint64_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }

enum class Durability : uint8_t { kBuffered, kSynced };

// Operations may overlap; those on overlapping ranges are unordered.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `length` bytes only at the end of the file. A page that a working disk cannot read has zeros,
  // so that the caller's checksums treat it as any other damage.
  virtual Task<Result<Buffer>> Read(uint64_t offset, size_t length) = 0;
  // As Read, for bytes that will not be read again soon: it bypasses the page cache if the file system can.
  virtual Task<Result<Buffer>> ReadUncached(uint64_t offset, size_t length) { return Read(offset, length); }
  // With kSynced, this write and all completed ones are durable on success. Returns kNoSpace on a full disk.
  virtual Task<Status> Write(uint64_t offset, BufferList data, Durability durability) = 0;
  // As Write, for whole pages that will not be read soon: it bypasses the page cache if the file system can. No other
  // write to the file may be in progress or unsynced.
  virtual Task<Status> WriteUncached(uint64_t offset, BufferList data, Durability durability) {
    return Write(offset, std::move(data), durability);
  }
  // As WriteUncached with kSynced, at the cost of one more wake-up. WriteUncached starts its write on the loop, which a
  // file system with a stalled journal can block.
  virtual Task<Status> WriteUncachedOnWorker(uint64_t offset, BufferList data) {
    return Write(offset, std::move(data), Durability::kSynced);
  }
  // Makes completed writes durable. After a failure their state is unknown, and a retry proves nothing.
  virtual Task<Status> Sync() = 0;
  virtual Task<Status> Truncate(uint64_t size) = 0;
  virtual uint64_t GetSize() const = 0;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// Creating, renaming and removing a file are durable on success.
class Disk {
 public:
  enum class OpenMode : uint8_t { kExisting, kCreateIfMissing };

  virtual ~Disk() = default;

  // kCreateIfMissing also creates parent directories. kExisting returns kNotFound.
  virtual Task<Result<std::unique_ptr<File>>> OpenFile(std::string path, OpenMode mode) = 0;
  virtual Task<Status> Rename(std::string source_path, std::string target_path) = 0;
  // Removes a file, a directory tree or a closed KeyValueStore. A missing path is not an error.
  virtual Task<Status> Remove(std::string path) = 0;
  // Sorted entry names; empty for a missing directory.
  virtual Task<Result<std::vector<std::string>>> ListDirectory(std::string path) = 0;
  // A file system that has nearly no free inodes has no available bytes.
  virtual Task<Result<DiskSpace>> GetSpace() = 0;
  // Creates the directory `path` with `count` empty files, if the disk's inodes are limited. They need not be durable.
  virtual Task<Status> ReserveInodes(std::string /*path*/, size_t /*count*/) { co_return {}; }
  // Creates the store if it is missing. Returns kCorrupt if it is damaged.
  virtual Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(std::string path,
                                                                         KeyValueStoreOptions options) = 0;
};

}  // namespace rowan
