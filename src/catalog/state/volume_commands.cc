// Commands that move a volume through the phases of VolumePhase.
#include <algorithm>

#include "catalog/state/catalog_commands.h"
#include "catalog/state/names.h"
#include "catalog/topology/class_projection.h"
#include "payload/storage_classes.h"
#include "rpc/schema/storage_class.h"

namespace rowan {
namespace {

constexpr size_t kMaxVolumes = 65536;

// The started shard with the fewest volumes. One without a quorum comes last: it would keep the name until it returns.
GroupId SelectShard(const CatalogState& state) {
  std::map<GroupId, size_t> volume_counts;
  for (const auto& [name, id] : state.volume_names) ++volume_counts[state.volumes.at(id).info.group];
  const auto& groups = state.topology.groups;
  return std::ranges::min_element(groups.upper_bound(kCatalogGroup), groups.end(), {},
                                  [&](const auto& entry) {
                                    const bool is_down = state.topology.HasFeatureVersion(kFeatureVersion4) &&
                                                         !HasLiveMajority(state.topology, entry.second);
                                    return std::tuple(!entry.second.has_started, is_down, volume_counts[entry.first]);
                                  })
      ->first;
}

Status CheckNameIsFree(const CatalogState& state, const std::string& name) {
  ROWAN_RETURN_IF_ERROR(ValidateName("volume", name));
  if (state.volume_names.contains(name)) {
    return MakeError(ErrorCode::kAlreadyExists, "volume {:?} already exists", name);
  }
  return {};
}

Status CheckNotBeingPublished(const CatalogState& state, const VolumeInfo& volume) {
  for (const auto& [index, publish] : state.pending_publishes) {
    for (const SnapshotSource& source : publish.sources) {
      if (source.volume.id != volume.id) continue;
      return MakeError(ErrorCode::kBusy, "volume {:?} is being published to channel {:?}", volume.name,
                       publish.channel);
    }
  }
  return {};
}

Status CheckNotReleased(const CatalogState& state, const VolumeInfo& volume) {
  for (const auto& [channel_name, channel] : state.channels) {
    for (const auto& [number, record] : channel.releases) {
      for (const ReleasedVolume& released : record.release.volumes) {
        if (released.view.volume != volume.id) continue;
        return MakeError(ErrorCode::kBusy, "volume {:?} is part of release {} of channel {:?}", volume.name, number,
                         channel_name);
      }
    }
  }
  return CheckNotBeingPublished(state, volume);
}

// Oldest deletion first.
Result<std::vector<VolumeRecord*>> FindDeletedVolumes(CatalogState& state, const std::string& name) {
  std::vector<VolumeRecord*> records;
  for (auto& [id, record] : state.volumes) {
    if (record.phase == VolumePhase::kDeleted && record.info.name == name) records.push_back(&record);
  }
  if (records.empty()) return MakeError(ErrorCode::kNotFound, "there is no deleted volume named {:?}", name);
  std::ranges::sort(records, {}, &VolumeRecord::deletion_index);
  return records;
}

VolumeRecord* FindVolumeInPhase(CatalogState& state, VolumeId volume, VolumePhase phase) {
  const auto found = state.volumes.find(volume);
  return found != state.volumes.end() && found->second.phase == phase ? &found->second : nullptr;
}

// The purge also removes the volume if its shard has created it meanwhile.
void AbandonCreation(ApplyContext& context, VolumeRecord& record, const Status& reason) {
  record.phase = VolumePhase::kPurging;
  context.state.volume_names.erase(record.info.name);
  context.RecordOutcome(record.creation.request_id, {reason});
}

// Gives `record` an id.
Status AddVolume(ApplyContext& context, VolumeRecord record) {
  CatalogState& state = context.state;
  ROWAN_RETURN_IF_ERROR(CheckNameIsFree(state, record.info.name));
  if (state.volumes.size() >= kMaxVolumes) {
    return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} volumes, including deleted ones", kMaxVolumes);
  }
  VolumeId id(context.entry.random_value);
  while (!id || state.volumes.contains(id)) ++id;
  record.creation_time = context.entry.time;
  context.outcome.volume = state.volume_names[record.info.name] = record.info.id = id;
  state.volumes[id] = std::move(record);
  return {};
}

Result<Version> FindReleasedSnapshot(CatalogState& state, ReleaseKey key, const VolumeInfo& volume) {
  if (const auto channel = state.channels.find(key.channel); !key.number && channel != state.channels.end()) {
    key.number = channel->second.GetCurrentNumber();
    if (!key.number) return MakeError(ErrorCode::kNotFound, "channel {:?} has no current release", key.channel);
  }
  ROWAN_ASSIGN_OR_RETURN(const ReleaseRecord* record, FindRelease(state, key));
  for (const ReleasedVolume& released : record->release.volumes) {
    if (released.view.volume == volume.id) return released.view.snapshot;
  }
  return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} does not have volume {:?}", key.number,
                   key.channel, volume.name);
}

// A clone reads the records of its source on their shard.
Status CheckSharesNoRecords(const CatalogState& state, const VolumeRecord& record) {
  if (record.origin) {
    return MakeError(ErrorCode::kBusy, "volume {:?} is a clone, and must stay on the shard of its source",
                     record.info.name);
  }
  const std::vector<VolumeId> clones = ListClones(state, record.info.id);
  if (clones.empty()) return {};
  return MakeError(ErrorCode::kBusy, "volume {:?} must stay on the shard of its clone {:?}, until that is purged",
                   record.info.name, state.volumes.at(clones.front()).info.name);
}

}  // namespace

std::vector<VolumeId> ListClones(const CatalogState& state, VolumeId source) {
  std::vector<VolumeId> clones;
  for (const auto& [id, record] : state.volumes) {
    if (record.origin && record.origin->source == source) clones.push_back(id);
  }
  return clones;
}

bool HasLiveMajority(const Topology& topology, const GroupInfo& group) {
  const size_t live_count = std::ranges::count_if(
      group.members, [&](const GroupMember& member) { return topology.nodes.at(member.node).is_live; });
  return 2 * live_count > group.members.size();
}

Result<VolumeInfo> FindActiveVolume(const CatalogState& state, const std::string& name) {
  if (const auto found = state.volume_names.find(name); found != state.volume_names.end()) {
    const VolumeRecord& record = state.volumes.at(found->second);
    if (record.phase == VolumePhase::kActive) return record.info;
    return MakeError(ErrorCode::kNotFound, "volume {:?} is still being created on shard {}", name, record.info.group);
  }
  return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", name);
}

Status ApplyCommand(ApplyContext& context, const CreateVolumeCommand& command) {
  VolumeInfo info{VolumeId(), command.name, SelectShard(context.state), command.block_size_bytes != 0};
  info.redundancy = command.redundancy.value_or(Redundancy::kCopies);
  return AddVolume(context, {.info = info, .creation = ConvertFields<VolumeCreation>(command)});
}

Status ApplyCommand(ApplyContext& context, const CloneVolumeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo source, FindActiveVolume(context.state, command.source_name));
  ROWAN_RETURN_IF_ERROR(CheckNotMoving(context.state, source.id));
  CloneOrigin origin{source.id, command.snapshot_name};
  if (!command.snapshot_name.empty()) ROWAN_RETURN_IF_ERROR(ValidateName("snapshot", command.snapshot_name));
  if (!command.channel_name.empty()) {
    if (!command.snapshot_name.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "name a snapshot or a release, not both");
    }
    ROWAN_ASSIGN_OR_RETURN(origin.snapshot,
                           FindReleasedSnapshot(context.state, {command.channel_name, command.release_number}, source));
  }
  VolumeInfo info{VolumeId(), command.name, source.group, source.is_block};
  info.redundancy = source.redundancy;
  return AddVolume(context,
                   {.info = info, .creation = {command.request_id, command.name}, .origin = std::move(origin)});
}

Status ApplyCommand(ApplyContext& context, const FinishVolumeCreationCommand& command) {
  VolumeRecord* record = FindVolumeInPhase(context.state, command.volume, VolumePhase::kCreating);
  if (record == nullptr) return MakeError(ErrorCode::kConflict);
  if (command.status.ok()) {
    record->phase = VolumePhase::kActive;
  } else {
    AbandonCreation(context, *record, command.status);
  }
  return {};
}

Status ApplyCommand(ApplyContext& context, const SetRedundancyCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, FindActiveVolume(context.state, command.name));
  context.state.volumes.at(volume.id).info.redundancy = command.redundancy;
  context.outcome.volume = volume.id;
  // As after a move, every node must look the volume up again.
  context.topology_change = {.moved_volumes = {volume.id}};
  return {};
}

static Status CheckColdClass(const Topology& topology, const std::string& storage_class) {
  if (storage_class.empty() || IsBucketClass(topology, storage_class)) return {};
  const size_t domain_count = CountActiveFailureDomains(topology, storage_class);
  if (domain_count == 0) {
    return MakeError(ErrorCode::kNotFound, "there is no storage class named {:?}; `rowan status` lists them",
                     storage_class);
  }
  if (domain_count >= kCopyCount) return {};
  return MakeError(ErrorCode::kInvalidArgument, "class {:?} needs stores in at least {} failure domains, not {}",
                   storage_class, kCopyCount, domain_count);
}

Status ApplyCommand(ApplyContext& context, const SetColdPolicyCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, FindActiveVolume(context.state, command.name));
  ColdPolicy policy = volume.cold_policy.value_or(ColdPolicy{.min_age = kDefaultColdAge, .time = context.entry.time});
  policy.storage_class = command.storage_class.value_or(policy.storage_class);
  policy.min_age = command.min_age.value_or(policy.min_age);
  policy.revision = context.index;
  if (policy.storage_class.empty() && command.min_age) {
    return MakeError(ErrorCode::kInvalidArgument, "--cold-after needs a --cold-class for volume {:?}", command.name);
  }
  if (policy.min_age < Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "the cold age of {} s is negative", policy.min_age / 1s);
  }
  ROWAN_RETURN_IF_ERROR(CheckColdClass(context.state.topology, policy.storage_class));
  context.state.volumes.at(volume.id).info.cold_policy = std::move(policy);
  context.outcome.volume = volume.id;
  context.topology_change = {.moved_volumes = {volume.id}};
  return {};
}

Status ApplyCommand(ApplyContext& context, const DeleteVolumeCommand& command) {
  CatalogState& state = context.state;
  if (VolumeRecord* record = FindVolumeInPhase(state, command.volume, VolumePhase::kCreating)) {
    AbandonCreation(
        context, *record,
        MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume {:?} was deleted", record->info.name));
    return {};
  }
  const Result<VolumeInfo> volume = FindActiveVolume(state, command.name);
  if (command.volume && (!volume.ok() || volume->id != command.volume)) {
    return MakeError(ErrorCode::kConflict, "volume {:?} has been deleted or replaced since the command began",
                     command.name);
  }
  if (command.is_permanent) {
    const Result<std::vector<VolumeRecord*>> deleted = FindDeletedVolumes(state, command.name);
    if (deleted.ok() && volume.ok()) {
      return MakeError(ErrorCode::kConflict,
                       "{0:?} names both a live and a deleted volume; `rowan volume purge {0}` purges "
                       "the deleted one",
                       command.name);
    }
    if (deleted.ok()) {
      for (VolumeRecord* record : *deleted) record->phase = VolumePhase::kPurging;
      return {};
    }
  }
  ROWAN_RETURN_IF_ERROR(volume);
  ROWAN_RETURN_IF_ERROR(CheckNotReleased(state, *volume));
  ROWAN_RETURN_IF_ERROR(CheckNotMoving(state, volume->id));
  VolumeRecord& record = state.volumes.at(volume->id);
  record.phase = command.is_permanent ? VolumePhase::kPurging : VolumePhase::kDeleted;
  record.deletion_time = context.entry.time;
  record.deletion_index = context.index;
  state.volume_names.erase(command.name);
  context.topology_change = {.added_deleted_volumes = {volume->id}};
  return {};
}

Status ApplyCommand(ApplyContext& context, const RestoreVolumeCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<VolumeRecord*> deleted, FindDeletedVolumes(context.state, command.name));
  const std::string& name = command.new_name.empty() ? command.name : command.new_name;
  ROWAN_RETURN_IF_ERROR(CheckNameIsFree(context.state, name));
  VolumeRecord& record = *deleted.back();
  record.info.name = name;
  record.phase = VolumePhase::kActive;
  record.deletion_time = {};
  if (context.state.topology.HasFeatureVersion(kFeatureVersion4)) {
    record.info.last_deletion_index = record.deletion_index;
  }
  context.state.volume_names[name] = record.info.id;
  context.outcome.volume = record.info.id;
  context.topology_change = {.removed_deleted_volumes = {record.info.id}};
  return {};
}

Status CheckNotMoving(const CatalogState& state, VolumeId volume) {
  const VolumeRecord& record = state.volumes.at(volume);
  if (!record.move_target) return {};
  return MakeError(ErrorCode::kBusy, "volume {:?} is moving to shard-{}", record.info.name, record.move_target);
}

Status ApplyCommand(ApplyContext& context, const MoveVolumeCommand& command) {
  CatalogState& state = context.state;
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, FindActiveVolume(state, command.name));
  const auto target = state.topology.groups.find(command.target);
  if (command.target == kCatalogGroup || target == state.topology.groups.end() || !target->second.has_started) {
    return MakeError(ErrorCode::kNotFound, "shard-{} does not exist or has not started", command.target);
  }
  VolumeRecord& record = state.volumes.at(volume.id);
  if (command.target == (record.move_target ? record.move_target : volume.group)) return {};
  if (command.target == volume.group && state.topology.HasFeatureVersion(kFeatureVersion4)) {
    record.is_cancelling_move = true;
    return {};
  }
  ROWAN_RETURN_IF_ERROR(CheckNotMoving(state, volume.id));
  ROWAN_RETURN_IF_ERROR(CheckNotBeingPublished(state, volume));
  ROWAN_RETURN_IF_ERROR(CheckSharesNoRecords(state, record));
  record.move_target = command.target;
  record.move_id = context.index;
  return {};
}

Status ApplyCommand(ApplyContext& context, const FinishVolumeMoveCommand& command) {
  VolumeRecord* record = FindVolumeInPhase(context.state, command.volume, VolumePhase::kActive);
  if (record == nullptr || !record->move_target || record->move_id != command.move_id) {
    return MakeError(ErrorCode::kConflict);
  }
  const GroupId target = std::exchange(record->move_target, GroupId());
  if (std::exchange(record->is_cancelling_move, false) && command.is_cancelled) {
    context.state.move_cleanups[command.move_id] = {command.volume, target};
  }
  if (command.is_cancelled) return {};
  record->info.group = target;
  context.topology_change = {.moved_volumes = {command.volume}};
  return {};
}

Status ApplyCommand(ApplyContext& context, const BeginVolumePurgeCommand& command) {
  VolumeRecord* record = FindVolumeInPhase(context.state, command.volume, VolumePhase::kDeleted);
  if (record == nullptr || record->deletion_index != command.deletion_index) return MakeError(ErrorCode::kConflict);
  record->phase = VolumePhase::kPurging;
  return {};
}

Status ApplyCommand(ApplyContext& context, const FinishVolumePurgeCommand& command) {
  // The stores delete all objects of a volume that has no record.
  if (FindVolumeInPhase(context.state, command.volume, VolumePhase::kPurging) == nullptr ||
      !ListClones(context.state, command.volume).empty()) {
    return MakeError(ErrorCode::kConflict);
  }
  context.state.volumes.erase(command.volume);
  context.topology_change = {.removed_deleted_volumes = {command.volume}};
  return {};
}

}  // namespace rowan
