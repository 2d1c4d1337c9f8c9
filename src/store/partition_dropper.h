// Deletes the objects of the placement groups that this store has left.
//
// An object that is not proven dead (I13) goes only when the current members show all three copies of it, or for a
// fragment when all of them answer and its successor has it. Otherwise they are asked to pull it first.
#pragma once

#include "store/store_context.h"

namespace rowan {

class PartitionDropper {
 public:
  explicit PartitionDropper(const StoreContext& context) : context_(context) { tasks_.Spawn(DropPartitionsWhenLeft()); }

 private:
  Task<> DropPartitionsWhenLeft();
  bool ShouldDrop(Placement partition) const;
  Task<Status> DropPartition(Placement partition);
  Task<Status> HandOverObjects(PlacementGroupId id, std::vector<ObjectId> objects);

  const StoreContext& context_;
  TaskGroup tasks_;
};

}  // namespace rowan
