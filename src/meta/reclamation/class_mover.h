// Moves batches of whole objects into a storage class, at a pace that spares the hosts (journal/storage-classes.md).
//
// A store copies a batch into a new object and verifies it. Only then does the shard forward the objects, which frees
// their old bytes. So a failure at any step leaves an orphan at worst, and no extent changes.
#pragma once

#include <map>

#include "meta/reclamation/move_window.h"
#include "meta/reclamation/object_rewriter.h"
#include "meta/shard/shard.h"

namespace rowan {

struct MoveBatch {
  std::string storage_class;
  Redundancy redundancy = Redundancy::kAuto;
  LogIndex policy_revision;
  std::vector<ObjectRange> objects;  // Whole objects of one volume.
  size_t byte_count = 0;
  bool is_for_bucket = false;
};

class ClassMover {
 public:
  ClassMover(NodeContext context, Shard& shard, ObjectRewriter& rewriter, uint64_t busy_bytes_per_second)
      : context_(context), shard_(shard), rewriter_(rewriter), busy_bytes_per_second_(busy_bytes_per_second) {}

  // Returns false, and changes nothing, if `batch` is too full for `object`.
  bool AddToBatch(const ObjectUsage& object, MoveBatch& batch) const;
  // Completes when `batch` may start. Keep the permit until its Move has completed.
  Task<Semaphore::Permit> WaitForTurn(const MoveBatch& batch);
  // If some objects are lost, corrupt or unreachable, it moves the others and returns an error.
  Task<Status> Move(MoveBatch batch);
  // Whether a move of `volume` to the default class has just started or ended.
  bool IsRecalling(VolumeId volume) const;

 private:
  // The load of the cluster, which is at most kLoadRefreshInterval old while batches start.
  struct Load {
    bool are_hosts_busy = true;
    size_t shard_count = 1;
    size_t store_count = 1;  // Of the default class.
    TimePoint expiry_time;
  };

  Task<> RefreshLoad();
  void RecordRecall(const MoveBatch& batch);
  size_t GetMaxBatchCount(const std::string& storage_class) const;
  Task<Status> ForwardToNewObject(const MoveBatch& batch);
  Result<PlacementChoice> ChoosePlacement(const MoveBatch& batch);

  NodeContext context_;
  Shard& shard_;
  ObjectRewriter& rewriter_;
  const uint64_t busy_bytes_per_second_;
  Load load_;
  // By target class, so that one which is slow or down delays no other.
  std::map<std::string, MoveWindow> windows_;
  // While hosts are busy, batches start one after the other, each at `next_start_time_`.
  Semaphore start_mutex_{1};
  TimePoint next_start_time_;
  std::map<VolumeId, TimePoint> recall_end_times_;
};

}  // namespace rowan
