// How much work of one kind a server keeps in progress: enough to keep the resources that it needs busy, and no more,
// since the excess would wait in queues that are neither fair nor aware of deadlines (journal/admission.md).
//
// The limit follows the *pressure*: the queueing delay that the owners of those resources report, divided by the
// tolerated one. It shrinks while the pressure is above 1, and grows while that is lower and requests wait. A latency
// without a queue, such as that of a slow link, therefore raises the limit.
//
// Most requests for a saturated server wait in their senders' batches, where it cannot see them. So the limit also
// stays near its initial value while a resource's utilization is high. It has no I/O and no clock of its own.
#pragma once

#include <cstdint>
#include <functional>

#include "base/units.h"
#include "rpc/admission_policy.h"

namespace rowan {

class ConcurrencyLimit {
 public:
  using LoadFunction = std::function<ResourceLoad()>;

  // In the unit of a request's cost.
  struct Bounds {
    size_t min_limit;
    size_t initial_limit;
    size_t max_limit;
  };

  struct Ticket {
    TimePoint start_time;
    size_t cost = 0;
  };

  ConcurrencyLimit(const Bounds& bounds, LoadFunction get_load)
      : bounds_(bounds), get_load_(std::move(get_load)), limit_(bounds.initial_limit) {}

  bool HasCapacity(TimePoint now);
  Ticket Acquire(size_t cost, TimePoint now);
  void Release(const Ticket& ticket, TimePoint now);

  size_t limit() const { return limit_; }
  // When capacity may next become free without a Release.
  TimePoint GetIntervalEndTime() const;

 private:
  struct Interval {
    TimePoint start_time;
    size_t peak_cost = 0;
    bool was_exhausted = false;
    // Of the requests that have completed.
    size_t completed_cost = 0;
    Duration latency_sum{};
    int64_t completed_count = 0;
  };

  // The limit above which more requests would only wait, if the current one causes `load`.
  size_t ComputeUsefulLimit(const ResourceLoad& load) const;
  void FinishInterval(TimePoint now);

  const Bounds bounds_;
  const LoadFunction get_load_;
  size_t limit_;
  size_t cost_in_progress_ = 0;
  Interval interval_;
  Duration mean_latency_{};  // Of the last interval with a completion.
  // Cost per second: a maximum that decays.
  double peak_throughput_ = 0;
};

}  // namespace rowan
