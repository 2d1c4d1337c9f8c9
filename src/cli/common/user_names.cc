#include "cli/common/user_names.h"

#include <absl/strings/numbers.h>
#include <pwd.h>

namespace rowan {

std::string GetUserName(uint32_t user_id) {
  const passwd* entry = getpwuid(user_id);
  return entry != nullptr ? entry->pw_name : std::to_string(user_id);
}

Result<uint32_t> ParseUserId(const std::string& text) {
  if (uint32_t user_id = 0; absl::SimpleAtoi(text, &user_id)) return user_id;
  if (const passwd* entry = getpwnam(text.c_str())) return entry->pw_uid;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is neither a user of this machine nor a 32-bit user id", text);
}

}  // namespace rowan
