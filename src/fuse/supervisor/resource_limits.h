// Each FUSE request in progress needs 4 MiB of a memory file, and up to as much address space. A request needs that
// memory before the mount can see what it is, so a mount that reached RLIMIT_FSIZE or RLIMIT_AS could only abort.
#pragma once

#include "base/status.h"

namespace rowan {

// Raises both limits of this process as far as it may. It fails if either remains too low for a busy mount.
Status RaiseMountResourceLimits();

}  // namespace rowan
