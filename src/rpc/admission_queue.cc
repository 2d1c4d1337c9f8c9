#include "rpc/admission_queue.h"

#include <fmt/format.h>

#include <algorithm>

namespace rowan {

AdmissionQueue::AdmissionQueue(Runtime& runtime, std::string_view lane_name, const ConcurrencyLimit::Bounds& bounds,
                               size_t max_cost_per_turn, ConcurrencyLimit::LoadFunction get_load)
    : runtime_(runtime),
      limit_(bounds, std::move(get_load)),
      max_cost_per_turn_(max_cost_per_turn),
      burst_cost_(static_cast<int64_t>(bounds.min_limit / 4)),
      limit_gauge_(runtime.metrics().GetValue(fmt::format("rpc_admission_limit_bytes{{lane=\"{}\"}}", lane_name))),
      delayed_request_count_(runtime.metrics().GetValue("rpc_requests_delayed_total")) {
  tasks_.Spawn(StartWaitingRequests());
}

void AdmissionQueue::Add(Flow& flow) {
  if (flow.sequence_ != 0) return;
  flow.virtual_time_ = std::max(flow.virtual_time_, virtual_time_ - burst_cost_);
  flow.sequence_ = ++last_sequence_;
  waiting_flows_.emplace(std::pair(flow.virtual_time_, flow.sequence_), &flow);
  changed_.NotifyAll();
}

void AdmissionQueue::Remove(Flow& flow) {
  waiting_flows_.erase({flow.virtual_time_, std::exchange(flow.sequence_, 0)});
}

ConcurrencyLimit::Ticket AdmissionQueue::Acquire(Flow& flow, size_t cost, TimePoint now) {
  virtual_time_ = std::max(virtual_time_, flow.virtual_time_);
  flow.virtual_time_ = std::max(flow.virtual_time_, virtual_time_ - burst_cost_) + static_cast<int64_t>(cost);
  cost_since_yield_ += cost;
  limit_gauge_ += limit_.limit() - std::exchange(reported_limit_, limit_.limit());
  return limit_.Acquire(cost, now);
}

void AdmissionQueue::Release(const ConcurrencyLimit::Ticket& ticket, TimePoint now) {
  limit_.Release(ticket, now);
  if (!waiting_flows_.empty()) changed_.NotifyAll();
}

Task<> AdmissionQueue::StartWaitingRequests() {
  while (true) {
    for (const TimePoint now = runtime_.Now(); !waiting_flows_.empty() && HasCapacity(now);) {
      Flow& flow = *waiting_flows_.begin()->second;
      Remove(flow);
      ++delayed_request_count_;
      if (flow.DequeueRequest(now)) Add(flow);
    }
    if (cost_since_yield_ >= max_cost_per_turn_) {
      co_await runtime_.Yield();
      cost_since_yield_ = 0;
      continue;
    }
    if (!waiting_flows_.empty() && interval_timer_expiry_ != limit_.GetIntervalEndTime()) {
      interval_timer_expiry_ = limit_.GetIntervalEndTime();
      interval_timer_.emplace(runtime_, interval_timer_expiry_, [this] { changed_.NotifyAll(); });
    }
    co_await changed_.Wait();
  }
}

}  // namespace rowan
