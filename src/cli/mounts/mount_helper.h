// The program's role as the mount(8) helper for the file system type "rowan", which /etc/fstab needs.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rowan {

bool IsMountHelperPath(std::string_view program_path);

// Translates `SOURCE MOUNT_POINT [-sfnv] [-o OPTIONS] [-t TYPE]` into the arguments of `rowan mount` or
// `rowan release mount`. The result is empty for -f, which asks for a dry run.
Result<std::vector<std::string>> TranslateMountHelperArguments(const std::vector<std::string>& arguments);

}  // namespace rowan
