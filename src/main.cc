#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <csignal>

#include "cli/commands.h"

namespace {

// Makes a crash write its stack trace to the log.
void InstallCrashHandler(const char* program_path) {
  absl::InitializeSymbolizer(program_path);
  absl::FailureSignalHandlerOptions options;
  options.call_previous_handler = true;  // A sanitizer's.
  absl::InstallFailureSignalHandler(options);
  std::signal(SIGTERM, SIG_DFL);  // Abseil counts it as a failure.
}

}  // namespace

int main(int argument_count, char** arguments) {
  InstallCrashHandler(arguments[0]);
  return rowan::RunCommandLine(rowan::CreateRootCommand(), {arguments + 1, arguments + argument_count});
}
