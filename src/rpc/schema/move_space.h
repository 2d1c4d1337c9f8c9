// What keeps a volume move (volume_move.h) from filling the disks of its target.
#pragma once

#include "rpc/schema/catalog.h"

namespace rowan {

// To any node: the available bytes of the file system of its data directory, without a meta server's headroom.
struct GetAvailableDiskBytesRequest {
  static constexpr Method kMethod{347, "GetAvailableDiskBytes", Role::kServer};
  using Response = uint64_t;
};

// A fresh read: the shard that has the volume once its move in progress, if any, is complete.
struct GetMoveTargetRequest {
  static constexpr Method kMethod{348, "GetMoveTarget", Role::kAdmin};
  using Response = GroupId;

  std::string name;
};

}  // namespace rowan
