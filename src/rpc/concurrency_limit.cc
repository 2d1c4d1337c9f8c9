#include "rpc/concurrency_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rowan {
namespace {

constexpr Duration kMinInterval = 20ms;
constexpr Duration kMaxInterval = 500ms;
constexpr int kLatenciesPerInterval = 3;
// The mean of fewer samples is too often low by chance.
constexpr int64_t kMinSampleCountUnderLoad = 32;
constexpr double kMinStepFactor = 0.5;
constexpr double kMaxStepFactor = 1.25;
constexpr int kIntervalsBetweenProbes = 24;
// The first one drains the queue.
constexpr int kIntervalsPerProbe = 2;
constexpr size_t kProbeDivisor = 4;
constexpr double kThroughputHalfLifeSeconds = 4;

}  // namespace

bool ConcurrencyLimit::IsProbing() const { return exhausted_interval_count_ >= kIntervalsBetweenProbes; }

bool ConcurrencyLimit::HasCapacity(TimePoint now) {
  if (now >= interval_end_time_) FinishInterval(now);
  const size_t limit = IsProbing() ? std::max(limit_ / kProbeDivisor, bounds_.min_limit) : limit_;
  const bool has_capacity = counted_costs_[0] + counted_costs_[1] < limit;
  was_exhausted_ |= !has_capacity;
  return has_capacity;
}

ConcurrencyLimit::Ticket ConcurrencyLimit::Acquire(uint32_t request_class, size_t cost, TimePoint now) {
  const Ticket ticket{now, interval_number_, cost, request_class, IsLoaded(total_cost_)};
  peak_cost_ = std::max(peak_cost_, total_cost_);
  total_cost_ += cost;
  counted_costs_[interval_number_ % 2] += cost;
  return ticket;
}

void ConcurrencyLimit::Release(const Ticket& ticket, TimePoint now) {
  total_cost_ -= ticket.cost;
  completed_cost_ += ticket.cost;
  has_loaded_sample_ |= ticket.was_loaded;
  if (ticket.interval_number + 1 >= interval_number_) counted_costs_[ticket.interval_number % 2] -= ticket.cost;
  ClassLatency& latency = latencies_[ticket.request_class];
  // The bound keeps a few stalled requests from dominating the mean.
  latency.sum += std::min(now - ticket.start_time, 2 * interval_);
  ++latency.count;
}

void ConcurrencyLimit::FinishInterval(TimePoint now) {
  const double seconds = ConvertToSeconds(std::max(now - std::exchange(interval_start_time_, now), kMinInterval));
  peak_throughput_ = std::max(peak_throughput_ * std::exp2(-seconds / kThroughputHalfLifeSeconds),
                              static_cast<double>(std::exchange(completed_cost_, 0)) / seconds);
  const bool was_unloaded = !IsLoaded(peak_cost_) && !has_loaded_sample_;
  Duration latency_sum{};
  Duration tolerated_sum{};
  int64_t total_count = 0;
  for (auto& [request_class, latency] : latencies_) {
    if (latency.count == 0) continue;
    const Duration mean = latency.sum / latency.count;
    if (was_unloaded) {
      latency.baseline += (mean - latency.baseline) / 4;
    } else if (latency.count >= kMinSampleCountUnderLoad && mean < interval_) {
      latency.baseline = std::min(latency.baseline, mean);
    }
    tolerated_sum += (2 * latency.baseline + kToleratedDelay) * latency.count;
    latency_sum += std::exchange(latency.sum, {});
    total_count += std::exchange(latency.count, 0);
  }
  if (latency_sum > 0s) {
    if (!IsProbing()) UpdateLimit(ConvertToSeconds(latency_sum) / ConvertToSeconds(tolerated_sum));
    interval_ = std::min(kLatenciesPerInterval * latency_sum / total_count, 2 * interval_);
  }
  // A baseline below the tolerated delay has too little effect to be worth a probe.
  if (IsProbing() || (was_exhausted_ && tolerated_sum > 3 * kToleratedDelay * total_count)) {
    exhausted_interval_count_ = (exhausted_interval_count_ + 1) % (kIntervalsBetweenProbes + kIntervalsPerProbe);
  }
  interval_ = std::clamp(interval_, kMinInterval, kMaxInterval);
  interval_end_time_ = now + interval_;
  counted_costs_[++interval_number_ % 2] = 0;
  peak_cost_ = 0;
  has_loaded_sample_ = was_exhausted_ = false;
}

void ConcurrencyLimit::UpdateLimit(double latency_ratio) {
  // The latency says nothing about a limit that was not reached.
  if (!was_exhausted_ && (latency_ratio <= 1 || peak_cost_ < limit_ / 2)) return;
  // The square root damps the oscillation that the lag of one interval would cause.
  const double factor = std::clamp(1 / std::sqrt(latency_ratio), kMinStepFactor, kMaxStepFactor);
  // The constant term evens out the limits of servers that wait for the same bottleneck.
  const size_t limit = static_cast<size_t>(static_cast<double>(limit_) * factor) + bounds_.min_limit / 16;
  const auto sustained_limit = static_cast<size_t>(peak_throughput_ * ConvertToSeconds(kToleratedDelay));
  // A small one is not worth keeping the limit from its minimum, where the baselines are measured.
  const bool is_sustained = sustained_limit > std::max(limit, 2 * bounds_.min_limit);
  limit_ = std::clamp(is_sustained ? sustained_limit : limit, bounds_.min_limit, bounds_.max_limit);
}

}  // namespace rowan
