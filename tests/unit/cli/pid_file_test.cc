#include "cli/common/pid_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <thread>

namespace rowan {
namespace {

// After process ids have wrapped, a successor's id is shorter than its predecessor's.
TEST(PidFileTest, ShorterIdNeverShowsDigitsOfItsPredecessor) {
  const std::string path = fmt::format("{}rowan-{}.pid", testing::TempDir(), getpid());
  for (int round = 0; round < 200; ++round) {
    std::ofstream(path) << "1234567890\n";
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::atomic<bool> has_read = false;
    std::string invalid_text;
    std::jthread reader([&](const std::stop_token& stop) {
      for (std::string previous_text; !stop.stop_requested();) {
        std::string text(32, '\0');
        text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
        // A read that overlaps the write itself can be torn, so a text counts only once it repeats.
        uint64_t number = 0;
        if (text == previous_text && text.find('\n') + 1 < text.size() && !absl::SimpleAtoi(text, &number)) {
          invalid_text = text;
        }
        previous_text = text;
        has_read = true;
      }
    });
    while (!has_read) std::this_thread::yield();
    const auto pid_file = PidFile::Create(path);
    reader.request_stop();
    reader.join();
    ASSERT_TRUE(pid_file.ok());
    ASSERT_EQ(invalid_text, "");
  }
}

}  // namespace
}  // namespace rowan
