// Deletes what this store need not keep: dead objects whose deletion it missed, orphans that no commit ever named, and
// the groups that it has left.
//
// An object that is not proven dead (I13) goes only when this store is in neither list of its group and a write quorum
// of the current members shows that it has the object. Otherwise they are asked to pull it first.
#pragma once

#include "store/store_context.h"

namespace rowan {

class GarbageSweeper {
 public:
  explicit GarbageSweeper(const StoreContext& context);

  // One sweep without pauses, and then compaction.
  Task<Result<StoreGarbageReport>> CollectNow();

 private:
  Task<> SweepPeriodically();
  // Returns the number of deleted objects, or the last error if some could not be checked.
  Task<Result<uint64_t>> Sweep(Duration page_interval);

  Task<> DropGroupsWhenLeft();
  bool ShouldDrop(PlacementGroupId group) const;
  Task<Status> DropGroup(PlacementGroupId group);
  Task<Status> HandOverObjects(PlacementGroupId group, std::vector<ObjectId> objects);

  const StoreContext& context_;
  TaskGroup tasks_;
};

}  // namespace rowan
