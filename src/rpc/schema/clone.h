// Clones: writable volumes that begin as a snapshot of another volume, on its shard. Feature version 5.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/request_id.h"
#include "rpc/schema/topology.h"

namespace rowan {

// To the catalog, as CreateVolumeRequest. The clone begins as the live source, unless a snapshot or channel is named.
struct CloneVolumeRequest {
  static constexpr Method kMethod{224, "CloneVolume", Role::kAdmin};
  using Response = VolumeInfo;

  RequestId request_id;
  std::string name;
  std::string source_name;
  std::string snapshot_name;
  std::string channel_name;
  ReleaseNumber release_number;  // ReleaseNumber() is the channel's current release.
};

struct CloneOverview {
  VolumeId clone;
  VolumeInfo source;
  bool is_source_active = false;  // Otherwise it has been deleted, and another volume may have its name.
};

// A fresh read of the catalog. It includes the deleted clones that have not been purged.
struct ListClonesRequest {
  static constexpr Method kMethod{225, "ListClones", Role::kAdmin};
  using Response = std::vector<CloneOverview>;
};

// From the catalog to the shard of the source `volume`. Succeeds without effect if `clone` exists.
struct CreateShardCloneRequest {
  static constexpr Method kMethod{323, "CreateShardClone", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  VolumeId clone;
  // If neither is set, the clone begins as the live source.
  std::string snapshot_name;
  Version snapshot;
};

}  // namespace rowan
