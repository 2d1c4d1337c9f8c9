#include "site/spare_capacity.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kInterval = 50ms;
constexpr double kAveragedIntervalCount = 4;
// Replies that are late for a smaller part of an interval are a burst, whose rate says nothing about the link's.
constexpr double kMinQueueFraction = 0.8;
// Random arrivals queue long before a link is full.
constexpr double kTargetUtilization = 0.7;
// The limit over the delivered rate, before the first queue and after it.
constexpr double kStartupGain = 2;
constexpr double kProbeGain = 1.25;
// A probe delays every host that shares the queue. With few of them it is cheap, and the queue may be a host's own.
constexpr double kProbeDelayPerLateTime = 4;
constexpr Duration kMaxProbeDelay = 8s;
// Lets the limit recover from an interval that has delivered nothing.
constexpr double kMinRateLimit = 256 * kKiB;

// Both in time at the spare rate. The debt admits the requests that hosts have sent before they learn their rate.
constexpr Duration kMaxBurst = 10ms;
constexpr Duration kMaxDebt = 30ms;
// Bounds the refusals of a busy site to a few hundred per second.
constexpr Duration kRetryDelayPerHost = 5ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kHostPeriod = 2 * kMaxRetryDelay;

}  // namespace

SpareCapacity::Decision SpareCapacity::AdmitPrefetch(const PeerIdentity& host, uint64_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now >= host_period_end_time_) {
    previous_host_count_ = now < host_period_end_time_ + kHostPeriod ? hosts_.size() : 0;
    hosts_.clear();
    host_period_end_time_ = now + kHostPeriod;
  }
  hosts_.insert(&host);
  const auto host_count = static_cast<int>(std::max(hosts_.size(), previous_host_count_));

  if (now > refill_time_) token_bytes_ += spare_rate_ * ConvertToSeconds(now - std::exchange(refill_time_, now));
  token_bytes_ = std::min(token_bytes_, spare_rate_ * ConvertToSeconds(kMaxBurst));
  if (token_bytes_ <= -spare_rate_ * ConvertToSeconds(kMaxDebt)) {
    return {.retry_delay = std::clamp(host_count * kRetryDelayPerHost, kMaxDebt, kMaxRetryDelay)};
  }
  token_bytes_ -= static_cast<double>(byte_count);
  return {.bytes_per_second = token_bytes_ > 0 ? 0 : static_cast<uint64_t>(spare_rate_ / host_count) + 1};
}

void SpareCapacity::AddSample(const SendSample& sample, TimePoint now) {
  const std::lock_guard lock(mutex_);
  // An idle site takes no samples, and that time belongs to no interval.
  interval_start_time_ += std::max(now - sample.duration - std::exchange(last_sample_time_, now), Duration::zero());
  if (sample.late_count > sample.prompt_count) interval_.duration += sample.duration;
  interval_.acknowledged_bytes += sample.acknowledged_bytes;
  interval_.prompt_count += sample.prompt_count;
  interval_.late_count += sample.late_count;
  interval_late_time_ += sample.late_count * sample.duration;
  if (now < interval_start_time_ + kInterval) return;
  FinishInterval(now - std::exchange(interval_start_time_, now), now);
  interval_ = {};
  interval_late_time_ = {};
}

void SpareCapacity::FinishInterval(Duration duration, TimePoint now) {
  const double delivered_rate = static_cast<double>(interval_.acknowledged_bytes) / ConvertToSeconds(duration);
  const double read_rate = static_cast<double>(read_bytes_.exchange(0)) / ConvertToSeconds(duration);
  delivered_rate_ += (delivered_rate - delivered_rate_) / kAveragedIntervalCount;
  read_rate_ += (read_rate - read_rate_) / kAveragedIntervalCount;

  if (interval_.late_count > interval_.prompt_count && interval_.duration >= kMinQueueFraction * duration) {
    rate_limit_ = kTargetUtilization * std::max(delivered_rate, delivered_rate_);
    spare_rate_ = 0;
    const auto probe_delay = std::chrono::duration_cast<Duration>(kProbeDelayPerLateTime * interval_late_time_);
    probe_time_ = std::max(probe_time_.value_or(now), now + std::min(probe_delay, kMaxProbeDelay));
    return;
  }
  if (probe_time_ && now < *probe_time_) {
    rate_limit_ = std::max(rate_limit_, kTargetUtilization * delivered_rate_);
  } else {
    rate_limit_ = std::max({rate_limit_, (probe_time_ ? kProbeGain : kStartupGain) * delivered_rate, kMinRateLimit});
  }
  spare_rate_ = std::max(rate_limit_ - read_rate_, 0.0);
}

uint64_t SpareCapacity::GetSpareRate() const {
  const std::lock_guard lock(mutex_);
  return static_cast<uint64_t>(spare_rate_);
}

}  // namespace rowan
