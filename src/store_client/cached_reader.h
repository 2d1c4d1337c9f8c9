// Reads ranges of objects through the payload cache, which never needs invalidation (I1).
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>

#include "payload/range_reader.h"
#include "store_client/shared_block_cache.h"

namespace rowan {

class CachedReader final : public RangeReader {
 public:
  // Returns verified blocks with their checksums, as ReplicaReader::ReadBlocks does.
  using BlockSource = std::function<Task<Result<Buffer>>(ObjectId, uint32_t first_block, uint32_t block_count)>;

  // `joins_short_fetches` is as in PayloadOptions.
  CachedReader(Runtime& runtime, std::shared_ptr<SharedBlockCache> cache, BlockSource source,
               bool joins_short_fetches = true);

  // The bytes of a short range may be part of a network frame, so a cache must not keep them without a copy.
  Task<Result<BufferList>> ReadRange(ObjectRange range) override;
  // Copies an object that is being written into the cache.
  void CacheObject(const ObjectId& object, const BufferList& data);

 private:
  class Fetch;
  using Lookups = absl::InlinedVector<BlockCache::Lookup, 1>;

  // Starts one fetch for each stretch of `range` that no run covers. `first` is the lookup of its first byte.
  Lookups FindRuns(ObjectRange range, BlockCache::Lookup first);
  Task<Result<BufferList>> ReadRuns(ObjectRange range, Lookups lookups);
  Task<Result<BufferList>> ReadWithoutCaching(ObjectRange range);
  Task<> RunFetch(Fetch fetch);
  Task<Result<Buffer>> ReadBlocks(const ObjectRange& range);

  Runtime& runtime_;
  const std::shared_ptr<SharedBlockCache> cache_;
  const BlockSource source_;
  const bool joins_short_fetches_;
  uint64_t& hit_count_;
  uint64_t& miss_count_;
  // A fetch outlives a cancelled read, because others may wait for it.
  TaskGroup fetches_;
};

}  // namespace rowan
