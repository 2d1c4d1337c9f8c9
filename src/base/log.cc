#include "base/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <array>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/log_writer.h"

namespace rowan {
namespace {

thread_local std::function<std::string()> get_log_prefix;
// The quoted node name, if logs are JSON.
std::optional<std::string> json_node_name;

std::string QuoteJson(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err,
                                  spdlog::level::off};
  return kLevels.at(static_cast<size_t>(level));
}

class LineSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    WriteLogLine({line.data(), line.size()});
  }
  void flush_() override {}
};

spdlog::logger& GetLogger() {
  static const auto logger = [] {
    auto created = spdlog::create<LineSink>("rowan");
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %l %v");
    return created;
  }();
  return *logger;
}

}  // namespace

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void UseJsonLogs(const std::string& node_name) {
  json_node_name = QuoteJson(node_name);
  GetLogger().set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%e%z","level":"%l",%v})");
}

void SetLogPrefix(std::function<std::string()> get_prefix) { get_log_prefix = std::move(get_prefix); }

void WriteLog(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!GetLogger().should_log(ConvertLevel(level))) return;
  std::string message = (get_log_prefix ? get_log_prefix() : "") + fmt::vformat(format, arguments);
  if (json_node_name) message = fmt::format(R"("node":{},"message":{})", *json_node_name, QuoteJson(message));
  GetLogger().log(ConvertLevel(level), message);
}

}  // namespace rowan
