// The log entries of clones and composite snapshots. All need feature version 5.
#pragma once

#include "rpc/schema/shard_admin.h"

namespace rowan {

// As CreateShardCloneRequest.
struct CreateShardCloneCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  VolumeId clone;
  std::string snapshot_name;
  Version snapshot;
};

// Makes the snapshot `name` the source of a new composite snapshot on `base`, which takes over the name. If `name` is a
// composite snapshot already, nothing changes. The response is its version.
struct BeginCompositeCommand {
  using Format = LogEntryFormat;
  using Response = Version;
  VolumeId volume;
  std::string name;
  Version base;
};

// Adds those of `overrides` that `composite` lacks. After `is_last` it is complete, and no longer changes.
struct ExtendCompositeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  Version composite;
  std::vector<RecordChange> overrides;
  bool is_last = false;
};

}  // namespace rowan
