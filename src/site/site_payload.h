// A site's payload: a memory cache, then the staged copy, then the stores (I9).
//
// A staged copy is a prefix of its object, in whole blocks with the writer's checksums, that reaches the last byte that
// a map names. A copy that is missing, short or damaged is never an error: the stores answer instead, and
// the read replaces the copy if there is space.
#pragma once

#include <memory>
#include <set>

#include "payload/replica_reader.h"
#include "site/site_options.h"

namespace rowan {

class SitePayload {
 public:
  static Task<Result<std::unique_ptr<SitePayload>>> Open(NodeContext context, const SiteOptions& options);

  RangeReader& reader() { return reader_; }
  ObjectLog& log() { return *log_; }

  // Whether the staged copy has at least `length` bytes.
  bool HasPrefix(const ObjectId& object, uint32_t length);
  bool HasSpaceFor(uint32_t length) const;
  // Both return the encoded blocks that cover the first `length` bytes.
  Task<Result<Buffer>> ReadStagedPrefix(ObjectId object, uint32_t length);
  Task<Result<Buffer>> ReadStoredPrefix(ObjectId object, uint32_t length);

 private:
  SitePayload(NodeContext context, const SiteOptions& options, std::unique_ptr<ObjectLog> log);

  // Both return exactly `block_count` blocks, or an error.
  Task<Result<Buffer>> ReadStagedBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);
  Task<Result<Buffer>> ReadBlocksForHost(ObjectId object, uint32_t first_block, uint32_t block_count);
  void StartRepair(const ObjectId& object);
  Task<> RepairCopy(ObjectId object);

  Metrics& metrics_;
  std::unique_ptr<ObjectLog> log_;
  PayloadClient reader_;
  // Staging bypasses the cache of `reader_`.
  StoreHealth store_health_;
  ReplicaReader stores_;
  std::set<ObjectId> repairing_objects_;
  TaskGroup repairs_;
};

}  // namespace rowan
