#include "cli/mount_helper.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <set>

namespace rowan {
namespace {

// Options for mount(8) or systemd, and generic ones that every Rowan mount has or overrides.
bool IsIgnoredOption(const std::string& name) {
  static const std::set<std::string> kNames{
      "_netdev", "async",      "atime",  "auto",   "comment", "defaults", "dev",      "exec", "noatime", "noauto",
      "nodev",   "nodiratime", "nofail", "nosuid", "nouser",  "rw",       "relatime", "suid", "user",    "users"};
  return kNames.contains(name) || name.starts_with("x-") || name.starts_with("X-");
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
      for (const auto option : absl::StrSplit(*argument, ',', absl::SkipEmpty())) options.emplace_back(option);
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
  // mount(8) makes the source an absolute path if its working directory has a file of that name.
  command.insert(command.end(), {"--", std::filesystem::path(paths[0]).filename(), paths[1]});
  return command;
}

}  // namespace rowan
