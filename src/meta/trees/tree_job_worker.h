// A leader's part in tree jobs (volume/tree/tree_jobs.h): it proposes their steps, and those that unlink hidden trees,
// once the leases allow it. It has no state that the next leader needs.
#pragma once

#include <set>
#include <span>

#include "lease/lease_authority.h"
#include "meta/shard/recall_manager.h"

namespace rowan {

class TreeJobWorker {
 public:
  // Lives for one term.
  TreeJobWorker(Runtime& runtime, Shard& shard, LeaseAuthority& leases, RecallManager& recalls);

  // Call it after `mutations` have applied. It starts the jobs that they ask for, instead of at the next tick.
  void HandleMutations(std::span<const Mutation> mutations);

 private:
  Task<> Run();
  void StartWork(VolumeId volume);
  Task<> RunJob(VolumeId volume, TreeJobId id);
  Task<Status> RunStep(AdvanceTreeJobCommand command, volume::NextTreeStep step);
  Task<> RunUnlinks(VolumeId volume);
  Task<Status> ProposeUnlinks(VolumeId volume, uint32_t budget);

  Runtime& runtime_;
  Shard& shard_;
  LeaseAuthority& leases_;
  RecallManager& recalls_;
  const Term term_;
  // The running tasks. TreeJobId() stands for RunUnlinks.
  std::set<std::pair<VolumeId, TreeJobId>> started_work_;
  TaskGroup tasks_;
};

}  // namespace rowan
