// The payload cache of one process, which all its event loops use. It consists of BlockCaches with a lock each, and an
// object belongs to one of them. The methods without a comment are those of BlockCache.
#pragma once

#include <deque>
#include <mutex>

#include "runtime/runtime.h"
#include "store_client/block_cache.h"

namespace rowan {

class SharedBlockCache {
 public:
  using Run = BlockCache::Run;

  explicit SharedBlockCache(size_t capacity_bytes);

  BlockCache::Lookup FindOrReserve(const ObjectRange& range, BlockCache::Admission admission);
  // Also wakes the run's waiters on every loop. `runtime` is the caller's, here and below.
  void Complete(Runtime& runtime, const std::shared_ptr<Run>& run, Result<Buffer> data, bool is_write = false);
  // Afterwards, `run.data` may be read without a lock.
  Task<> WaitUntilComplete(Runtime& runtime, Run& run);

 private:
  struct alignas(64) Partition {
    explicit Partition(size_t capacity_bytes, size_t max_streamed_bytes) : cache(capacity_bytes, max_streamed_bytes) {}

    std::mutex mutex;
    BlockCache cache;
  };

  Partition& GetPartition(const ObjectId& object);

  std::deque<Partition> partitions_;
};

}  // namespace rowan
