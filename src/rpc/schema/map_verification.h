// How a host learns whether what it reads from a site may come from a map that an earlier release has damaged.
#pragma once

#include <optional>

#include "rpc/method.h"

namespace rowan {

struct MapVerificationStatus {
  bool is_verified = false;
  // Since the site last answered a host from unverified maps. Empty if it never has.
  std::optional<Duration> unverified_answer_age;
};

// Whether the site has compared its maps with the shards'. It does so from feature version 4 on.
struct AreMapsVerifiedRequest {
  static constexpr Method kMethod{637, "AreMapsVerified", Role::kClient};
  using Response = MapVerificationStatus;
};

}  // namespace rowan
