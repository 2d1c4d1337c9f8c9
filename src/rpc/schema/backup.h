// What administrators ask of a shard's leader about reverts and scheduled snapshots (docs/backup.md). The conventions
// are those of shard_admin.h. Every change needs feature version 2.
#pragma once

#include "rpc/schema/mirror.h"

namespace rowan {

// Takes a snapshot at once, and then at each multiple of `interval` since 1970 in UTC. Each deletes the oldest
// scheduled ones beyond `keep_count`. If both are zero the schedule ends, and its snapshots stay.
struct SetSnapshotScheduleRequest {
  static constexpr Method kMethod{370, "SetSnapshotSchedule", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  Duration interval{};
  uint32_t keep_count = 0;
  RequestId request_id;
};

// Begins to give the live volume the content of snapshot `name`, which then completes without the caller. What it
// replaces becomes the snapshot `backup_name`. kBusy during another revert, or with an exclusive writer.
struct RevertVolumeRequest {
  static constexpr Method kMethod{371, "RevertVolume", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::string name;
  std::string backup_name;
  RequestId request_id;
};

// Ends the deleted snapshot `name`. A live snapshot of that name is never affected.
struct PurgeSnapshotRequest {
  static constexpr Method kMethod{372, "PurgeSnapshot", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
};

struct BackupStatus {
  Version version;
  Duration snapshot_interval{};  // Zero without a schedule.
  uint32_t snapshot_keep_count = 0;
  bool is_reverting = false;
  std::optional<MirrorStatus> mirror;
  // Of a mirror whose settings were saved at feature version 4: see cluster/recovery_commands.h.
  std::vector<std::string> recovery_commands;

  static constexpr size_t kBaseFieldCount = 6;
  bool is_demoted = false;
  InodeId last_inode;
  // Of a mirror: its own snapshot for each version of its source that it still has.
  std::map<Version, Version> copied_versions;
  bool has_recovery_commands = false;        // Tells an empty list from none.
  std::optional<MirroredSettings> settings;  // In place of `recovery_commands`.
  // Of a mirror: for each snapshot name, the source's version that it is a copy of, or Version() for its own.
  std::map<std::string, Version> snapshot_sources;
  // The snapshots that the volume may never have shown at their versions, so that a mirror must not show them either:
  // those of partial releases, and those that the volume has got as a mirror by going back.
  std::vector<Version> composite_snapshots;
  std::optional<bool> had_probed_version;  // Unset by a server of release 0.5.
};

// A fresh read.
struct GetBackupStatusRequest {
  static constexpr Method kMethod{373, "GetBackupStatus", Role::kServer};
  using Response = BackupStatus;

  GroupId group;
  VolumeId volume;

  static constexpr size_t kBaseFieldCount = 2;
  // A volume that is restored from a backup has never had the versions that it has lost (I7).
  Version probed_version;
};

}  // namespace rowan
