// Paths in a volume, for a client that may have a path grant. Such a client names its directory by the path in the
// grant, whatever has been renamed since, because it can look up nothing above that directory.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "client/read/view_reader.h"

namespace rowan {

// Omits empty names and ".".
std::vector<std::string> SplitPath(std::string_view path);

// The highest directory that the client can use.
inline InodeId GetGrantedRoot(const VolumeInfo& volume) { return volume.tree_root ? volume.tree_root : kRootInode; }
// Returns the names of `path` below GetGrantedRoot, or kPermissionDenied. The root stands for that directory.
Result<std::vector<std::string>> SplitGrantedPath(const VolumeInfo& volume, std::string_view path);
// As ViewReader::ResolvePath.
Task<Result<Attributes>> ResolveGrantedPath(ViewReader& reader, VolumeInfo volume, std::string path);

}  // namespace rowan
