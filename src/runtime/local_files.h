// Blocking access to the host's own files, for commands and startup. Protocol code uses Disk instead.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/status.h"

namespace rowan {

// kTooLarge if the file has more than `max_bytes`.
Result<std::string> ReadLocalFile(const std::string& path, size_t max_bytes);
// Replaces the file atomically, with the permissions `mode`.
Status WriteLocalFile(const std::string& path, std::string_view content, mode_t mode);
// Creates missing parents too. Succeeds if the directory exists.
Status CreateLocalDirectory(const std::string& path, mode_t mode);
// Lexical: it does not resolve symlinks or touch the path. The result has no trailing slash.
std::string MakeAbsolutePath(const std::string& path);

}  // namespace rowan
