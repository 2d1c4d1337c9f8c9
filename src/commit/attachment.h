// One node's right to commit to one shard: its generation, the watermark of its objects, and the batched commits.
//
// A mutation is always sent under the generation that the caller names, and only the shard decides whether that is
// fenced (I3). So a retry through a fenced gateway still learns the result of an attempt that had committed.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <memory>

#include "cluster/cluster_view.h"
#include "payload/placement.h"
#include "rpc/schema/shard.h"
#include "runtime/batcher.h"

namespace rowan {

struct AttachmentOptions {
  Duration renewal_interval = 1s;
  BatcherOptions commits{.max_in_flight = 4, .max_batch_cost = 2048};
};

class Attachment {
 public:
  // A fresh object id. While a copy of it exists, the watermark stays at or below its sequence (I13).
  using ObjectReservation = std::shared_ptr<const ObjectId>;

  Attachment(NodeContext context, GroupId group, AttachmentOptions options);

  // Attaches if necessary. kFenced while an administrator's fence holds.
  Task<Result<Generation>> GetGeneration();
  // Generation() while detached.
  Generation generation() const { return generation_; }

  // As of the last lookup of `volume`. Without one it is kCopies, which is always safe.
  Redundancy GetRedundancy(VolumeId volume) const;
  // kUnavailable while detached.
  Result<ObjectReservation> ReserveObject(VolumeId volume, const PlacementChoice& choice);
  Task<Result<MutationResult>> Commit(Generation generation, Mutation mutation);
  // Each batch of mutations then carries what `source` returns when the batch is sent.
  void SetLeaseReturnSource(std::function<LeaseReturn()> source) { take_lease_return_ = std::move(source); }
  Task<Status> Relocate(Relocation relocation);
  Task<Result<Version>> RenewSession(SessionReport report);
  // For a write that found the stores full: has the shard free space. kNoSpace if it has none to free.
  Task<Status> ReclaimSpace();

 private:
  struct StampedMutation {
    Generation generation;
    Mutation mutation;
  };
  struct OpenObjects {
    uint64_t next_sequence = 1;
    absl::btree_set<uint64_t> sequences;
  };

  Task<Result<std::vector<Result<Generation>>>> SendAttach(std::vector<Empty> waiters, Duration timeout);
  Task<Result<std::vector<Result<MutationResult>>>> SendMutations(std::vector<StampedMutation> items, Duration timeout);
  Task<Result<CommitResponse>> SendCommit(CommitRequest request, Duration timeout);
  Task<Result<std::vector<Result<Version>>>> SendRenewal(std::vector<SessionReport> reports, Duration timeout);
  Task<Result<std::vector<Status>>> SendReclamation(std::vector<Empty> waiters, Duration timeout);
  Task<> RunRenewals();
  // Without this, the objects of the last writes could never be proven dead.
  Task<> CommitWatermark(Duration timeout);
  uint64_t GetWatermark() const;
  void HandleFence(Generation generation);

  NodeContext context_;
  GroupId group_;
  AttachmentOptions options_;
  Generation generation_;
  std::shared_ptr<OpenObjects> open_objects_;
  uint64_t committed_watermark_ = 0;
  std::function<LeaseReturn()> take_lease_return_;
  // One attach at a time, since each fences the one before.
  Batcher<Empty, Result<Generation>> attaches_;
  Batcher<StampedMutation, Result<MutationResult>> current_commits_;
  Batcher<StampedMutation, Result<MutationResult>> stale_commits_;
  Batcher<SessionReport, Result<Version>> renewals_;
  Batcher<Empty, Status> reclamations_;
  TaskGroup tasks_;
};

}  // namespace rowan
