// Rewrites the live parts of mostly dead objects, and fragmented ranges. Each of its commits is conditional on the
// extents being unchanged, so it never undoes a write.
#pragma once

#include "meta/object_rewriter.h"
#include "meta/shard.h"
#include "meta/shard_options.h"

namespace rowan {

class Compactor {
 public:
  Compactor(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options);

  // Continues the current pass for a bounded time. GarbageReport::has_more_work is false when the pass has ended.
  Task<Result<GarbageReport>> Compact(CompactionMode mode);

 private:
  Task<> Run();
  // Moves `candidates`, which are of one volume, into one new object. Returns the number of bytes moved.
  Task<Result<uint64_t>> Relocate(std::vector<CompactionCandidate> candidates, CompactionMode mode,
                                  Semaphore& buffer_space);

  NodeContext context_;
  Shard& shard_;
  ObjectRewriter& rewriter_;
  ShardOptions options_;
  Semaphore pass_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace rowan
