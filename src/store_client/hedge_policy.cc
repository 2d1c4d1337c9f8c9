#include "store_client/hedge_policy.h"

namespace rowan {

bool HedgePolicy::TryHedge(NodeId store, TimePoint start_time, TimePoint wait_time, size_t read_count) {
  const TimePoint now = context_.runtime.Now();
  // The request may have waited for its link's next write, and a store is silent between the replies to two writes.
  const Duration write_interval = context_.rpc_client.GetWriteInterval(now);
  if (write_interval > Duration::zero() && now - start_time < options_.min_hedge_delay + write_interval) return false;
  wait_time -= write_interval;
  health_.RecordLateRead(store);
  const bool is_late = now - start_time >= options_.max_hedge_delay;
  const bool is_silent = health_.IsSilentSince(store, now - options_.max_hedge_delay);
  // Stores count as overdue well before a call is exempt, so that the first overloaded one is not taken for faulty.
  const bool is_fault_likely = now - start_time >= options_.timeout / 6 && IsFaultLikely(store);
  const bool is_exempt = (is_late && is_silent) || (is_fault_likely && now - start_time >= options_.timeout / 3);
  if (!is_exempt && !((is_late || health_.IsSilentSince(store, wait_time)) && budget_.TrySpendHedge(read_count))) {
    return false;
  }
  // A busy store is often silent for one hedge delay, and a suspicion also moves the puts away from it.
  if (is_silent) health_.RecordFailure(store, ErrorCode::kOutcomeUnknown);
  ++hedge_count_;
  return true;
}

bool HedgePolicy::TryHedgeAfterRefusal(NodeId store, size_t read_count) {
  if (!IsFaultLikely(store) && !budget_.TrySpendHedge(read_count)) return false;
  ++hedge_count_;
  return true;
}

bool HedgePolicy::IsFaultLikely(NodeId store) {
  const TimePoint now = context_.runtime.Now();
  overdue_times_[store] = now;
  std::erase_if(overdue_times_, [&](const auto& entry) { return entry.second + options_.timeout < now; });
  return overdue_times_.size() <= kParityFragmentCount;
}

}  // namespace rowan
