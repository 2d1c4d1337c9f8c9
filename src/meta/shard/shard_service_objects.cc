// The part of ShardService that answers requests about objects and their reclamation.
#include "meta/checks/object_states.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

Task<Result<GarbageReport>> CompactAndCollect(Runtime& runtime, CollectGarbageRequest request,
                                              ExpiryMonitor& expiry_monitor, Compactor& compactor, Recoder& recoder,
                                              GarbageCollector& collector) {
  if (!request.keeps_deleted_snapshots) {
    ROWAN_CO_RETURN_IF_ERROR(co_await expiry_monitor.PurgeSnapshots(Duration::zero()));
  }
  // The first pass may have begun before the request, and the second can leave objects sparse for the third.
  constexpr uint32_t kMaxCompactionPasses = 3;
  CollectionProgress progress = request.progress.value_or(CollectionProgress());
  GarbageReport compaction;
  if (!progress.compaction_end_time) {
    ROWAN_CO_ASSIGN_OR_RETURN(compaction, co_await compactor.Compact(CompactionMode::kBackground));
    if (!compaction.has_more_work &&
        (compaction.relocated_bytes == 0 || ++progress.compaction_pass_count >= kMaxCompactionPasses)) {
      progress.compaction_end_time = runtime.GetWallTime();
    }
  }
  // Recoding would copy the garbage that compaction is about to drop.
  const bool is_compacting = !progress.compaction_end_time;
  GarbageReport recoding;
  if (!is_compacting) {
    const TimePoint now = runtime.Now();
    recoding = co_await recoder.RecodeNow(now - (runtime.GetWallTime() - *progress.compaction_end_time));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(GarbageReport report,
                            co_await collector.Collect(Duration::zero(), /*waits_for_watermarks=*/!is_compacting));
  report.relocated_bytes = compaction.relocated_bytes + recoding.relocated_bytes;
  report.has_more_work |= is_compacting || recoding.has_more_work;
  report.progress = progress;
  co_return report;
}

Task<> Fulfill(Future<Result<GarbageReport>> future, Task<Result<GarbageReport>> task) { future.Set(co_await task); }

}  // namespace

Task<Result<std::vector<ObjectState>>> ShardService::HandleCheckObjects(const PeerIdentity& /*peer*/,
                                                                        CheckObjectsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await FindObjectStates(shard_, std::move(request.objects));
}

Task<Result<std::vector<ObjectUsage>>> ShardService::HandleListObjects(const PeerIdentity& /*peer*/,
                                                                       ListVolumeObjectsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.garbage().ListObjects(request); });
}

Task<Result<std::vector<ObjectForward>>> ShardService::HandleFindForwards(const PeerIdentity& /*peer*/,
                                                                          FindForwardsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.garbage().FindForwards(request); });
}

Task<Result<GarbageReport>> ShardService::HandleCollectGarbage(const PeerIdentity& /*peer*/,
                                                               CollectGarbageRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  // The work belongs to the term, not to this handler. Concurrent requests share it.
  Leadership& leadership = *leadership_;
  const bool starts_round = leadership.tasks.size() == 0;
  if (starts_round) {
    leadership.requested_collection = {};
    leadership.tasks.Spawn(
        Fulfill(leadership.requested_collection,
                CompactAndCollect(context_.runtime, request, leadership.expiry_monitor, leadership.compactor,
                                  leadership.recoder, leadership.garbage_collector)));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(GarbageReport report, co_await leadership.requested_collection.Get());
  if (!starts_round || !request.progress) {
    report.progress = request.progress;
  }
  // Another caller's round began before this request, and may have skipped steps.
  report.has_more_work |= !starts_round;
  co_return report;
}

Task<Result<bool>> ShardService::HandleReclaimSpace(const PeerIdentity& /*peer*/, ReclaimSpaceRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await leadership_->space_reclaimer.Reclaim();
}

Task<Result<RecallProgress>> ShardService::HandleRecallObjects(const PeerIdentity& /*peer*/,
                                                               RecallObjectsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await leadership_->recaller.Recall(std::move(request));
}

Task<Result<std::map<VolumeId, Status>>> ShardService::HandleListClassMoveErrors(const PeerIdentity& /*peer*/,
                                                                                 ListClassMoveErrorsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return leadership_->archiver.ListErrors();
}

}  // namespace rowan
