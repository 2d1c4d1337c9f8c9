// The KeyValueStore on RocksDB. It has no write-ahead log, because every owner has a log of its own: Sync is a flush.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "runtime/key_value_store.h"
#include "runtime/posix/event_loop.h"

namespace rowan {

// Blocks, so call it on a worker thread. `directory` exists and contains `file_names`. Destroying the store waits for
// its pending writes, so that it can be reopened or removed at once.
Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(EventLoop& loop, const std::string& directory,
                                                        std::span<const std::string> file_names,
                                                        const KeyValueStoreOptions& options);

}  // namespace rowan
