// How the leader of a group compares its wall clock with those of the other members.
#pragma once

#include "rpc/method.h"

namespace rowan {

struct GetWallTimeRequest {
  static constexpr Method kMethod{761, "GetWallTime", Role::kServer};
  using Response = WallTime;
};

}  // namespace rowan
