// rowan-exec, which is `rowan release exec` in a program of its own. A scheduler starts it for every task, and `rowan`
// takes ten times as long to load its libraries (journal/pinned-namespaces.md).
#include <getopt.h>

#include <charconv>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "client/jobs/release_exec.h"

namespace rowan {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr char kUsage[] = "rowan-exec MOUNT_POINT [--release NUMBER] [--job NAME] [--no-namespace] -- COMMAND...";

Result<ReleaseNumber> ParseReleaseNumber(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return ReleaseNumber(value);
  return MakeError(ErrorCode::kInvalidArgument, "--release {:?} is not a number", text);
}

Result<ExecOptions> ParseArguments(int argument_count, char** arguments) {
  constexpr option kOptions[] = {{"release", required_argument, nullptr, 'r'},
                                 {"job", required_argument, nullptr, 'j'},
                                 {"no-namespace", no_argument, nullptr, 'n'},
                                 {}};
  constexpr int kPositional = 1;
  ExecOptions options;
  opterr = 0;
  for (int key = 0; (key = getopt_long(argument_count, arguments, "-", kOptions, nullptr)) != -1;) {
    if (key == 'r') {
      ROWAN_ASSIGN_OR_RETURN(options.release, ParseReleaseNumber(optarg));
    } else if (key == 'j') {
      options.job = optarg;
    } else if (key == 'n') {
      options.uses_namespace = false;
    } else if (std::error_code error; key == kPositional && options.mount_point.empty() && *optarg != '\0') {
      options.mount_point = std::filesystem::absolute(optarg, error).lexically_normal();
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "{:?} is unexpected, or lacks its value",
                       std::string_view(arguments[optind - 1]));
    }
  }
  options.command.assign(arguments + optind, arguments + argument_count);
  if (!options.mount_point.empty() && !options.command.empty()) return options;
  return MakeError(ErrorCode::kInvalidArgument, "MOUNT_POINT and COMMAND are required");
}

}  // namespace
}  // namespace rowan

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && std::strcmp(arguments[1], "--help") == 0) {
    fmt::print("As `rowan release exec`, with a faster start\nUsage: {}\n", rowan::kUsage);
    return EXIT_SUCCESS;
  }
  const rowan::Result<rowan::ExecOptions> options = rowan::ParseArguments(argument_count, arguments);
  if (!options.ok()) {
    fmt::print(stderr, "rowan: {}; usage: {}\n", options.status(), rowan::kUsage);
    return rowan::kUsageExitStatus;
  }
  const rowan::Result<int> exit_status = rowan::RunPinnedCommand(*options);
  if (!exit_status.ok()) fmt::print(stderr, "rowan: {}\n", exit_status.status());
  return exit_status.ok() ? *exit_status : EXIT_FAILURE;
}
