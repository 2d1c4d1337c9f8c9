// An ordered map on disk (RocksDB). Reads are synchronous; writes, GetMany and LoadIntoCache run off the event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rowan {

struct KeyValueStoreOptions {
  size_t cache_bytes = 32 * kMiB;
  // For the stores of Raft groups. All such stores of a process share one cache of `cache_bytes`, keep their indexes
  // and filters in memory beside it, and compact on several threads (journal/uncached-queries.md).
  bool is_group_store = false;
};

struct KeyValueUpdate {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the key.
};

// A Get of `key`, or with `scan_end` the start of a Scan from it.
struct KeyValueRead {
  std::string key;
  std::optional<std::string> scan_end;
};

// Visits a key range in ascending order. Check status() when is_valid() turns false: an error also ends iteration.
class KeyValueIterator {
 public:
  virtual ~KeyValueIterator() = default;
  virtual bool is_valid() const = 0;
  virtual std::string_view key() const = 0;
  virtual std::string_view value() const = 0;
  virtual void Next() = 0;
  virtual Status status() const = 0;
};

struct ExportedFile {
  std::string name;
  uint64_t size = 0;
};

// The files of a store at one time. A directory with copies of them opens as that store. It must be destroyed before
// the store.
class KeyValueExport {
 public:
  virtual ~KeyValueExport() = default;
  virtual const std::vector<ExportedFile>& files() const = 0;
  // Reads a range within a file. The read at `offset` 0 verifies the whole file, and returns kCorrupt for damage.
  virtual Task<Result<Buffer>> Read(size_t file_index, uint64_t offset, size_t length) = 0;
};

class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual Result<std::optional<std::string>> Get(std::string_view key) = 0;
  // Keys in [begin, end); an empty `end` is unbounded. The iterator sees the store as it is at this call, and must be
  // destroyed before the store.
  virtual std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) = 0;
  // As Get and Scan, but they fail with kWouldBlock instead of reading the disk.
  virtual Result<std::optional<std::string>> GetCached(std::string_view key) { return Get(key); }
  virtual std::unique_ptr<KeyValueIterator> ScanCached(std::string_view begin, std::string_view end) {
    return Scan(begin, end);
  }
  // Makes `reads` concurrently, so that they will probably be cached. It ignores errors, which the next Get or Scan
  // meets again. The store may be destroyed while the task is suspended.
  virtual Task<> LoadIntoCache(std::vector<KeyValueRead> /*reads*/) { co_return; }
  // As Get for each of `keys`, concurrently. Each value is the key's at some time during the call. The store may be
  // destroyed while the task is suspended.
  virtual Task<std::vector<Result<std::optional<std::string>>>> GetMany(std::vector<std::string> keys);
  // As RunWithWrites, on a thread that no write or flush delays. Calls may run concurrently.
  virtual Task<Status> RunWithReads(std::function<Status()> work) { co_return work(); }

  // Returns the present content as a read-only store, which any one thread at a time may read, and which must be
  // destroyed before this one. The default copies all of it.
  virtual std::unique_ptr<KeyValueStore> CreateSnapshot();
  // Exports at least what the last successful Sync has made durable. It must not overlap a Write.
  virtual Task<Result<std::unique_ptr<KeyValueExport>>> ExportFiles() { co_return MakeError(ErrorCode::kNotSupported); }
  virtual uint64_t EstimateFileBytes() { return 0; }

  // Applies `updates` atomically, in call order. After a crash the store holds a prefix of the batches, which includes
  // every batch that completed before the last successful Sync began.
  virtual Task<Status> Write(std::vector<KeyValueUpdate> updates) = 0;
  virtual Task<Status> Sync() = 0;
  // Runs and destroys `work` where writes run, so that preparing one does not block the loop either. It continues if
  // the task is cancelled, so it must own what it uses.
  virtual Task<Status> RunWithWrites(std::function<Status()> work) { co_return work(); }
  // Checks a bounded part of the stored data against its checksums, and returns true if that ends a pass over all of
  // it. Returns kCorrupt for damage.
  virtual Task<Result<bool>> VerifyNextPart() { co_return true; }
  // Frees the disk space of deleted records in the background. Call it repeatedly while space is low. Returns the error
  // of an earlier compaction, once.
  virtual Status RequestCompaction() { return {}; }
};

class ReadOnlyStore : public KeyValueStore {
 public:
  Task<Status> Write(std::vector<KeyValueUpdate> /*updates*/) final { co_return MakeError(ErrorCode::kReadOnly); }
  Task<Status> Sync() final { co_return MakeError(ErrorCode::kReadOnly); }
};

}  // namespace rowan
