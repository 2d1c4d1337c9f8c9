// Restores the copies and fragments that this store lacks, and those that are damaged here (I9).
#pragma once

#include <map>
#include <set>

#include "store/object_fetcher.h"
#include "store/repair_throttle.h"

namespace rowan {

class ObjectRepairer {
 public:
  explicit ObjectRepairer(const StoreContext& context);

  // On success, every object that `source` had in `group` at the start is here, is dead, or is lost.
  Task<Status> PullGroup(NodeId source, uint64_t incarnation, PlacementGroupId group);
  // The same for `objects`, as `source` stores them. It tries `source` first, and tells it which of them are dead.
  Task<Status> PullObjects(NodeId source, std::vector<ObjectId> objects);

  // Reads from the log, and schedules a repair if the copy is damaged.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);
  size_t GetCorruptObjectCount() const { return corrupt_objects_.size(); }
  // The corrupt objects for which the other stores have answered that they cannot supply a replacement.
  size_t CountIrreparableObjects() const;

 private:
  // Merges its outcome into `result`, and fails if the pull of the group should end.
  Task<Status> PullBucket(NodeId source, uint64_t incarnation, BucketId bucket, Status& result);
  // This store's copy or fragment of the same object. kUnavailable unless it holds the group.
  Result<ObjectId> GetLocalId(const ObjectId& object) const;
  Task<> PullObject(ObjectSource source, bool is_referenced, Semaphore::Permit permit, Status& result);
  Task<Status> StoreBlocks(ObjectId target, Buffer blocks);
  Task<Status> RepairCorruptObject(ObjectId object);
  Task<> RepairCorruptObjects();

  const StoreContext& context_;
  uint64_t& found_corruption_count_ = context_.runtime.metrics().GetValue("store_corrupt_objects_total");
  RepairThrottle throttle_;
  // Several peers usually offer the same objects, so a group is pulled from one at a time.
  std::set<PlacementGroupId> busy_groups_;
  WaitQueue group_released_;
  std::map<ObjectId, ErrorCode> corrupt_objects_;  // With the result of the last attempt to repair each.
  WaitQueue corruption_found_;
  uint64_t pending_put_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace rowan
