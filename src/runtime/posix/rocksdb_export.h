// The KeyValueExport of a RocksDB database: hard links to its tables, in a subdirectory of the database.
#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {

using TableVerifier = std::function<Status(const std::string& path)>;

struct RocksDbFiles {
  // The last owner removes the directory, so that a cancelled export leaves nothing.
  std::shared_ptr<const std::string> directory;
  std::vector<ExportedFile> files;
};

// Blocks. `export_id` differs from those of the other exports of `database`.
Result<RocksDbFiles> LinkRocksDbFiles(rocksdb::DB& database, uint64_t export_id);
std::unique_ptr<KeyValueExport> MakeRocksDbExport(RocksDbFiles files, WorkerPool& readers, TableVerifier verify_table);
// Removes the exports that an earlier process has left in the database `directory`, which contains `file_names`.
// Blocks.
void RemoveRocksDbExports(const std::string& directory, std::span<const std::string> file_names);

}  // namespace rowan
