// The paths that differ between two immutable views. It lists the directories that lead to a changed record, and
// reads no file content.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace rowan {

enum class PathChangeKind : uint8_t { kAdded, kRemoved, kModified };

struct PathChange {
  std::string path;  // A directory's ends with '/'.
  PathChangeKind kind = PathChangeKind::kModified;

  auto operator<=>(const PathChange&) const = default;
};

// Returns the changes sorted by path. Each path starts with `root_name`, and an absent view is an absent root. A file
// is modified if it was replaced, or its data, attributes or xattrs were changed, even to equal values; a directory
// only if its mode or owner differs. A change between a directory and a file is a removal and an addition.
Task<Result<std::vector<PathChange>>> CompareTrees(AdminClient& admin, ServerPool& pool, std::string root_name,
                                                   std::optional<View> old_view, std::optional<View> new_view);

}  // namespace rowan
