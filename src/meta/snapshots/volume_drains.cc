#include "meta/snapshots/volume_drains.h"

#include <algorithm>

#include "volume/map/map_records.h"

namespace rowan {
namespace {

// The time in which a program creates the file that it has just unlinked, and in which a host reports a close.
constexpr Duration kFollowUpTimeout = 300ms;
// The same after a rename to a backup name, which a replacement almost always follows. It allows for a stalled host,
// and is shorter than the first drain.
constexpr Duration kBackupFollowUpTimeout = 1500ms;
constexpr size_t kMaxBackedUpNameCount = 1024;
// The limit for all publishes together, before a pause. It is below the 60 s after which SMB clients fail a call.
constexpr Duration kMaxContinuousDrain = 32s;
// In this phase of a publish, a session with an open file may begin another. It is the end of the second drain, so
// overlapping writers lose no time of the longer ones. A publish whose second drain is its last has no such phase.
constexpr Duration kLenientPhaseStart = 5s;
constexpr Duration kLenientPhaseEnd = 7s;
constexpr size_t kMaxTimestampCount = 16384;
// For this long into a drain, the source of a rename that replaces a name may be replaced in turn. Without a limit, a
// program that renames in a cycle would prevent the hold.
constexpr Duration kMaxRenameChainDuration = 1s;

// Whether it appends to the name, as in "scene.blend1" or "scene~". Such renames cannot form a cycle.
bool IsRenameToBackupName(const Operation& operation) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  return rename != nullptr && rename->mode != RenameMode::kExchange &&
         rename->source_directory == rename->target_directory &&
         rename->target_name.size() > rename->source_name.size() &&
         rename->target_name.starts_with(rename->source_name);
}

// Returns the cookie of the name that `operation` binds to an inode, or 0.
uint64_t GetBoundName(const Operation& operation) {
  if (const auto* create = std::get_if<CreateInode>(&operation)) {
    return volume::ComputeCookie(create->directory, create->name);
  }
  if (const auto* link = std::get_if<CreateLink>(&operation)) return volume::ComputeCookie(link->directory, link->name);
  const auto* rename = std::get_if<RenameEntry>(&operation);
  return rename != nullptr ? volume::ComputeCookie(rename->target_directory, rename->target_name) : 0;
}

// Requires RemovesName(operation).
uint64_t GetRemovedName(const Operation& operation) {
  const OperationTarget source = GetProperties(operation).targets.front();
  return volume::ComputeCookie(source.inode, source.name);
}

}  // namespace

VolumeDrains::VolumeDrains(Runtime& runtime, Shard& shard)
    : runtime_(runtime),
      shard_(shard),
      last_removals_(kMaxTimestampCount),
      removed_names_(kMaxTimestampCount),
      attempt_start_times_(kMaxTimestampCount),
      deferral_times_(kMaxTimestampCount) {
  if (shard.group().GetLeaderTerm() > kFirstLeaderTerm) {
    presumed_removal_deadline_ = runtime_.Now() + kBackupFollowUpTimeout;
  }
}

void VolumeDrains::PresumeRemovals(VolumeId volume) {
  const TimePoint now = runtime_.Now();
  std::erase_if(arrival_deadlines_, [&](const auto& entry) { return entry.second <= now; });
  arrival_deadlines_[volume] = now + kBackupFollowUpTimeout;
}

TimePoint VolumeDrains::GetPresumedRemovalDeadline(VolumeId volume) const {
  const auto found = arrival_deadlines_.find(volume);
  return found != arrival_deadlines_.end() ? found->second : presumed_removal_deadline_;
}

Duration VolumeDrains::GetFollowUpDelay(const Removal* removal) const {
  if (removal == nullptr) return Duration::zero();
  const TimePoint now = runtime_.Now();
  return std::max(removal->commit_time->value_or(now) + removal->timeout - now, Duration::zero());
}

Result<Duration> VolumeDrains::HandleRequest(const DrainVolumeRequest& request) {
  if (request.duration < Duration::zero() || request.duration > kMaxDrainRenewal) {
    return MakeError(ErrorCode::kInvalidArgument, "duration is {:g} s, but must be 0 to {:g} s",
                     ConvertToSeconds(request.duration), ConvertToSeconds(kMaxDrainRenewal));
  }
  ROWAN_RETURN_IF_ERROR(shard_.state().queries().GetVolumeSummary(request.volume));
  ForgetEndedDrains();
  const TimePoint now = runtime_.Now();
  Drain& drain = drains_.try_emplace(request.volume, Drain{now}).first->second;
  if (drain.end_times.insert_or_assign(request.attempt, now + request.duration).second) {
    drain.attempt_time = now;
    drain.removed_open_names.clear();
    drain.blocked_sessions.clear();
    if (attempt_start_times_.Find(request.attempt) == nullptr) attempt_start_times_.Insert(request.attempt, now);
  }
  if (request.is_last) drain.expiring_attempt = request.attempt;
  return GetReplacementDelay(request.volume);
}

// A drain is kept for the length of a pause, so that one which follows sooner continues its `start_time`.
void VolumeDrains::ForgetEndedDrains() {
  const TimePoint pause_start_time = runtime_.Now() - kDrainPause;
  for (auto& [volume, drain] : drains_) {
    std::erase_if(drain.end_times, [&](const auto& entry) { return entry.second <= pause_start_time; });
  }
  std::erase_if(drains_, [](const auto& entry) { return entry.second.end_times.empty(); });
}

bool VolumeDrains::IsDraining(VolumeId volume) const {
  const auto found = drains_.find(volume);
  const TimePoint now = runtime_.Now();
  if (found == drains_.end() || now < GetPresumedRemovalDeadline(volume)) return false;
  return (now - found->second.start_time) % (kMaxContinuousDrain + kDrainPause) < kMaxContinuousDrain &&
         std::ranges::any_of(found->second.end_times, [&](const auto& entry) { return now < entry.second; });
}

Duration VolumeDrains::GetReplacementDelay(VolumeId volume) {
  if (shard_.state().transactions().AreRequired(volume)) return Duration::zero();
  const auto drain = drains_.find(volume);
  // A hold comes without a drain if an earlier leader or another shard has had that.
  const Removal* const removal = drain != drains_.end() && drain->second.removal ? &*drain->second.removal : nullptr;
  const TimePoint now = runtime_.Now();
  Duration delay = std::max({std::max(GetPresumedRemovalDeadline(volume), now) - now,
                             GetFollowUpDelay(last_removals_.Find(volume)), GetFollowUpDelay(removal)});
  for (auto name = backed_up_names_.lower_bound({volume, 0});
       name != backed_up_names_.end() && name->first.first == volume; ++name) {
    delay = std::max(delay, GetFollowUpDelay(&name->second));
  }
  return delay;
}

bool VolumeDrains::HasUnreplacedBackup(const Mutation& mutation) const {
  return std::any_of(backed_up_names_.lower_bound({mutation.volume, 0}),
                     backed_up_names_.upper_bound({mutation.volume, UINT64_MAX}), [&](const auto& entry) {
                       const Removal& removal = entry.second;
                       return removal.precedes_drain && removal.session == mutation.session &&
                              GetFollowUpDelay(&removal) > Duration::zero();
                     });
}

bool VolumeDrains::WasJustRemoved(const NameKey& name) {
  return GetFollowUpDelay(removed_names_.Find(name)) > Duration::zero();
}

Status VolumeDrains::AdmitHold(VolumeId volume) {
  if (GetReplacementDelay(volume) == Duration::zero()) return {};
  return MakeError(ErrorCode::kBusy, "a file has just been unlinked or renamed, and may be about to be replaced");
}

Status VolumeDrains::AdmitMutation(const Mutation& mutation, CommitTime& commit_time) {
  if (IsDraining(mutation.volume) && ShouldDefer(mutation)) {
    ++runtime_.metrics().GetValue("shard_drain_deferrals_total");
    return MakeError(ErrorCode::kVolumeHeld, "a publish waits for the open files of volume {}", mutation.volume);
  }
  // The file that this session begins next may be the first of another job.
  if (std::holds_alternative<CloseFile>(mutation.operation)) {
    if (const auto drain = drains_.find(mutation.volume); drain != drains_.end()) {
      drain->second.blocked_sessions.erase(mutation.session);
    }
  }
  if (!backed_up_names_.empty()) backed_up_names_.erase({mutation.volume, GetBoundName(mutation.operation)});
  if (RemovesName(mutation.operation) && !GetBranchTag(GetProperties(mutation.operation).targets.front().inode)) {
    RecordRemoval(mutation, commit_time);
  }
  return {};
}

void VolumeDrains::RecordRemoval(const Mutation& mutation, CommitTime& commit_time) {
  const TimePoint now = runtime_.Now();
  const uint64_t name = GetRemovedName(mutation.operation);
  const bool is_backup = IsRenameToBackupName(mutation.operation);
  if (!commit_time) commit_time = std::make_shared<std::optional<TimePoint>>();
  Removal removal{commit_time, kFollowUpTimeout, mutation.session, !IsDraining(mutation.volume)};
  if (removal.precedes_drain) {
    last_removals_.Insert(mutation.volume, removal);
  } else {
    Drain& drain = drains_.at(mutation.volume);
    const DrainEffect effect = shard_.state().queries().GetDrainEffect(mutation);
    // A writer that always removes its file before it closes it gets one replacement, or it would never stop.
    const bool may_be_replaced =
        effect == DrainEffect::kRemovesOpenName
            ? drain.removed_open_names.size() < kMaxTimestampCount && drain.removed_open_names.insert(name).second
            : effect == DrainEffect::kRemovesName &&
                  (is_backup || mutation.bypasses_drain || now < drain.attempt_time + kMaxRenameChainDuration);
    if (!may_be_replaced) return;
    drain.removal = removal;
  }
  if (is_backup) {
    removal.timeout = kBackupFollowUpTimeout;
    if (backed_up_names_.size() == kMaxBackedUpNameCount) {
      std::erase_if(backed_up_names_,
                    [&](const auto& entry) { return GetFollowUpDelay(&entry.second) == Duration::zero(); });
    }
    if (backed_up_names_.size() < kMaxBackedUpNameCount) backed_up_names_[{mutation.volume, name}] = removal;
  }
  removed_names_.Insert({mutation.volume, name}, removal);
}

// Only the first page of marks is examined.
bool VolumeDrains::HasOpenFile(const Mutation& mutation) {
  volume::ShardQueries queries = shard_.state().queries();
  const Result<Answer> answer = queries.AnswerQuery({.view = {mutation.volume}, .query = ListUnfinishedQuery()}).answer;
  if (!answer.ok()) return false;
  Mutation truncation = mutation;
  // A truncation begins any file but one that its session has marked.
  return std::ranges::any_of(std::get<UnfinishedPage>(*answer).files, [&](const UnfinishedFile& file) {
    truncation.operation = SetAttributes{.inode = file.inode, .size = 0};
    return file.inode && queries.GetDrainEffect(truncation) == DrainEffect::kNone;
  });
}

bool VolumeDrains::AdmitSecondFile(const Mutation& mutation) {
  Drain& drain = drains_.at(mutation.volume);
  const TimePoint now = runtime_.Now();
  const bool is_lenient = std::ranges::all_of(drain.end_times, [&](const auto& entry) {
    const TimePoint* const start_time = attempt_start_times_.Find(entry.first);
    return entry.first != drain.expiring_attempt && start_time != nullptr && now >= *start_time + kLenientPhaseStart &&
           now < *start_time + kLenientPhaseEnd;
  });
  if (!is_lenient || drain.blocked_sessions.size() == kMaxTimestampCount) return false;
  // A host reports a close after the call has returned, so only a file that stays open counts.
  BlockedSession& session =
      drain.blocked_sessions.try_emplace(mutation.session, BlockedSession{now + kFollowUpTimeout}).first->second;
  if (now >= session.check_time) {
    session.check_time = now + kFollowUpTimeout;
    if (HasOpenFile(mutation)) session.admission_deadline = session.check_time;
  }
  return now < session.admission_deadline;
}

bool VolumeDrains::ShouldDefer(const Mutation& mutation) {
  const DrainEffect effect = shard_.state().queries().GetDrainEffect(mutation);
  if (effect == DrainEffect::kExceedsSessionResults) return true;
  if (WasJustRemoved({mutation.volume, GetBoundName(mutation.operation)})) return false;
  if (mutation.bypasses_drain && effect != DrainEffect::kRemovesOpenName) return false;
  // The replacement may be written under a temporary name.
  if (effect == DrainEffect::kBeginsFile) {
    return GetFollowUpDelay(last_removals_.Find(mutation.volume)) == Duration::zero() &&
           !HasUnreplacedBackup(mutation) && !AdmitSecondFile(mutation);
  }
  if (effect != DrainEffect::kRemovesOpenName) return effect != DrainEffect::kNone;
  // A host reports a close after the call has returned. If the file is still open later, its program removes the name
  // before it closes the file, and could never finish.
  const std::pair key(mutation.session, mutation.sequence);
  if (const TimePoint* time = deferral_times_.Find(key)) return runtime_.Now() < *time + kFollowUpTimeout;
  deferral_times_.Insert(key, runtime_.Now());
  return true;
}

}  // namespace rowan
