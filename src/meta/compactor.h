// Rewrites the live parts of mostly dead objects, and fragmented ranges. It attaches like a gateway, and each of its
// commits is conditional on the extents being unchanged, so it never undoes a write.
#pragma once

#include "commit/object_packer.h"
#include "meta/shard.h"
#include "meta/shard_options.h"

namespace rowan {

class Compactor {
 public:
  Compactor(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options);

  // Continues the current pass for a bounded time. GarbageReport::has_more_work is false when the pass has ended.
  Task<Result<GarbageReport>> Compact(CompactionMode mode);

 private:
  Task<> Run();
  // Returns the number of bytes moved.
  Task<Result<uint64_t>> Relocate(CompactionCandidate candidate, ObjectPacker& packer, Semaphore& buffer_space);

  NodeContext context_;
  Shard& shard_;
  PayloadClient& payload_;
  ShardOptions options_;
  Attachment attachment_;
  Semaphore pass_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace rowan
