#include "meta/snapshots/backup_worker.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "meta/snapshots/merge_space.h"

namespace rowan {
namespace {

constexpr Duration kTick = 500ms;
constexpr uint32_t kRevertedRecordsPerMillisecond = 64;

}  // namespace

BackupWorker::BackupWorker(NodeContext context, Shard& shard, LeaseAuthority& leases, RecallManager& recalls,
                           CutCoordinator& cuts)
    : context_(context),
      shard_(shard),
      leases_(leases),
      recalls_(recalls),
      cuts_(cuts),
      term_(shard.group().GetLeaderTerm()) {
  tasks_.Spawn(Run());
}

Task<> BackupWorker::Run() {
  while (true) {
    co_await WaitUntil(context_.runtime, woken_, context_.runtime.Now() + kTick);
    for (const VolumeId volume : shard_.state().queries().ListVolumes()) {
      if (HasWork(volume) && served_volumes_.insert(volume).second) {
        tasks_.Spawn(ServeVolume(volume));
      }
    }
  }
}

// The schedule of a deleted volume pauses, or its snapshots would expire before anyone restores it.
bool BackupWorker::HasWork(VolumeId volume) {
  const volume::BackupState* state = shard_.state().backups().FindState(volume);
  if (state == nullptr) {
    return false;
  }
  return state->revert || (state->schedule && state->schedule->IsDue(context_.runtime.GetWallTime()) &&
                           !context_.cluster.topology().deleted_volumes.contains(volume));
}

// After a failure, the next tick tries again.
Task<> BackupWorker::ServeVolume(VolumeId volume) {
  Status status;
  std::optional<bool> is_large_revert;  // It is estimated once space is low, which pauses a large one (merge_space.h).
  while (status.ok() && HasWork(volume)) {
    const std::optional<volume::Revert> revert = shard_.state().backups().FindState(volume)->revert;
    if (!revert || revert->phase != volume::RevertPhase::kRestoringRecords) is_large_revert.reset();
    if (revert && revert->phase == volume::RevertPhase::kRestoringRecords && shard_.group().IsSpaceLow() &&
        is_large_revert.value_or(true)) {
      if (is_large_revert) {
        co_await context_.runtime.Sleep(kTick);
        continue;
      }
      const Result<uint64_t> byte_count = co_await EstimateRevertBytes(context_, shard_, volume, revert->target);
      status = byte_count.status();
      is_large_revert = !byte_count.ok() || *byte_count >= kMinLargeMergeBytes;
      continue;
    }
    Task<Status> step = revert ? ProposeRevertStep(volume, revert->phase) : ProposeScheduledSnapshot(volume);
    if (!revert || revert->phase == volume::RevertPhase::kRecallingLeases) {
      step = cuts_.RunCut(volume, InodeId(), std::move(step));
    }
    status = co_await step;
  }
  if (!status.ok() && !IsRetryable(status.code)) {
    LogWarning("volume {}: a scheduled snapshot or a revert has failed: {}", volume, status);
  }
  served_volumes_.erase(volume);
}

Task<Status> BackupWorker::ProposeRevertStep(VolumeId volume, volume::RevertPhase phase) {
  if (phase == volume::RevertPhase::kRecallingLeases) {
    // The recall of a cut omits the unlinked files, which the revert may bring back.
    ROWAN_CO_RETURN_IF_ERROR(co_await recalls_.RecallUnlinkedFiles(volume));
  }
  ++context_.runtime.metrics().GetValue("shard_revert_steps_total");
  if (phase == volume::RevertPhase::kRelinkingInodes || phase == volume::RevertPhase::kRestoringRecords) {
    co_return co_await shard_.RunBackgroundStep(kRevertedRecordsPerMillisecond, [=, this](uint32_t record_count) {
      return shard_.ProposeStep(term_, AdvanceRevertCommand{volume, phase, record_count});
    });
  }
  Task<Result<Empty>> proposal = shard_.ProposeInTerm(term_, AdvanceRevertCommand{volume, phase});
  if (phase != volume::RevertPhase::kFinishing) {
    co_return (co_await proposal).status();
  }
  finishing_volumes_.insert(volume);
  const absl::Cleanup finish = [&] { finishing_volumes_.erase(volume); };
  ROWAN_CO_RETURN_IF_ERROR(co_await leases_.RunVolumeChange(volume, std::move(proposal)));
  co_await leases_.watches().RevokeVolume(volume);
  co_return Status{};
}

Task<Status> BackupWorker::ProposeScheduledSnapshot(VolumeId volume) {
  co_return (co_await shard_.ProposeInTerm(term_, TakeScheduledSnapshotCommand{volume})).status();
}

}  // namespace rowan
