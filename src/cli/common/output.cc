#include "cli/common/output.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

namespace rowan {

void PrintResult(const GlobalOptions& options, const Json& json, std::string_view text) {
  // File names are bytes, so a message that quotes one need not be valid UTF-8.
  std::cout << (options.is_json ? json.dump(2, ' ', false, Json::error_handler_t::replace) : text) << '\n'
            << std::flush;
}

std::string FormatTable(const Table& table) {
  std::vector<size_t> widths;
  for (const auto& row : table) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::vector<std::string> lines;
  for (const auto& row : table) {
    std::string& line = lines.emplace_back();
    for (size_t index = 0; index < row.size(); ++index) line += fmt::format("{:{}}", row[index], widths[index] + 2);
    absl::StripTrailingAsciiWhitespace(&line);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

Status ConfirmAction(std::string_view prompt, bool is_confirmed) {
  if (is_confirmed || isatty(STDIN_FILENO) == 0) return {};
  fmt::print(stderr, "{} [y/N] ", prompt);
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  return answer == "y" || answer == "yes" ? Status() : MakeError(ErrorCode::kInterrupted, "cancelled; nothing changed");
}

void ProgressLine::Update(std::string_view text) {
  winsize terminal{};
  if ((text.empty() && !is_visible_) || ioctl(STDERR_FILENO, TIOCGWINSZ, &terminal) != 0) return;
  // A line that wraps cannot be rewritten.
  fmt::print(stderr, "\r\x1b[K{}", terminal.ws_col > 0 ? text.substr(0, terminal.ws_col - 1) : text);
  is_visible_ = !text.empty();
}

}  // namespace rowan
