#include "cli/mounts/mount_helper.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "cli/common/volume_reference.h"

namespace rowan {
namespace {

// Options for mount(8) or systemd, and generic ones that every Rowan mount has or overrides.
bool IsIgnoredOption(const std::string& name) {
  static const std::set<std::string> kNames{
      "_netdev", "async",      "atime",  "auto",   "comment", "defaults", "dev",      "exec", "noatime", "noauto",
      "nodev",   "nodiratime", "nofail", "nosuid", "nouser",  "rw",       "relatime", "suid", "user",    "users"};
  return kNames.contains(name) || name.starts_with("x-") || name.starts_with("X-");
}

// Splits at the commas outside double quotes, and removes the quotes. An SELinux context may contain commas.
std::vector<std::string> SplitOptions(std::string_view text) {
  std::vector<std::string> options(1);
  bool is_quoted = false;
  for (const char character : text) {
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (character == ',' && !is_quoted) {
      options.emplace_back();
    } else {
      options.back().push_back(character);
    }
  }
  std::erase(options, "");
  return options;
}

// If the working directory has an entry with the source's name, mount(8) passes that entry's canonical path instead of
// the source. Returns the source as the user wrote it.
Result<std::string> RecoverSourceName(const std::string& source) {
  if (!source.starts_with('/')) return source;
  std::set<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(std::filesystem::current_path(error), error)) {
    // Only symlinks are resolved, because any other entry may be the mount point of a file system that hangs.
    if ((entry.is_symlink(error) ? std::filesystem::canonical(entry, error) : entry.path()) == source) {
      names.insert(entry.path().filename());
    }
  }
  if (names.size() == 1) return *names.begin();
  if (names.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the source {:?} is a path, not a volume or a channel", source);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "mount(8) has replaced the source with {:?}, which stands for {}; run it in another directory",
                   source, fmt::join(names, " or "));
}

}  // namespace

bool IsMountHelperPath(std::string_view program_path) {
  const std::filesystem::path name = std::filesystem::path(program_path).filename();
  return name == "mount.rowan" || name == "mount.fuse.rowan";
}

Result<std::vector<std::string>> TranslateMountHelperArguments(const std::vector<std::string>& arguments) {
  std::vector<std::string> paths;
  std::vector<std::string> options;
  bool is_dry_run = false;
  for (auto argument = arguments.begin(); argument != arguments.end(); ++argument) {
    if ((*argument == "-o" || *argument == "-t") && std::next(argument) != arguments.end()) {
      if (*argument++ == "-t") continue;
      std::ranges::move(SplitOptions(*argument), std::back_inserter(options));
    } else if (!argument->starts_with('-')) {
      paths.push_back(*argument);
    } else if (argument->find_first_not_of("sfnv", 1) == std::string::npos) {
      is_dry_run |= argument->find('f') != std::string::npos;
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "the mount helper does not support the argument {:?}", *argument);
    }
  }
  if (paths.size() != 2) {
    return MakeError(ErrorCode::kInvalidArgument, "usage: mount.rowan SOURCE MOUNT_POINT [-sfnv] [-o OPTIONS]");
  }
  if (is_dry_run) return std::vector<std::string>();

  const bool is_release = std::erase(options, "release") > 0;
  std::vector<std::string> command{"mount"};
  if (is_release) command.insert(command.begin(), "release");
  for (std::string& option : options) {
    const size_t name_size = std::min(option.find('='), option.size());
    if (IsIgnoredOption(option.substr(0, name_size)) || (is_release && option == "ro")) continue;
    std::replace(option.begin(), option.begin() + static_cast<ptrdiff_t>(name_size), '_', '-');
    command.push_back(option == "ro" ? "--read-only" : "--" + option);
  }
  if (paths[0] == kAllVolumesSource && !is_release) {
    command.insert(command.end(), {"--all", "--", paths[1]});
    return command;
  }
  ROWAN_ASSIGN_OR_RETURN(const std::string source, RecoverSourceName(paths[0]));
  command.insert(command.end(), {"--", source, paths[1]});
  return command;
}

}  // namespace rowan
