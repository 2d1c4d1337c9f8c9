#include "bench/reports.h"

#include <nlohmann/json.hpp>

namespace rowan {
namespace {

using Json = nlohmann::ordered_json;

double ConvertToMilliseconds(Duration duration) { return ConvertToSeconds(duration) * 1e3; }

Json ConvertToJson(const LatencyHistogram& latencies) {
  return {{"p50", ConvertToMilliseconds(latencies.GetPercentile(50))},
          {"p99", ConvertToMilliseconds(latencies.GetPercentile(99))},
          {"p999", ConvertToMilliseconds(latencies.GetPercentile(99.9))},
          {"max", ConvertToMilliseconds(latencies.maximum())}};
}

std::string FormatLatencies(const LatencyHistogram& latencies) {
  return fmt::format("p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms", ConvertToMilliseconds(latencies.GetPercentile(50)),
                     ConvertToMilliseconds(latencies.GetPercentile(99)), ConvertToMilliseconds(latencies.maximum()));
}

// CPU time per operation, in units of 1 / `units_per_second` seconds.
Json DivideCpuUsage(const CpuUsage& usage, uint64_t operation_count, double units_per_second) {
  const double factor = operation_count == 0 ? 0 : units_per_second / operation_count;
  Json json = {{"machine", usage.machine * factor}, {"benchmark", usage.benchmark * factor}};
  double server_seconds = 0;
  for (const auto& [role, seconds] : usage.servers) server_seconds += seconds;
  if (!usage.servers.empty()) json["servers"] = server_seconds * factor;
  for (const auto& [role, seconds] : usage.servers) json[role] = seconds * factor;
  return json;
}

std::string FormatCpuUsage(const Json& usage, std::string_view unit) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : usage.items()) parts.push_back(fmt::format("{} {:.1f} {}", name, value.get<double>(), unit));
  return fmt::to_string(fmt::join(parts, ", "));
}

Json ConvertToJson(const Failures& failures) {
  return {{"wrong_answers", failures.wrong_answer_count},
          {"errors", failures.error_count},
          {"first_wrong_answers", failures.wrong_answers},
          {"first_errors", failures.errors}};
}

std::string FormatFailures(const Failures& failures) {
  std::string text = fmt::format("wrong answers   {}", failures.wrong_answer_count);
  for (const std::string& message : failures.wrong_answers) text += "\n  " + message;
  text += fmt::format("\nerrors          {}", failures.error_count);
  for (const std::string& message : failures.errors) text += "\n  " + message;
  return text;
}

}  // namespace

Json ConvertToJson(const RenderReport& report) {
  const double seconds = ConvertToSeconds(report.elapsed_time);
  const uint64_t task_count = report.CountVerifiedTasks();
  Json json = {{"verified_tasks", task_count},
               {"seconds", seconds},
               {"tasks_per_second", task_count / seconds},
               {"tasks_by_version", Json::object()},
               {"cold_start_ms", ConvertToJson(report.cold_starts)},
               {"task_ms", ConvertToJson(report.task_latencies)},
               {"cpu_ms_per_task", DivideCpuUsage(report.cpu_usage, task_count, 1e3)},
               {"steal_cores", report.cpu_usage.steal / seconds}};
  for (const auto& [version, count] : report.task_counts) json["tasks_by_version"][std::to_string(version)] = count;
  json.update(ConvertToJson(report.failures));
  return json;
}

std::string FormatReport(const RenderReport& report) {
  const double seconds = ConvertToSeconds(report.elapsed_time);
  const uint64_t task_count = report.CountVerifiedTasks();
  std::string text = fmt::format("verified tasks  {:.1f} per second ({} in {:.1f} s)\n", task_count / seconds, task_count, seconds);
  for (const auto& [version, count] : report.task_counts) text += fmt::format("  {} on asset version {}\n", count, version);
  return text + fmt::format("cold start      {}\ntask            {}\nCPU per task    {}\n{}",
                            FormatLatencies(report.cold_starts), FormatLatencies(report.task_latencies),
                            FormatCpuUsage(DivideCpuUsage(report.cpu_usage, task_count, 1e3), "ms"),
                            FormatFailures(report.failures));
}

}  // namespace rowan
