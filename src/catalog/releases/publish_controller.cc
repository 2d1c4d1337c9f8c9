#include "catalog/releases/publish_controller.h"

#include "base/log.h"
#include "catalog/releases/publish_policy.h"
#include "catalog/service/keyed_tasks.h"
#include "rpc/schema/volume_drain.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// How long a publish outlasts unavailable shards and expired holds, even if it does not wait for unfinished files.
constexpr Duration kShardOutageTimeout = 20s;
// Another channel's publish may hold a volume for a moment, which the shard also reports as kBusy.
constexpr Duration kMinBusyTimeout = 500ms;
// A program may need a second file to finish its first, so a drain pauses. Each lasts twice as long as the previous.
constexpr Duration kFirstDrainDuration = 2s;
constexpr Duration kAbandonedFileSearchInterval = 1s;
constexpr Duration kIdleFileCheckInterval = 200ms;
constexpr int kMaxHoldTimeoutFactor = 4;
// A shard looks for expired holds at this interval.
constexpr Duration kMaxHoldExpiryDelay = 500ms;
constexpr const char* kUnfinishedFileAdvice =
    "; `rowan volume unfinished VOLUME` lists such files: rewrite, remove or --accept each, or repeat the import";

bool ShouldRetry(const Status& error, const PendingPublish& publish, Duration elapsed) {
  if (error.code == ErrorCode::kBusy) return elapsed < std::max(publish.unfinished_file_timeout, kMinBusyTimeout);
  return (IsRetryable(error.code) || error.code == ErrorCode::kConflict) &&
         elapsed < std::max(publish.unfinished_file_timeout, kShardOutageTimeout);
}

bool IsLastDrain(TimePoint now, Duration drain_duration, TimePoint deadline) {
  return drain_duration > kFirstDrainDuration && now + drain_duration + kDrainPause + 2 * drain_duration > deadline;
}

// A pause lets new files begin. So a drain lasts until just before `deadline` if the next one would not fit.
TimePoint GetPauseTime(TimePoint now, Duration drain_duration, TimePoint deadline) {
  const TimePoint pause_time = now + drain_duration;
  return IsLastDrain(now, drain_duration, deadline) ? std::max(pause_time, deadline - kDrainPause) : pause_time;
}

// Removes those of `files` that have been closed or changed. An error removes none.
Task<> RemoveActiveFiles(SnapshotCut& cut, std::set<SnapshotCut::OpenFile>& files) {
  if (files.empty()) co_return;
  const Result<std::set<SnapshotCut::OpenFile>> current = co_await cut.ListOpenFiles();
  if (current.ok()) std::erase_if(files, [&](const SnapshotCut::OpenFile& file) { return !current->contains(file); });
}

}  // namespace

void PublishController::Reset() {
  inherited_index_ = replica_.group().GetStatus().applied_index;
  last_hold_id_ = replica_.group().GetLeaderTerm().value() << 32;
  inherited_hold_end_time_ = replica_.runtime().Now() + replica_.options().hold_timeout + kMaxHoldExpiryDelay;
  waiting_reasons_.clear();
}

Task<> PublishController::Run() {
  KeyedTasks<std::string> channel_tasks(replica_.changed());
  while (true) {
    for (const auto& [key, publish] : replica_.state().pending_publishes) {
      channel_tasks.SpawnUnlessRunning(publish.channel, RunPublish(key));
    }
    co_await replica_.changed().Wait();
  }
}

std::string PublishController::GetWaitingReason(const std::string& channel) const {
  const auto found = waiting_reasons_.find(channel);
  return found == waiting_reasons_.end() ? "" : found->second;
}

bool PublishController::HasCurrentBase(const PendingPublish& publish) const {
  const ChannelRecord& channel = replica_.state().channels.at(publish.channel);
  return !publish.base_number || (publish.base_number == channel.GetCurrentNumber() && !channel.HasStagingRelease());
}

Task<> PublishController::RunPublish(LogIndex key) {
  Progress progress{replica_.runtime().Now()};
  Backoff backoff(replica_.runtime(), 5ms, 1s);
  for (int attempt_count = 1; replica_.state().pending_publishes.contains(key); ++attempt_count) {
    const PendingPublish publish = replica_.state().pending_publishes.at(key);
    if (publish.base_number && replica_.state().channels.at(publish.channel).HasStagingRelease()) {
      waiting_reasons_[publish.channel] = "Waiting for the release that the sites are staging.";
      co_await replica_.changed().Wait();
      waiting_reasons_.erase(publish.channel);
      progress = {replica_.runtime().Now()};
      continue;
    }
    CatalogCommand command = AbandonAttemptCommand{publish.attempt};
    if (publish.attempt > inherited_index_ && HasCurrentBase(publish)) {
      if (attempt_count > 1) co_await backoff.Wait();
      const Duration hold_timeout = replica_.options().hold_timeout * std::min(attempt_count, kMaxHoldTimeoutFactor);
      command = co_await RunAttempt(publish, progress, hold_timeout);
    }
    waiting_reasons_.erase(publish.channel);
    if (std::holds_alternative<AbandonAttemptCommand>(command)) {
      ++replica_.runtime().metrics().GetValue("catalog_abandoned_publish_attempts_total");
    }
    std::ignore = co_await replica_.ProposeUntilApplied(std::move(command));
  }
}

// A file that stays open and unchanged through a whole drain, such as an editor's swap file, may never be closed. A
// drain would then delay every save for nothing, so the publish waits for such files without one. Other files have
// begun meanwhile, so it then starts again with its whole timeout. That happens only once.
Task<Status> PublishController::DrainAndHold(SnapshotCut& cut, const PendingPublish& publish, Progress& progress) {
  const TimePoint start_time = progress.start_time;
  Runtime& runtime = replica_.runtime();
  Backoff backoff(runtime, 5ms, 200ms);
  Duration drain_duration = kFirstDrainDuration;
  TimePoint pause_time = std::max(runtime.Now(), inherited_hold_end_time_) + drain_duration;
  const TimePoint deadline = start_time + publish.unfinished_file_timeout;
  bool is_last_drain = false;
  TimePoint search_time = runtime.Now();
  std::optional<std::set<SnapshotCut::OpenFile>> idle_files;
  bool awaits_idle_files = false;
  const auto is_this_attempt = [&](const auto& entry) { return entry.second.attempt == publish.attempt; };
  // A cancelled publish must not delay the channel's next one.
  while (std::ranges::any_of(replica_.state().pending_publishes, is_this_attempt)) {
    Status status;
    if (!awaits_idle_files) status = co_await cut.DrainVolumes(is_last_drain);
    if (status.ok()) status = co_await cut.HoldVolumes(++last_hold_id_);
    if (!ShouldRetry(status, publish, runtime.Now() - start_time)) co_return status;
    waiting_reasons_[publish.channel] = status.ToString();
    if (status.code == ErrorCode::kBusy && runtime.Now() >= search_time) {
      if (const auto description = co_await cut.FindAbandonedFile()) co_return Status{ErrorCode::kBusy, *description};
      search_time = runtime.Now() + kAbandonedFileSearchInterval;
    }
    if (awaits_idle_files) {
      co_await runtime.Sleep(kIdleFileCheckInterval);
      co_await RemoveActiveFiles(cut, *idle_files);
      if (!idle_files->empty()) continue;
      progress.start_time = runtime.Now();
      break;
    }
    if (runtime.Now() < pause_time) {
      if (status.code == ErrorCode::kBusy && !progress.has_awaited_idle_files && !idle_files) {
        if (auto open_files = co_await cut.ListOpenFiles(); open_files.ok()) idle_files = *std::move(open_files);
      }
      co_await backoff.Wait();
      continue;
    }
    if (idle_files) {
      co_await RemoveActiveFiles(cut, *idle_files);
      awaits_idle_files = progress.has_awaited_idle_files = !idle_files->empty();
      if (!awaits_idle_files) idle_files.reset();
    }
    co_await cut.EndDrains();
    co_await runtime.Sleep(kDrainPause);
    drain_duration *= 2;
    is_last_drain = IsLastDrain(runtime.Now(), drain_duration, deadline);
    pause_time = GetPauseTime(runtime.Now(), drain_duration, deadline);
  }
  co_return MakeError(ErrorCode::kInterrupted);
}

Task<CatalogCommand> PublishController::RunAttempt(PendingPublish publish, Progress& progress, Duration hold_timeout) {
  Runtime& runtime = replica_.runtime();
  std::map<VolumeId, std::vector<Version>> released_snapshots;
  if (publish.refuses_uncommitted_changes) released_snapshots = ListReleasedSnapshots(replica_.state());
  SnapshotCut cut(replica_.context(), publish, hold_timeout, std::move(released_snapshots));
  const Status hold_status = co_await DrainAndHold(cut, publish, progress);
  Result<std::vector<Version>> snapshots;
  if (hold_status.ok()) snapshots = co_await cut.TakeSnapshots();
  co_await cut.EndDrains();
  if (snapshots.ok()) {
    co_return FinishAttemptCommand{publish.attempt, *std::move(snapshots), replica_.group().GetLeaderTerm()};
  }
  const Status status = hold_status.ok() ? snapshots.status() : hold_status;
  if (hold_status.code == ErrorCode::kInterrupted || !HasCurrentBase(publish) ||
      (hold_status.ok() && ShouldRetry(status, publish, runtime.Now() - progress.start_time))) {
    co_return AbandonAttemptCommand{publish.attempt};
  }
  // The failure is final, so its code must not invite a retry of the same request.
  const Status error =
      MakeError(IsRetryable(status.code) ? ErrorCode::kIoError : status.code, "cannot publish channel {:?}: {}{}",
                publish.channel, status, status.code == ErrorCode::kBusy ? kUnfinishedFileAdvice : "");
  LogWarning("{}", error);
  co_return AbandonAttemptCommand{publish.attempt, error};
}

}  // namespace rowan
