#include "meta/volume_drains.h"

#include <algorithm>

#include "volume/map/map_records.h"

namespace rowan {
namespace {

// The time in which a program creates the file that it has just unlinked, and in which a host reports a close.
constexpr Duration kFollowUpTimeout = 300ms;
// The limit for all publishes together, before a pause. It is below the 60 s after which SMB clients and hosts of
// version 0.2 fail a call.
constexpr Duration kMaxContinuousDrain = 32s;
constexpr size_t kMaxTimestampCount = 16384;
// For this long into a drain, the source of a rename that replaces a name may be replaced in turn. Without a limit, a
// program that renames in a cycle would prevent the hold.
constexpr Duration kMaxRenameChainDuration = 1s;

Duration GetFollowUpDelay(const TimePoint* removal_time, TimePoint now) {
  return removal_time == nullptr ? Duration::zero()
                                 : std::max(*removal_time + kFollowUpTimeout - now, Duration::zero());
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
      removal_times_(kMaxTimestampCount),
      removed_names_(kMaxTimestampCount),
      deferral_times_(kMaxTimestampCount) {}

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
  }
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
  if (found == drains_.end()) return false;
  const TimePoint now = runtime_.Now();
  return (now - found->second.start_time) % (kMaxContinuousDrain + kDrainPause) < kMaxContinuousDrain &&
         std::ranges::any_of(found->second.end_times, [&](const auto& entry) { return now < entry.second; });
}

Duration VolumeDrains::GetReplacementDelay(VolumeId volume) {
  const auto drain = drains_.find(volume);
  if (drain == drains_.end()) return Duration::zero();
  return std::max(
      GetFollowUpDelay(removal_times_.Find(volume), runtime_.Now()),
      GetFollowUpDelay(drain->second.removal_time ? &*drain->second.removal_time : nullptr, runtime_.Now()));
}

bool VolumeDrains::WasJustRemoved(const NameKey& name) {
  return GetFollowUpDelay(removed_names_.Find(name), runtime_.Now()) > Duration::zero();
}

Status VolumeDrains::AdmitHold(VolumeId volume) {
  if (GetReplacementDelay(volume) == Duration::zero()) return {};
  return MakeError(ErrorCode::kBusy, "a file has just been unlinked or renamed, and may be about to be replaced");
}

Status VolumeDrains::AdmitMutation(const Mutation& mutation) {
  if (IsDraining(mutation.volume) && ShouldDefer(mutation)) {
    ++runtime_.metrics().GetValue("shard_drain_deferrals_total");
    return MakeError(ErrorCode::kVolumeHeld, "a publish waits for the open files of volume {}", mutation.volume);
  }
  if (RemovesName(mutation.operation)) RecordRemoval(mutation);
  return {};
}

void VolumeDrains::RecordRemoval(const Mutation& mutation) {
  const TimePoint now = runtime_.Now();
  const uint64_t name = GetRemovedName(mutation.operation);
  if (!IsDraining(mutation.volume)) {
    removal_times_.Insert(mutation.volume, now);
  } else {
    Drain& drain = drains_.at(mutation.volume);
    const DrainEffect effect = shard_.state().queries().GetDrainEffect(mutation);
    // A writer that always removes its file before it closes it gets one replacement, or it would never stop.
    const bool may_be_replaced =
        effect == DrainEffect::kRemovesOpenName
            ? drain.removed_open_names.size() < kMaxTimestampCount && drain.removed_open_names.insert(name).second
            : effect == DrainEffect::kRemovesName && now < drain.attempt_time + kMaxRenameChainDuration;
    if (!may_be_replaced) return;
    drain.removal_time = now;
  }
  removed_names_.Insert({mutation.volume, name}, now);
}

bool VolumeDrains::ShouldDefer(const Mutation& mutation) {
  const DrainEffect effect = shard_.state().queries().GetDrainEffect(mutation);
  if (effect == DrainEffect::kExceedsSessionResults) return true;
  if (WasJustRemoved({mutation.volume, GetBoundName(mutation.operation)})) return false;
  // The replacement may be written under a temporary name.
  if (effect == DrainEffect::kBeginsFile) {
    return GetFollowUpDelay(removal_times_.Find(mutation.volume), runtime_.Now()) == Duration::zero();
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
