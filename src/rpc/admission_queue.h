// Decides which host's request a server starts next. While the ConcurrencyLimit has capacity, requests start at once.
// Otherwise they wait in their flows, and the flows get equal shares of cost by start-time fair queueing. A flow that
// has used less than its share goes first, so a light host waits only for the next completion.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "rpc/concurrency_limit.h"
#include "runtime/runtime.h"

namespace rowan {

class AdmissionQueue {
 public:
  // The waiting requests of one host. Call Remove before destroying it.
  class Flow {
   public:
    // Starts the first request, after a call of Acquire, or refuses it. Returns true if more are waiting.
    virtual bool DequeueRequest(TimePoint now) = 0;

   protected:
    ~Flow() = default;

   private:
    friend class AdmissionQueue;

    // The virtual time at which the flow has used exactly its share.
    int64_t virtual_time_ = 0;
    // Orders flows with the same virtual time; 0 unless the flow is waiting.
    uint64_t sequence_ = 0;
  };

  // `max_cost_per_turn` keeps the turns of the event loop short even if requests complete without waiting. `lane_name`
  // labels the metrics.
  AdmissionQueue(Runtime& runtime, std::string_view lane_name, const ConcurrencyLimit::Bounds& bounds,
                 size_t max_cost_per_turn, ConcurrencyLimit::LoadFunction get_load);
  ~AdmissionQueue() { limit_gauge_ -= reported_limit_; }

  bool CanStartAtOnce(TimePoint now) { return waiting_flows_.empty() && HasCapacity(now); }
  // Says that `flow` has a waiting request.
  void Add(Flow& flow);
  void Remove(Flow& flow);

  ConcurrencyLimit::Ticket Acquire(Flow& flow, size_t cost, TimePoint now);
  void Release(const ConcurrencyLimit::Ticket& ticket, TimePoint now);

 private:
  bool HasCapacity(TimePoint now) { return cost_since_yield_ < max_cost_per_turn_ && limit_.HasCapacity(now); }
  Task<> StartWaitingRequests();

  Runtime& runtime_;
  ConcurrencyLimit limit_;
  const size_t max_cost_per_turn_;
  size_t cost_since_yield_ = 0;

  // The cost that a flow would have been served if it had always been waiting.
  int64_t virtual_time_ = 0;
  // A flow that has been idle may use this much ahead of the waiting ones.
  const int64_t burst_cost_;
  uint64_t last_sequence_ = 0;
  std::map<std::pair<int64_t, uint64_t>, Flow*> waiting_flows_;

  // The sum over the queues of one lane, and this queue's part of it.
  uint64_t& limit_gauge_;
  size_t reported_limit_ = 0;
  uint64_t& delayed_request_count_;
  WaitQueue changed_;
  std::optional<Timer> interval_timer_;
  TimePoint interval_timer_expiry_;
  TaskGroup tasks_;
};

}  // namespace rowan
