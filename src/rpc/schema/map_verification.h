// Only release mounts of Rowan 0.4 send this request. They repeat it every second until the answer is true.
#pragma once

#include <optional>

#include "rpc/method.h"

namespace rowan {

struct MapVerificationStatus {
  bool is_verified = false;
  std::optional<Duration> unverified_answer_age;  // Always empty.
};

// Whether the site has compared its maps with the shards'.
struct AreMapsVerifiedRequest {
  static constexpr Method kMethod{637, "AreMapsVerified", Role::kClient};
  using Response = MapVerificationStatus;
};

}  // namespace rowan
