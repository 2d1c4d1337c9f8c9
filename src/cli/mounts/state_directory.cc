#include "cli/mounts/state_directory.h"

#include <absl/strings/numbers.h>
#include <pwd.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <vector>

#include "base/checksum.h"
#include "client/state/state_file.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kDetachedPrefix = "detached-";

// Not below /tmp or /run: version floors must survive a reboot (I11).
Result<std::string> GetStateRoot() {
  if (const char* state_home = std::getenv("XDG_STATE_HOME"); state_home != nullptr && *state_home == '/') {
    return fmt::format("{}/rowan", state_home);
  }
  if (geteuid() == 0) return std::string("/var/lib/rowan/clients");
  if (const char* home = std::getenv("HOME"); home != nullptr && *home == '/') {
    return fmt::format("{}/.local/state/rowan", home);
  }
  if (const passwd* user = getpwuid(geteuid())) return fmt::format("{}/.local/state/rowan", user->pw_dir);
  return MakeError(ErrorCode::kNotFound, "user id {} has no home directory; pass --state-directory", geteuid());
}

std::vector<Path> ListDirectory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// A hard link needs no flush of data, and follows the floor of the mount that goes on writing `session_file`.
std::error_code KeepFloor(const Path& session_file) {
  std::string link = session_file;
  const bool is_backup = link.ends_with(kBackupSuffix);
  link.insert(link.size() - (is_backup ? std::strlen(kBackupSuffix) : 0), kDetachedFloorSuffix);
  std::error_code error;
  std::filesystem::remove(link, error);
  create_hard_link(session_file, link, error);
  if (error) copy_file(session_file, link, error);
  return error;
}

}  // namespace

std::string CanonicalizeTargetPath(const std::string& path) {
  std::error_code error;
  return std::filesystem::canonical(Path(path).parent_path(), error) / Path(path).filename();
}

Result<std::string> GetDefaultStateDirectory(ClusterId cluster_id, const std::string& target_path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string root, GetStateRoot());
  return fmt::format("{}/{:016x}/{:.64}-{:016x}", root, cluster_id, Path(target_path).filename().string(),
                     ComputeChecksum(CanonicalizeTargetPath(target_path)));
}

Result<std::string> CreateDetachedDirectory(const std::string& state_directory) {
  const std::string directory = fmt::format("{}/{}{}", state_directory, kDetachedPrefix, getpid());
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(directory, 0700));
  for (const Path& path : ListDirectory(state_directory)) {
    const std::string name = path.filename();
    if (!name.starts_with(kSessionFilePrefix) || name.find(kDetachedFloorSuffix) != std::string::npos) continue;
    std::error_code error = KeepFloor(path);
    if (!error) rename(path, directory / path.filename(), error);
    if (error) return MakeSystemError(error.value(), fmt::format("cannot move {:?} to {:?}", path.string(), directory));
  }
  return directory;
}

void RemoveDetachedDirectories(const std::string& state_directory) {
  for (const Path& path : ListDirectory(state_directory)) {
    const std::string name = path.filename();
    pid_t owner = 0;
    if (!name.starts_with(kDetachedPrefix) || !absl::SimpleAtoi(name.substr(kDetachedPrefix.size()), &owner)) continue;
    if (std::error_code error; owner == getpid() || kill(owner, 0) != 0) remove_all(path, error);
  }
}

}  // namespace rowan
