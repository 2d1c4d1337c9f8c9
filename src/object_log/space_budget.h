// The space of an object log: how much new objects may take, how much garbage may stay, and how fast puts may arrive.
//
// New objects never use the reserve, which holds the live records of any one segment. So compaction can always proceed,
// and a full log can still delete. The *slack* is the rest of the capacity, less the live bytes. As garbage takes more
// of the slack, compaction starts, then stops pausing, then delays puts, and only at the end blocks them.
//
// Live bytes include the dead ranges of objects, which only the owner frees, by rewriting and deleting those objects.
// While it deletes, puts are also delayed as the live bytes approach their limit, so that they settle at its rate.
#pragma once

#include "object_log/object_index.h"
#include "object_log/object_log.h"

namespace rowan {

class SpaceBudget {
 public:
  SpaceBudget(Runtime& runtime, const ObjectLogOptions& options, const SegmentSet& segments, const ObjectIndex& index)
      : runtime_(runtime), options_(options), segments_(segments), index_(index) {}

  // Measures the file system again, and lets recent_put_bytes() decay.
  Task<> Refresh();
  void RecordPut(uint64_t size) { recent_put_bytes_ += size; }
  void RecordDeletion() { last_deletion_time_ = runtime_.Now(); }
  // Compaction has freed `bytes` more than it wrote in `duration`, which excludes its pauses.
  void RecordReclamation(uint64_t bytes, Duration duration);
  // Compaction has found no victim, so delaying puts would gain nothing.
  void ResetReclamationRate() { reclaimed_bytes_per_second_ = 0; }
  // Returns how long a put of `size` bytes must wait for compaction to keep up, and charges it to the later puts.
  Duration ReservePutDelay(uint64_t size, uint64_t queued_put_bytes);

  uint64_t GetLiveBytesLimit(PutKind kind) const;
  uint64_t GetSegmentBytes() const;
  uint64_t GetReserveBytes() const;
  // Whether the segments may grow by `size` bytes without using the reserve.
  bool HasCapacity(uint64_t size) const { return segments_.total_bytes() + size <= GetWritableBytes(); }
  // The garbage above what may stay.
  uint64_t GetDebtBytes() const;
  // The fraction of the time for which compaction should run. It is positive, and reaches 1 before puts are delayed.
  double GetDutyCycle() const;
  // True if puts have been delayed for some seconds, and still are.
  bool IsCompactionBehind() const;

  uint64_t nominal_capacity_bytes() const { return nominal_capacity_bytes_; }
  // What was put in about the last 6 s.
  uint64_t recent_put_bytes() const { return recent_put_bytes_; }

  static constexpr uint64_t kMinAllowedGarbage = 512 * kKiB;

 private:
  uint64_t GetWritableBytes() const { return capacity_bytes_ - GetReserveBytes(); }
  uint64_t GetSlackBytes() const;
  uint64_t GetGarbageBytes() const;
  uint64_t GetAllowedGarbage() const;
  // The bytes per second of puts that the garbage and the live bytes allow. Infinite without pressure.
  double GetGarbageRateLimit(uint64_t queued_put_bytes) const;
  double GetFillRateLimit(uint64_t queued_put_bytes) const;

  Runtime& runtime_;
  const ObjectLogOptions& options_;
  const SegmentSet& segments_;
  const ObjectIndex& index_;

  uint64_t capacity_bytes_ = 0;
  uint64_t nominal_capacity_bytes_ = 0;
  uint64_t recent_put_bytes_ = 0;
  TimePoint last_refresh_time_;
  double reclaimed_bytes_per_second_ = 0;  // 0 if unknown.
  std::optional<TimePoint> last_deletion_time_;
  TimePoint next_put_time_;
  // Of the current series of delayed puts.
  TimePoint first_delay_time_;
  TimePoint last_delay_time_;
  uint64_t& delayed_put_count_ = runtime_.metrics().GetValue("object_log_delayed_puts_total");
};

}  // namespace rowan
