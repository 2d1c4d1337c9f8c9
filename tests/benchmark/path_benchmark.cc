// Prints the microseconds per warm call for the files in a directory, as a JSON object. An interpreter's own cost per
// call would hide the differences between file systems.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <vector>

#include "base/check.h"

namespace {

double MeasureCall(const std::vector<std::string>& paths, auto call) {
  using Clock = std::chrono::steady_clock;
  for (const std::string& path : paths) ROWAN_CHECK(call(path.c_str()));
  const Clock::time_point start_time = Clock::now();
  size_t call_count = 0;
  for (; Clock::now() < start_time + std::chrono::milliseconds(100); call_count += paths.size()) {
    for (const std::string& path : paths) ROWAN_CHECK(call(path.c_str()));
  }
  return std::chrono::duration<double, std::micro>(Clock::now() - start_time).count() / static_cast<double>(call_count);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: path_benchmark DIRECTORY, whose files have at least 4 KiB\n");
    return 2;
  }
  std::vector<std::string> paths;
  std::vector<std::string> absent_paths;
  for (const auto& entry : std::filesystem::directory_iterator(arguments[1])) {
    paths.push_back(entry.path());
    absent_paths.push_back(paths.back() + ".absent");
  }
  struct stat status{};
  std::array<char, 4096> block{};
  const int descriptor = open(paths.at(0).c_str(), O_RDONLY);
  const auto read_block = [&](const char*) { return pread(descriptor, block.data(), block.size(), 0) == 4096; };
  fmt::print(R"({{"stat": {}, "open and close": {}, "read 4 KiB": {}, "absent name": {}}})",
             MeasureCall(paths, [&](const char* path) { return stat(path, &status) == 0; }),
             MeasureCall(paths, [](const char* path) { return close(open(path, O_RDONLY)) == 0; }),
             MeasureCall(paths, read_block),
             MeasureCall(absent_paths, [&](const char* path) { return stat(path, &status) != 0; }));
}
