#include "volume/branch/shard_transactions.h"

#include "volume/branch/branch_deletion.h"
#include "volume/branch/commit.h"
#include "volume/branch/commit_log.h"
#include "volume/branch/composite_snapshots.h"
#include "volume/branch/merge_size.h"
#include "volume/shard/live_shard.h"

namespace rowan::volume {
namespace {

InodeId GetRoot(const VolumeHeader& header, BranchTag tag) {
  return AddBranchTag(tag, header.map.branches.branches.at(tag).root);
}

}  // namespace

std::optional<NextCommitStep> ShardTransactions::FindNextStep(VolumeId id) {
  const auto found = shard_.volumes.find(id);
  const BranchTag tag = found != shard_.volumes.end() ? FindNextCommit(found->second.header) : BranchTag();
  if (!tag) return std::nullopt;
  const VolumeHeader& header = found->second.header;
  const std::optional<CommitProgress>& commit = header.transactions.commit;
  const CommitPhase phase = commit ? commit->phase : CommitPhase::kValidating;
  const InodeId leased_inode = commit ? commit->leased_inode : InodeId();
  const bool may_publish =
      phase == CommitPhase::kPublishing || (phase == CommitPhase::kValidating && FitsSingleEntry(header, tag));
  const Version request_version = header.transactions.open_transactions.at(tag).request_version;
  return NextCommitStep{
      {id, request_version, phase, may_publish, leased_inode}, GetRoot(header, tag), /*is_first=*/!commit};
}

InodeId ShardTransactions::FindEndedRoot(VolumeId id) {
  const auto found = shard_.volumes.find(id);
  const BranchTag tag = found != shard_.volumes.end() ? FindEndedBranch(found->second.header) : BranchTag();
  return tag ? GetRoot(found->second.header, tag) : InodeId();
}

bool ShardTransactions::AreRequired(VolumeId id) {
  const auto found = shard_.volumes.find(id);
  return found != shard_.volumes.end() && found->second.header.transactions.are_required;
}

std::optional<std::vector<InodeId>> ShardTransactions::ListClaimedInodes(VolumeId id, BranchTag tag, size_t max_count) {
  std::vector<InodeId> inodes;
  const auto found = shard_.volumes.find(id);
  const Branch* branch = found != shard_.volumes.end() ? found->second.map.FindOpenBranch(tag) : nullptr;
  if (branch == nullptr) return std::nullopt;
  for (const RecordKey& key : found->second.map.ListStoredBranchKeys(
           *branch, {RecordKind::kInode}, {RecordKind::kInode, InodeId(kMaxInteger)}, max_count)) {
    inodes.push_back(RemoveBranchTag(key.inode));
  }
  return inodes;
}

SizePage ShardTransactions::MeasureCommit(VolumeId id, BranchTag tag, const std::string& cursor) {
  const auto found = shard_.volumes.find(id);
  return found != shard_.volumes.end() ? MeasureBranch(found->second, tag, cursor) : SizePage();
}

Result<std::vector<Version>> ShardTransactions::GetCompositeInputs(VolumeId id, Version composite) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(id));
  ROWAN_ASSIGN_OR_RETURN(const CompositeSnapshot* snapshot, FindComposite(*volume, composite));
  return snapshot->inputs;
}

Status ShardTransactions::ReadCompositeInputs(VolumeId id, Version composite,
                                              const std::function<void(RecordHistory&)>& read) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<Version> inputs, GetCompositeInputs(id, composite));
  if (inputs.empty()) return MakeError(ErrorCode::kUnavailable, "another leader has completed snapshot {}", composite);
  ROWAN_RETURN_IF_ERROR(CheckMirrorRoundsAreKnown(shard_.volumes.at(id).header));
  read(shard_.volumes.at(id).map.history());
  return {};
}

}  // namespace rowan::volume
