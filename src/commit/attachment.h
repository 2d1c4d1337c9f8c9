// One node's right to commit to one shard: its generation, the watermark of its objects, and the batched commits.
//
// A mutation is always sent under the generation that the caller names, and only the shard decides whether that is
// fenced (I3). So a retry through a fenced gateway still learns the result of an attempt that had committed.
//
// Each worker of a gateway has an Attachment that sends its own commits. They share the generation, which only the main
// loop's starts and keeps alive.
#pragma once

#include <functional>
#include <memory>

#include "cluster/cluster_view.h"
#include "commit/generation_state.h"
#include "rpc/schema/shard.h"
#include "rpc/wait_histogram.h"
#include "runtime/batcher.h"

namespace rowan {

struct AttachmentOptions {
  Duration renewal_interval = 1s;
  // A commit waits at the leader until the leases on its keys are revoked, which can take their whole duration.
  BatcherOptions commits{.max_in_flight = 4, .max_batch_cost = 2048, .slot_timeout = 20ms};
};

class Attachment {
 public:
  // See GenerationState::ReserveObject.
  using ObjectReservation = std::shared_ptr<const ObjectId>;
  using AttachFunction = std::function<Task<Result<Generation>>()>;

  // `attach_on_main_loop` calls GetGeneration of the main loop's Attachment, and is null for that one.
  Attachment(NodeContext context, GroupId group, AttachmentOptions options,
             std::shared_ptr<GenerationState> state = std::make_shared<GenerationState>(),
             AttachFunction attach_on_main_loop = nullptr);

  // Attaches if necessary. kFenced while an administrator's fence holds.
  Task<Result<Generation>> GetGeneration();
  // Generation() while detached.
  Generation generation() const { return state_->generation(); }

  // As of the last lookup of `volume`. Without one it is kCopies, which is always safe.
  Redundancy GetRedundancy(VolumeId volume) const;
  // kUnavailable while detached.
  Result<ObjectReservation> ReserveObject(VolumeId volume, const PlacementChoice& choice, size_t count = 1);
  Task<Result<MutationResult>> Commit(Generation generation, Mutation mutation);
  // Each batch of mutations then carries what `source` returns when the batch is sent.
  void SetLeaseReturnSource(std::function<LeaseReturn()> source) { take_lease_return_ = std::move(source); }
  Task<Status> Relocate(Relocation relocation);
  Task<Result<Version>> RenewSession(SessionReport report);
  // For a write that found the stores full: has the shard free space. kNoSpace if it has none to free.
  Task<Status> ReclaimSpace();

 private:
  struct QueuedMutation {
    Generation generation;
    Mutation mutation;
  };
  // A batch returns without waiting for the mutations that the leader has deferred.
  struct CommitOutcome {
    CommitOutcome() = default;
    CommitOutcome(Status error) : result(std::move(error)) {}  // NOLINT(google-explicit-constructor)

    Result<MutationResult> result;
    std::optional<Future<Result<MutationResult>>> deferred_result;  // It replaces `result`.
  };
  using DeferredResults = std::vector<Future<Result<MutationResult>>>;

  Task<Result<std::vector<Result<Generation>>>> SendAttach(std::vector<Empty> waiters, Duration timeout);
  Task<Result<std::vector<CommitOutcome>>> SendBatch(std::vector<QueuedMutation> items, Duration timeout);
  // With `has_lost_attempt`, an earlier request may have applied them.
  Task<Result<std::vector<CommitOutcome>>> SendMutations(CommitRequest request, TimePoint deadline,
                                                         bool has_lost_attempt);
  Task<> ResendMutations(CommitRequest request, TimePoint deadline, bool has_lost_attempt, DeferredResults futures);
  Task<> AwaitWatchers(AwaitWatchersRequest request, std::vector<Result<MutationResult>> results,
                       DeferredResults futures);
  // It sets `has_lost_attempt` if one of its own attempts may have applied.
  Task<Result<CommitResponse>> SendCommit(CommitRequest& request, Duration timeout, bool& has_lost_attempt);
  Task<Result<std::vector<Result<Version>>>> SendRenewal(std::vector<SessionReport> reports, Duration timeout);
  Task<Result<std::vector<Status>>> SendReclamation(std::vector<Empty> waiters, Duration timeout);
  Task<> RunRenewals();
  // Without this, the objects of the last writes could never be proven dead.
  Task<> CommitWatermark(Duration timeout);
  void HandleFence(Generation generation);

  NodeContext context_;
  GroupId group_;
  AttachmentOptions options_;
  const std::shared_ptr<GenerationState> state_;
  const AttachFunction attach_on_main_loop_;
  std::function<LeaseReturn()> take_lease_return_;
  WaitHistogram queue_waits_{context_.runtime, "commit_queue"};
  WaitHistogram call_waits_{context_.runtime, "commit_call"};
  WaitHistogram flush_waits_{context_.runtime, "commit_point_flush"};
  WaitHistogram repetition_waits_{context_.runtime, "commit_repetition"};
  WaitHistogram watcher_waits_{context_.runtime, "commit_watchers"};
  // One attach at a time, since each fences the one before.
  Batcher<Empty, Result<Generation>> attaches_;
  Batcher<QueuedMutation, CommitOutcome> current_commits_;
  Batcher<QueuedMutation, CommitOutcome> stale_commits_;
  Batcher<SessionReport, Result<Version>> renewals_;
  Batcher<Empty, Status> reclamations_;
  TaskGroup tasks_;
};

}  // namespace rowan
