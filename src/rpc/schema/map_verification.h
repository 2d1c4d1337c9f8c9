// How a host learns whether what it reads from a site may come from a map that an earlier release has damaged.
#pragma once

#include "rpc/method.h"

namespace rowan {

// Whether the site has compared its maps with the shards'. Callers require feature version 4.
struct AreMapsVerifiedRequest {
  static constexpr Method kMethod{637, "AreMapsVerified", Role::kClient};
  using Response = bool;
};

}  // namespace rowan
