// The payload that a site has staged.
//
// A staged copy has whole blocks with the writer's checksums. It is a prefix of its object, or, if the maps name few
// blocks of that prefix, a sparse copy: another object of the log, which has a bitmap and then just those blocks. A
// copy that is missing, short or damaged is never an error: the stores answer instead, and the read replaces the copy.
// On a full site, that evicts copies which hosts have not read lately.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/lru_cache.h"
#include "site/block_set.h"
#include "site/eviction_clock.h"
#include "site/rate_limiter.h"
#include "site/site_options.h"
#include "store_client/replica_reader.h"

namespace rowan {

class SitePayload {
 public:
  struct Callbacks {
    // A repair keeps its copy only if this holds afterwards.
    std::function<bool(const ObjectId&)> may_be_referenced;
    // A repair has added the copy of the object, or has evicted it.
    std::function<void(const ObjectId&, bool is_present)> record_presence;
  };

  static Task<Result<std::unique_ptr<SitePayload>>> Open(NodeContext context, const SiteOptions& options,
                                                         Callbacks callbacks);
  // The object of which `log_object`, from a listing of the log, is a copy.
  static ObjectId GetCopiedObject(ObjectId log_object);

  ObjectLog& log() { return *log_; }

  // Whether the staged prefix has `blocks`.
  bool HasPrefix(const ObjectId& object, const BlockSet& blocks);
  bool HasSpaceFor(uint64_t length) const;

  // The blocks to fetch and put, so that the copy has `needed_blocks` and loses none. Empty if it has them.
  Task<BlockSet> SelectBlocksToStage(ObjectId object, BlockSet needed_blocks);
  // `data` is the encoded `blocks`, concatenated, here and as the result of the reads.
  Task<Status> PutCopy(ObjectId object, BlockSet blocks, Buffer data);
  Task<Result<Buffer>> ReadStagedBlocks(ObjectId object, BlockSet blocks);
  Task<Result<Buffer>> ReadStoredBlocks(ObjectId object, BlockSet blocks);
  // Exactly those blocks. The misses of one object share the fetch that repairs its copy. After an error the caller
  // reads from the stores.
  Task<Result<Buffer>> ReadBlocksForHost(ObjectId object, uint32_t first_block, uint32_t block_count);
  Status DeleteCopy(const ObjectId& object);

 private:
  SitePayload(NodeContext context, const SiteOptions& options, std::unique_ptr<ObjectLog> log, Callbacks callbacks);

  // Empty without a readable sparse copy.
  Task<BlockSet> ReadSparseBitmap(ObjectId object);
  // These return exactly the blocks of the run, or an error.
  Task<Result<Buffer>> ReadSparseRun(ObjectId object, BlockRun run);
  Task<Result<Buffer>> ReadStagedRun(ObjectId object, BlockRun run);
  // Records a miss, and returns whether it is worth a fetch of the whole object.
  bool AdmitMiss(const ObjectId& object, uint32_t block_count);
  void StartRepair(const ObjectId& object);
  Task<> RepairCopy(ObjectId object, Future<Result<Buffer>> fetched_blocks);
  Task<Status> EvictAndPut(ObjectId object, Buffer blocks);

  Runtime& runtime_;
  // A repair's fetch is hedged late, so a host's read waits for it only this long.
  const Duration max_repair_wait_;
  Metrics& metrics_;
  std::unique_ptr<ObjectLog> log_;
  Callbacks callbacks_;
  StoreHealth store_health_;
  ReplicaReader stores_;
  EvictionClock eviction_clock_{
      *log_, [this](const ObjectId& log_object) { callbacks_.record_presence(GetCopiedObject(log_object), false); }};
  Semaphore eviction_mutex_{1};
  LruCache<ObjectId, Empty> recent_misses_;
  RateLimiter replacement_limiter_;
  uint64_t reserved_bytes_ = 0;  // For the puts of repairs in progress.
  std::map<ObjectId, Future<Result<Buffer>>> repairing_objects_;
  TaskGroup repairs_;
};

}  // namespace rowan
