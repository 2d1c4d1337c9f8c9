// The commands that act on a transaction through a live mount. They need no privileges, configuration or runtime.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace rowan {

// Returns the absolute path of the transaction's view.
Result<std::string> BeginMountedTransaction(const std::string& directory);
// Both succeed if the transaction has already ended in that way.
Status CommitMountedTransaction(const std::string& view_path);
Status AbortMountedTransaction(const std::string& view_path);

// Runs `command` as RunJob does, with a transaction's view at `directory`. Returns 0 if it has committed, and otherwise
// the exit code of the failed command, whose transaction it has aborted.
Result<int> RunInTransaction(const std::string& directory, const std::vector<std::string>& command);

}  // namespace rowan
