// How much work a server keeps in progress: enough to stay busy, and no more, since the excess would wait in queues
// that are neither fair nor aware of deadlines. It has no I/O and no clock of its own (journal/overload.md).
//
// The queueing delay is a request's latency above the baseline: what requests of its class take when little is in
// progress. Once per interval, the limit shrinks if the delay exceeds the baseline plus kToleratedDelay, and grows if
// it is less. If a baseline is too low, the limit falls to its minimum, where it is measured again. To find one that is
// too high, a lasting overload is interrupted by short probes with a fraction of the limit.
//
// The limit stays above what the server has lately been able to complete in kToleratedDelay. A delay at that limit is
// caused by others, and yielding to them would only starve this server's hosts.
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/units.h"

namespace rowan {

class ConcurrencyLimit {
 public:
  // Batches need a queue to fill: on a fast network, a lower value costs much throughput.
  static constexpr Duration kToleratedDelay = 8ms;

  // In the unit of a request's cost.
  struct Bounds {
    size_t min_limit;
    size_t initial_limit;
    size_t max_limit;
  };

  struct Ticket {
    TimePoint start_time;
    uint64_t interval_number = 0;
    size_t cost = 0;
    uint32_t request_class = 0;
    bool was_loaded = false;
  };

  explicit ConcurrencyLimit(const Bounds& bounds) : bounds_(bounds), limit_(bounds.initial_limit) {}

  // A request counts against the limit only until the end of the next interval, which is several typical latencies. So
  // requests that wait for a lease or for a new leader do not keep the others out.
  bool HasCapacity(TimePoint now);
  // Requests of one `request_class` should have similar latencies on an idle server.
  Ticket Acquire(uint32_t request_class, size_t cost, TimePoint now);
  void Release(const Ticket& ticket, TimePoint now);

  size_t limit() const { return limit_; }
  // When capacity may next become free without a Release.
  TimePoint interval_end_time() const { return interval_end_time_; }

 private:
  struct ClassLatency {
    Duration baseline{};  // Zero until it has been measured.
    // Of the requests that have completed in this interval.
    Duration sum{};
    int64_t count = 0;
  };

  bool IsLoaded(size_t cost) const { return cost > bounds_.min_limit / 2 * 3; }
  bool IsProbing() const;
  void FinishInterval(TimePoint now);
  void UpdateLimit(double latency_ratio);

  const Bounds bounds_;
  size_t limit_;
  std::map<uint32_t, ClassLatency> latencies_;

  Duration interval_{};
  uint64_t interval_number_ = 0;
  TimePoint interval_end_time_;
  // The cost of the requests in progress that began in this interval and in the last, by interval number modulo 2.
  std::array<size_t, 2> counted_costs_{};
  // Also includes the older ones.
  size_t total_cost_ = 0;
  // Since `interval_start_time_`.
  size_t completed_cost_ = 0;
  TimePoint interval_start_time_;
  // Cost per second: a maximum that decays.
  double peak_throughput_ = 0;
  // These describe the current interval: the highest `total_cost_` that a request has found, whether a request that
  // began under load has completed, and whether one had to wait.
  size_t peak_cost_ = 0;
  bool has_loaded_sample_ = false;
  bool was_exhausted_ = false;
  // Of the intervals since the last probe in which a request had to wait.
  int exhausted_interval_count_ = 0;
};

}  // namespace rowan
