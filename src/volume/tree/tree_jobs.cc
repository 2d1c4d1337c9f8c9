#include "volume/tree/tree_jobs.h"

#include "rpc/schema/snapshot_names.h"
#include "volume/backup/staged_changes.h"
#include "volume/map/ancestry.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/directory_quotas.h"
#include "volume/operations/quotas.h"
#include "volume/operations/sessions.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/unfinished_files.h"
#include "volume/tree/copy_builder.h"
#include "volume/tree/hidden_trees.h"
#include "volume/tree/removal_checker.h"

namespace rowan::volume {
namespace {

// Both are part of the state machine's definition.
constexpr size_t kMaxJobs = 64;
constexpr size_t kMaxOutcomes = 1024;

template <typename... Parts>
Key MakeOutcomeKey(const LiveVolume& volume, const Parts&... parts) {
  return volume.MakeKey(VolumeTable::kTreeJobRows, TreeJobId(), TreeJobRow::kOutcome, parts...);
}

bool IsCheckedTree(const TreeJob& job) { return job.IsRunning() && !job.IsCopy(); }

Status MakeRemovalWait() { return MakeError(ErrorCode::kVolumeHeld, "`rowan tree remove` is checking the directory"); }

Status CheckNotInCheckedTree(LiveVolume& volume, InodeId directory) {
  for (const auto& [id, job] : volume.header.map.tree_jobs.jobs) {
    if (IsCheckedTree(job) && IsAtOrBelow(volume.map, Version(), directory, job.root.source)) return MakeRemovalWait();
  }
  return {};
}

void EndJob(LiveVolume& volume, TreeJobId id, TreeJob& job, Status outcome) {
  if (job.IsCopy()) volume.map.history().RemoveSnapshotReference(job.snapshot);
  job.phase = TreeJobPhase::kCleaning;
  job.status.has_ended = true;
  job.status.outcome = std::move(outcome);
  uint64_t& count = volume.header.map.tree_jobs.outcome_count;
  if (const Key prefix = MakeOutcomeKey(volume); count == kMaxOutcomes) {
    for (const StoredPair& row : ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), 1)) {
      volume.store().Delete(row.key);
    }
    --count;
  }
  volume.store().Put(MakeOutcomeKey(volume, id), EncodeToString(job.status));
  ++count;
}

void DeleteRows(LiveVolume& volume, TreeJobId id, TreeJob& job, size_t max_count) {
  const Key prefix = volume.MakeKey(VolumeTable::kTreeJobRows, id);
  const std::vector<StoredPair> rows = ListStored(
      volume.store(), std::max<std::string_view>(prefix, job.cleaning_cursor), prefix.GetPrefixEnd(), max_count);
  for (const StoredPair& row : rows) volume.store().Delete(row.key);
  if (rows.size() < max_count) return static_cast<void>(volume.header.map.tree_jobs.jobs.erase(id));
  job.cleaning_cursor = rows.back().key;
}

// Returns the name that `job` removes or adds, if it may do so now.
Result<Link> ResolveJobLink(LiveVolume& volume, const TreeJob& job) {
  const InodeId directory = job.status.directory;
  if (volume.header.transactions.are_required) {
    return MakeError(ErrorCode::kReadOnly, "the volume takes changes only in transactions");
  }
  if (FindHiddenRoot(volume, directory) || !IsLinked(&volume.map.Load<Inode>(directory).value)) {
    return MakeError(ErrorCode::kNotFound, "the directory of {:?} has been removed", job.name);
  }
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveLink(volume, directory, job.name));
  const Inode& parent = link.directory->value;
  if (!HasAccess(volume.map, Version(), parent, job.caller, kChangeEntryBits)) {
    return MakeError(ErrorCode::kPermissionDenied, "the directory of {:?} cannot be changed by user {}", job.name,
                     job.caller.user_id);
  }
  if (job.IsCopy()) {
    ROWAN_RETURN_IF_ERROR(CheckCreatable(link));
    return link;
  }
  ROWAN_RETURN_IF_ERROR(CheckExists(link));
  const Inode& root = link.target->value;
  if (!root.IsDirectory()) return MakeError(ErrorCode::kNotDirectory, "{:?} is not a directory", job.name);
  if (root.id() != job.root.source) return MakeError(ErrorCode::kConflict, "{:?} has been replaced", job.name);
  if (IsStickyFor(parent, job.caller) && root.attributes.user_id != job.caller.user_id) {
    return MakeError(ErrorCode::kNotPermitted, "{:?} is another user's in a sticky directory", job.name);
  }
  return link;
}

Result<TreeJob> MakeJob(const OperationContext& context, InodeId directory, const std::string& name, InodeId source,
                        const Credentials& caller) {
  LiveVolume& volume = context.volume;
  if (GetBranchTag(directory) || GetBranchTag(source)) {
    return MakeError(ErrorCode::kNotSupported, "a tree cannot be removed or copied in a transaction; use rm or cp");
  }
  if (caller.groups.size() > kMaxCredentialGroups) {
    return MakeError(ErrorCode::kInvalidArgument, "the caller has {} groups, but the limit is {}", caller.groups.size(),
                     kMaxCredentialGroups);
  }
  if (volume.header.map.tree_jobs.jobs.size() >= kMaxJobs) {
    return MakeError(ErrorCode::kBusy, "the volume is removing or copying {} trees, which is the limit", kMaxJobs);
  }
  return TreeJob{.status = {directory},
                 .name = name,
                 .root = {source},
                 .caller = caller,
                 .client_name = std::string(context.client_name),
                 .host_name = LoadSession(volume, context.session)->host_name};
}

Status CheckSearchable(LiveVolume& volume, Version snapshot, const Inode& directory, const Credentials& caller) {
  if (HasAccess(volume.map, snapshot, directory, caller, S_IXOTH)) return {};
  return MakeError(ErrorCode::kPermissionDenied, "a directory above the source cannot be searched by user {}",
                   caller.user_id);
}

Status CheckReachable(LiveVolume& volume, const CopyTree& copy) {
  if (!copy.search_root) return {};
  Status status;
  const auto is_last = [&](InodeId id) {
    status = CheckSearchable(volume, Version(), volume.map.GetVisibleInode(id), copy.caller);
    return !status.ok() || id == copy.search_root;
  };
  if (FindAncestor(volume.map, Version(), copy.source_directory, is_last)) return status;
  return MakeError(ErrorCode::kNotFound, "the source is not below the directory that the destination's mount shows");
}

Result<InodeId> ResolveCopySource(LiveVolume& volume, const CopyTree& copy) {
  VolumeMap& map = volume.map;
  const Version snapshot = copy.snapshot;
  if (snapshot && !map.history().HasSnapshot(snapshot)) return MakeStaleSnapshotError({map.volume(), snapshot});
  if (!snapshot) ROWAN_RETURN_IF_ERROR(CheckMaySnapshot(volume));
  ROWAN_RETURN_IF_ERROR(CheckReachable(volume, copy));
  const Inode* inode = map.Find<Inode>(snapshot, copy.source_directory);
  if (!IsLinked(inode) || !inode->IsDirectory() || IsAtOrBelow(map, snapshot, inode->id(), kHiddenDirectory)) {
    return MakeError(ErrorCode::kNotFound, "the source does not exist");
  }
  for (const std::string& name : copy.source_path) {
    ROWAN_RETURN_IF_ERROR(ValidateName(name));
    if (!inode->IsDirectory()) return MakeError(ErrorCode::kNotDirectory, "{:?} is not a directory", inode->name);
    ROWAN_RETURN_IF_ERROR(CheckSearchable(volume, snapshot, *inode, copy.caller));
    const Entry* entry = map.Find<Entry>(snapshot, inode->id(), ComputeCookie(inode->id(), name));
    inode = entry != nullptr && entry->name == name ? map.Find<Inode>(snapshot, entry->inode) : nullptr;
    if (inode == nullptr) return MakeError(ErrorCode::kNotFound, "{:?} does not exist in the source's path", name);
  }
  return inode->id();
}

// Examines the first page of marks. A publish waits for the unlinks of the other marked files.
void ClearMarksBelow(const OperationContext& context, InodeId root) {
  LiveVolume& volume = context.volume;
  for (const StoredPair& row :
       ListStored(volume.store(), volume.MakeKey(VolumeTable::kUnfinishedFiles),
                  volume.MakeKey(VolumeTable::kUnfinishedFiles, kFirstBranchInode), GetMarksPerPage(volume))) {
    Cached<Inode>& file = volume.map.Load<Inode>(InodeId(KeyReader::SkipVolumePrefix(row.key).ReadInteger()));
    // With more links, the recorded one may not be the last. A cut finds a write lease by its mark.
    const Entry* entry = volume.map.Find<Entry>(Version(), file->parent, ComputeCookie(file->parent, file->name));
    if (file->attributes.link_count != 1 || file->write_lease.epoch || entry == nullptr || entry->inode != file->id() ||
        !IsAtOrBelow(volume.map, Version(), file->parent, root)) {
      continue;
    }
    ClearAllMarks(volume, file.value);
    volume.SaveInode(file);
  }
}

void FinishRemoval(OperationContext context, const TreeJob& job, const Link& link) {
  context.client_name = job.client_name;
  AppendAuditRecord(context, {.action = AuditAction::kRemoveTree,
                              .host_name = job.host_name,
                              .user_id = job.caller.user_id,
                              .path = BuildAuditPath(context.volume, job.status.directory, job.name)});
  RecordLinkEvent(context, ChangeKind::kRemove, link.target->value, link);
  ClearMarksBelow(context, job.root.source);
  SetLinkTarget(context, link, nullptr);
  HideTree(context, *link.target);
}

Status FinishCopy(const OperationContext& context, const TreeJob& job, const Link& link) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * root, context.volume.LoadInode(job.root.copy));
  ROWAN_RETURN_IF_ERROR(CheckDirectoryRoom(context, job.status.directory, job.status.byte_count));
  RecordLinkEvent(context, ChangeKind::kCreate, root->value, link);
  UnhideTree(context, *root);
  SetLinkTarget(context, link, root);
  if (S_ISREG(root->value.attributes.mode)) RecordClose(context, root->value);
  return {};
}

Status RunStep(const OperationContext& context, TreeJobId id, TreeJob& job, size_t budget) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveJobLink(volume, job));
  if (job.phase == TreeJobPhase::kWalking) {
    ++volume.header.version;
    ROWAN_ASSIGN_OR_RETURN(const bool is_complete, job.IsCopy() ? CopyBuilder(context, id, job, budget).Advance()
                                                                : RemovalChecker(volume, id, job).Advance(budget));
    if (is_complete) job.phase = TreeJobPhase::kFinishing;
    return {};
  }
  ROWAN_RETURN_IF_ERROR(CheckNotInCheckedTree(volume, job.status.directory));
  if (job.IsCopy()) ROWAN_RETURN_IF_ERROR(CheckQuotaTrees(volume, CreateInode{.directory = job.status.directory}));
  ++volume.header.version;
  if (job.IsCopy()) {
    ROWAN_RETURN_IF_ERROR(FinishCopy(context, job, link));
  } else {
    FinishRemoval(context, job, link);
  }
  RecordUncommittedChange(volume, job.status.directory, job.name);
  EndJob(volume, id, job, Status());
  return {};
}

}  // namespace

OperationResult ApplyOperation(const OperationContext& context, const RemoveTree& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(TreeJob job,
                         MakeJob(context, operation.directory, operation.name, operation.root, operation.caller));
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveJobLink(volume, job));
  // A commit that has begun could change the root after this check.
  if (volume.header.map.branches.claiming_branch) {
    return MakeError(ErrorCode::kVolumeHeld, "a transaction is being committed");
  }
  const TreeJobId id(volume.header.version.value());
  ROWAN_RETURN_IF_ERROR(RemovalChecker(volume, id, job).CheckRoot(link.target->value));
  if (job.queue_end == 0) job.phase = TreeJobPhase::kFinishing;
  volume.header.map.tree_jobs.jobs.emplace(id, std::move(job));
  return MutationResult();
}

OperationResult ApplyOperation(const OperationContext& context, const CopyTree& operation) {
  LiveVolume& volume = context.volume;
  if (operation.name == kSnapshotListName) {
    return MakeError(ErrorCode::kInvalidArgument, "a copy named {:?} would hide the snapshots of its directory",
                     operation.name);
  }
  ROWAN_ASSIGN_OR_RETURN(
      TreeJob job, MakeJob(context, operation.directory, operation.name, operation.source_directory, operation.caller));
  job.snapshot = Version(kMaxInteger);  // Any, so that ResolveJobLink takes the job for a copy.
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveJobLink(volume, job));
  ROWAN_ASSIGN_OR_RETURN(job.root.source, ResolveCopySource(volume, operation));
  const Attributes& parent = link.directory->value.attributes;
  job.default_group_id = (parent.mode & S_ISGID) != 0 ? parent.group_id : job.caller.group_id;
  job.snapshot = operation.snapshot ? operation.snapshot : SnapshotLiveRecords(context);
  if (operation.snapshot) volume.map.history().AddSnapshotReference(operation.snapshot);
  volume.header.map.tree_jobs.jobs.emplace(TreeJobId(volume.header.version.value()), std::move(job));
  return MutationResult();
}

OperationResult ApplyOperation(const OperationContext& context, const CancelTreeJob& operation) {
  std::map<TreeJobId, TreeJob>& jobs = context.volume.header.map.tree_jobs.jobs;
  const auto found = jobs.find(operation.id);
  if (found == jobs.end() || !found->second.IsRunning() || found->second.status.directory != operation.directory) {
    return MutationResult();
  }
  TreeJob& job = found->second;
  if (operation.user_id != 0 && operation.user_id != job.caller.user_id) {
    return MakeError(ErrorCode::kNotPermitted, "tree job {} belongs to user {}, not {}", operation.id,
                     job.caller.user_id, operation.user_id);
  }
  EndJob(context.volume, operation.id, job, MakeError(ErrorCode::kInterrupted, "the command was interrupted"));
  return MutationResult();
}

Status CheckTreeJobsAllow(LiveVolume& volume, const Operation& operation) {
  ROWAN_RETURN_IF_ERROR(CheckNotHidden(volume, operation));
  if (volume.header.map.tree_jobs.jobs.empty()) return {};
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind == OperationTarget::kEntry ||
        (target.kind == OperationTarget::kPermissions && volume.map.Load<Inode>(target.inode)->IsDirectory())) {
      ROWAN_RETURN_IF_ERROR(CheckNotInCheckedTree(volume, target.inode));
    }
  }
  return {};
}

Status CheckTreeJobsAllowCommit(LiveVolume& volume, InodeId directory) {
  for (const auto& [id, job] : volume.header.map.tree_jobs.jobs) {
    if (IsCheckedTree(job) && IsAtOrBelow(volume.map, Version(), job.root.source, directory)) return MakeRemovalWait();
  }
  return CheckNotInCheckedTree(volume, directory);
}

void FailTreeJobs(LiveVolume& volume, const Status& outcome) {
  for (auto& [id, job] : volume.header.map.tree_jobs.jobs) {
    if (job.IsRunning()) EndJob(volume, id, job, outcome);
  }
}

bool MayChangeTrees(const VolumeHeader& header) {
  return !header.hold && !header.backup.revert && !header.map.branches.claiming_branch && CheckNotStaging(header).ok();
}

Status AdvanceTreeJob(const OperationContext& context, const AdvanceTreeJobCommand& command) {
  LiveVolume& volume = context.volume;
  const auto found = volume.header.map.tree_jobs.jobs.find(command.id);
  if (found == volume.header.map.tree_jobs.jobs.end() || found->second.phase != command.phase) return {};
  TreeJob& job = found->second;
  const size_t budget = std::max<size_t>(command.budget, 1);
  if (!job.IsRunning()) {
    DeleteRows(volume, command.id, job, budget);
    return {};
  }
  if (!MayChangeTrees(volume.header)) return MakeError(ErrorCode::kVolumeHeld, "the volume is held");
  Status status = command.is_space_low && job.IsCopy() ? MakeError(ErrorCode::kNoSpace, "a meta server's disk is full")
                                                       : RunStep(context, command.id, job, budget);
  if (status.ok() || status.code == ErrorCode::kVolumeHeld || status.code == ErrorCode::kRecallNeeded) return status;
  EndJob(volume, command.id, job, std::move(status));
  return {};
}

Result<Answer> GetTreeJobStatus(LiveVolume& volume, const GetTreeJobQuery& query) {
  const std::map<TreeJobId, TreeJob>& jobs = volume.header.map.tree_jobs.jobs;
  const auto found = jobs.find(query.id);
  const std::optional<TreeJobStatus> status =
      found != jobs.end() ? found->second.status
                          : LoadStored<TreeJobStatus>(volume.store(), MakeOutcomeKey(volume, query.id));
  if (status && status->directory == query.directory) return Answer(*status);
  return MakeError(ErrorCode::kNotFound, "the volume has no tree job {}", query.id);
}

}  // namespace rowan::volume
