// The permission checks of a mutation whose Privilege is restricted (rpc/schema/root_squash.h).
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

// Returns `operation` with root's ids replaced by nobody's, or kPermissionDenied or kNotPermitted. It leaves a missing
// inode or name for the operation itself to report.
Result<Operation> SquashOperation(LiveVolume& volume, Privilege privilege, Operation operation);

}  // namespace rowan::volume
