// What keeps a volume move (volume_move.h) from filling the disks of its target, and reports its cancellation.
#pragma once

#include "rpc/schema/catalog.h"

namespace rowan {

// With kNoSpace, the answer to a MoveShardVolumeRequest whose move has been cancelled for good. Feature version 4.
inline constexpr std::string_view kMoveCancelledMessage = "the move is cancelled: the target's disks lack space";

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
