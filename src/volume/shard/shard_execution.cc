#include "volume/shard/shard_execution.h"

#include "rpc/schema/unfenced_operations.h"
#include "volume/backup/mirror_snapshots.h"
#include "volume/backup/shard_backups.h"
#include "volume/backup/staged_changes.h"
#include "volume/branch/branch_deletion.h"
#include "volume/branch/clones.h"
#include "volume/branch/commit.h"
#include "volume/branch/composite_snapshots.h"
#include "volume/branch/transactions.h"
#include "volume/map/incomplete_inodes.h"
#include "volume/map/reclamation.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/mutation_dispatch.h"
#include "volume/operations/relocation.h"
#include "volume/operations/sessions.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/user_quotas.h"
#include "volume/operations/write_leases.h"
#include "volume/shard/cold_objects.h"
#include "volume/shard/live_shard.h"
#include "volume/shard/shard_migrations.h"
#include "volume/tree/hidden_trees.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxRequestOutcomes = 1024;
constexpr size_t kMaxVolumeRequestOutcomes = 256;
constexpr size_t kMaxSubjects = 256;

using RequestOutcomes = RequestHistory<std::string>;

// What `command` could undo another command about (request_id.h). The result is part of an entry's meaning, so it must
// not change for a released command.
template <typename Command>
std::string GetSubject(const Command& command) {
  if constexpr (requires { command.node; }) {
    return fmt::format("node {}", command.node);
  } else if constexpr (requires { command.name; } && !std::is_same_v<Command, RevertVolumeCommand>) {
    return fmt::format("snapshot {}", command.name);
  } else {
    return "the volume";
  }
}

class CommandExecutor {
 public:
  CommandExecutor(LiveShard& shard, const ShardCommand& command)
      : shard_(shard), time_(command.time), feature_version_(command.feature_version), term_(command.leader_term) {}

  // As Execute, but an operation with a request id that has applied before returns its first outcome.
  template <typename T>
  Result<typename T::Response> ExecuteOnce(const T& operation);

 private:
  // The key of the outcomes that move with the volume of `operation`, if this shard serves one.
  template <typename T>
  std::optional<Key> FindOutcomesKey(const T& operation);
  Result<LiveVolume*> BeginVolumeChange(VolumeId id);
  Result<CommitResponse> Execute(const CommitCommand& command);
  OperationResult ExecuteMutation(const Mutation& mutation, const CommitCommand& command, Status admission);
  Status ExecuteRelocation(const Relocation& relocation, Generation generation);
  Result<AttachResponse> Execute(const AttachCommand& command);
  Empty Execute(const SetFenceCommand& command);
  Empty Execute(const ExpireAttachment& command);
  Result<Empty> Execute(const CreateShardVolumeCommand& command);
  Result<Empty> Execute(const CreateShardCloneCommand& command);
  Empty Execute(const DeleteShardVolumeCommand& command);
  Result<Version> Execute(const BeginCompositeCommand& command);
  Result<Empty> Execute(const ExtendCompositeCommand& command);
  Result<Empty> Execute(const RecordVolumeDeletionCommand& command);
  Result<Empty> Execute(const ResizeShardVolumeCommand& command);
  Result<Empty> Execute(const SetUserQuotaCommand& command);
  Result<Empty> Execute(const HoldVolumeCommand& command);
  Result<Empty> Execute(const ResumeVolumeCommand& command);
  Result<SnapshotInfo> Execute(const CreateSnapshotCommand& command);
  Result<Empty> Execute(const DeleteSnapshotCommand& command);
  Result<Empty> Execute(const SetSnapshotDeletedCommand& command);
  Result<Empty> Execute(const PurgeDeletedSnapshots& command);
  Result<Empty> Execute(const AcceptUnfinishedCommand& command);
  Result<Empty> Execute(const BreakWriteLeaseCommand& command);
  Result<Empty> Execute(const ExpireSessions& command);
  Result<Empty> Execute(const ExpireAuditRecords& command);
  Result<Empty> Execute(const FreeUnlinkedInodes& command);
  Result<Empty> Execute(const SetTransactionModeCommand& command);
  Result<Empty> Execute(const AdvanceCommitCommand& command);
  Result<Empty> Execute(const DeleteBranchRecordsCommand& command);
  Result<Empty> Execute(const AdvanceTreeJobCommand& command);
  Result<Empty> Execute(const UnlinkHiddenInodesCommand& command);
  Empty Execute(const ReclaimRecords& command);
  Result<Empty> Execute(const CountDirectoriesCommand& command);
  Empty Execute(const ForgetObjects& command);
  Result<uint64_t> Execute(const ForwardObjects& command);
  Result<Empty> Execute(const MarkRecalledObjects& command);
  Empty Execute(const CompareReplicasCommand& command);
  Result<Empty> Execute(const MarkIncompleteInodesCommand& command);
  Empty Execute(const AdvanceMigration& command) { return ShardMigrations(shard_).Execute(command); }
  Result<ArrivalState> Execute(const ReceiveVolumeCommand& command) { return ShardMigrations(shard_).Execute(command); }
  template <BackupCommand T>
  Result<typename T::Response> Execute(const T& command) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
    return ApplyBackupCommand({.volume = *volume, .time = time_, .feature_version = feature_version_}, command);
  }

  LiveShard& shard_;
  const WallTime time_;
  const FeatureVersion feature_version_;
  const Term term_;
};

Result<LiveVolume*> CommandExecutor::BeginVolumeChange(VolumeId id) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume* const found, shard_.FindVolumeForUpdate(id));
  found->header.version_history.RecordLeader(shard_.store, id, shard_.group, term_, time_, found->header.version);
  if (feature_version_ >= kFeatureVersion6) {
    BeginTrackingChanges(*found);
    RepairInheritedMarks(*found);
  }
  return found;
}

template <typename T>
std::optional<Key> CommandExecutor::FindOutcomesKey(const T& operation) {
  if constexpr (requires { operation.volume; }) {
    if (feature_version_ >= kFeatureVersion4 && shard_.FindVolume(operation.volume).ok()) {
      return MakeVolumeKey(operation.volume, VolumeTable::kRequests);
    }
  }
  return std::nullopt;
}

template <typename T>
Result<typename T::Response> CommandExecutor::ExecuteOnce(const T& operation) {
  using Outcome = Result<typename T::Response>;
  if constexpr (requires { operation.request_id; }) {
    if (operation.request_id) {
      ROWAN_ASSIGN_OR_RETURN(const std::string* recorded, shard_.header.requests.FindOutcome(operation.request_id));
      // This shard may have refused the request before the volume arrived, and another has then applied it.
      const std::optional<Key> key = FindOutcomesKey(operation);
      RequestOutcomes volume_requests;
      if (key) volume_requests = LoadStored<RequestOutcomes>(shard_.store, *key).value_or(RequestOutcomes());
      if (const auto found = volume_requests.outcomes.find(operation.request_id);
          found != volume_requests.outcomes.end()) {
        recorded = &found->second;
      }
      if (recorded != nullptr) {
        ROWAN_ASSIGN_OR_RETURN(Outcome outcome, Decode<Outcome>(*recorded));
        return outcome;
      }
      // Without `key`, a command about a volume is refused because the volume is not here.
      if (feature_version_ >= kFeatureVersion5 && (key || !requires { operation.volume; })) {
        RequestOutcomes& history = key ? volume_requests : shard_.header.requests;
        ROWAN_RETURN_IF_ERROR(history.AdvanceRevision(GetSubject(operation), operation.request_id, kMaxSubjects));
      }
      Outcome outcome = Execute(operation);
      // The sender repeats a snapshot until the merge of a transaction has ended.
      if (outcome.code() == ErrorCode::kVolumeHeld && feature_version_ >= kFeatureVersion5) return outcome;
      // The sender repeats the request until a moving volume has arrived. Release 0.1 records that refusal too, and
      // all replicas must agree.
      if (outcome.code() != ErrorCode::kVolumeMoved || feature_version_ < kFeatureVersion2) {
        shard_.header.requests.RecordOutcome(operation.request_id, EncodeToString(outcome), kMaxRequestOutcomes);
      }
      if (key) {
        volume_requests.RecordOutcome(operation.request_id, EncodeToString(outcome), kMaxVolumeRequestOutcomes);
        shard_.store.Put(*key, EncodeToString(volume_requests));
      }
      return outcome;
    }
  }
  return Execute(operation);
}

Result<CommitResponse> CommandExecutor::Execute(const CommitCommand& command) {
  const Status attachment_status = shard_.lifecycle.CheckGeneration(command.node, command.generation);
  CommitResponse response;
  response.mutation_results.reserve(command.mutations.size());
  if (command.mutations.size() > 1) {
    if (const auto found = shard_.volumes.find(command.mutations.front().volume); found != shard_.volumes.end()) {
      shard_.prefetcher.PrefetchNewInodes(command.mutations, found->first, found->second.header.last_inode);
    }
    shard_.prefetcher.PrefetchForMutations(command.mutations);
  }
  for (const Mutation& mutation : command.mutations) {
    response.mutation_results.push_back(ExecuteMutation(mutation, command, attachment_status));
    shard_.cache.Trim();
  }
  for (const Relocation& relocation : command.relocations) {
    response.relocation_results.push_back(attachment_status.ok() ? ExecuteRelocation(relocation, command.generation)
                                                                 : attachment_status);
    shard_.cache.Trim();
  }
  if (attachment_status.ok()) shard_.lifecycle.AdvanceWatermark(command.generation, command.object_watermark);
  return response;
}

OperationResult CommandExecutor::ExecuteMutation(const Mutation& mutation, const CommitCommand& command,
                                                 Status admission) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(mutation.volume));
  const auto* write = std::get_if<WriteData>(&mutation.operation);
  if (!command.generation && MayBypassFence(mutation.operation, feature_version_)) admission = {};
  // This also refuses a write without payload, which a gateway sends only to learn the result of an earlier attempt.
  if (admission.ok() && write != nullptr) {
    admission = shard_.lifecycle.CheckCommittable(command.generation, write->payload.range.object);
  }
  const SessionId session = std::holds_alternative<OpenSession>(mutation.operation)
                                ? SessionId(shard_.group.value() << kShardCounterBits) + ++shard_.header.session_counter
                                : mutation.session;
  const bool is_buffered =
      write != nullptr ? write->buffered.has_value() : std::holds_alternative<CommitAttributes>(mutation.operation);
  return ApplyMutation(
      {*volume, session, time_, command.is_space_low, feature_version_, is_buffered, mutation.client_name}, mutation,
      admission);
}

Status CommandExecutor::ExecuteRelocation(const Relocation& relocation, Generation generation) {
  const ObjectId& object = relocation.payload.range.object;
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(object.volume));
  ROWAN_RETURN_IF_ERROR(shard_.lifecycle.CheckCommittable(generation, object));
  return ApplyRelocation(*volume, relocation, feature_version_);
}

Result<AttachResponse> CommandExecutor::Execute(const AttachCommand& command) {
  const auto current = shard_.header.lifecycle.generations.find(command.node);
  if (current != shard_.header.lifecycle.generations.end() && current->second != command.replaced_generation) {
    return AttachResponse{current->second};
  }
  ROWAN_ASSIGN_OR_RETURN(const Generation generation, shard_.lifecycle.Attach(command.node));
  return AttachResponse{generation, /*is_new=*/true};
}

Empty CommandExecutor::Execute(const SetFenceCommand& command) {
  shard_.lifecycle.SetFence(command.node, command.is_fenced);
  return {};
}

Empty CommandExecutor::Execute(const ExpireAttachment& command) {
  if (shard_.lifecycle.CheckGeneration(command.node, command.generation).ok()) shard_.lifecycle.Detach(command.node);
  return {};
}

Result<Empty> CommandExecutor::Execute(const CreateShardVolumeCommand& command) {
  const VolumeId id = command.volume;
  if (!id) return MakeError(ErrorCode::kInvalidArgument, "volume id is 0");
  ROWAN_RETURN_IF_ERROR(ValidateRange({0, command.block_size_bytes}));
  if (const auto found = shard_.FindVolume(id); found.code() != ErrorCode::kVolumeMoved) {
    return ConvertToResult(found.status());
  }
  if (shard_.store.Get(Key(Table::kMovedVolumes, id))) return Empty();
  VolumeHeader header{.is_block = command.block_size_bytes > 0, .usage = {.quota_bytes = command.quota_bytes}};
  if (term_) header.version_history = {shard_.group, term_};
  if (feature_version_ >= kFeatureVersion5 && !header.is_block) {
    header.quotas.directories.first_uncounted_inode = kEndInode;
  }
  if (command.mirror_source) {
    header.backup.mirror = {.source_volume = command.mirror_source, .source_time = time_};
  }
  LiveVolume& volume =
      shard_.volumes.try_emplace(id, shard_.cache, id, std::move(header), shard_.lifecycle).first->second;
  volume.is_header_dirty = true;
  shard_.store.Put(Key(Table::kVolumeList, id), {});
  CreateRootInode({volume, SessionId(), time_}, command);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const CreateShardCloneCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * source, BeginVolumeChange(command.volume));
  const OperationContext context{.volume = *source, .time = time_, .feature_version = feature_version_};
  return ConvertToResult(CreateClone(shard_, context, command, {shard_.group, term_}));
}

Result<Version> CommandExecutor::Execute(const BeginCompositeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return BeginComposite(*volume, command);
}

Result<Empty> CommandExecutor::Execute(const ExtendCompositeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(ExtendComposite(*volume, command));
}

// An unknown volume also gets a tombstone, so that a delayed creation cannot follow its deletion.
Empty CommandExecutor::Execute(const DeleteShardVolumeCommand& command) {
  const VolumeId id = command.volume;
  if (const Result<LiveVolume*> volume = shard_.FindVolumeForUpdate(id); volume.ok()) {
    if (!(*volume)->header.map.clone_bases.empty()) {
      TrimPurgedSource({.volume = **volume, .time = time_, .feature_version = feature_version_});
      return {};
    }
    DetachClone(shard_, **volume);
  }
  shard_.store.Put(Key(Table::kDeletedVolumes, id), {});
  if (shard_.StopServing(id)) shard_.BeginRecordDeletion(id);
  return {};
}

Result<Empty> CommandExecutor::Execute(const RecordVolumeDeletionCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolumeForUpdate(command.volume));
  volume->header.last_deletion_index = std::max(volume->header.last_deletion_index, command.deletion_index);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const SetUserQuotaCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(SetUserQuota(*volume, command));
}

Result<Empty> CommandExecutor::Execute(const ResizeShardVolumeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  ROWAN_RETURN_IF_ERROR(CheckNotStaging(volume->header));
  Cached<Inode>& root = volume->map.Load<Inode>(kRootInode);
  if (const std::optional<uint64_t> size = command.block_size_bytes) {
    ROWAN_RETURN_IF_ERROR(ValidateRange({0, *size}));
    if (!volume->header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a file volume has no block size");
    if (*size < root->attributes.size) {
      return MakeError(ErrorCode::kInvalidArgument, "block volume of {} bytes cannot shrink to {}",
                       root->attributes.size, *size);
    }
  }
  ++volume->header.version;
  volume->header.usage.quota_bytes = command.quota_bytes.value_or(volume->header.usage.quota_bytes);
  if (command.block_size_bytes) {
    root->attributes.size = *command.block_size_bytes;
    OperationContext{*volume, SessionId(), time_}.SaveModified(root);
  }
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const HoldVolumeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(BeginHold(*volume, command));
}

Result<Empty> CommandExecutor::Execute(const ResumeVolumeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  EndHold(*volume, command.hold_id);
  return Empty();
}

Result<SnapshotInfo> CommandExecutor::Execute(const CreateSnapshotCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return CreateNamedSnapshot({.volume = *volume, .time = time_, .feature_version = feature_version_}, command);
}

Result<Empty> CommandExecutor::Execute(const DeleteSnapshotCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(DeleteNamedSnapshot(*volume, command));
}

Result<Empty> CommandExecutor::Execute(const SetSnapshotDeletedCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  ROWAN_RETURN_IF_ERROR(
      SetSnapshotDeleted({.volume = *volume, .time = time_, .feature_version = feature_version_}, command));
  if (!command.is_deleted && feature_version_ >= kFeatureVersion4) KeepRestoredCopy(*volume, command.name);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const PurgeDeletedSnapshots& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  PurgeSnapshots(*volume, time_, command.min_age);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const AcceptUnfinishedCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  ROWAN_RETURN_IF_ERROR(CheckNotStaging(volume->header));
  return ConvertToResult(AcceptUnfinished(*volume, command));
}

Result<Empty> CommandExecutor::Execute(const BreakWriteLeaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  BreakWriteLease(*volume, command, feature_version_);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const ExpireSessions& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  ++volume->header.version;
  for (const SessionId session : command.sessions) EndSession(*volume, session);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const ExpireAuditRecords& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  DropAuditRecords(volume->header.audit, time_);
  DropAuditRecords(volume->header.map.change_feed.events, time_);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const FreeUnlinkedInodes& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  BeginInodeSweep(*volume, command);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const SetTransactionModeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(SetTransactionMode(*volume, command.are_required));
}

Result<Empty> CommandExecutor::Execute(const AdvanceCommitCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(
      AdvanceCommit({.volume = *volume, .time = time_, .feature_version = feature_version_}, command));
}

Result<Empty> CommandExecutor::Execute(const DeleteBranchRecordsCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  if (const BranchTag tag = FindEndedBranch(volume->header)) DeleteBranchRecords(*volume, tag);
  return Empty();
}

Result<Empty> CommandExecutor::Execute(const AdvanceTreeJobCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  return ConvertToResult(
      AdvanceTreeJob({.volume = *volume, .time = time_, .feature_version = feature_version_}, command));
}

Result<Empty> CommandExecutor::Execute(const UnlinkHiddenInodesCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  if (MayChangeTrees(volume->header)) {
    UnlinkHiddenInodes({.volume = *volume, .time = time_, .feature_version = feature_version_}, command);
  }
  return Empty();
}

Empty CommandExecutor::Execute(const ReclaimRecords& command) {
  const size_t budget = GetReclamationBudget(command.budget);
  if (!shard_.header.deletion_cursors.empty()) {
    shard_.DeleteVolumeRecords(shard_.header.deletion_cursors.begin()->first, GetDeletionCount(budget));
  }
  for (size_t work_count = 0; work_count < budget;) {
    LiveVolume* volume = shard_.FindReclaimableVolume();
    if (volume == nullptr) break;
    volume->is_header_dirty = true;
    shard_.header.last_reclaimed_volume = volume->map.volume();
    work_count += ReclaimBatch(*volume, feature_version_, budget);
    shard_.cache.Trim();
  }
  return {};
}

Result<Empty> CommandExecutor::Execute(const CountDirectoriesCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolumeForUpdate(command.volume));
  if (command.is_restart) return ConvertToResult(RestartDirectoryCount(*volume));
  if (NeedsDirectoryCount(volume->header)) {
    CountDirectoryInodes(*volume, command.inode_count, /*is_dry_run=*/false,
                         /*finds_marks=*/feature_version_ >= kFeatureVersion6);
  }
  return Empty();
}

Result<uint64_t> CommandExecutor::Execute(const ForwardObjects& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.target.volume));
  ObjectLifecycle& lifecycle = shard_.lifecycle;
  ROWAN_RETURN_IF_ERROR(lifecycle.CheckGeneration(command.node, command.target.generation));
  ROWAN_RETURN_IF_ERROR(lifecycle.CheckCommittable(command.target.generation, command.target));
  StoredRange target{{command.target, command.target_offset}};
  for (const ObjectRange& source : command.objects) target.object_size += source.length;
  if (command.target_size != 0) target.object_size = command.target_size;
  ObjectTable& objects = volume->map.objects();
  uint64_t forwarded_bytes = 0;
  for (const auto& [object, offset, length] : command.objects) {
    target.range.length = length;
    // A later commit could name an unsealed object again, after its forward has gone with its last reference.
    const bool is_sealed = lifecycle.IsSealed(object) || !lifecycle.IsOwnGeneration(object.generation);
    // The leader may have chosen the object before a concurrent move or recall applied.
    const ObjectRecord& record = objects.Load(object).value;
    const bool may_enter_class = command.storage_class
                                     ? record.storage_class || !IsHeldByRecall(record, command.policy_revision, time_)
                                     : !record.storage_class || command.is_recall;
    if (is_sealed && may_enter_class && objects.Forward(object, target, command.storage_class)) {
      forwarded_bytes += length;
    }
    target.range.offset += length;
    shard_.cache.Trim();
  }
  return forwarded_bytes;
}

Result<Empty> CommandExecutor::Execute(const MarkRecalledObjects& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  for (const ObjectId& object : command.objects) {
    volume->map.objects().MarkRecalled(object, command.policy_revision);
    shard_.cache.Trim();
  }
  return Empty();
}

Empty CommandExecutor::Execute(const CompareReplicasCommand& command) {
  if (command.are_equal) {
    shard_.store.Put(Key(Table::kReplicasCompared), feature_version_ >= kFeatureVersion5 ? "m" : "");
  }
  return {};
}

Result<Empty> CommandExecutor::Execute(const MarkIncompleteInodesCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, BeginVolumeChange(command.volume));
  MarkIncompleteInodes(*volume, command.inodes);
  return Empty();
}

Empty CommandExecutor::Execute(const ForgetObjects& command) {
  shard_.lifecycle.ForgetObjects(command.objects);
  return {};
}

}  // namespace

std::any ApplyCommand(LiveShard& shard, const ShardCommand& command) {
  shard.is_header_dirty = true;
  shard.lifecycle.SetEntry(command.time, command.feature_version);
  CommandExecutor executor(shard, command);
  std::any result =
      std::visit([&](const auto& operation) { return std::any(executor.ExecuteOnce(operation)); }, command.operation);
  shard.cache.Trim();
  return result;
}

}  // namespace rowan::volume
