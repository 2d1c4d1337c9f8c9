#include "store_client/hedge_policy.h"

namespace rowan {

bool HedgePolicy::TryHedge(NodeId store, TimePoint start_time, TimePoint wait_time) {
  health_.RecordLateRead(store);
  const TimePoint now = context_.runtime.Now();
  const bool is_late = now - start_time >= options_.max_hedge_delay;
  const bool is_silent = IsSilentSince(store, now - options_.max_hedge_delay);
  const bool is_within_budget = (is_late || IsSilentSince(store, wait_time)) && budget_.TrySpendHedge();
  if (!is_within_budget && !(is_late && is_silent) && now - start_time < options_.timeout / 3) return false;
  // A busy store is often silent for one hedge delay, and a suspicion also moves the puts away from it.
  if (is_silent) health_.RecordFailure(store, ErrorCode::kOutcomeUnknown);
  ++hedge_count_;
  return true;
}

bool HedgePolicy::IsSilentSince(NodeId store, TimePoint time) const {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  return node == nullptr || context_.rpc_client.GetLastReceiveTime(node->address) < time;
}

}  // namespace rowan
