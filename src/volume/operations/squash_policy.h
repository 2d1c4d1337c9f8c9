// The permission checks of a mutation whose Privilege is restricted (rpc/schema/root_squash.h).
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Returns `operation` with root's ids replaced by nobody's, or kPermissionDenied or kNotPermitted. It leaves a missing
// inode or name for the operation itself to report.
Result<Operation> SquashOperation(const OperationContext& context, Privilege privilege, Operation operation);

}  // namespace rowan::volume
