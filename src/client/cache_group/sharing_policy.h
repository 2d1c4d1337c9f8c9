// Decides which blocks a host asks its cache group for. A read from a peer costs the hosts about twice the CPU time of
// one from a server, so it pays only while the servers are short of capacity (journal/cache-groups.md).
//
// The shared blocks are those whose placement hash is below a threshold, so hosts with similar thresholds agree on
// them. The threshold rises while the group has most of what is asked for, or answers sooner than the servers.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace rowan {

// Whether a read has waited in a queue. `round_trip_time` is the shortest to its site.
bool IsSiteReadSlow(Duration response_time, Duration round_trip_time);

class SharingPolicy {
 public:
  // So many hosts saturate their site when they start together, before any of them could measure it.
  static constexpr uint64_t kCrowdedSiteMemberCount = 32;
  static constexpr uint64_t kCrowdedSiteMemberCountWithGateways = 96;

  // `placement_hash` is the same on all hosts.
  bool ShouldShare(uint64_t placement_hash, TimePoint now) const;
  // Whether the group takes so many reads that a guess at the site would displace a read.
  bool AreServersSaturated(TimePoint now) const;
  // Whether to ask the group for blocks that no reader waits for. They cost CPU time on two hosts, which delays other
  // members' reads.
  bool ShouldGuess() const;

  void SetSiteMemberCount(uint64_t count) { site_member_count_ = count; }
  // Whether gateways can take the reads that the site has no capacity for.
  void SetHasGateways(bool has_gateways) { has_gateways_ = has_gateways; }
  bool has_gateways() const { return has_gateways_; }
  // These are only for reads that a reader waits for. A server is the site or a gateway. `is_hit` says that the owner
  // has had the bytes without a fetch for this read.
  void RecordServerRead(Duration response_time, Duration round_trip_time, TimePoint now);
  void RecordPeerRead(Duration response_time, Duration round_trip_time, bool is_hit);

 private:
  static constexpr uint64_t kMaxThreshold = 512;

  // Whether the site is crowded or has lately been congested. Otherwise the host uses no peer.
  bool IsActive(TimePoint now) const;
  void UpdateThreshold();

  uint64_t site_member_count_ = 0;
  bool has_gateways_ = false;
  int slow_read_count_ = 0;
  TimePoint congestion_end_time_ = TimePoint::min();
  uint64_t threshold_ = kMaxThreshold;
  // Moving averages.
  Duration server_response_time_{};
  Duration peer_response_time_{};
  double hit_ratio_ = 1;
  uint64_t consecutive_fast_read_count_ = 0;
};

}  // namespace rowan
