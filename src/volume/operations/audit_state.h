// The part of a volume's header that describes its audit trail (audit_trail.h).
#pragma once

#include <vector>

#include "base/formats.h"
#include "base/units.h"

namespace rowan::volume {

// All replicas of a shard must agree on these limits.
inline constexpr Duration kAuditLifetime = 30 * 24h;
inline constexpr uint64_t kMaxAuditBytes = 256 * kMiB;

// Consecutive records that are dropped together, so that enforcing the limits reads none of them.
struct AuditSegment {
  using Format = StoredRecordFormat;
  uint64_t end_index = 0;
  uint64_t byte_count = 0;
  WallTime start_time{};
  WallTime max_time{};

  bool operator==(const AuditSegment&) const = default;
};

struct AuditState {
  using Format = StoredRecordFormat;

  uint64_t GetEndIndex() const { return segments.empty() ? first_index : segments.back().end_index; }
  bool HasDroppedRecords() const { return first_stored_index < first_index; }
  bool HasExpiredSegment(WallTime time) const {
    return !segments.empty() && segments.front().max_time + kAuditLifetime <= time;
  }
  bool operator==(const AuditState&) const = default;

  // The records in [first_stored_index, first_index) have been dropped, and wait for ReclaimRecords.
  uint64_t first_stored_index = 0;
  uint64_t first_index = 0;
  std::vector<AuditSegment> segments;
  uint64_t byte_count = 0;  // Of `segments`.
  WallTime last_dropped_time{};
};

}  // namespace rowan::volume
