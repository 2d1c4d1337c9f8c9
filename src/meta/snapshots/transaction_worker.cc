#include "meta/snapshots/transaction_worker.h"

#include "lease/lease_keys.h"
#include "meta/shard/tree_leases.h"
#include "meta/snapshots/merge_space.h"
#include "rpc/schema/transaction_support.h"
#include "runtime/space_reserve.h"

namespace rowan {
namespace {

constexpr Duration kTick = 500ms;
// A hold, the usual reason for a failed step, lasts for milliseconds.
constexpr Duration kRetryInterval = 10ms;
constexpr size_t kMaxListedInodes = 4096;

std::vector<LeaseKey> ListInodeKeys(VolumeId volume, InodeId inode) {
  std::vector<LeaseKey> keys;
  AppendInodeKeys(volume, inode, keys);
  return keys;
}

// Whether a commit of `byte_count` may continue on nearly full disks. A pause blocks the volume's other commits, also
// those that delete files. The leader's disk stands for the others, so it counts only if it is nearly full too.
Task<bool> FitsInHeadroom(Runtime& runtime, uint64_t byte_count) {
  const Result<DiskSpace> space = co_await runtime.disk().GetSpace();
  if (!space.ok()) co_return false;
  const uint64_t headroom_bytes = ComputeHeadroomBytes(*space);
  co_return byte_count <= headroom_bytes / 4 && space->available_bytes >= headroom_bytes / 2 &&
      space->available_bytes <= headroom_bytes + headroom_bytes / 4;
}

}  // namespace

TransactionWorker::TransactionWorker(NodeContext context, Shard& shard, LeaseAuthority& leases, RecallManager& recalls)
    : context_(context),
      runtime_(context.runtime),
      shard_(shard),
      leases_(leases),
      recalls_(recalls),
      term_(shard.group().GetLeaderTerm()) {
  tasks_.Spawn(Run());
}

void TransactionWorker::HandleMutations(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (IsAboutTransactions(mutation.operation) || std::holds_alternative<CloseSession>(mutation.operation)) {
      StartWork(mutation.volume);
    }
  }
}

Task<> TransactionWorker::Run() {
  while (true) {
    co_await runtime_.Sleep(kTick);
    for (const VolumeId volume : shard_.state().queries().ListVolumes()) StartWork(volume);
  }
}

void TransactionWorker::StartWork(VolumeId volume) {
  if (shard_.state().transactions().FindNextStep(volume) && committing_volumes_.insert(volume).second) {
    tasks_.Spawn(RunCommits(volume));
  }
  if (shard_.state().transactions().FindEndedRoot(volume) && deleting_volumes_.insert(volume).second) {
    tasks_.Spawn(RunDeletions(volume));
  }
}

Task<> TransactionWorker::RunCommits(VolumeId volume) {
  CommitSize size;
  while (const std::optional<volume::NextCommitStep> step = shard_.state().transactions().FindNextStep(volume)) {
    ++runtime_.metrics().GetValue("shard_transaction_steps_total");
    if (!(co_await RunStepIfItFits(*step, size)).ok()) co_await runtime_.Sleep(kRetryInterval);
    StartWork(volume);
  }
  committing_volumes_.erase(volume);
}

Task<Status> TransactionWorker::RunStepIfItFits(volume::NextCommitStep step, CommitSize& size) {
  AdvanceCommitCommand& command = step.command;
  if (command.phase > volume::CommitPhase::kMerging) co_return co_await RunStep(step);
  if (size.request_version != command.request_version) {
    ROWAN_CO_ASSIGN_OR_RETURN(size.byte_count,
                              co_await EstimateCommitBytes(context_, shard_, command.volume, GetBranchTag(step.root)));
    size.request_version = command.request_version;
  }
  if (step.is_first && shard_.GetFeatureVersion() >= kFeatureVersion6 &&
      !co_await HasRoomForMerge(context_, shard_.group().id(), size.byte_count)) {
    command.required_disk_bytes = size.byte_count;
    co_return (co_await shard_.ProposeInTerm(term_, command)).status();
  }
  if (size.byte_count >= kMinLargeMergeBytes && shard_.group().IsSpaceLow()) {
    const bool fits = co_await FitsInHeadroom(runtime_, size.byte_count);
    if (!fits) co_return MakeError(ErrorCode::kNoSpace);
  }
  co_return co_await RunStep(step);
}

Task<Status> TransactionWorker::RunStep(volume::NextCommitStep step) {
  const AdvanceCommitCommand& command = step.command;
  const VolumeId volume = command.volume;
  if (command.recalled_inode) {
    // Long enough to break the write lease of a silent holder.
    for (const LeaseKind kind : {LeaseKind::kWriteLease, LeaseKind::kLockDelegation}) {
      co_await recalls_.HandleRecall({volume, kind, command.recalled_inode}, 2 * kWriteLeaseDuration);
    }
  }
  const bool is_notifying = command.phase == volume::CommitPhase::kNotifying;
  if (!command.may_publish && !is_notifying) co_return (co_await shard_.ProposeInTerm(term_, command)).status();

  ROWAN_CO_ASSIGN_OR_RETURN(std::optional<std::vector<LeaseKey>> keys, co_await ListClaimedKeys(volume, step.root));
  if (!is_notifying && keys) co_return co_await ProposeChange(command, *std::move(keys));
  if (!is_notifying) {
    co_return (co_await leases_.RunVolumeChange(volume, shard_.ProposeInTerm(term_, command))).status();
  }
  co_await (keys ? leases_.watches().RevokeForKeys(volume, *keys) : leases_.watches().RevokeVolume(volume));
  co_return co_await ProposeChange(command, ListInodeKeys(volume, step.root));
}

// A lookup's lease also depends on the inode that it has found, or else on the directory, so names need no keys.
Task<Result<std::optional<std::vector<LeaseKey>>>> TransactionWorker::ListClaimedKeys(VolumeId volume, InodeId root) {
  const auto list_inodes = [=](ShardState& state) {
    return state.transactions().ListClaimedInodes(volume, GetBranchTag(root), kMaxListedInodes + 1);
  };
  ROWAN_CO_ASSIGN_OR_RETURN(const std::optional<std::vector<InodeId>> inodes, co_await shard_.RunScan(list_inodes));
  // A move has frozen the volume, and may still be cancelled before the step is appended.
  if (!inodes) co_return MakeError(ErrorCode::kVolumeMoved);
  std::optional<std::vector<LeaseKey>> keys;
  if (inodes->size() > kMaxListedInodes) co_return keys;
  // Even without any, the step must wait for the leases of an earlier leader.
  keys = ListInodeKeys(volume, root);
  for (const InodeId inode : *inodes) AppendInodeKeys(volume, inode, *keys);
  if (leases_.MayHaveTreeLeases(volume)) AppendTreeKeysOfMerge(shard_.state(), volume, root, *inodes, *keys);
  co_return keys;
}

// After a failure, the next tick tries again. The root may still be leased if the end of a session has aborted it.
Task<> TransactionWorker::RunDeletions(VolumeId volume) {
  while (const InodeId root = shard_.state().transactions().FindEndedRoot(volume)) {
    if (!(co_await ProposeChange(DeleteBranchRecordsCommand{volume}, ListInodeKeys(volume, root))).ok()) break;
  }
  deleting_volumes_.erase(volume);
}

template <typename Command>
Task<Status> TransactionWorker::ProposeChange(Command command, std::vector<LeaseKey> keys) {
  co_return (co_await leases_.RunChange([&keys] { return keys; }, shard_.ProposeInTerm(term_, command))).status();
}

void AppendAbortedKeys(ShardState& state, const Mutation& mutation, std::vector<LeaseKey>& keys) {
  const auto* abort = std::get_if<AbortTransaction>(&mutation.operation);
  if (abort == nullptr || !abort->id) return;
  const ViewQuery query{.view = {mutation.volume}, .query = ListTransactionsQuery{abort->id}};
  if (const Result<Answer> answer = state.queries().AnswerQuery(query).answer; answer.ok()) {
    for (const TransactionInfo& info : std::get<TransactionList>(*answer).transactions) {
      AppendInodeKeys(mutation.volume, info.root, keys);
    }
  }
}

}  // namespace rowan
