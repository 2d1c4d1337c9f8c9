// Reads verified blocks from any store that has them. It asks one store, and the next when that one fails, is silent
// for min_hedge_delay, or takes max_hedge_delay.
#pragma once

#include "payload/placement.h"
#include "payload/store_health.h"
#include "rpc/schema/store.h"

namespace rowan {

class ReplicaReader {
 public:
  ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health);

  // Blocks with their checksums; fewer than `block_count` at the end of the object. Errors: kNotFound, kOutOfRange,
  // kUnavailable.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);

 private:
  struct Attempt;

  StoreList OrderStores(const PlacementGroup& group, const ObjectId& object);
  Task<Result<Buffer>> ReadInEpoch(ReadBlocksRequest request, StoreList stores, TimePoint deadline);
  Task<> ReadCopy(Attempt& attempt, NodeId store);
  // Returns when a copy has completed, or when the next store should be asked too.
  Task<> WaitForCopyOrHedge(Attempt& attempt, NodeId store);
  bool IsSilentSince(NodeId store, TimePoint time) const;

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  double hedge_budget_;
  uint64_t& hedge_count_;
};

}  // namespace rowan
