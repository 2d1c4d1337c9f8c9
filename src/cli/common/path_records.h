// What `rowan volume audit` and `rowan volume changes` share: both filter and print records with paths.
#pragma once

#include "cli/common/output.h"

namespace rowan {

// Returns the value of --path as an absolute path without a final slash, so empty for the root.
Result<std::string> NormalizePath(const std::string& path);
// A JSON string cannot hold bytes that are not UTF-8, so a path that is not ASCII also gets a hexadecimal form.
void AddPath(Json& object, const std::string& key, const std::string& path);
// One line.
std::string SerializeJson(const Json& json);

}  // namespace rowan
