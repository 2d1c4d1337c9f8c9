#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/mounts/mount_helper.h"

// Read by jemalloc. A loop allocates for hundreds of requests and then frees for as many, which overflows the default
// thread cache; and receive chunks should be reused while they are in the CPU's cache (journal/read-path.md). The
// default of four arenas per core only makes an idle node larger (journal/workers.md).
extern "C" {
const char* malloc_conf =
    "tcache_nslots_small_max:2048,lg_tcache_nslots_mul:4,tcache_gc_incr_bytes:4194304,tcache_max:327680,"
    "tcache_nslots_large:8,narenas:8";
}

namespace {

// Makes a crash write its stack trace to the log.
void InstallCrashHandler(const char* program_path) {
  absl::InitializeSymbolizer(program_path);
  absl::FailureSignalHandlerOptions options;
  options.call_previous_handler = true;  // A sanitizer's.
  absl::InstallFailureSignalHandler(options);
  std::signal(SIGTERM, SIG_DFL);  // Abseil counts it as a failure.
  // The handler aborts if it cannot map memory, and would then run again without end.
  struct sigaction action{};
  sigaction(SIGABRT, nullptr, &action);
  action.sa_flags |= static_cast<int>(SA_RESETHAND);
  sigaction(SIGABRT, &action, nullptr);
}

}  // namespace

int main(int argument_count, char** arguments) {
  InstallCrashHandler(arguments[0]);
  std::vector<std::string> words(arguments + 1, arguments + argument_count);
  if (rowan::IsMountHelperPath(arguments[0])) {
    const auto translated = rowan::TranslateMountHelperArguments(words);
    if (!translated.ok()) fmt::print(stderr, "rowan: {}\n", translated.status());
    if (!translated.ok() || translated->empty()) return translated.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
    words = *translated;
  }
  return rowan::RunCommandLine(rowan::CreateRootCommand(), std::move(words));
}
