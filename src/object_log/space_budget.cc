#include "object_log/space_budget.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace rowan {
namespace {

// Of the writable bytes. The rest is the garbage that keeps the cost of compaction bounded in a full log.
constexpr double kConversionFraction = 0.8;
constexpr double kNewObjectFraction = 0.93;
constexpr double kRepairFraction = 0.95;
constexpr double kRelocationFraction = 0.98;

// Garbage as a fraction of the slack: the most that may stay, and the least at which puts are delayed.
constexpr double kMaxAllowedSlackFraction = 0.65;
constexpr double kMinDelaySlackFraction = 0.8;

constexpr Duration kRecentPutHalfLife = 4s;
// A busy log tolerates further garbage: the puts of about 3 minutes, up to this multiple of the live bytes. With
// uniformly random deletions, a victim then has less than a tenth of live data.
constexpr uint64_t kBusyGarbagePerRecentPutByte = 32;
constexpr double kMaxBusyGarbageRatio = 1.5;

constexpr double kMinDutyCycle = 0.25;
constexpr double kReclamationRateWeight = 0.25;
// Of the rate of compaction.
constexpr double kMinPutRateFraction = 0.25;
constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

// Above this fraction of the limit of live bytes, puts are paced so that the rest would last for kMinTimeToFull.
constexpr double kMinDelayFill = 0.85;
constexpr Duration kMinTimeToFull = 2s;
// A log without a deletion for this long is simply filling up, and a delay would only postpone the error.
constexpr Duration kRecentDeletionPeriod = 15s;

// Far below the timeout of a put.
constexpr Duration kMaxPutDelay = 400ms;
// Delays that are closer together than this are one series, which is reported once it has lasted as long.
constexpr Duration kDelayReportPeriod = 5s;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }
uint64_t ScaleBytes(uint64_t bytes, double factor) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * factor);
}

// Rises linearly from 0 at `low` to 1 at `high`.
double Interpolate(uint64_t value, uint64_t low, uint64_t high) {
  if (value <= low) return 0;
  return value >= high ? 1 : static_cast<double>(value - low) / static_cast<double>(high - low);
}

}  // namespace

Task<> SpaceBudget::Refresh() {
  const uint64_t used_bytes = segments_.total_bytes();
  const Result<DiskSpace> space = co_await runtime_.disk().GetSpace();
  if (space.ok()) {
    // The margin is for the index and the node's other files.
    capacity_bytes_ =
        SubtractSaturating(used_bytes + space->available_bytes, std::min(space->total_bytes / 32, 128 * kMiB));
    nominal_capacity_bytes_ = space->total_bytes;
    if (options_.capacity_bytes != 0) {
      capacity_bytes_ = std::min(capacity_bytes_, options_.capacity_bytes);
      nominal_capacity_bytes_ = std::min(nominal_capacity_bytes_, options_.capacity_bytes);
    }
  }
  const TimePoint now = runtime_.Now();
  const Duration elapsed = now - std::exchange(last_refresh_time_, now);
  recent_put_bytes_ =
      ScaleBytes(recent_put_bytes_, std::exp2(-ConvertToSeconds(elapsed) / ConvertToSeconds(kRecentPutHalfLife)));
}

// Every stream's active segment may be a recycled one, whose unwritten part is garbage. So segments must be small
// beside the slack of a full log, unless that makes their padding significant.
uint64_t SpaceBudget::GetSegmentBytes() const {
  const uint64_t size = std::max(options_.min_segment_bytes, index_.live_bytes() / 1024);
  const uint64_t limit = std::clamp(kMiB, capacity_bytes_ / 256, capacity_bytes_ / 32);
  return std::max(std::min({size, options_.max_segment_bytes, limit}), 16 * kKiB);
}

uint64_t SpaceBudget::GetReserveBytes() const {
  // A segment ends with the first record that reaches its size.
  const uint64_t overshoot = std::min<uint64_t>(kMaxObjectBytes, capacity_bytes_ / 16);
  return std::min(capacity_bytes_ / 16, 4 * options_.max_segment_bytes) + overshoot;
}

uint64_t SpaceBudget::GetLiveBytesLimit(PutKind kind) const {
  if (kind == PutKind::kConversion) return ScaleBytes(GetWritableBytes(), kConversionFraction);
  if (kind == PutKind::kRelocation) return ScaleBytes(GetWritableBytes(), kRelocationFraction);
  return ScaleBytes(GetWritableBytes(), kind == PutKind::kRepair ? kRepairFraction : kNewObjectFraction);
}

uint64_t SpaceBudget::GetSlackBytes() const { return SubtractSaturating(GetWritableBytes(), index_.live_bytes()); }

uint64_t SpaceBudget::GetGarbageBytes() const {
  return SubtractSaturating(segments_.total_bytes(), segments_.spare_bytes() + index_.live_bytes());
}

// Garbage that is left for a while grows without any copying, so a busy log with free space tolerates more.
uint64_t SpaceBudget::GetAllowedGarbage() const {
  const uint64_t live_bytes = index_.live_bytes();
  const uint64_t idle_bytes = ScaleBytes(live_bytes, options_.max_garbage_ratio) + kMinAllowedGarbage;
  const uint64_t busy_bytes = std::clamp(ScaleBytes(live_bytes, kMaxBusyGarbageRatio), recent_put_bytes_,
                                         kBusyGarbagePerRecentPutByte * recent_put_bytes_);
  return std::min(idle_bytes + busy_bytes, ScaleBytes(GetSlackBytes(), kMaxAllowedSlackFraction));
}

uint64_t SpaceBudget::GetDebtBytes() const { return SubtractSaturating(GetGarbageBytes(), GetAllowedGarbage()); }

double SpaceBudget::GetDutyCycle() const {
  const uint64_t allowed_bytes = GetAllowedGarbage();
  const uint64_t full_speed_bytes = ScaleBytes(allowed_bytes, kMinDelaySlackFraction / kMaxAllowedSlackFraction);
  return std::lerp(kMinDutyCycle, 1.0, Interpolate(GetGarbageBytes(), allowed_bytes, full_speed_bytes));
}

void SpaceBudget::RecordReclamation(uint64_t bytes, Duration duration) {
  const double rate = static_cast<double>(bytes) / ConvertToSeconds(std::max<Duration>(duration, 1us));
  reclaimed_bytes_per_second_ =
      reclaimed_bytes_per_second_ == 0 ? rate : std::lerp(reclaimed_bytes_per_second_, rate, kReclamationRateWeight);
}

// The allowed rate falls continuously over the last part of the slack. It equals the rate of
// compaction in the middle, so that is where an overloaded log settles.
double SpaceBudget::GetGarbageRateLimit(uint64_t queued_put_bytes) const {
  const double pressure = Interpolate(GetGarbageBytes() + queued_put_bytes,
                                      ScaleBytes(GetSlackBytes(), kMinDelaySlackFraction), GetSlackBytes());
  if (pressure == 0 || reclaimed_bytes_per_second_ == 0) return kUnlimitedRate;
  return reclaimed_bytes_per_second_ * std::max((1 - pressure) / pressure, kMinPutRateFraction);
}

double SpaceBudget::GetFillRateLimit(uint64_t queued_put_bytes) const {
  const uint64_t limit = GetLiveBytesLimit(PutKind::kNew);
  const uint64_t live_bytes = index_.live_bytes() + queued_put_bytes;
  const double pressure = Interpolate(live_bytes, ScaleBytes(limit, kMinDelayFill), limit);
  if (pressure == 0 || !last_deletion_time_ || runtime_.Now() > *last_deletion_time_ + kRecentDeletionPeriod) {
    return kUnlimitedRate;
  }
  return static_cast<double>(SubtractSaturating(limit, live_bytes) + 1) / ConvertToSeconds(kMinTimeToFull) / pressure;
}

Duration SpaceBudget::ReservePutDelay(uint64_t size, uint64_t queued_put_bytes) {
  const double bytes_per_second = std::min(GetGarbageRateLimit(queued_put_bytes), GetFillRateLimit(queued_put_bytes));
  if (std::isinf(bytes_per_second)) return {};
  const auto cost = std::chrono::duration_cast<Duration>(1.0s * static_cast<double>(size) / bytes_per_second);
  const TimePoint now = runtime_.Now();
  const TimePoint start_time = std::max(next_put_time_, now);
  next_put_time_ = std::min(start_time + cost, now + kMaxPutDelay);
  if (start_time > now) {
    ++delayed_put_count_;
    if (now - std::exchange(last_delay_time_, now) > kDelayReportPeriod) first_delay_time_ = now;
  }
  return start_time - now;
}

bool SpaceBudget::IsCompactionBehind() const {
  return last_delay_time_ - first_delay_time_ >= kDelayReportPeriod &&
         runtime_.Now() - last_delay_time_ <= kDelayReportPeriod;
}

}  // namespace rowan
