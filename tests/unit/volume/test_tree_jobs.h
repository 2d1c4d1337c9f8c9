// Shorthands for tree jobs on a TestShard, with the leader's part in them.
#pragma once

#include "unit/volume/test_shard.h"

namespace rowan {

// Small, so that every walk takes many steps.
inline constexpr uint32_t kTestTreeBudget = 8;

// Applies the next step of the first job. Returns false if there is none, or if it must wait.
inline bool AdvanceTreeJob(TestShard& shard, uint32_t budget = kTestTreeBudget, size_t job_index = 0) {
  const std::vector<TreeJobId> ids = shard.state->tree_jobs().ListJobs(kVolume);
  if (ids.empty()) return false;
  const TreeJobId id = ids[job_index % ids.size()];
  const AdvanceTreeJobCommand command{kVolume, id, shard.state->tree_jobs().FindNextStep(kVolume, id)->phase, budget};
  shard.state->tree_jobs().TouchRecords(command);
  return shard.Apply(command).ok() && shard.disk.store->status().ok();
}

// Returns false if there was nothing to unlink.
inline bool AdvanceUnlinks(TestShard& shard, uint32_t budget = kTestTreeBudget) {
  if (!shard.state->tree_jobs().HasUnlinkableInodes(kVolume)) return false;
  return shard.Apply(shard.state->tree_jobs().PlanNextUnlinks(kVolume, budget).command).ok() &&
         shard.disk.store->status().ok();
}

// Finishes all jobs, and frees what they have left.
inline void FinishTreeWork(TestShard& shard) {
  while (AdvanceTreeJob(shard) || AdvanceUnlinks(shard)) {
  }
  shard.FreeInodes();
  shard.ReclaimAll();
}

// Returns the outcome of the job that `operation` begins. A removed tree is still hidden afterwards.
template <typename BeginOperation>
Status RunTreeJob(TestShard& shard, const BeginOperation& operation, Privilege privilege = Privilege::kUnrestricted) {
  Mutation mutation = shard.MakeMutation(operation);
  mutation.privilege = privilege;
  ROWAN_ASSIGN_OR_RETURN(const MutationResult result, shard.Commit(mutation));
  while (AdvanceTreeJob(shard)) {
  }
  ROWAN_ASSIGN_OR_RETURN(const TreeJobStatus status,
                         shard.RunQuery(GetTreeJobQuery{operation.directory, TreeJobId(result.version.value())}));
  EXPECT_TRUE(status.has_ended);
  return status.outcome;
}

}  // namespace rowan
