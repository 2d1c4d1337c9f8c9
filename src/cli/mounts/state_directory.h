// The directory in which a mount or NBD server keeps its session id, version floors, disk cache and log.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

// Followed by the volume's name, the file with the session id.
inline constexpr char kSessionFilePrefix[] = "volume-";

// Resolves only the parent, because the absolute `path` may be a mount whose process has died.
std::string CanonicalizeTargetPath(const std::string& path);
Result<std::string> GetDefaultStateDirectory(ClusterId cluster_id, const std::string& target_path);

// For a mount that has left its mount point but is still in use. Moves its session id to a new subdirectory, which it
// returns, so that the next mount can have `state_directory` without closing this one's session. The floors stay.
Result<std::string> CreateDetachedDirectory(const std::string& state_directory);
// Removes the subdirectories that the calling process, or one that has ended, has created.
void RemoveDetachedDirectories(const std::string& state_directory);

}  // namespace rowan
