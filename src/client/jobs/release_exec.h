// Runs a process tree for which `current` in a release mount stays on one release.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

// Pins `release`, or the current one, and runs `command` as RunJob does. It needs no privileges, configuration or
// runtime.
Result<int> RunPinnedCommand(const std::string& mount_point, std::optional<ReleaseNumber> release,
                             const std::vector<std::string>& command);

}  // namespace rowan
