// The log entries for reverts, scheduled snapshots and mirrors. One with a `group` has the fields of the request with
// the same name.
#pragma once

#include "rpc/schema/backup.h"
#include "volume/backup/backup_state.h"

namespace rowan {

struct SetSnapshotScheduleCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  Duration interval{};
  uint32_t keep_count = 0;
  RequestId request_id;
};

struct RevertVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::string name;
  std::string backup_name;
  RequestId request_id;
};

struct PurgeSnapshotCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
};

struct UpdateMirrorCommand {
  using Format = LogEntryFormat;
  using Response = std::vector<std::string>;
  GroupId group;
  VolumeId volume;
  uint64_t epoch = 0;
  MirrorStep step;
};

struct PromoteMirrorCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  RequestId request_id;
};

struct DemoteVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  RequestId request_id;
};

struct ResyncVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  CommonHistory history;
  std::string backup_name;
  RequestId request_id;
};

// See AdvanceRevert.
struct AdvanceRevertCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  volume::RevertPhase phase{};

  static constexpr size_t kBaseFieldCount = 2;
  uint32_t record_count = 0;  // That the step examines; 0 means 512. Feature version 5.
};

struct TakeScheduledSnapshotCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
};

}  // namespace rowan
