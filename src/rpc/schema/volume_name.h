// A gateway that cannot reach the catalog may have missed that a volume has lost its name. So the catalog records the
// deletion on the volume's shard before it gives the name to another volume, or another name to the volume, and such a
// gateway asks the shard. Both requests need feature version 4.
#pragma once

#include "rpc/method.h"
#include "rpc/schema/topology.h"

namespace rowan {

struct RecordVolumeDeletionRequest {
  static constexpr Method kMethod{793, "RecordVolumeDeletion", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  LogIndex deletion_index;  // In the catalog's log.
};

// A fresh read of the highest recorded `deletion_index`. A VolumeInfo with a lower one may have an outdated name.
struct GetVolumeDeletionIndexRequest {
  static constexpr Method kMethod{794, "GetVolumeDeletionIndex", Role::kServer};
  using Response = LogIndex;

  GroupId group;
  VolumeId volume;
};

}  // namespace rowan
