// A leader's part in transactions: it proposes the steps of commits once the leases allow it, and the deletion of ended
// branches. All progress is in the volumes' headers, so the next leader, also that of another shard, simply continues.
#pragma once

#include <set>
#include <span>

#include "lease/lease_authority.h"
#include "meta/shard/recall_manager.h"

namespace rowan {

class TransactionWorker {
 public:
  // Lives for one term.
  TransactionWorker(NodeContext context, Shard& shard, LeaseAuthority& leases, RecallManager& recalls);

  // Call it after `mutations` have applied. It starts the work that they ask for, instead of at the next tick.
  void HandleMutations(std::span<const Mutation> mutations);

 private:
  Task<> Run();
  void StartWork(VolumeId volume);
  Task<> RunCommits(VolumeId volume);
  // The estimated size of the commit of `request_version`.
  struct CommitSize {
    Version request_version;
    uint64_t byte_count = 0;
  };

  // Runs `step`, or refuses or delays its commit for lack of space (merge_space.h). Keeps `size` up to date.
  Task<Status> RunStepIfItFits(volume::NextCommitStep step, CommitSize& size);
  Task<Status> RunStep(volume::NextCommitStep step);
  // Returns nothing if there are too many inodes to revoke their leases one by one.
  Task<Result<std::optional<std::vector<LeaseKey>>>> ListClaimedKeys(VolumeId volume, InodeId root);
  Task<> RunDeletions(VolumeId volume);
  // Proposes `command` once the leases on `keys` have ended.
  template <typename Command>
  Task<Status> ProposeChange(Command command, std::vector<LeaseKey> keys);

  NodeContext context_;
  Runtime& runtime_;
  Shard& shard_;
  LeaseAuthority& leases_;
  RecallManager& recalls_;
  const Term term_;
  // Those for which RunCommits and RunDeletions are running.
  std::set<VolumeId> committing_volumes_;
  std::set<VolumeId> deleting_volumes_;
  TaskGroup tasks_;
};

// Appends the keys of the root of the transaction that `mutation` aborts, if it is such a one. Hosts answer lookups of
// a transaction's path from those leases.
void AppendAbortedKeys(ShardState& state, const Mutation& mutation, std::vector<LeaseKey>& keys);

}  // namespace rowan
