#include "client/cache_group/sharing_policy.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kMaxSiteQueueingDelay = 10ms;
// By how many the slow reads must lately have outnumbered the others.
constexpr int kCongestedReadCount = 4;
// Sharing ends the congestion that has started it, so only stopping shows whether it is still needed.
constexpr Duration kCongestionDuration = 1min;
constexpr int64_t kMinSavedPercent = 25;
constexpr int64_t kMinBalanceBytes = -static_cast<int64_t>(kMiB);
// All hosts go on sharing the same one of this many blocks, which shows what sharing all would save.
constexpr uint64_t kSamplingInterval = 16;

}  // namespace

bool IsSiteReadSlow(Duration response_time, Duration round_trip_time) {
  return response_time > 2 * round_trip_time + kMaxSiteQueueingDelay;
}

bool SharingPolicy::ShouldShare(uint64_t placement_hash, TimePoint now) const {
  return (is_site_crowded_ || now < congestion_end_time_) &&
         (balance_bytes_ > 0 || placement_hash % kSamplingInterval == 0);
}

void SharingPolicy::RecordSiteRead(Duration response_time, Duration round_trip_time, TimePoint now) {
  const bool is_slow = IsSiteReadSlow(response_time, round_trip_time);
  slow_read_count_ = std::clamp(slow_read_count_ + (is_slow ? 1 : -1), 0, kCongestedReadCount);
  if (slow_read_count_ == kCongestedReadCount) congestion_end_time_ = now + kCongestionDuration;
}

void SharingPolicy::RecordSharedRead(uint64_t received_bytes, uint64_t fetched_bytes) {
  const int64_t change =
      static_cast<int64_t>(received_bytes) * (100 - kMinSavedPercent) / 100 - static_cast<int64_t>(fetched_bytes);
  balance_bytes_ = std::clamp(balance_bytes_ + change, kMinBalanceBytes, kMaxBalanceBytes);
}

}  // namespace rowan
