#include "meta/reclamation/compaction_pacer.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace rowan {
namespace {

constexpr uint64_t kMinWindowBytes = 2 * kMiB;
constexpr double kLazyWindowBytes = 4 * kMiB;
constexpr double kEagerWindowBytes = 16 * kMiB;
constexpr double kEagerPagesPerTurn = 8;
// The copies in flight take space before they free any.
constexpr uint64_t kFreeBytesPerWindowByte = 8;
// A store reports its capacity without the reserve, which is a further 5%.
constexpr double kMaxFillForReserve = 1.025;
// No put takes a store above this. One that is fuller has lost capacity to another program, and has no reserve to keep.
constexpr double kMaxReachableFill = 1.06;
constexpr int kGrowthReportCount = 10;
// The usual time from a relocation until the stores report its sources as deleted.
constexpr std::chrono::duration<double> kDeletionDelay = 1500ms;
constexpr Duration kMinBacklogDuration = 1min;
constexpr Duration kMaxBacklogGap = 15s;

}  // namespace

void CompactionPacer::RecordFills(std::span<const StoreFill> fills, uint32_t data_fragment_count) {
  overhead_ = GetStorageOverhead(std::max(data_fragment_count, 1U));
  if (fills.empty()) return;
  const auto get_fill = [](uint64_t used_bytes, uint64_t capacity_bytes) {
    return static_cast<double>(used_bytes + 1) / static_cast<double>(capacity_bytes + 1);
  };
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  max_store_fill_ = 0;
  for (const StoreFill& fill : fills) {
    const double store_fill = get_fill(fill.used_bytes, fill.capacity_bytes);
    if (fill.IsStalled()) continue;  // Its free space takes no writes.
    used_bytes += std::min(fill.used_bytes, fill.capacity_bytes);
    capacity_bytes += fill.capacity_bytes;
    if (store_fill < kMaxReachableFill) max_store_fill_ = std::max(max_store_fill_, store_fill);
  }
  if (capacity_bytes == 0) return;
  if (std::exchange(reporting_store_count_, fills.size()) != fills.size()) {
    growing_report_count_ = 0;
  } else {
    growing_report_count_ =
        used_bytes > capacity_bytes_ - free_bytes_ ? kGrowthReportCount : std::max(growing_report_count_ - 1, 0);
  }
  has_fills_ = true;
  unreported_bytes_ = 0;
  store_fill_ = get_fill(used_bytes, capacity_bytes);
  capacity_bytes_ = capacity_bytes;
  free_bytes_ = capacity_bytes - used_bytes;
  if (store_fill_ < kEagerStoreFill) backlog_start_time_.reset();
}

void CompactionPacer::RecordRound(TimePoint now, uint64_t relocated_bytes) {
  if (relocated_bytes == 0) return;
  if (now - last_relocation_time_ > kMaxBacklogGap) backlog_start_time_.reset();
  if (!backlog_start_time_ && store_fill_ >= kEagerStoreFill) backlog_start_time_ = now;
  pending_bytes_ = GetPendingBytes(now) + overhead_ * static_cast<double>(relocated_bytes);
  last_relocation_time_ = now;
  unreported_bytes_ += relocated_bytes;
}

bool CompactionPacer::NeedsNewFills() const {
  const double room_bytes = (kMaxFillForReserve - store_fill_) * static_cast<double>(capacity_bytes_);
  return has_fills_ && static_cast<double>(unreported_bytes_) * overhead_ > room_bytes;
}

double CompactionPacer::GetPendingBytes(TimePoint now) const {
  return pending_bytes_ * std::exp((last_relocation_time_ - now) / kDeletionDelay);
}

double CompactionPacer::GetSettledFill(TimePoint now) const {
  if (store_fill_ <= kLazyStoreFill) return store_fill_;
  const double fill = store_fill_ - GetPendingBytes(now) / static_cast<double>(capacity_bytes_ + 1);
  return std::max(fill, kLazyStoreFill);
}

bool CompactionPacer::NeedsPromptDeletion(TimePoint now) const {
  return GetPendingBytes(now) * kFreeBytesPerWindowByte > static_cast<double>(free_bytes_) &&
         store_fill_ > kLazyStoreFill;
}

double CompactionPacer::GetUrgency() const {
  return std::clamp((store_fill_ - kLazyStoreFill) / (kEagerStoreFill - kLazyStoreFill), 0.0, 1.0);
}

size_t CompactionPacer::GetWindowBytes() const {
  const auto window_bytes = static_cast<uint64_t>(std::lerp(kLazyWindowBytes, kEagerWindowBytes, GetUrgency()));
  return std::clamp(free_bytes_ / kFreeBytesPerWindowByte, kMinWindowBytes, window_bytes);
}

size_t CompactionPacer::GetConcurrentStepCount() const {
  if (store_fill_ <= kLazyStoreFill) return 1;
  return std::bit_floor(
      std::clamp<size_t>(free_bytes_ / kFreeBytesPerWindowByte / GetWindowBytes(), 1, kMaxConcurrentStepCount));
}

size_t CompactionPacer::GetPagesPerTurn() const {
  return static_cast<size_t>(std::lerp(1.0, kEagerPagesPerTurn, GetUrgency()));
}

Duration CompactionPacer::GetRequestTime(Duration scan_duration) const {
  constexpr int kLazyRequestTimePerScanTime = 8;
  return GetPause(kLazyRequestTimePerScanTime * scan_duration);
}

Duration CompactionPacer::GetPause(Duration step_duration) const {
  return std::chrono::duration_cast<Duration>(step_duration * (1 - GetUrgency()));
}

bool CompactionPacer::MayUseReserve() const { return has_fills_ && max_store_fill_ < kMaxFillForReserve; }

bool CompactionPacer::IsBehind(TimePoint now) const {
  return backlog_start_time_ && last_relocation_time_ - *backlog_start_time_ >= kMinBacklogDuration &&
         now - last_relocation_time_ <= kMaxBacklogGap;
}

}  // namespace rowan
