// Named snapshots, pins and holds. Each snapshot of the live volume takes a version of its own.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

struct NamedSnapshot {
  using Format = StoredRecordFormat;

  SnapshotInfo GetInfo() const { return {name, version, creation_time, deletion_time}; }

  std::string name;
  Version version;
  WallTime creation_time{};
  WallTime deletion_time{};

  static constexpr size_t kBaseFieldCount = 4;
  bool is_scheduled = false;
  Version source_version;   // Set in a mirror's copy of a snapshot.
  std::string client_name;  // Set if a client has created it.
  // Set in a copy that has been restored on the mirror, until the source has that snapshot again. Feature version 4.
  bool is_restored = false;
};

// Fails if the volume has too many snapshots, or while a transaction is being merged.
Status CheckMaySnapshot(LiveVolume& volume);
// Takes a snapshot with one reference under a new version, even of staged changes.
Version SnapshotLiveRecords(const OperationContext& context);

std::optional<NamedSnapshot> FindNamedSnapshot(LiveVolume& volume, std::string_view name, bool is_deleted = false);
void SaveNamedSnapshot(LiveVolume& volume, const NamedSnapshot& snapshot, bool is_deleted = false);
// Appends underscores to `name` until no live snapshot has it.
std::string MakeFreeSnapshotName(LiveVolume& volume, std::string name);
// Fails if `name` is invalid or in use, or if the volume has too many snapshots.
Status CheckNewSnapshot(LiveVolume& volume, const std::string& name);
// Requires a free name. Without a version, `snapshot` gets what clients see of the live volume. Returns its version.
Version AddNamedSnapshot(const OperationContext& context, NamedSnapshot snapshot);
Result<SnapshotInfo> CreateNamedSnapshot(const OperationContext& context, const CreateSnapshotCommand& command);
// kNotFound if the name does not exist.
Status DeleteNamedSnapshot(LiveVolume& volume, const DeleteSnapshotCommand& command);
// kNoSpace at the limit of deleted snapshots. A mirror round, which must keep up with the purges of its source, then
// purges the oldest deleted copy of a source's snapshot instead.
Status SetSnapshotDeleted(const OperationContext& context, const SetSnapshotDeletedCommand& command,
                          bool is_mirror_round = false);
// Ends the deleted snapshots that were deleted at least `min_age` before `time`.
void PurgeSnapshots(LiveVolume& volume, WallTime time, Duration min_age);
Status PurgeDeletedSnapshot(LiveVolume& volume, const std::string& name);
// These two list the oldest first.
// The names with `name_prefix` must continue in ASCII.
std::vector<NamedSnapshot> LoadNamedSnapshots(LiveVolume& volume, bool lists_deleted,
                                              std::string_view name_prefix = {});
std::vector<SnapshotInfo> ListNamedSnapshots(LiveVolume& volume, bool lists_deleted);

Status BeginHold(LiveVolume& volume, const HoldVolumeCommand& command);
void EndHold(LiveVolume& volume, uint64_t hold_id);

}  // namespace rowan::volume
