#include "client/cache_group/sharing_policy.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kMaxSiteQueueingDelay = 10ms;
// By how many the slow reads must lately have outnumbered the others.
constexpr int kCongestedReadCount = 4;
// Sharing ends the congestion that has started it, so only stopping shows whether it is still needed.
constexpr Duration kCongestionDuration = 1min;
// From this ratio on, the group relieves the site so much that it is used even if it is slower. While a cold group
// fills, its ratio falls to 0.85 if all hosts render one shot, and to 0.7 with forty shots.
constexpr double kMinEfficientHitRatio = 0.4;
constexpr double kAveragedHitCount = 256;
constexpr int kAveragedResponseCount = 16;
// The group and the servers each keep this much of kMaxThreshold, which keeps their averages current.
constexpr uint64_t kSampledThreshold = 16;
constexpr uint64_t kSaturationThreshold = 96;
// The group has spare capacity once this many reads in a row have taken less than two round trips and this delay.
constexpr uint64_t kIdleGroupReadCount = 64;
constexpr Duration kMaxPeerQueueingDelay = 500us;

void AddSample(Duration& average, Duration sample) {
  average = average == Duration::zero() ? sample : average + (sample - average) / kAveragedResponseCount;
}

}  // namespace

bool IsSiteReadSlow(Duration response_time, Duration round_trip_time) {
  return response_time > 2 * round_trip_time + kMaxSiteQueueingDelay;
}

bool SharingPolicy::ShouldShare(uint64_t placement_hash, TimePoint now) const {
  return IsActive(now) && placement_hash % kMaxThreshold < threshold_;
}

bool SharingPolicy::AreServersSaturated(TimePoint now) const {
  return IsActive(now) && threshold_ > kSaturationThreshold;
}

bool SharingPolicy::IsActive(TimePoint now) const {
  return site_member_count_ >= (has_gateways_ ? kCrowdedSiteMemberCountWithGateways : kCrowdedSiteMemberCount) ||
         now < congestion_end_time_;
}

bool SharingPolicy::ShouldGuess() const { return consecutive_fast_read_count_ >= kIdleGroupReadCount; }

void SharingPolicy::RecordPeerRead(Duration response_time, Duration round_trip_time, bool is_hit) {
  AddSample(peer_response_time_, response_time);
  hit_ratio_ += ((is_hit ? 1 : 0) - hit_ratio_) / kAveragedHitCount;
  UpdateThreshold();
  const bool is_fast = response_time <= 2 * round_trip_time + kMaxPeerQueueingDelay;
  consecutive_fast_read_count_ = is_fast ? consecutive_fast_read_count_ + 1 : 0;
}

void SharingPolicy::RecordServerRead(Duration response_time, Duration round_trip_time, TimePoint now) {
  AddSample(server_response_time_, response_time);
  UpdateThreshold();
  const bool is_slow = IsSiteReadSlow(response_time, round_trip_time);
  slow_read_count_ = std::clamp(slow_read_count_ + (is_slow ? 1 : -1), 0, kCongestedReadCount);
  if (slow_read_count_ == kCongestedReadCount) congestion_end_time_ = now + kCongestionDuration;
}

void SharingPolicy::UpdateThreshold() {
  if (hit_ratio_ >= kMinEfficientHitRatio) {
    threshold_ = std::min(threshold_ + 1, kMaxThreshold);
  } else if (peer_response_time_ < server_response_time_ && threshold_ < kMaxThreshold - kSampledThreshold) {
    ++threshold_;
  } else if (threshold_ > kSampledThreshold) {
    --threshold_;
  }
}

}  // namespace rowan
