#include "cluster/name_rules.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace rowan {

Status ValidateName(std::string_view description, std::string_view name) {
  constexpr size_t kMaxNameLength = 64;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} name {:?}: expected 1 to {} letters, digits, '.', '_' or '-', starting with a letter or "
                   "digit",
                   description, name.substr(0, 2 * kMaxNameLength), kMaxNameLength);
}

}  // namespace rowan
