#include "store_client/shared_block_cache.h"

#include <algorithm>

#include "payload/block_checksums.h"
#include "runtime/loop.h"

namespace rowan {
namespace {

// Large enough for several whole objects.
constexpr size_t kMinPartitionBytes = 8 * kMaxObjectBytes;
constexpr size_t kMaxPartitionCount = 8;

}  // namespace

SharedBlockCache::SharedBlockCache(size_t capacity_bytes) {
  const size_t count = std::clamp<size_t>(capacity_bytes / kMinPartitionBytes, 1, kMaxPartitionCount);
  while (partitions_.size() < count) {
    partitions_.emplace_back(capacity_bytes / count, BlockCache::kMaxStreamedBytes / count);
  }
}

// The low bits of the hash choose a store and a slot for recent misses, and the high ones are a fingerprint.
SharedBlockCache::Partition& SharedBlockCache::GetPartition(const ObjectId& object) {
  return partitions_[(HashObjectId(object) >> 32) % partitions_.size()];
}

BlockCache::Lookup SharedBlockCache::FindOrReserve(const ObjectRange& range, BlockCache::Admission admission) {
  Partition& partition = GetPartition(range.object);
  const std::lock_guard lock(partition.mutex);
  return partition.cache.FindOrReserve(range, admission);
}

void SharedBlockCache::Complete(Runtime& runtime, const std::shared_ptr<Run>& run, Result<Buffer> data, bool is_write) {
  Partition& partition = GetPartition(run->range.object);
  std::unique_lock lock(partition.mutex);
  partition.cache.Complete(run, std::move(data), is_write);
  const std::vector<std::shared_ptr<BlockCache::RunWaiter>> waiters = std::move(run->waiters);
  lock.unlock();
  for (const auto& waiter : waiters) {
    const auto wake = [waiter] { waiter->completed.NotifyAll(); };
    waiter->mailbox == runtime.mailbox() ? wake() : waiter->mailbox->Post(wake);
  }
}

Task<> SharedBlockCache::WaitUntilComplete(Runtime& runtime, Run& run) {
  const auto waiter = std::make_shared<BlockCache::RunWaiter>(runtime.mailbox());
  {
    const std::lock_guard lock(GetPartition(run.range.object).mutex);
    if (!run.is_pending) co_return;
    run.waiters.push_back(waiter);
  }
  co_await waiter->completed.Wait();
}

}  // namespace rowan
