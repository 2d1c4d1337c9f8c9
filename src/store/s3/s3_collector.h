// Deletes the dead objects of one bucket (I13): those that a shard names, and those that a listing finds. The latter
// are left by puts whose outcome was unknown, by purged volumes, and by deletions that a store has dropped.
#pragma once

#include <set>

#include "runtime/synchronization.h"
#include "store/s3/s3_ownership.h"

namespace rowan {

class S3Collector {
 public:
  S3Collector(NodeContext context, PlacementGroupId group, S3Bucket& bucket, S3Ownership& ownership);

  // It drops `object` if the queue is full.
  void QueueDeletion(const ObjectId& object);
  // It continues after an object that cannot be checked, and then returns that error.
  Task<Result<S3SweepReport>> Sweep();

 private:
  Task<> DeleteQueuedObjects();
  Task<Status> DeleteObjects(std::vector<ObjectId> objects);
  Task<Status> SweepPage(const S3Page& page, S3SweepReport& report);

  NodeContext context_;
  const PlacementGroupId group_;
  S3Bucket& bucket_;
  S3Ownership& ownership_;
  std::set<ObjectId> queue_;
  WaitQueue deletion_queued_;
  TaskGroup tasks_;
};

}  // namespace rowan
