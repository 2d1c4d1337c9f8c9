// Applies a shard's log entries. A result depends only on the entry and the stored state, never on a cache.
#include "volume/mutation_dispatch.h"
#include "volume/reclamation.h"
#include "volume/sessions.h"
#include "volume/snapshots.h"
#include "volume/stored_shard_state.h"
#include "volume/unfinished_files.h"
#include "volume/write_leases.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxRequestOutcomes = 1024;

Result<Empty> ConvertToResult(Status status) { return status.ok() ? Result<Empty>(Empty()) : std::move(status); }

}  // namespace

template <typename T>
Result<typename T::Response> StoredShardState::ExecuteOnce(const T& operation) {
  using Outcome = Result<typename T::Response>;
  if constexpr (requires { operation.request_id; }) {
    if (operation.request_id) {
      ROWAN_ASSIGN_OR_RETURN(const std::string* recorded, header_.requests.FindOutcome(operation.request_id));
      if (recorded != nullptr) {
        ROWAN_ASSIGN_OR_RETURN(Outcome outcome, Decode<Outcome>(*recorded));
        return outcome;
      }
      Outcome outcome = Execute(operation);
      header_.requests.RecordOutcome(operation.request_id, EncodeToString(outcome), kMaxRequestOutcomes);
      return outcome;
    }
  }
  return Execute(operation);
}

std::any StoredShardState::Apply(const ShardCommand& command) {
  is_header_dirty_ = true;
  time_ = command.time;
  feature_version_ = command.feature_version;
  lifecycle_.set_time(command.time);
  std::any result =
      std::visit([&]<typename T>(const T& operation) { return std::any(ExecuteOnce(operation)); }, command.operation);
  cache_.Trim();
  return result;
}

Result<CommitResponse> StoredShardState::Execute(const CommitRequest& request) {
  const Status attachment_status = lifecycle_.CheckGeneration(request.node, request.generation);
  CommitResponse response;
  response.mutation_results.reserve(request.mutations.size());
  for (const Mutation& mutation : request.mutations) {
    const auto* write = std::get_if<WriteData>(&mutation.operation);
    if (write != nullptr) prefetcher_.Add(mutation.volume, write->inode, write->offset);
  }
  prefetcher_.Prefetch(/*includes_objects=*/true);
  for (const Mutation& mutation : request.mutations) {
    response.mutation_results.push_back(ExecuteMutation(mutation, request, attachment_status));
    cache_.Trim();
  }
  for (const Relocation& relocation : request.relocations) {
    response.relocation_results.push_back(attachment_status.ok() ? ExecuteRelocation(relocation, request.generation)
                                                                 : attachment_status);
    cache_.Trim();
  }
  if (attachment_status.ok()) lifecycle_.AdvanceWatermark(request.generation, request.object_watermark);
  return response;
}

OperationResult StoredShardState::ExecuteMutation(const Mutation& mutation, const CommitRequest& request,
                                                  Status admission) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(mutation.volume));
  const auto* write = std::get_if<WriteData>(&mutation.operation);
  // This also refuses a write without payload, which a gateway sends only to learn the result of an earlier attempt.
  if (admission.ok() && write != nullptr) {
    admission = lifecycle_.CheckCommittable(request.generation, write->payload.range.object);
  }
  const SessionId session = std::holds_alternative<OpenSession>(mutation.operation)
                                ? SessionId(group_.value() << kShardCounterBits) + ++header_.session_counter
                                : mutation.session;
  return ApplyMutation({*volume, session, time_, request.is_space_low, feature_version_}, mutation, admission);
}

Status StoredShardState::ExecuteRelocation(const Relocation& relocation, Generation generation) {
  const ObjectId& object = relocation.payload.range.object;
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(object.volume));
  ROWAN_RETURN_IF_ERROR(lifecycle_.CheckCommittable(generation, object));
  return ApplyRelocation(*volume, relocation);
}

Result<AttachResponse> StoredShardState::Execute(const AttachRequest& request) {
  const auto current = GetAttachments().find(request.node);
  if (current != GetAttachments().end() && current->second != request.replaced_generation) {
    return AttachResponse{current->second};
  }
  ROWAN_ASSIGN_OR_RETURN(const Generation generation, lifecycle_.Attach(request.node));
  return AttachResponse{generation, /*is_new=*/true};
}

Empty StoredShardState::Execute(const SetFenceRequest& request) {
  lifecycle_.SetFence(request.node, request.is_fenced);
  return {};
}

Empty StoredShardState::Execute(const ExpireAttachment& command) {
  if (lifecycle_.CheckGeneration(command.node, command.generation).ok()) lifecycle_.Detach(command.node);
  return {};
}

Result<Empty> StoredShardState::Execute(const CreateShardVolumeRequest& request) {
  const VolumeId id = request.volume;
  if (!id) return MakeError(ErrorCode::kInvalidArgument, "volume id is 0");
  ROWAN_RETURN_IF_ERROR(ValidateRange({0, request.block_size_bytes}));
  if (const auto found = FindVolume(id); found.code() != ErrorCode::kVolumeMoved) {
    return ConvertToResult(found.status());
  }
  if (store_.Get(Key(Table::kMovedVolumes, id))) return Empty();
  VolumeHeader header{.is_block = request.block_size_bytes > 0, .usage = {.quota_bytes = request.quota_bytes}};
  LiveVolume& volume = volumes_.try_emplace(id, cache_, id, std::move(header), lifecycle_).first->second;
  volume.is_header_dirty = true;
  store_.Put(Key(Table::kVolumeList, id), {});
  CreateRootInode({volume, SessionId(), time_}, request);
  return Empty();
}

// An unknown volume also gets a tombstone, so that a delayed creation cannot follow its deletion.
Empty StoredShardState::Execute(const DeleteShardVolumeRequest& request) {
  const VolumeId id = request.volume;
  store_.Put(Key(Table::kDeletedVolumes, id), {});
  if (StopServing(id)) BeginRecordDeletion(id);
  return {};
}

Result<Empty> StoredShardState::Execute(const ResizeShardVolumeRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  Cached<Inode>& root = volume->map.Load<Inode>(kRootInode);
  if (const std::optional<uint64_t> size = request.block_size_bytes) {
    ROWAN_RETURN_IF_ERROR(ValidateRange({0, *size}));
    if (!volume->header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a file volume has no block size");
    if (*size < root->attributes.size) {
      return MakeError(ErrorCode::kInvalidArgument, "block volume of {} bytes cannot shrink to {}",
                       root->attributes.size, *size);
    }
  }
  ++volume->header.version;
  volume->header.usage.quota_bytes = request.quota_bytes.value_or(volume->header.usage.quota_bytes);
  if (request.block_size_bytes) {
    root->attributes.size = *request.block_size_bytes;
    OperationContext{*volume, SessionId(), time_}.SaveModified(root);
  }
  return Empty();
}

Result<Empty> StoredShardState::Execute(const HoldVolumeRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  return ConvertToResult(BeginHold(*volume, request));
}

Result<Empty> StoredShardState::Execute(const ResumeVolumeRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  EndHold(*volume, request.hold_id);
  return Empty();
}

Result<SnapshotInfo> StoredShardState::Execute(const CreateSnapshotRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  return CreateNamedSnapshot({.volume = *volume, .time = time_, .feature_version = feature_version_}, request);
}

Result<Empty> StoredShardState::Execute(const DeleteSnapshotRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  return ConvertToResult(DeleteNamedSnapshot(*volume, request));
}

Result<Empty> StoredShardState::Execute(const SetSnapshotDeletedRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  return ConvertToResult(SetSnapshotDeleted(*volume, request, time_));
}

Result<Empty> StoredShardState::Execute(const PurgeDeletedSnapshots& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
  PurgeSnapshots(*volume, time_, command.min_age);
  return Empty();
}

Result<Empty> StoredShardState::Execute(const AcceptUnfinishedRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
  return ConvertToResult(AcceptUnfinished(*volume, request));
}

Result<Empty> StoredShardState::Execute(const BreakWriteLeaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
  BreakWriteLease(*volume, command);
  return Empty();
}

Result<Empty> StoredShardState::Execute(const ExpireSessions& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
  ++volume->header.version;
  for (const SessionId session : command.sessions) EndSession(*volume, session);
  return Empty();
}

Result<Empty> StoredShardState::Execute(const ReleaseUnlinkedInodes& command) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
  BeginInodeRelease(*volume, command);
  return Empty();
}

Empty StoredShardState::Execute(const ReclaimRecords&) {
  if (!header_.deletion_cursors.empty()) DeleteVolumeRecords(header_.deletion_cursors.begin()->first);
  for (size_t work_count = 0; work_count < kReclamationBudget;) {
    LiveVolume* volume = FindReclaimableVolume();
    if (volume == nullptr) break;
    volume->is_header_dirty = true;
    header_.last_reclaimed_volume = volume->map.volume();
    work_count += ReclaimBatch(*volume);
    cache_.Trim();
  }
  return {};
}

Empty StoredShardState::Execute(const ForgetObjects& command) {
  lifecycle_.ForgetObjects(command.objects);
  return {};
}

void StoredShardState::DeleteVolumeRecords(VolumeId id) {
  std::string& cursor = header_.deletion_cursors[id];
  // Otherwise the volume lives on another shard, with its objects.
  const bool is_deleted = store_.Get(Key(Table::kDeletedVolumes, id)).has_value();
  const Key object_prefix = MakeVolumeKey(id, VolumeTable::kObjects);
  const std::vector<StoredPair> pairs =
      ListStored(store_, cursor, Key(Table::kVolumeData, id).GetPrefixEnd(), kReclamationBudget);
  for (const StoredPair& pair : pairs) {
    if (is_deleted && pair.key.starts_with(object_prefix.view())) {
      const ObjectUsage usage = DecodeObjectUsage(store_, id, pair);
      lifecycle_.AddDeadObject(usage.object, usage.size);
    }
    store_.Delete(pair.key);
  }
  if (pairs.size() < kReclamationBudget) {
    header_.deletion_cursors.erase(id);
  } else {
    cursor = pairs.back().key;
  }
}

}  // namespace rowan::volume
