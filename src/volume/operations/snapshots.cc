#include "volume/operations/snapshots.h"

#include <algorithm>

#include "volume/backup/lost_ranges.h"
#include "volume/backup/staged_changes.h"
#include "volume/branch/transactions.h"
#include "volume/operations/sessions.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxSnapshotNameBytes = 1024;
constexpr size_t kMaxSnapshots = 16384;
constexpr size_t kMaxDeletedSnapshots = 1024;

Status CheckSnapshotCapacity(LiveVolume& volume) {
  if (std::max(volume.header.snapshot_name_count, volume.map.history().GetSnapshotCount()) < kMaxSnapshots) return {};
  return MakeError(ErrorCode::kNoSpace, "volume has reached the limit of {} snapshots and pins", kMaxSnapshots);
}

VolumeTable GetSnapshotTable(bool is_deleted) {
  return is_deleted ? VolumeTable::kDeletedSnapshots : VolumeTable::kSnapshotNames;
}

std::string MakeSnapshotKey(const LiveVolume& volume, std::string_view name, bool is_deleted) {
  return volume.MakeNameKey(GetSnapshotTable(is_deleted), name);
}

Status CheckNameIsFree(LiveVolume& volume, const std::string& name) {
  if (name.empty() || name.size() > kMaxSnapshotNameBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "snapshot name has {} bytes, but must have 1 to {}", name.size(),
                     kMaxSnapshotNameBytes);
  }
  if (FindNamedSnapshot(volume, name)) {
    return MakeError(ErrorCode::kAlreadyExists, "snapshot {:?} already exists", name);
  }
  return {};
}

void PurgeSnapshot(LiveVolume& volume, const NamedSnapshot& snapshot) {
  volume.map.history().RemoveSnapshotReference(snapshot.version);
  volume.store().Delete(MakeSnapshotKey(volume, snapshot.name, /*is_deleted=*/true));
  --volume.header.deleted_snapshot_count;
  ++volume.header.version;
}

// Keeps the deleted `snapshot` restorable, under a name that a command accepts.
void SaveUnderFreeName(LiveVolume& volume, NamedSnapshot snapshot) {
  constexpr size_t kMaxPrefixBytes = 48;
  const std::string prefix = snapshot.name.substr(0, kMaxPrefixBytes);
  uint64_t number = 0;
  do {
    snapshot.name = fmt::format("{}.deleted-{}", prefix, ++number);
  } while (FindNamedSnapshot(volume, snapshot.name, /*is_deleted=*/true) || FindNamedSnapshot(volume, snapshot.name));
  SaveNamedSnapshot(volume, snapshot, /*is_deleted=*/true);
}

bool MayChangeSnapshot(const SetSnapshotDeletedCommand& command, const NamedSnapshot& snapshot) {
  return command.client_name.empty() || command.client_name == snapshot.client_name;
}

void SaveUnfinishedList(LiveVolume& volume, FeatureVersion feature_version) {
  Cached<UnfinishedList>& list = volume.map.Load<UnfinishedList>(InodeId());
  if (feature_version < kFeatureVersion2 && !list.exists()) return;
  std::vector<UnfinishedFile> files = ListUnfinishedWithRecordedPaths(volume, {}).files;
  ImportRoots import_roots = ListImportRoots(volume, files);
  if (files == list->files && import_roots == list->import_roots) return;
  list.value = {std::move(files), std::move(import_roots)};
  list->files.empty() ? volume.map.Delete(list) : volume.map.Save(list);
}

// The header's version must be newer than every snapshot.
void SnapshotLiveVolume(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  SaveUnfinishedList(volume, context.feature_version);
  Cached<Usage>& usage = volume.map.Load<Usage>(InodeId());
  Usage live_usage = volume.header.usage;
  live_usage.used_bytes -= volume.header.transactions.used_bytes;
  if (context.feature_version >= kFeatureVersion5) {
    live_usage.estimated_files = volume.header.files_with_estimated_allocation;
  }
  if (usage.value != live_usage) {
    usage.value = live_usage;
    volume.map.Save(usage);
  }
  if (context.feature_version >= kFeatureVersion3) volume.map.history().BeginSharingReferences(volume.header.version);
  volume.map.CreateSnapshot(volume.header.version);
}

}  // namespace

Status CheckMaySnapshot(LiveVolume& volume) {
  ROWAN_RETURN_IF_ERROR(CheckNotMerging(volume.header));
  return CheckSnapshotCapacity(volume);
}

Version SnapshotLiveRecords(const OperationContext& context) {
  ++context.volume.header.version;
  SnapshotLiveVolume(context);
  return context.volume.header.version;
}

std::optional<NamedSnapshot> FindNamedSnapshot(LiveVolume& volume, std::string_view name, bool is_deleted) {
  return LoadStored<NamedSnapshot>(volume.store(), MakeSnapshotKey(volume, name, is_deleted));
}

void SaveNamedSnapshot(LiveVolume& volume, const NamedSnapshot& snapshot, bool is_deleted) {
  volume.store().Put(MakeSnapshotKey(volume, snapshot.name, is_deleted), EncodeToString(snapshot));
}

std::string MakeFreeSnapshotName(LiveVolume& volume, std::string name) {
  while (FindNamedSnapshot(volume, name)) name += '_';
  return name;
}

Status CheckNewSnapshot(LiveVolume& volume, const std::string& name) {
  ROWAN_RETURN_IF_ERROR(CheckNameIsFree(volume, name));
  return CheckSnapshotCapacity(volume);
}

Version AddNamedSnapshot(const OperationContext& context, NamedSnapshot snapshot) {
  LiveVolume& volume = context.volume;
  if (!snapshot.version) {
    snapshot.version = volume.header.backup.visible_snapshot;
  }
  if (snapshot.version) {
    ++volume.header.version;
    volume.map.history().AddSnapshotReference(snapshot.version);
  } else {
    snapshot.version = SnapshotLiveRecords(context);
  }
  SaveNamedSnapshot(volume, snapshot);
  ++volume.header.snapshot_name_count;
  return snapshot.version;
}

Result<SnapshotInfo> CreateNamedSnapshot(const OperationContext& context, const CreateSnapshotCommand& command) {
  LiveVolume& volume = context.volume;
  if (const auto existing = command.attempt ? FindNamedSnapshot(volume, command.name) : std::nullopt) {
    return existing->GetInfo();
  }
  ROWAN_RETURN_IF_ERROR(CheckNameIsFree(volume, command.name));
  VolumeHeader& header = volume.header;
  if (command.attempt && command.attempt <= header.highest_deleted_attempt) {
    return MakeError(ErrorCode::kConflict, "publish attempt {} precedes the cleanup of attempt {}", command.attempt,
                     header.highest_deleted_attempt);
  }
  if (command.hold_id != 0 && (!header.hold || header.hold->hold_id != command.hold_id)) {
    return MakeError(ErrorCode::kConflict, "hold {} has ended", command.hold_id);
  }
  const Version source = command.source_snapshot;
  ROWAN_RETURN_IF_ERROR(source ? CheckSnapshotCapacity(volume) : CheckMaySnapshot(volume));
  if (source && !volume.map.history().HasSnapshot(source)) return MakeStaleSnapshotError({command.volume, source});
  if (command.attempt && context.feature_version >= kFeatureVersion5) {
    ROWAN_RETURN_IF_ERROR(CheckHasNoLostRange(volume, source));
  }

  const NamedSnapshot snapshot{
      .name = command.name, .version = source, .creation_time = context.time, .client_name = command.client_name};
  const Version version = AddNamedSnapshot(context, snapshot);
  if (command.attempt) volume.map.history().FreezeSnapshot(version);
  // The last round of a mirror that was promoted before feature version 5 is unknown, but precedes this snapshot.
  if (Version& mirrored_version = header.transactions.last_mirrored_version;
      context.feature_version >= kFeatureVersion6 && header.backup.mirror && !mirrored_version && !source &&
      CheckNotStaging(header).ok()) {
    mirrored_version = version;
  }
  return SnapshotInfo{command.name, version, context.time};
}

Status DeleteNamedSnapshot(LiveVolume& volume, const DeleteSnapshotCommand& command) {
  volume.header.highest_deleted_attempt = std::max(volume.header.highest_deleted_attempt, command.attempt);
  const std::string key = volume.MakeNameKey(VolumeTable::kSnapshotNames, command.name);
  const std::optional<NamedSnapshot> snapshot = LoadStored<NamedSnapshot>(volume.store(), key);
  if (!snapshot) return MakeError(ErrorCode::kNotFound, "snapshot {:?} does not exist", command.name);
  volume.map.history().RemoveSnapshotReference(snapshot->version);
  volume.store().Delete(key);
  --volume.header.snapshot_name_count;
  ++volume.header.version;
  return {};
}

Status SetSnapshotDeleted(const OperationContext& context, const SetSnapshotDeletedCommand& command,
                          bool is_mirror_round) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  const std::string source_key = MakeSnapshotKey(volume, command.name, !command.is_deleted);
  const std::string target_key = MakeSnapshotKey(volume, command.name, command.is_deleted);
  std::optional<NamedSnapshot> source = LoadStored<NamedSnapshot>(volume.store(), source_key);
  const std::optional<NamedSnapshot> target = LoadStored<NamedSnapshot>(volume.store(), target_key);
  if (!source) return MakeError(ErrorCode::kNotFound, "snapshot {:?} does not exist", command.name);
  if (!MayChangeSnapshot(command, *source)) {
    return MakeError(ErrorCode::kPermissionDenied, "client {:?} did not create snapshot {:?}; ask an administrator",
                     command.client_name, command.name);
  }
  if (target && !command.is_deleted) {
    return MakeError(ErrorCode::kAlreadyExists, "another snapshot is named {:?}", command.name);
  }
  const bool renames_target = target && context.feature_version >= kFeatureVersion4;
  if (renames_target && !MayChangeSnapshot(command, *target)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "this would rename the deleted snapshot {:?}, which client {:?} did not create", target->name,
                     command.client_name);
  }
  std::optional<NamedSnapshot> displaced = renames_target ? std::nullopt : target;
  if (!displaced && command.is_deleted && header.deleted_snapshot_count >= kMaxDeletedSnapshots) {
    const auto is_protected = [&](const NamedSnapshot& snapshot) {
      return context.feature_version >= kFeatureVersion6 && !(is_mirror_round && snapshot.source_version);
    };
    displaced = std::ranges::min(LoadNamedSnapshots(volume, /*lists_deleted=*/true), {}, [&](const auto& snapshot) {
      return std::tuple(is_protected(snapshot), !MayChangeSnapshot(command, snapshot), snapshot.deletion_time);
    });
    if (is_protected(*displaced)) {
      return MakeError(ErrorCode::kNoSpace,
                       "the volume has the limit of {} deleted snapshots that can be restored; wait until one expires, "
                       "or as an administrator pass --purge or run `rowan snapshot purge`",
                       kMaxDeletedSnapshots);
    }
  }
  if (displaced && !MayChangeSnapshot(command, *displaced)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "this would purge the deleted snapshot {:?}, which client {:?} did not create", displaced->name,
                     command.client_name);
  }
  if (displaced) {
    PurgeSnapshot(volume, *displaced);
  }
  if (renames_target && (!displaced || displaced->name != target->name)) SaveUnderFreeName(volume, *target);
  source->deletion_time = command.is_deleted ? context.time : WallTime();
  volume.store().Delete(source_key);
  volume.store().Put(target_key, EncodeToString(*source));
  --(command.is_deleted ? header.snapshot_name_count : header.deleted_snapshot_count);
  ++(command.is_deleted ? header.deleted_snapshot_count : header.snapshot_name_count);
  ++header.version;
  return {};
}

void PurgeSnapshots(LiveVolume& volume, WallTime time, Duration min_age) {
  for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, /*lists_deleted=*/true)) {
    // An earlier leader's clock may have been ahead.
    if (std::max(time - snapshot.deletion_time, Duration::zero()) >= min_age) PurgeSnapshot(volume, snapshot);
  }
}

Status PurgeDeletedSnapshot(LiveVolume& volume, const std::string& name) {
  const std::optional<NamedSnapshot> snapshot = FindNamedSnapshot(volume, name, /*is_deleted=*/true);
  if (!snapshot) {
    return MakeError(ErrorCode::kNotFound, "there is no deleted snapshot {:?}", name);
  }
  PurgeSnapshot(volume, *snapshot);
  return {};
}

std::vector<NamedSnapshot> LoadNamedSnapshots(LiveVolume& volume, bool lists_deleted, std::string_view name_prefix) {
  std::vector<NamedSnapshot> snapshots;
  const std::string key_prefix = MakeSnapshotKey(volume, name_prefix, lists_deleted);
  const std::string end = name_prefix.empty()
                              ? std::string(volume.MakeKey(GetSnapshotTable(lists_deleted)).GetPrefixEnd().view())
                              : key_prefix + '\xff';
  volume.store().Scan(key_prefix, end, [&](std::string_view, std::string_view value) {
    snapshots.push_back(DecodeStored<NamedSnapshot>(volume.store(), value));
    return true;
  });
  std::ranges::sort(snapshots, {},
                    [](const NamedSnapshot& snapshot) { return std::tie(snapshot.version, snapshot.name); });
  return snapshots;
}

std::vector<SnapshotInfo> ListNamedSnapshots(LiveVolume& volume, bool lists_deleted) {
  std::vector<SnapshotInfo> snapshots;
  std::ranges::transform(LoadNamedSnapshots(volume, lists_deleted), std::back_inserter(snapshots),
                         &NamedSnapshot::GetInfo);
  return snapshots;
}

Status BeginHold(LiveVolume& volume, const HoldVolumeCommand& command) {
  VolumeHeader& header = volume.header;
  if (command.hold_id == 0 || command.timeout <= Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "hold_id {} and timeout {} ns must be positive", command.hold_id,
                     command.timeout.count());
  }
  if (header.hold && header.hold->hold_id == command.hold_id) return {};
  // Commits may have applied since, so a delayed duplicate must not make the hold look uninterrupted.
  if (command.hold_id <= header.highest_ended_hold_id) {
    return MakeError(ErrorCode::kConflict, "hold {} or a later one has ended", command.hold_id);
  }
  if (header.hold) {
    return MakeError(ErrorCode::kBusy, "volume is held for another snapshot, by hold {}", header.hold->hold_id);
  }
  ROWAN_RETURN_IF_ERROR(CheckNotMerging(header));
  ROWAN_RETURN_IF_ERROR(CheckNoUncommittedChange(volume, command.released_snapshots));
  if (!command.allows_unfinished_files) ROWAN_RETURN_IF_ERROR(CheckAllFinished(volume));
  header.hold = {command.hold_id, command.timeout};
  return {};
}

void EndHold(LiveVolume& volume, uint64_t hold_id) {
  VolumeHeader& header = volume.header;
  if (header.hold && header.hold->hold_id == hold_id) header.hold.reset();
  header.highest_ended_hold_id = std::max(header.highest_ended_hold_id, hold_id);
}

// The session is saved with the operation's result.
OperationResult ApplyOperation(const OperationContext& context, const CreatePin& operation) {
  if (const Version snapshot =
          operation.snapshot ? operation.snapshot : context.volume.header.backup.visible_snapshot) {
    RecordHistory& history = context.volume.map.history();
    if (!history.HasSnapshot(snapshot)) return MakeStaleSnapshotError({context.volume.map.volume(), snapshot});
    if (LoadSession(context.volume, context.session)->pins.insert(snapshot).second) {
      history.AddSnapshotReference(snapshot);
    }
    return MutationResult();
  }
  ROWAN_RETURN_IF_ERROR(CheckMaySnapshot(context.volume));
  SnapshotLiveVolume(context);
  LoadSession(context.volume, context.session)->pins.insert(context.volume.header.version);
  return MutationResult();
}

OperationResult ApplyOperation(const OperationContext& context, const DeletePin& operation) {
  if (LoadSession(context.volume, context.session)->pins.erase(operation.version) == 0) {
    return MakeError(ErrorCode::kStale, "session {} has no pin at version {}", context.session, operation.version);
  }
  context.volume.map.history().RemoveSnapshotReference(operation.version);
  return MutationResult();
}

}  // namespace rowan::volume
