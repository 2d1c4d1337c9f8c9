// Decides from the stores' fill how fast a shard's periodic compaction runs, and whether it has fallen behind.
#pragma once

#include <set>

#include "rpc/schema/store_fills.h"
#include "volume/shard/shard_garbage.h"

namespace rowan {

class CompactionPacer {
 public:
  static constexpr size_t kMaxConcurrentStepCount = 4;

  // `data_fragment_count` is the layout of new large objects.
  void RecordFills(std::span<const StoreFill> fills, uint32_t data_fragment_count = 1);
  // Call it after each round of periodic compaction.
  void RecordRound(TimePoint now, uint64_t relocated_bytes);

  bool has_fills() const { return has_fills_; }
  // The used share of all stores' capacity, or 0 before the first report.
  double store_fill() const { return store_fill_; }
  // The same without the space that recent relocations are about to free. A limit on garbage that followed store_fill
  // would fall because compaction runs, and so make it run faster still.
  double GetSettledFill(TimePoint now) const;
  // True if the dead objects that wait for their grace period take space that is needed.
  bool NeedsPromptDeletion(TimePoint now) const;
  // True if the copies since the last RecordFills may have taken the free space that it reported.
  bool NeedsNewFills() const;
  bool HasRelocatedSince(TimePoint time) const { return pending_bytes_ > 0 && last_relocation_time_ >= time; }
  // The limit on the payload of one step.
  size_t GetWindowBytes() const;
  // A power of two. A step mostly waits for busy stores, so one at a time cannot keep up with a peak load.
  size_t GetConcurrentStepCount() const;
  // The pages that a scan reads without yielding. A turn of an overloaded loop takes much longer than a page.
  size_t GetPagesPerTurn() const;
  // How long a busy loop serves its requests after a scan that took `scan_duration`. It is 0 from kEagerStoreFill on.
  Duration GetRequestTime(Duration scan_duration) const;
  // The pause after a step that took `step_duration`: as long as the step up to kLazyStoreFill, and none from
  // kEagerStoreFill on.
  Duration GetPause(Duration step_duration) const;
  // Puts into the reserve are not delayed. Its second half is left to urgent passes.
  bool MayUseReserve() const;
  // True if the stores are above kEagerStoreFill and filling up, or too full to grow, so writes are about to wait for
  // space.
  bool IsSpaceRunningOut() const { return store_fill_ >= (growing_report_count_ > 0 ? kEagerStoreFill : 0.95); }
  // True if the stores have stayed above kEagerStoreFill for a minute in which compaction kept finding work.
  bool IsBehind(TimePoint now) const;

 private:
  double GetUrgency() const;
  // An estimate of the bytes on the stores that relocations have replaced, but that are not yet deleted.
  double GetPendingBytes(TimePoint now) const;

  bool has_fills_ = false;
  double overhead_ = GetStorageOverhead(1);
  double store_fill_ = 0;
  double max_store_fill_ = 0;
  size_t reporting_store_count_ = 0;
  uint64_t free_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
  uint64_t unreported_bytes_ = 0;
  int growing_report_count_ = 0;  // The further reports for which the last growth of the used bytes counts.
  double pending_bytes_ = 0;      // As of `last_relocation_time_`.
  std::optional<TimePoint> backlog_start_time_;
  TimePoint last_relocation_time_;
};

}  // namespace rowan
