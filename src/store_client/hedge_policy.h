// Decides when a read that waits for one store should also ask others.
#pragma once

#include "base/hedge_budget.h"
#include "store_client/store_health.h"

namespace rowan {

class HedgePolicy {
 public:
  HedgePolicy(NodeContext context, const PayloadOptions& options, StoreHealth& health)
      : context_(context), options_(options), health_(health) {}

  // Each read adds to the budget for hedges.
  void RecordRead() { budget_.RecordRead(); }
  // For a call to `store` that began at `start_time`, after each min_hedge_delay, the last of which began at
  // `wait_time`. If it returns true, the caller must hedge.
  bool TryHedge(NodeId store, TimePoint start_time, TimePoint wait_time);

 private:
  bool IsSilentSince(NodeId store, TimePoint time) const;

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  HedgeBudget budget_;
  uint64_t& hedge_count_ = context_.runtime.metrics().GetValue("payload_hedged_reads_total");
};

}  // namespace rowan
