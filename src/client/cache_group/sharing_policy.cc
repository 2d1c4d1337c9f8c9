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
// The group has spare capacity once this many reads in a row have taken less than two round trips and this delay.
constexpr uint64_t kIdleGroupReadCount = 64;
constexpr Duration kMaxPeerQueueingDelay = 500us;
// A message costs as much as 50 to 100 KiB. A placement hash covers 512 KiB of a large file, or 16 small files.
constexpr uint64_t kMinLargeFileMissCount = 6;
constexpr uint64_t kMinSmallFileMissCount = 2;

}  // namespace

bool IsSiteReadSlow(Duration response_time, Duration round_trip_time) {
  return response_time > 2 * round_trip_time + kMaxSiteQueueingDelay;
}

bool SharingPolicy::ShouldShare(uint64_t placement_hash, TimePoint now) const {
  return (is_site_crowded_ || now < congestion_end_time_) &&
         (balance_bytes_ > 0 || placement_hash % kSamplingInterval == 0);
}

bool SharingPolicy::ShouldGuess(uint64_t placement_hash, bool is_small_file) {
  if (consecutive_fast_read_count_ >= kIdleGroupReadCount) return true;
  const uint64_t* miss_count = miss_counts_.Find(placement_hash);
  return miss_count != nullptr && *miss_count >= (is_small_file ? kMinSmallFileMissCount : kMinLargeFileMissCount);
}

void SharingPolicy::RecordMiss(uint64_t placement_hash) {
  uint64_t* miss_count = miss_counts_.Find(placement_hash);
  ++(miss_count != nullptr ? *miss_count : miss_counts_.Insert(placement_hash, 0));
}

void SharingPolicy::RecordPeerRead(Duration response_time, Duration round_trip_time) {
  const bool is_fast = response_time <= 2 * round_trip_time + kMaxPeerQueueingDelay;
  consecutive_fast_read_count_ = is_fast ? consecutive_fast_read_count_ + 1 : 0;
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
