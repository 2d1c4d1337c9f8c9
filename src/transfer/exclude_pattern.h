#pragma once

#include <string>

#include "base/status.h"

namespace rowan {

// A shell pattern for the entries that a copy neither copies nor deletes. It matches a name at any depth, unless it has
// a leading or inner "/": then it matches the path from the root of the copy. A final "/" restricts it to directories.
struct ExcludePattern {
  bool Matches(const std::string& path, bool is_directory) const;

  std::string glob;
  bool is_anchored = false;
  bool requires_directory = false;
};

Status ParseValue(std::string_view text, ExcludePattern& pattern);

}  // namespace rowan
