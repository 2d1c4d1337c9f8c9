// Frees store space on behalf of writes that found the stores full. Garbage that the periodic collection has yet to
// reach is not a reason for ENOSPC: such writes retry for as long as the shard keeps freeing space.
#pragma once

#include "meta/reclamation/compactor.h"
#include "meta/reclamation/garbage_collector.h"
#include "meta/reclamation/recoder.h"

namespace rowan {

class SpaceReclaimer {
 public:
  SpaceReclaimer(Runtime& runtime, const ObjectRewriter& rewriter, Compactor& compactor, Recoder& recoder,
                 GarbageCollector& collector)
      : runtime_(runtime), rewriter_(rewriter), compactor_(compactor), recoder_(recoder), collector_(collector) {}
  ~SpaceReclaimer() { outcome_.Set(MakeError(ErrorCode::kNotLeader)); }

  // As ReclaimSpaceRequest. Concurrent calls share one round, and the task may outlive this object.
  Task<Result<bool>> Reclaim();

 private:
  Task<> RunRound();
  Task<Result<bool>> FreeSpace();

  Runtime& runtime_;
  const ObjectRewriter& rewriter_;
  Compactor& compactor_;
  Recoder& recoder_;
  GarbageCollector& collector_;
  Future<Result<bool>> outcome_;
  TaskGroup tasks_;
};

}  // namespace rowan
