// The requests of `rowan mirror` when it has a client's certificate. A gateway checks Grant::may_mirror for the volume,
// and forwards them.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

// It keeps the meaning of the request that it wraps, but creates only mirrors, and creates and deletes only the hidden
// snapshots of mirrors.
template <typename Request>
struct MirrorClientRequest {
  static constexpr Method kMethod{3000 + Request::kMethod.id, Request::kMethod.name, Role::kClient};
  using Response = typename Request::Response;

  Request request;
};

// As GetMirroredSettingsRequest, in the form of feature version 4 (cluster/recovery_commands.h).
struct ListRecoveryCommandsRequest {
  static constexpr Method kMethod{3000, "ListRecoveryCommands", Role::kClient};
  using Response = std::vector<std::string>;

  VolumeId volume;
};

}  // namespace rowan
