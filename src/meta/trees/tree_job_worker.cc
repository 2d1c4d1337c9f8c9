#include "meta/trees/tree_job_worker.h"

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr Duration kTick = 250ms;
// A hold, the usual reason to wait, lasts for milliseconds.
constexpr Duration kMinRetryInterval = 5ms;
constexpr uint32_t kWalkedRecordsPerMillisecond = 256;
constexpr uint32_t kUnlinksPerMillisecond = 96;

}  // namespace

TreeJobWorker::TreeJobWorker(Runtime& runtime, Shard& shard, LeaseAuthority& leases, RecallManager& recalls)
    : runtime_(runtime), shard_(shard), leases_(leases), recalls_(recalls), term_(shard.group().GetLeaderTerm()) {
  tasks_.Spawn(Run());
}

void TreeJobWorker::HandleMutations(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (std::holds_alternative<RemoveTree>(mutation.operation) ||
        std::holds_alternative<CopyTree>(mutation.operation)) {
      StartWork(mutation.volume);
    }
  }
}

Task<> TreeJobWorker::Run() {
  while (true) {
    co_await runtime_.Sleep(kTick);
    for (const VolumeId volume : shard_.state().queries().ListVolumes()) StartWork(volume);
  }
}

void TreeJobWorker::StartWork(VolumeId volume) {
  for (const TreeJobId id : shard_.state().tree_jobs().ListJobs(volume)) {
    if (started_work_.emplace(volume, id).second) tasks_.Spawn(RunJob(volume, id));
  }
  if (shard_.state().tree_jobs().HasUnlinkableInodes(volume) && started_work_.emplace(volume, TreeJobId()).second) {
    tasks_.Spawn(RunUnlinks(volume));
  }
}

Task<> TreeJobWorker::RunJob(VolumeId volume, TreeJobId id) {
  Duration retry_interval = kMinRetryInterval;
  while (const std::optional<volume::NextTreeStep> step = shard_.state().tree_jobs().FindNextStep(volume, id)) {
    const Status status = co_await RunStep({volume, id, step->phase}, *step);
    if (status.ok()) {
      retry_interval = kMinRetryInterval;
      continue;
    }
    if (status.code == ErrorCode::kRecallNeeded) {
      std::ignore = co_await recalls_.RecallWriteLeases(volume, InodeId());
      std::ignore = co_await recalls_.RecallUnlinkedFiles(volume);
    }
    co_await runtime_.Sleep(std::exchange(retry_interval, std::min(2 * retry_interval, kTick)));
  }
  started_work_.erase({volume, id});
  StartWork(volume);
}

Task<Status> TreeJobWorker::RunStep(AdvanceTreeJobCommand command, volume::NextTreeStep step) {
  if (step.must_wait) co_return MakeError(ErrorCode::kVolumeHeld);
  ++runtime_.metrics().GetValue("shard_tree_job_steps_total");
  if (command.phase != volume::TreeJobPhase::kFinishing) {
    co_return co_await shard_.RunBackgroundStep(kWalkedRecordsPerMillisecond, [&](uint32_t budget) {
      command.budget = budget;
      command.is_space_low = shard_.group().IsSpaceLow();
      return shard_.ProposeStep(term_, command);
    });
  }
  Task<Result<Empty>> proposal = shard_.ProposeInTerm(term_, command);
  // A process whose working directory is in the removed tree may have a lease on any of its names.
  if (!step.is_copy) co_return (co_await leases_.RunVolumeChange(command.volume, std::move(proposal))).status();
  std::vector<LeaseKey> keys;
  const Mutation creation{.volume = command.volume, .operation = CreateInode{step.directory, step.name}};
  AppendChangedKeys(creation, [](VolumeId, const LookupQuery&) { return InodeId(); }, keys);
  co_return (co_await leases_.RunChange([&keys] { return keys; }, std::move(proposal))).status();
}

// After a failure, the next tick tries again.
Task<> TreeJobWorker::RunUnlinks(VolumeId volume) {
  const auto propose = [=, this](uint32_t budget) { return ProposeUnlinks(volume, budget); };
  while (shard_.state().tree_jobs().HasUnlinkableInodes(volume)) {
    if (!(co_await shard_.RunBackgroundStep(kUnlinksPerMillisecond, propose)).ok()) break;
  }
  started_work_.erase({volume, TreeJobId()});
}

// Open files and hard links from outside can be leased, and an unlinked inode is reclaimed without a revocation.
Task<Status> TreeJobWorker::ProposeUnlinks(VolumeId volume, uint32_t budget) {
  // This node has yet to learn that the cluster has feature version 5.
  if (budget == 0) co_return MakeError(ErrorCode::kUnavailable);
  const auto plan = [=](ShardState& state) { return state.tree_jobs().PlanNextUnlinks(volume, budget); };
  ROWAN_CO_ASSIGN_OR_RETURN(const volume::NextUnlinks next, co_await shard_.RunScan(plan));
  std::vector<LeaseKey> keys;
  for (const InodeId inode : next.inodes) AppendInodeKeys(volume, inode, keys);
  co_return (co_await leases_.RunChange([&keys] { return keys; }, shard_.ProposeInTerm(term_, next.command))).status();
}

}  // namespace rowan
