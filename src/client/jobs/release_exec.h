// Runs a process tree for which `current` in a release mount stays on one release.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

// Pins `release`, or the current one, and blocks until `command` and all its descendants have exited. Returns the
// command's exit code, or 128 plus the signal that ended it. It needs no privileges, configuration or runtime. Call it
// from a process with one thread. It returns in a child process too if the command cannot start,
// and the caller then reports the error. If either process is killed, the other kills all descendants.
Result<int> RunPinnedCommand(const std::string& mount_point, std::optional<ReleaseNumber> release,
                             const std::vector<std::string>& command);

}  // namespace rowan
