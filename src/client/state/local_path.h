// Tells which paths a client can access without waiting for a server, which may be the client itself.
#pragma once

#include <string>

namespace rowan {

// Whether the resolution of the absolute `path`, which need not exist, stays on the root file system and on local
// disks. It accesses no other file system.
bool IsLocalPath(const std::string& path);

}  // namespace rowan
