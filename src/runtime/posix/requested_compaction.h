// Compacts a RocksDB database whose disk is nearly full. By itself RocksDB would not free the space of deleted records:
// its compactions follow the sizes of the levels, and after ENOSPC it starts none without free space of twice the
// input, although the output may be empty. In version 7.8, that error can also stop all writes.
//
// So while requests arrive, RocksDB sees unlimited free space, and ENOSPC in a compaction only blocks the automatic
// ones until the next requested one. That one first rewrites single tables, which needs the least room. The block ends
// with the requests, on a thread of its own: it can stall the writes, and the loop stops before a store is closed.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <span>

#include "runtime/posix/worker_pool.h"

namespace rowan {

// Only RecordWrite may be called off the loop. Destroy it before the database.
class RequestedCompaction {
 public:
  struct SharedState;

  // Configures `options` for a database in `directory`.
  RequestedCompaction(EventLoop& loop, const std::string& directory, rocksdb::Options& options);
  RequestedCompaction(const RequestedCompaction&) = delete;
  RequestedCompaction& operator=(const RequestedCompaction&) = delete;
  ~RequestedCompaction() { is_cancelled_ = true; }

  // Call it after each write.
  void RecordWrite(bool has_deletions);
  // Starts a compaction if one is needed, and the last one and the pause after it have ended. Returns the error of a
  // failed compaction once, and otherwise success.
  rocksdb::Status Request(rocksdb::DB& database);

 private:
  void UnblockAfterLastRequest(rocksdb::DB& database);
  void RunCompaction(rocksdb::DB& database);
  void RewriteTables(rocksdb::DB& database);
  void MergeNewestTables(rocksdb::DB& database);
  rocksdb::Status CompactTables(rocksdb::DB& database, std::span<const rocksdb::SstFileMetaData> tables, int level);

  const std::shared_ptr<SharedState> state_;
  std::atomic<bool> is_cancelled_ = false;
  // These three belong to `worker_` while a compaction runs.
  rocksdb::Status result_;
  bool has_failed_ = false;
  std::chrono::steady_clock::time_point next_start_time_;
  WorkerPool worker_;
  std::atomic<bool> is_unblocker_queued_ = false;
  WorkerPool unblocker_;
};

}  // namespace rowan
