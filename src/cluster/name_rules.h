// The syntax of the names that the catalog keeps. They are safe as path components, metric labels and log text.
#pragma once

#include <string_view>

#include "base/status.h"

namespace rowan {

// `description` says what is named, such as "volume".
Status ValidateName(std::string_view description, std::string_view name);

}  // namespace rowan
