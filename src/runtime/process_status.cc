#include "runtime/process_status.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <cerrno>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>

namespace rowan {
namespace {

std::optional<uint64_t> ParseField(std::string_view text, std::string_view name, int base) {
  const std::vector<uint64_t> numbers = ParseStatusField(text, name, base);
  return numbers.empty() ? std::nullopt : std::optional(numbers.front());
}

}  // namespace

FileDescriptor OpenProcessFile(pid_t thread_id, std::string_view name) {
  return FileDescriptor(open(fmt::format("/proc/{}/{}", thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
}

std::string ReadProcessFile(pid_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

std::string ReadLink(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

std::optional<dev_t> FindDeviceNumber(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

std::vector<int> ListNumericEntries(const std::string& path) {
  std::vector<int> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    for (const uint64_t id : ParseNumbers(entry->path().filename().native(), 10)) ids.push_back(static_cast<int>(id));
  }
  return ids;
}

std::vector<uint64_t> ParseNumbers(std::string_view text, int base) {
  std::vector<uint64_t> numbers;
  while (true) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\n"), text.size()));
    uint64_t number = 0;
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), number, base);
    if (parsed.ec != std::errc()) return numbers;
    numbers.push_back(number);
    text.remove_prefix(parsed.ptr - text.data());
  }
}

// The kernel escapes newlines in the process name, so a name cannot imitate a field.
std::vector<uint64_t> ParseStatusField(std::string_view text, std::string_view name, int base) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const size_t index = text.find(prefix);
  if (index == std::string_view::npos) return {};
  text.remove_prefix(index + prefix.size());
  return ParseNumbers(text.substr(0, text.find('\n')), base);
}

std::optional<ProcessStatus> ParseProcessStatus(std::string_view text) {
  const auto parent_id = ParseField(text, "PPid", 10);
  const auto thread_signals = ParseField(text, "SigPnd", 16);
  const auto process_signals = ParseField(text, "ShdPnd", 16);
  const auto blocked_signals = ParseField(text, "SigBlk", 16);
  if (!parent_id || !thread_signals || !process_signals || !blocked_signals) return std::nullopt;
  return ProcessStatus{.process_id = static_cast<pid_t>(ParseField(text, "Tgid", 10).value_or(0)),
                       .parent_id = static_cast<pid_t>(*parent_id),
                       .deliverable_signals = (*thread_signals | *process_signals) & ~*blocked_signals};
}

std::optional<ProcessStatus> ReadProcessStatus(pid_t thread_id) {
  return ParseProcessStatus(ReadProcessFile(thread_id, "status"));
}

std::string ReadStatField(pid_t thread_id, size_t number) {
  const std::string text = ReadProcessFile(thread_id, "stat");
  // Field 2 is the name, in parentheses, which may contain any character.
  const std::vector<std::string> fields = absl::StrSplit(text.substr(std::min(text.rfind(')'), text.size())), ' ');
  return number - 2 < fields.size() ? fields[number - 2] : "";
}

int ReadExitSignal(pid_t thread_id) {
  constexpr size_t kExitCodeField = 52;
  int status = 0;
  return absl::SimpleAtoi(ReadStatField(thread_id, kExitCodeField), &status) && WIFSIGNALED(status) ? WTERMSIG(status)
                                                                                                    : 0;
}

bool HasThreadExited(pid_t thread_id) { return thread_id != 0 && kill(thread_id, 0) != 0 && errno == ESRCH; }

}  // namespace rowan
