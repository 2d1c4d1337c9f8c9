// Decides which blocks a host asks its cache group for. A peer costs a hop and a verification, which pay only if the
// site is short of capacity and the members read the same bytes (journal/cache-groups.md).
#pragma once

#include "base/lru_cache.h"
#include "base/units.h"

namespace rowan {

// Whether a read has waited in a queue. `round_trip_time` is the shortest to its site.
bool IsSiteReadSlow(Duration response_time, Duration round_trip_time);

class SharingPolicy {
 public:
  // So many hosts saturate their site when they start together, before any of them could measure it.
  static constexpr uint64_t kCrowdedSiteMemberCount = 32;

  // `placement_hash` is the same on all hosts.
  bool ShouldShare(uint64_t placement_hash, TimePoint now) const;
  // Whether to ask the group for a block that no reader waits for. That costs CPU time on two hosts, so busy hosts do
  // it only where their misses have already cost as much.
  bool ShouldGuess(uint64_t placement_hash, bool is_small_file);

  void SetSiteMemberCount(uint64_t count) { is_site_crowded_ = count >= kCrowdedSiteMemberCount; }
  void RecordSiteRead(Duration response_time, Duration round_trip_time, TimePoint now);
  // Only for reads that are not guesses.
  void RecordMiss(uint64_t placement_hash);
  void RecordPeerRead(Duration response_time, Duration round_trip_time);
  // The host has received `received_bytes`, for which the site has sent `fetched_bytes` to the owner.
  void RecordSharedRead(uint64_t received_bytes, uint64_t fetched_bytes);

 private:
  // A cold group saves nothing at first. This lets each member spend four times as many bytes on filling it.
  static constexpr int64_t kMaxBalanceBytes = 8 * kMiB;
  static constexpr size_t kMaxMissRecordCount = 16 * 1024;

  bool is_site_crowded_ = false;
  int slow_read_count_ = 0;
  TimePoint congestion_end_time_ = TimePoint::min();
  // What the group has lately saved the site, beyond the least that is worth its costs.
  int64_t balance_bytes_ = kMaxBalanceBytes;
  LruCache<uint64_t, uint64_t> miss_counts_{kMaxMissRecordCount};  // By placement hash.
  uint64_t consecutive_fast_read_count_ = 0;
};

}  // namespace rowan
