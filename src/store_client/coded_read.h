// One read of a coded object in one epoch of its group. It asks only the stores of the data fragments that have the
// range. If one fails or is slow, it asks k other members for the same rows, and decodes them. The remaining
// members are asked only if one of those fails or is slow too.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <vector>

#include "payload/erasure_code.h"
#include "rpc/schema/store.h"
#include "store_client/hedge_policy.h"

namespace rowan {

class CodedRead {
 public:
  // A call for the whole range that is in flight already.
  struct StartedCall {
    NodeId store;
    Task<Result<Buffer>> response;
  };

  // `request` names the whole object. The read ends within the timeout after `start_time`.
  CodedRead(NodeContext context, const PayloadOptions& options, StoreHealth& health, HedgePolicy& hedges,
            PlacementGroup group, const ReadBlocksRequest& request, TimePoint start_time);

  // As ReplicaReader::ReadBlocks, but it may also return kStaleEpoch. Call it once.
  Task<Result<Buffer>> Run(std::optional<StartedCall> started_call);

 private:
  struct Call {
    NodeId store;
    FragmentRange range;
    bool is_pending = true;
    Result<Buffer> rows;
    bool is_hedged = false;
  };

  Status SplitIntoPieces();
  // Returns false if the pieces have not all arrived, and the other members should be asked.
  Task<bool> ReadDataFragments();
  Task<Result<Buffer>> ReadByDecoding();
  // Returns false if fewer than k sources of `rows` have arrived, and all holders should be asked.
  Task<bool> ReadFromEnoughHolders(IndexRange rows);
  // Returns true once `is_done` does, and false if a call fails or if one is to be hedged with `read_count` reads.
  Task<bool> WaitForCalls(absl::FunctionRef<bool()> is_done, TimePoint start_time, size_t read_count);
  // Asks each holder for `rows`, unless an earlier call to it has failed or covers them.
  void RequestFromAllHolders(IndexRange rows, bool includes_suspects);
  void StartCall(NodeId store, FragmentRange range);
  Task<> FinishCall(Call& call, Task<Result<Buffer>> response);

  std::optional<Buffer> FindRows(FragmentRange range) const;
  bool HasAllPieces() const;
  // Up to k fragments for which `rows` have arrived.
  std::vector<FragmentRows> ListSources(IndexRange rows) const;
  Result<Buffer> AssembleBlocks() const;
  bool HasFailure(ErrorCode code) const;
  // True if the holders of so many fragments lack them, or optionally have them corrupt, that fewer than k can exist.
  bool IsObjectMissing(bool counts_corrupt_fragments) const;

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  HedgePolicy& hedges_;
  const PlacementGroup group_;
  const ReadBlocksRequest request_;
  const TimePoint start_time_;

  // The requested blocks, by data fragment.
  absl::InlinedVector<FragmentRange, kMaxDataFragmentCount> pieces_;
  std::deque<Call> calls_;
  Status last_error_;
  size_t failure_count_ = 0;
  WaitQueue call_completed_;
  TaskGroup tasks_;
};

}  // namespace rowan
