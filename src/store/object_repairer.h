// Copies objects from other stores: those that this one lacks, and those whose copy here is damaged (I9).
#pragma once

#include <set>

#include "store/store_context.h"

namespace rowan {

class ObjectRepairer {
 public:
  explicit ObjectRepairer(const StoreContext& context);

  // On success, every object that `source` had in `group` at the start is here, is dead, or has no intact copy.
  Task<Status> PullGroup(NodeId source, uint64_t incarnation, PlacementGroupId group);
  // The same for `objects`. It tries `source` first, and tells it which of them are dead.
  Task<Status> PullObjects(NodeId source, std::vector<ObjectId> objects);

  // Reads from the log, and schedules a repair if the copy is damaged.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);
  size_t GetCorruptObjectCount() const { return corrupt_objects_.size(); }

 private:
  Task<Status> PullBucket(NodeId source, uint64_t incarnation, BucketDigest remote);
  // Returns kCorrupt if every store that may hold the object says that it has no intact copy.
  Task<Status> CopyObject(ObjectId object, NodeId source);
  Task<> PullObject(ObjectId object, NodeId source, Semaphore::Permit permit, Status& first_error);
  Task<> RepairCorruptObjects();

  const StoreContext& context_;
  uint64_t& found_corruption_count_ = context_.runtime.metrics().GetValue("store_corrupt_objects_total");
  Semaphore copy_permits_;
  // Several peers usually offer the same objects, so a group is pulled from one at a time.
  std::set<PlacementGroupId> busy_groups_;
  WaitQueue group_released_;
  std::set<ObjectId> corrupt_objects_;
  WaitQueue corruption_found_;
  TaskGroup tasks_;
};

}  // namespace rowan
