// Reads verified blocks from any store that has them. It asks one store, and the next when that one fails, is silent
// for min_hedge_delay, or takes max_hedge_delay. Until then a read has no timer and no concurrent tasks.
#pragma once

#include "payload/placement.h"
#include "rpc/schema/store.h"
#include "store_client/forward_directory.h"
#include "store_client/hedge_policy.h"
#include "store_client/s3_proxy.h"

namespace rowan {

class ReplicaReader {
 public:
  ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health);

  // Reads blocks with their checksums; fewer than `block_count` at the end of the object. Errors: kNotFound,
  // kOutOfRange, kUnavailable.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
    return ReadObject({object, Epoch(), first_block, block_count}, /*is_forward_target=*/false);
  }
  // The store that a read of `range` would ask first, and as much of the range's start as it has, under the id of its
  // copy or fragment. NodeId() if no such store is usable.
  std::pair<NodeId, ObjectRange> LocatePrefix(ObjectRange range);

 private:
  struct Attempt;
  struct Read;

  Task<Result<Buffer>> ReadObject(ReadBlocksRequest request, bool is_forward_target);
  // Asks the other stores, and the shard if the stores lack the object.
  Task<Result<Buffer>> ReadStoredOrForwarded(Read& read);
  // kNotFound if the object has no forward.
  Task<Result<Buffer>> ReadForwarded(ReadBlocksRequest request);
  // The bytes of `range` of a forward's target.
  Task<Result<BufferList>> ReadTarget(ObjectRange range);
  Task<> ReadForwardedCopy(Attempt& attempt);
  StoreList OrderStores(const PlacementGroup& group, const ObjectId& object);
  // The store that can answer all of `request`, which this changes to name its fragment; NodeId() if there is none.
  NodeId PlanFirstCall(const PlacementGroup& group, ReadBlocksRequest& request);
  // Sets `read.first_call`, if one store can answer.
  void PrepareFirstCall(Read& read);
  Task<> InterruptSlowFirstCalls();
  Task<Result<Buffer>> ReadInAnyEpoch(Read& read);
  // These two read in the epoch of `group`, which they use only before they first suspend.
  Task<Result<Buffer>> ReadFragments(Read& read, const PlacementGroup& group);
  Task<Result<Buffer>> ReadCopies(Read& read, const PlacementGroup& group);
  Task<Result<Buffer>> CallStore(const Attempt& attempt, NodeId store);
  Task<> ReadCopy(Attempt& attempt, NodeId store, Task<Result<Buffer>> call);
  // Returns when a copy has completed, or when the next store should be asked too.
  Task<> WaitForCopyOrHedge(Attempt& attempt, NodeId store, TimePoint start_time);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  HedgePolicy hedges_;
  ForwardDirectory forwards_{context_};
  S3Proxy s3_{context_, options_, health_};
  // The reads that wait for their first call alone, oldest first.
  internal::IntrusiveList<Waiter> first_call_waiters_;
  WaitQueue first_call_started_;
  TaskGroup tasks_;
};

}  // namespace rowan
