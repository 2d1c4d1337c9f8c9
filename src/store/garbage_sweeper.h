// Deletes the objects that are proven dead (I13), but whose deletion no shard will ask for.
//
// An orphan, which no commit ever named, is found by checking the buckets that have received puts. The objects of a
// purged volume are found by one scan after the purge. A deletion that only some members of a group have missed is left
// to repair. Only one that all have missed, or lost in a crash, needs a sweep of all objects. That runs after a start,
// and otherwise for at most 2% of the time.
#pragma once

#include <set>

#include "store/store_context.h"

namespace rowan {

class GarbageSweeper {
 public:
  explicit GarbageSweeper(const StoreContext& context);

  // One sweep of all objects without pauses, and then compaction.
  Task<Result<StoreGarbageReport>> CollectNow();
  // Starts the periodic sweeps early. Failed puts leave orphans, which may be what fills the store.
  void RequestSweep() { sweep_requested_.NotifyAll(); }

 private:
  using PageHandler = std::function<Task<Status>(std::vector<ObjectId>)>;

  // Returns at a request, or after about `interval`.
  Task<> WaitForRequest(Duration interval);
  // After work that began at `start_time`. It is at most sweep_interval.
  Duration GetPause(TimePoint start_time) const;
  // Continues after a failure of `handle_page`, and returns the last one.
  Task<Status> ScanObjects(Duration page_interval, PageHandler handle_page);
  // Deletes the dead ones of `objects`, adds them to `deleted_count`, and marks the undecided ones as unswept.
  Task<Status> SweepObjects(std::vector<ObjectId> objects, uint64_t& deleted_count);

  Task<> SweepAllPeriodically();
  // Returns the number of deleted objects, or the last error if some could not be checked.
  Task<Result<uint64_t>> SweepAll(Duration page_interval);
  Task<> SweepChangesPeriodically();
  Task<Result<uint64_t>> SweepChanges();
  Task<> SweepPurgedVolumesPeriodically();

  const StoreContext& context_;
  // Those of all objects that have been swept.
  std::set<VolumeId> volumes_;
  WaitQueue sweep_requested_;
  TaskGroup tasks_;
};

}  // namespace rowan
