// Process-wide logging to standard error. Pass users' text with {:?}, which escapes control characters.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace rowan {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

void SetLogLevel(LogLevel level);
// From now on each line is a JSON object with the keys time, level, node and message. Call it before starting threads.
void UseJsonLogs(const std::string& node_name);
// Prepends the result of `get_prefix` to the calling thread's messages. An empty function removes the prefix.
void SetLogPrefix(std::function<std::string()> get_prefix);
void WriteLog(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void LogDebug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogInfo(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogWarning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace rowan
