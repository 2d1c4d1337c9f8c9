#include "volume/branch/commit.h"

#include "volume/backup/staged_changes.h"
#include "volume/branch/branch_deletion.h"
#include "volume/branch/branch_events.h"
#include "volume/branch/branch_merger.h"
#include "volume/branch/branch_validator.h"
#include "volume/branch/commit_log.h"
#include "volume/branch/merge_size.h"
#include "volume/branch/transactions.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/snapshots.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxMergeIntervals = 16;

// Calls `visit` for the branch's records from `commit.cursor` on, until `budget` is used up. It returns its work, or
// nothing if it must be called for the same record again.
void VisitRecords(LiveVolume& volume, CommitProgress& commit, size_t budget,
                  absl::FunctionRef<std::optional<size_t>(const RecordKey&)> visit) {
  const Branch& branch = volume.header.map.branches.branches.at(commit.tag);
  // A file's xattrs are handled with its inode.
  const RecordKey end{RecordKind::kInode, InodeId(kMaxInteger)};
  if (commit.cursor >= end) return;
  size_t work_count = 0;
  const std::vector<RecordKey> keys = volume.map.ListStoredBranchKeys(branch, commit.cursor, end, budget);
  for (const RecordKey& key : keys) {
    commit.cursor = key;
    const std::optional<size_t> record_work = work_count < budget ? visit(key) : std::nullopt;
    volume.map.cache().Trim();
    if (!record_work) return;
    work_count += *record_work;
    ++commit.cursor.index;
  }
  if (keys.size() < budget) commit.cursor = kEndRecordKey;
}

void Refuse(LiveVolume& volume) {
  CommitProgress commit = *std::exchange(volume.header.transactions.commit, std::nullopt);
  volume.header.map.branches.claiming_branch = BranchTag();
  RefuseCommit(volume, commit.tag, std::move(commit.problems));
}

// Returns true once all records have been found free of conflicts. After a refusal, `commit` no longer exists.
bool Validate(const OperationContext& context, CommitProgress& commit, InodeId recalled_inode) {
  LiveVolume& volume = context.volume;
  const VolumeHeader& header = volume.header;
  BranchValidator validator(context, commit, recalled_inode);
  commit.leased_inode = InodeId();
  const Version base = header.map.branches.branches.at(commit.tag).base;
  if (header.backup.revert || header.backup.last_revert_version > base || !CheckNotStaging(header).ok()) {
    validator.ReportRevert();
    commit.cursor = kEndRecordKey;
  }
  VisitRecords(volume, commit, kRecordsPerCommitStep, [&](const RecordKey& key) {
    std::optional<size_t> work_count = validator.Check(key);
    if (work_count) *work_count += CheckBranchEvents(context, commit, key);
    return work_count;
  });
  if (commit.cursor != kEndRecordKey && commit.problems.size() < kMaxCommitProblems) return false;
  if (commit.problems.empty()) validator.CheckMappedFiles();
  if (commit.problems.empty()) return true;
  Refuse(volume);
  return false;
}

// Returns true once all records have been merged.
bool Merge(const OperationContext& context, CommitProgress& commit, size_t budget) {
  LiveVolume& volume = context.volume;
  const bool has_merged_records = commit.cursor == kEndRecordKey;
  BranchMerger merger(context, commit);
  VisitRecords(volume, commit, budget, [&](const RecordKey& key) { return merger.Merge(key); });
  const OpenTransaction& transaction = volume.header.transactions.open_transactions.at(commit.tag);
  LogCommittedInodes(volume, transaction, merger.TakeChanges(), context.feature_version);
  if (commit.cursor != kEndRecordKey) return false;
  uint64_t& index = commit.merged_audit_record_count;
  if (!has_merged_records && transaction.audit_record_count > budget) return false;
  for (; budget > 0 && index < transaction.audit_record_count; --budget) {
    MoveBranchAuditRecord(context, transaction.id, index++, [&](std::string path) {
      return context.feature_version >= kFeatureVersion6 ? TranslateBranchPath(volume, commit.tag, std::move(path))
                                                         : path;
    });
  }
  return index == transaction.audit_record_count;
}

void Publish(LiveVolume& volume, CommitProgress& commit) {
  VolumeHeader& header = volume.header;
  ++header.version;
  header.map.branches.claiming_branch = BranchTag();
  commit.phase = CommitPhase::kNotifying;
  ResolveDirectoryCycles(volume);
  const Version snapshot = std::exchange(header.map.branches.merge_snapshot, Version());
  if (!snapshot) return;
  volume.map.history().RemoveSnapshotReference(snapshot);
  if (commit.has_changed_extents) header.transactions.last_merge_version = header.version;
  std::map<Version, Version>& intervals = header.transactions.merge_intervals;
  intervals[header.version] = snapshot;
  if (intervals.size() > kMaxMergeIntervals) {
    const Version first_begin = intervals.extract(intervals.begin()).mapped();
    intervals.begin()->second = first_begin;
  }
}

}  // namespace

BranchTag FindNextCommit(const VolumeHeader& header) {
  if (header.transactions.commit) return header.transactions.commit->tag;
  std::pair<Version, BranchTag> next{Version(kMaxInteger), BranchTag()};
  for (const auto& [tag, transaction] : header.transactions.open_transactions) {
    if (transaction.request_version) next = std::min(next, {transaction.request_version, tag});
  }
  return next.second;
}

bool FitsSingleEntry(const VolumeHeader& header, BranchTag tag) {
  return header.map.branches.branches.at(tag).write_count +
             header.transactions.open_transactions.at(tag).audit_record_count <=
         kMaxSingleEntryRecords;
}

Status AdvanceCommit(const OperationContext& context, const AdvanceCommitCommand& command) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  TransactionTable& table = header.transactions;
  const BranchTag tag = FindNextCommit(header);
  if (!tag || table.open_transactions.at(tag).request_version != command.request_version ||
      command.phase != (table.commit ? table.commit->phase : CommitPhase::kValidating)) {
    return {};
  }
  if (command.required_disk_bytes != 0) {
    if (!table.commit) RefuseOversizedCommit(volume, tag, command.required_disk_bytes);
    return {};
  }
  if (!table.commit) {
    ROWAN_RETURN_IF_ERROR(CheckTreeJobsAllowCommit(volume, header.map.branches.branches.at(tag).root));
    // Chunks conflict only through their inodes.
    table.commit = {.tag = tag, .cursor = {RecordKind::kEntry}};
    header.map.branches.claiming_branch = tag;
  }
  CommitProgress& commit = *table.commit;
  ++header.version;

  if (commit.phase == CommitPhase::kNotifying) {
    table.commit.reset();
    table.open_transactions.at(tag).change_time = context.time;
    EndTransaction(volume, tag, TransactionState::kCommitted);
    return {};
  }
  if (commit.phase == CommitPhase::kValidating) {
    if (!Validate(context, commit, command.recalled_inode)) return {};
    if (header.hold) return MakeError(ErrorCode::kVolumeHeld, "volume is held for a snapshot");
    commit.cursor = {};
    commit.phase = CommitPhase::kMerging;
    if (!command.may_publish || !FitsSingleEntry(header, tag)) {
      header.map.branches.merge_snapshot = SnapshotLiveRecords(context);
      return {};
    }
  }
  const size_t budget = header.map.branches.merge_snapshot ? kRecordsPerCommitStep : SIZE_MAX;
  if (commit.phase == CommitPhase::kMerging && !Merge(context, commit, budget)) return {};
  commit.phase = CommitPhase::kPublishing;
  if (!command.may_publish) return {};
  Publish(volume, commit);
  ReserveBranchEvents(context, commit);
  return {};
}

Version ExcludeHiddenUnlinks(const VolumeHeader& header, Version reported_version) {
  if (const Version snapshot = header.map.branches.merge_snapshot) {
    reported_version = std::min(reported_version, snapshot);
  }
  const auto& intervals = header.transactions.merge_intervals;
  const auto interval = intervals.upper_bound(reported_version);
  return interval != intervals.end() ? std::min(reported_version, interval->second) : reported_version;
}

}  // namespace rowan::volume
