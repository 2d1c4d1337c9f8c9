#include "meta/moves/volume_mover.h"

#include <absl/cleanup/cleanup.h>

#include "base/legacy_errors.h"
#include "base/log.h"
#include "meta/moves/target_space_monitor.h"
#include "rpc/schema/move_space.h"

namespace rowan {
namespace {

constexpr Duration kPageTimeout = 10s;
// The volume is unavailable for this long if the target fails during the cutover.
constexpr Duration kFrozenPageTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kCopyPollInterval = 20ms;
// The volume is frozen when this few changed records remain, or when the copy has not caught up within the time.
constexpr size_t kFreezeBacklogCount = 1024;
constexpr Duration kMaxCatchUpDuration = 30s;
constexpr size_t kPagesPerProgressRecord = 16;

uint64_t CountBytes(std::span<const RecordChange> changes) {
  uint64_t byte_count = 0;
  for (const auto& [key, value] : changes) byte_count += key.size() + (value ? value->size() : 0);
  return byte_count;
}

}  // namespace

Result<bool> VolumeMover::AdvanceMove(const MoveShardVolumeRequest& request) {
  // No move brings a volume to its own source, so only a cancellation records the id here.
  if (const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(request.volume);
      summary.ok() && summary->last_move_id == request.move_id) {
    return MakeError(ErrorCode::kNoSpace, ErrorCause::kMoveCancelled, "{}", kMoveCancelledMessage);
  }
  if (!shard_.state().migrations().IsMovePending(request.volume, request.move_id)) return true;
  if (request.is_cancelling) cancelling_moves_[request.volume] = request.move_id;
  if (running_volumes_.insert(request.volume).second) tasks_.Spawn(RunMove(request));
  return false;
}

bool VolumeMover::IsCancelling(VolumeId volume, LogIndex move_id) const {
  const auto found = cancelling_moves_.find(volume);
  return found != cancelling_moves_.end() && found->second == move_id;
}

Status VolumeMover::CheckNotCancelling(const ReceiveVolumeRequest& page) const {
  if (!IsCancelling(page.volume, page.attempt.move_id)) return {};
  return MakeError(ErrorCode::kConflict, "its cancellation is requested");
}

// After a failure, the catalog's next request starts another attempt.
Task<> VolumeMover::RunMove(MoveShardVolumeRequest request) {
  const absl::Cleanup end_task = [&] { running_volumes_.erase(request.volume); };
  const Status status = co_await RunAttempt(request);
  if (status.ok()) co_return;
  LogWarning("moving volume {} to shard {} failed and will be retried: {}", request.volume, request.target, status);
  co_await context_.runtime.Sleep(kRetryDelay);
}

Task<Status> VolumeMover::RunAttempt(MoveShardVolumeRequest request) {
  ++context_.runtime.metrics().GetValue("shard_move_attempts_total");
  if (shard_.state().migrations().IsPrepared(request.volume)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ProposeMigrationStep({request.volume, MigrationStep::kThaw}));
  }
  // A volume serves only while no attempt can activate the target. This commits only in this term, as in CancelMove.
  if (IsCancelling(request.volume, request.move_id) && shard_.state().queries().GetVolumeSummary(request.volume).ok()) {
    co_return (co_await ProposeMigrationStep({request.volume, MigrationStep::kCancel, request.move_id})).status();
  }
  ReceiveVolumeRequest page;
  const bool is_resuming = shard_.state().migrations().CanResumeExport(request.volume, request.move_id);
  ROWAN_CO_ASSIGN_OR_RETURN(const ArrivalState state, co_await BeginAttempt(request, page, is_resuming));
  if (state != ArrivalState::kActivated) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ProposeMigrationStep({request.volume, MigrationStep::kThaw}));
    if (const Status status = co_await CopyVolume(page); !status.ok()) {
      // The target has superseded all earlier attempts, and only the last page of this one activates it.
      std::ignore = co_await ProposeMigrationStep({request.volume, MigrationStep::kThaw});
      if (status.code == ErrorCode::kCorrupt) {
        ROWAN_CO_RETURN_IF_ERROR(co_await ProposeProgress({request.volume, MigrationStep::kResetProgress}));
      }
      if (status.cause != ErrorCause::kMoveCancelled) co_return status;
      LogWarning("moving volume {} to shard {} failed: {}", request.volume, request.target, status);
      co_return co_await CancelMove(request);
    }
    if (shard_.state().migrations().IsPrepared(request.volume)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ProposeMigrationStep({request.volume, MigrationStep::kCommit}));
    }
    ++page.page_number;
    page.changes.clear();
    page.is_last = true;
    ROWAN_CO_RETURN_IF_ERROR(co_await SendPage(page, kPageTimeout));
  }
  co_return (co_await ProposeMigrationStep({request.volume, MigrationStep::kFinish})).status();
}

Task<Result<ArrivalState>> VolumeMover::BeginAttempt(const MoveShardVolumeRequest& request, ReceiveVolumeRequest& page,
                                                     bool keeps_records) {
  // Otherwise a later leader could continue a copy that the target has deleted.
  if (!keeps_records) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ProposeProgress({request.volume, MigrationStep::kResetProgress}));
  }
  page = {request.target, request.volume, {request.move_id, term_, ++attempt_count_}};
  page.keeps_records = keeps_records;
  ArrivalState state = ArrivalState::kClearing;
  while (state == ArrivalState::kClearing) {
    ROWAN_CO_ASSIGN_OR_RETURN(state, co_await SendPage(page, kPageTimeout));
  }
  co_return state;
}

Task<Status> VolumeMover::CancelMove(MoveShardVolumeRequest request) {
  ReceiveVolumeRequest page;
  ROWAN_CO_ASSIGN_OR_RETURN(const ArrivalState state, co_await BeginAttempt(request, page, /*keeps_records=*/false));
  if (state == ArrivalState::kActivated) co_return MakeError(ErrorCode::kConflict, "a later leader has completed it");
  // This commits only in this term, so no later attempt exists that could activate the target.
  co_return (co_await ProposeMigrationStep({request.volume, MigrationStep::kCancel, request.move_id})).status();
}

Task<Status> VolumeMover::CopyVolume(ReceiveVolumeRequest& page) {
  while (is_copying_) {
    ROWAN_CO_RETURN_IF_ERROR(CheckNotCancelling(page));
    co_await context_.runtime.Sleep(kCopyPollInterval);
  }
  is_copying_ = true;
  const absl::Cleanup end_copy = [&] { is_copying_ = false; };
  TargetSpaceMonitor target_space(context_, page.group);
  bool needs_verification = true;
  const LogIndex move_id = page.attempt.move_id;
  if (!page.keeps_records) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ProposeProgress({page.volume, MigrationStep::kRecordProgress, move_id}));
  } else if (!shard_.state().migrations().CanResumeExport(page.volume, move_id)) {
    co_return MakeError(ErrorCode::kUnavailable, "the progress of its copy was dropped while it waited");
  }
  size_t unrecorded_page_count = 0;
  shard_.state().migrations().BeginExport(page.volume);
  const absl::Cleanup end_export = [&] { shard_.state().migrations().EndExport(); };
  const auto read_page = [this](ShardState& state) -> Result<ExportPage> {
    // The state, and with it the export, may be replaced while the records load.
    if (shard_.group().GetLeaderTerm() != term_) {
      return shard_.group().MakeNotLeaderError();
    }
    return state.migrations().ReadExportPage();
  };
  std::optional<TimePoint> freeze_deadline;
  bool is_frozen = false;
  for (bool is_complete = false; !is_complete;) {
    ROWAN_CO_RETURN_IF_ERROR(CheckNotCancelling(page));
    ROWAN_CO_ASSIGN_OR_RETURN(ExportPage exported, co_await shard_.RunQuery(read_page));
    ++page.page_number;
    page.changes = std::move(exported.changes);
    is_complete = is_frozen && exported.backlog_count == 0;
    ROWAN_CO_RETURN_IF_ERROR(co_await SendPage(page, is_frozen ? kFrozenPageTimeout : kPageTimeout));
    if (!is_frozen) ROWAN_CO_RETURN_IF_ERROR(co_await target_space.WaitForSpace(CountBytes(page.changes)));
    context_.runtime.metrics().GetValue("shard_move_sent_records_total") += page.changes.size();
    if (!is_frozen && ++unrecorded_page_count >= kPagesPerProgressRecord && exported.progress) {
      unrecorded_page_count = 0;
      ROWAN_CO_RETURN_IF_ERROR(
          co_await ProposeProgress({page.volume, MigrationStep::kRecordProgress, move_id, *exported.progress}));
    }
    if (is_frozen || exported.is_scanning) continue;
    if (!freeze_deadline) freeze_deadline = context_.runtime.Now() + kMaxCatchUpDuration;
    if (exported.backlog_count <= kFreezeBacklogCount || context_.runtime.Now() >= *freeze_deadline) {
      if (std::exchange(needs_verification, false)) {
        ROWAN_CO_RETURN_IF_ERROR(co_await VerifyCopy(page));
        freeze_deadline.reset();
        continue;
      }
      ROWAN_CO_RETURN_IF_ERROR(
          co_await leases_.RunVolumeChange(page.volume, ProposeMigrationStep({page.volume, MigrationStep::kPrepare})));
      // The target's changes wait until these have ended.
      co_await leases_.watches().StartRevokingVolume(page.volume);
      is_frozen = true;
    }
  }
  co_return {};
}

Task<Status> VolumeMover::VerifyCopy(ReceiveVolumeRequest& page) {
  // Without a suspension, so that the pages end at the records that the check sees.
  const uint64_t check_id = context_.runtime.GetRandom() | 1;
  ROWAN_CO_RETURN_IF_ERROR(shard_.map_checks().StartVolumeCheck(check_id, page.volume));
  std::vector<ExportPage> backlog;
  do {
    backlog.push_back(shard_.state().migrations().ReadExportPage());
  } while (backlog.back().backlog_count > 0);
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
  for (ExportPage& exported : backlog) {
    ++page.page_number;
    page.changes = std::move(exported.changes);
    ROWAN_CO_RETURN_IF_ERROR(co_await SendPage(page, kPageTimeout));
  }

  const CheckVolumeMapRequest request{page.group, page.volume, check_id, /*is_arriving=*/true};
  std::optional<MapSummary> copy;
  std::optional<MapSummary> original;
  while (!copy || !original) {
    if (!copy) {
      ROWAN_CO_ASSIGN_OR_RETURN(copy, co_await context_.cluster.GetGroupClient(page.group).Call(request, kPageTimeout));
    }
    if (!original) {
      ROWAN_CO_ASSIGN_OR_RETURN(original, co_await shard_.PollMapCheck(check_id));
    }
  }
  if (copy->digest == original->digest && copy->defect_count == original->defect_count) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "the copy of {} records differs from the original of {}", copy->record_count,
                      original->record_count);
}

Task<Result<ArrivalState>> VolumeMover::SendPage(const ReceiveVolumeRequest& page, Duration timeout) {
  ROWAN_CO_ASSIGN_OR_RETURN(const ArrivalState state,
                            co_await context_.cluster.GetGroupClient(page.group).Call(page, timeout));
  if (shard_.group().GetLeaderTerm() != term_) co_return shard_.group().MakeNotLeaderError();
  co_return state;
}

Task<Status> VolumeMover::ProposeProgress(AdvanceMigration command) {
  if (context_.cluster.topology().feature_version < kFeatureVersion5) co_return {};
  co_return (co_await ProposeMigrationStep(std::move(command))).status();
}

Task<Result<Empty>> VolumeMover::ProposeMigrationStep(AdvanceMigration command) {
  return shard_.ProposeInTerm(term_, command);
}

}  // namespace rowan
