#include "meta/reclamation/space_reclaimer.h"

namespace rowan {
namespace {

constexpr Duration kCompactionDuration = 500ms;
constexpr Duration kMaxPeriodicStepInterval = 2s;
constexpr Duration kPeriodicProgressWait = 50ms;
// Gateways avoid a store for a while after it was full, and report their watermarks once per second.
constexpr Duration kRecentDeletionPeriod = 2s;
// A pass can fail only because it did not yet know which stores are full.
constexpr int kMaxIdlePasses = 3;
// While rewrites time out, writes wait for this long after the last deletion. A store may also be down for good.
constexpr Duration kMaxUnavailableDuration = 1min;
// While rewrites find the reserve full. It covers the fencing of a previous leader, and the sweep of its orphans.
constexpr Duration kMaxFullReserveDuration = 10s;

// How long after the last deletion writes keep waiting, given the failures of rewrites since `start_time`.
Duration GetRetryPeriod(const ObjectRewriter& rewriter, TimePoint start_time) {
  if (rewriter.HasBeenUnavailableSince(start_time)) {
    return kMaxUnavailableDuration;
  }
  return rewriter.HasLackedSpaceSince(start_time) ? kMaxFullReserveDuration : kRecentDeletionPeriod;
}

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
  const TimePoint start_time = runtime_.Now();
  // Deletion copies nothing, so it comes first.
  ROWAN_CO_ASSIGN_OR_RETURN(const GarbageReport collection, co_await collector_.Collect(Duration::zero()));
  if (collection.deleted_bytes > 0 || collection.has_more_work) co_return true;
  // A periodic pass frees more for each byte that it copies, so it keeps the reserve for as long as it makes progress.
  if (compactor_.HasRelocatedSince(start_time - kMaxPeriodicStepInterval)) {
    co_await runtime_.Sleep(kPeriodicProgressWait);
    co_return true;
  }

  const TimePoint deadline = runtime_.Now() + kCompactionDuration;
  bool has_relocated = false;
  for (int idle_pass_count = 0; idle_pass_count > 0 || runtime_.Now() < deadline;) {
    // Small overwrites of coded data are copied, and so take more space than what they replace. Recoding them comes
    // first, because each of its commits frees space, while compaction must fit a whole pass into the reserve.
    GarbageReport report = co_await recoder_.RecodeNow();
    if (report.relocated_bytes == 0) {
      const bool has_more_recoding = report.has_more_work;
      ROWAN_CO_ASSIGN_OR_RETURN(report, co_await compactor_.Compact(CompactionMode::kUrgent));
      report.has_more_work |= has_more_recoding;
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await collector_.Collect(Duration::zero()));
    idle_pass_count = report.relocated_bytes > 0 || report.has_more_work ? 0 : idle_pass_count + 1;
    has_relocated |= report.relocated_bytes > 0;
    if (idle_pass_count == kMaxIdlePasses) {
      // The write failed before `start_time`, so the period counts from there however long the passes took.
      const Duration period = GetRetryPeriod(rewriter_, start_time);
      co_return has_relocated || collector_.HasDeletedSince(start_time - period);
    }
  }
  co_return true;
}

}  // namespace rowan
