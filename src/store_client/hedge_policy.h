// Decides when a read that waits for one store should also ask others. All hedges share one budget, which counts the
// reads of copies and fragments. Only the replacement of a call to a store that has probably failed is exempt.
#pragma once

#include <map>

#include "base/hedge_budget.h"
#include "store_client/store_health.h"

namespace rowan {

class HedgePolicy {
 public:
  HedgePolicy(NodeContext context, const PayloadOptions& options, StoreHealth& health)
      : context_(context), options_(options), health_(health) {}

  // Each first read of a copy or fragment adds to the budget for hedges.
  void RecordRead() { budget_.RecordRead(); }
  // For a call to `store` that began at `start_time`, after each min_hedge_delay, the last of which began at
  // `wait_time`. If it returns true, the caller must hedge, with up to `read_count` reads.
  bool TryHedge(NodeId store, TimePoint start_time, TimePoint wait_time, size_t read_count = 1);
  // The same after `store` has refused the call with kOverloaded.
  bool TryHedgeAfterRefusal(NodeId store, size_t read_count);

 private:
  // Records that a call to `store` is overdue. Returns whether so few stores are that a fault is likelier than load.
  bool IsFaultLikely(NodeId store);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  HedgeBudget budget_;
  std::map<NodeId, TimePoint> overdue_times_;
  uint64_t& hedge_count_ = context_.runtime.metrics().GetValue("payload_hedged_reads_total");
};

}  // namespace rowan
