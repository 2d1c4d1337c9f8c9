// Reads verified blocks from any store that has them. It asks one store, and the next when that one fails, is silent
// for min_hedge_delay, or takes max_hedge_delay. Until then a read is direct: one small object, without a task or a
// timer.
#pragma once

#include <absl/functional/any_invocable.h>

#include "payload/placement.h"
#include "rpc/schema/store.h"
#include "store_client/hedge_policy.h"

namespace rowan {

class ReplicaReader {
 public:
  using Callback = absl::AnyInvocable<void(Result<Buffer>)>;

  ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health);
  ~ReplicaReader();

  // Reads blocks with their checksums; fewer than `block_count` at the end of the object. Errors: kNotFound,
  // kOutOfRange, kUnavailable. `callback` runs later, under the rules of PendingCall::Complete.
  void StartRead(const ObjectId& object, uint32_t first_block, uint32_t block_count, Callback callback);
  // The same as a task. The read continues if the task is cancelled.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);

 private:
  struct Attempt;
  struct Read;

  StoreList OrderStores(const PlacementGroup& group, const ObjectId& object);
  // The store that can answer all of `request`, which this changes to name its fragment; NodeId() if there is none.
  NodeId PlanFirstCall(const PlacementGroup& group, ReadBlocksRequest& request);
  Task<> WatchDirectReads();
  // Continues in a task a read whose first store is slow or has failed.
  void Escalate(Read& read);
  Task<> FinishRead(std::unique_ptr<Read> read);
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
  // Owns the reads that have not been escalated, oldest first.
  internal::IntrusiveList<internal::ListHook> direct_reads_;
  WaitQueue direct_read_started_;
  TaskGroup tasks_;
};

}  // namespace rowan
