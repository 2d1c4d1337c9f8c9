#include "transfer/exclude_pattern.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <vector>

namespace rowan {

bool ExcludePattern::Matches(const std::string& path, bool is_directory) const {
  if (requires_directory && !is_directory) return false;
  return fnmatch(glob.c_str(), path.c_str() + (is_anchored ? 0 : path.rfind('/') + 1), FNM_PATHNAME) == 0;
}

Status ParseValue(std::string_view text, ExcludePattern& pattern) {
  std::vector<std::string> components = absl::StrSplit(std::string(text), '/', absl::SkipEmpty());
  const bool is_anchored = text.starts_with('/') || components.size() > 1;
  std::erase(components, ".");
  if (components.empty() || std::ranges::count(components, "..") > 0) {
    return MakeError(ErrorCode::kInvalidArgument, "pattern {:?} cannot match an entry below the source", text);
  }
  pattern = {fmt::to_string(fmt::join(components, "/")), is_anchored, text.ends_with('/')};
  return {};
}

}  // namespace rowan
