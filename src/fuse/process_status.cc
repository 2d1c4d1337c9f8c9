#include "fuse/process_status.h"

#include <fmt/format.h>

#include <charconv>
#include <fstream>
#include <string>

namespace rowan {
namespace {

// The kernel escapes newlines in the process name, so a name cannot imitate a field.
std::optional<uint64_t> ParseField(std::string_view text, std::string_view name, int base) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const size_t index = text.find(prefix);
  if (index == std::string_view::npos) return std::nullopt;
  uint64_t value = 0;
  const auto parsed = std::from_chars(text.data() + index + prefix.size(), text.data() + text.size(), value, base);
  return parsed.ec == std::errc() ? std::optional(value) : std::nullopt;
}

}  // namespace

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
  std::ifstream file(fmt::format("/proc/{}/status", thread_id));
  std::string text;
  std::getline(file, text, '\0');
  return ParseProcessStatus(text);
}

}  // namespace rowan
