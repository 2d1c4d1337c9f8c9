// Users as the machine that runs the command knows them.
#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace rowan {

// Returns the number, if this machine does not know the user.
std::string GetUserName(uint32_t user_id);
// `text` is a numeric user id, or the name of a user.
Result<uint32_t> ParseUserId(const std::string& text);

}  // namespace rowan
