// Deletes what this store need not keep: dead objects whose deletion it missed, orphans that no commit ever named, and
// the groups that it has left.
//
// An object that is not proven dead (I13) goes only when this store no longer holds its partition, and the current
// members show two copies or all fragments of it. Otherwise they are asked to pull it first.
#pragma once

#include "store/store_context.h"

namespace rowan {

class GarbageSweeper {
 public:
  explicit GarbageSweeper(const StoreContext& context);

  // One sweep without pauses, and then compaction.
  Task<Result<StoreGarbageReport>> CollectNow();
  // Starts the next periodic sweep early. Failed puts leave orphans, which may be what fills the store.
  void RequestSweep() { sweep_requested_.NotifyAll(); }

 private:
  Task<> SweepPeriodically();
  // Returns the number of deleted objects, or the last error if some could not be checked.
  Task<Result<uint64_t>> Sweep(Duration page_interval);

  Task<> DropPartitionsWhenLeft();
  bool ShouldDrop(Placement partition) const;
  Task<Status> DropPartition(Placement partition);
  Task<Status> HandOverObjects(PlacementGroupId id, std::vector<ObjectId> objects);

  const StoreContext& context_;
  WaitQueue sweep_requested_;
  TaskGroup tasks_;
};

}  // namespace rowan
