#include "meta/space_reclaimer.h"

namespace rowan {
namespace {

constexpr Duration kCompactionDuration = 500ms;
// Gateways avoid a store for a while after it was full, and report their watermarks once per second.
constexpr Duration kRecentDeletionPeriod = 2s;

}  // namespace

Task<Result<bool>> SpaceReclaimer::Reclaim() {
  if (tasks_.size() == 0) {
    outcome_ = {};
    tasks_.Spawn(RunRound());
  }
  return outcome_.Get();
}

Task<> SpaceReclaimer::RunRound() {
  ++runtime_.metrics().GetValue("shard_space_reclamations_total");
  outcome_.Set(co_await FreeSpace());
}

Task<Result<bool>> SpaceReclaimer::FreeSpace() {
  // Deletion copies nothing, so it comes first.
  ROWAN_CO_ASSIGN_OR_RETURN(const GarbageReport collection, co_await collector_.Collect(Duration::zero()));
  if (collection.deleted_bytes > 0 || collection.has_more_work) co_return true;

  for (const TimePoint deadline = runtime_.Now() + kCompactionDuration; runtime_.Now() < deadline;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const GarbageReport compaction, co_await compactor_.Compact(CompactionMode::kUrgent));
    // Small overwrites of coded data are copied, and so take more space than what they replace.
    const GarbageReport recoding = co_await recoder_.RecodeNow();
    if (compaction.relocated_bytes + recoding.relocated_bytes == 0 && !compaction.has_more_work &&
        !recoding.has_more_work) {
      co_return collector_.HasDeletedSince(runtime_.Now() - kRecentDeletionPeriod);
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await collector_.Collect(Duration::zero()));
  }
  co_return true;
}

}  // namespace rowan
