// Prints the calls per second of concurrent processes, each of which uses the file DIRECTORY/INDEX of at least 1 MiB.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <vector>

#include "base/check.h"

namespace {

using Clock = std::chrono::steady_clock;

uint64_t CountCalls(const std::string& path, size_t read_bytes, Clock::time_point deadline) {
  std::vector<char> buffer(read_bytes);
  const int descriptor = open(path.c_str(), O_RDONLY);
  uint64_t call_count = 0;
  for (struct stat status{}; Clock::now() < deadline; ++call_count) {
    ROWAN_CHECK(read_bytes == 0 ? stat(path.c_str(), &status) == 0
                                : pread(descriptor, buffer.data(), read_bytes, 0) == std::ssize(buffer));
  }
  return call_count;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: caller_benchmark DIRECTORY PROCESS_COUNT READ_BYTES, where 0 bytes means stat\n");
    return 2;
  }
  using Counter = std::atomic<uint64_t>;
  auto& call_count =
      *new (mmap(nullptr, sizeof(Counter), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Counter();
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(1);
  for (int index = 0; index < std::stoi(arguments[2]); ++index) {
    if (fork() != 0) continue;
    call_count += CountCalls(fmt::format("{}/{}", arguments[1], index), std::stoul(arguments[3]), deadline);
    return 0;
  }
  for (int status = 0; wait(&status) > 0;) ROWAN_CHECK(status == 0);
  fmt::print("{}\n", call_count.load());
}
