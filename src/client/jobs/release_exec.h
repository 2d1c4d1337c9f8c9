// Runs a process tree for which `current` in a release mount stays on one release.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

struct ExecOptions {
  std::string mount_point;               // An absolute path.
  std::optional<ReleaseNumber> release;  // The default is the current one.
  // The name under which sites keep what the job's tasks read.
  std::optional<std::string> job;
  bool uses_namespace = true;
  std::vector<std::string> command;
};

// Pins the release, and runs the command as RunJob does. It needs no privileges, configuration or runtime.
Result<int> RunPinnedCommand(const ExecOptions& options);

}  // namespace rowan
