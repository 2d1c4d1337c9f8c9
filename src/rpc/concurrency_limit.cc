#include "rpc/concurrency_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rowan {
namespace {

// A QueueMeter needs this long to show the effect of a step.
constexpr Duration kInterval = 50ms;
constexpr double kMinStepFactor = 0.5;
constexpr double kMaxStepFactor = 1.5;
// The limit stays above what the server has lately completed in this time. A queue that remains at that limit is caused
// by others, and yielding to them would only starve this server's hosts.
constexpr Duration kMinBacklog = 8ms;
constexpr double kThroughputHalfLifeSeconds = 4;
// Bounds a queue that no server measures. Calls between servers time out at 1.5 times this mean latency.
constexpr Duration kMaxLatency = 1s;
// While too few requests complete for kMaxLatency, the limit grows quickly only up to this multiple of the initial one.
// While none completes, it grows only slowly, or the backlog of an election would reach the new leader at once.
constexpr size_t kMaxStalledLimitFactor = 4;
// The limit grows only while every resource has a lower utilization than this.
constexpr double kMaxUtilization = 0.8;
constexpr double kMinUtilization = 0.01;  // As a divisor.
// Batching keeps the utilization high well below the peak throughput. So utilization alone lowers the limit only to
// what the server has lately completed in this time, and not below the initial limit.
constexpr Duration kSaturatedBacklog = 10ms;
// An unused limit returns to the initial one by this fraction per interval.
constexpr size_t kDecayDivisor = 32;

}  // namespace

bool ConcurrencyLimit::HasCapacity(TimePoint now) {
  if (now >= GetIntervalEndTime()) FinishInterval(now);
  interval_.was_exhausted |= cost_in_progress_ >= limit_;
  return cost_in_progress_ < limit_;
}

ConcurrencyLimit::Ticket ConcurrencyLimit::Acquire(size_t cost, TimePoint now) {
  cost_in_progress_ += cost;
  interval_.peak_cost = std::max(interval_.peak_cost, cost_in_progress_);
  return {now, cost};
}

void ConcurrencyLimit::Release(const Ticket& ticket, TimePoint now) {
  cost_in_progress_ -= ticket.cost;
  interval_.completed_cost += ticket.cost;
  interval_.latency_sum += now - ticket.start_time;
  ++interval_.completed_count;
}

TimePoint ConcurrencyLimit::GetIntervalEndTime() const { return interval_.start_time + kInterval; }

size_t ConcurrencyLimit::ComputeUsefulLimit(const ResourceLoad& load) const {
  // The utilization grows at most in proportion to the limit. Above kMaxUtilization it hides most of the excess.
  const double headroom = kMaxUtilization / std::max(load.utilization, kMinUtilization);
  const double limit = static_cast<double>(limit_) * std::min(headroom, headroom * headroom);
  const double saturated_limit = peak_throughput_ * ConvertToSeconds(kSaturatedBacklog + load.transit_time);
  return std::max(bounds_.initial_limit, static_cast<size_t>(std::max(limit, saturated_limit)));
}

void ConcurrencyLimit::FinishInterval(TimePoint now) {
  const Interval interval = std::exchange(interval_, {.start_time = now, .peak_cost = cost_in_progress_});
  const double seconds = ConvertToSeconds(now - interval.start_time);
  peak_throughput_ = std::max(peak_throughput_ * std::exp2(-seconds / kThroughputHalfLifeSeconds),
                              static_cast<double>(interval.completed_cost) / seconds);
  if (interval.completed_count > 0) mean_latency_ = interval.latency_sum / interval.completed_count;
  // The pressure says nothing about a limit that was far from being reached.
  if (interval.peak_cost < limit_ / 2) {
    limit_ = limit_ - limit_ / kDecayDivisor + bounds_.initial_limit / kDecayDivisor;
    return;
  }
  const ResourceLoad load = get_load_();
  const double pressure = std::max(load.pressure, ConvertToSeconds(mean_latency_) / ConvertToSeconds(kMaxLatency));
  const bool is_stalled = interval.completed_cost < limit_ / (kMaxLatency / kInterval);
  // The square root damps the oscillation that the lag of one interval would cause.
  const double factor = 1 / std::clamp(std::sqrt(pressure), 1 / kMaxStepFactor, 1 / kMinStepFactor);
  size_t limit = limit_;
  if (pressure <= 1 && interval.was_exhausted) {
    if (interval.completed_count > 0 && (!is_stalled || limit < kMaxStalledLimitFactor * bounds_.initial_limit)) {
      limit = static_cast<size_t>(static_cast<double>(limit) * factor);
    }
    // This evens out the limits of servers that wait for the same bottleneck, and lets light hosts pass a stall.
    limit += bounds_.min_limit / 16;
  } else if (pressure > 1) {
    // Requests that are stalled, such as by a lease, add nothing to the queue. So the step is a share of the others.
    const double active_cost =
        static_cast<double>(interval.completed_cost) * std::min(ConvertToSeconds(mean_latency_) / seconds, 1.0);
    limit -= std::min(limit, static_cast<size_t>(active_cost * (1 - factor)));
  }
  // Stalled requests do not cause the utilization.
  if (!is_stalled) limit = std::min(limit, ComputeUsefulLimit(load));
  const auto sustained_limit =
      static_cast<size_t>(peak_throughput_ * ConvertToSeconds(kMinBacklog + load.transit_time));
  limit_ = std::clamp(std::max(limit, sustained_limit), bounds_.min_limit, bounds_.max_limit);
}

}  // namespace rowan
