#include "meta/volume_drains.h"

#include <algorithm>

namespace rowan {
namespace {

// The time in which a program creates the file that it has just unlinked, and in which a host reports a close.
constexpr Duration kFollowUpTimeout = 300ms;
// The limit for all publishes together, before a pause. It is below the 60 s after which SMB clients and hosts of
// version 0.2 fail a call.
constexpr Duration kMaxContinuousDrain = 32s;
constexpr size_t kMaxTimestampCount = 16384;

}  // namespace

VolumeDrains::VolumeDrains(Runtime& runtime, Shard& shard)
    : runtime_(runtime), shard_(shard), removal_times_(kMaxTimestampCount), deferral_times_(kMaxTimestampCount) {}

Result<Duration> VolumeDrains::HandleRequest(const DrainVolumeRequest& request) {
  if (request.duration < Duration::zero() || request.duration > kMaxDrainRenewal) {
    return MakeError(ErrorCode::kInvalidArgument, "duration is {:g} s, but must be 0 to {:g} s",
                     ConvertToSeconds(request.duration), ConvertToSeconds(kMaxDrainRenewal));
  }
  ROWAN_RETURN_IF_ERROR(shard_.state().queries().GetVolumeSummary(request.volume));
  ForgetEndedDrains();
  const TimePoint now = runtime_.Now();
  drains_.try_emplace(request.volume, Drain{now}).first->second.end_times[request.attempt] = now + request.duration;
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
  const TimePoint* removal_time = removal_times_.Find(volume);
  if (removal_time == nullptr) return Duration::zero();
  return std::max(*removal_time + kFollowUpTimeout - runtime_.Now(), Duration::zero());
}

Status VolumeDrains::AdmitMutation(const Mutation& mutation) {
  if (!IsDraining(mutation.volume)) {
    if (RemovesName(mutation.operation)) removal_times_.Insert(mutation.volume, runtime_.Now());
    return {};
  }
  if (!ShouldDefer(mutation)) return {};
  ++runtime_.metrics().GetValue("shard_drain_deferrals_total");
  return MakeError(ErrorCode::kVolumeHeld, "a publish waits for the open files of volume {}", mutation.volume);
}

bool VolumeDrains::ShouldDefer(const Mutation& mutation) {
  const DrainEffect effect = shard_.state().queries().GetDrainEffect(mutation);
  if (effect == DrainEffect::kBeginsFile) return GetReplacementDelay(mutation.volume) == Duration::zero();
  if (effect != DrainEffect::kRemovesOpenName) return effect != DrainEffect::kNone;
  // A host reports a close after the call has returned. If the file is still open later, its program removes the name
  // before it closes the file, and could never finish.
  const std::pair key(mutation.session, mutation.sequence);
  if (const TimePoint* time = deferral_times_.Find(key)) return runtime_.Now() < *time + kFollowUpTimeout;
  deferral_times_.Insert(key, runtime_.Now());
  return true;
}

}  // namespace rowan
