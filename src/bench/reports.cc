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
  for (const auto& [name, value] : usage.items()) {
    parts.push_back(fmt::format("{} {:.1f} {}", name, value.get<double>(), unit));
  }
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

// [upper bound in ms, count] pairs, from which the percentiles of several processes together can be computed.
Json ConvertBucketsToJson(const LatencyHistogram& latencies) {
  Json json = Json::array();
  for (const auto& [bound, count] : latencies.ListBuckets()) json.push_back({ConvertToMilliseconds(bound), count});
  return json;
}

// With all that is needed to merge the latencies of several processes.
Json ConvertToMergeableJson(const LatencyHistogram& latencies) {
  Json json = ConvertToJson(latencies);
  json.update({{"count", latencies.count()},
               {"sum", ConvertToMilliseconds(latencies.sum())},
               {"histogram", ConvertBucketsToJson(latencies)}});
  return json;
}

Json ConvertToJson(const CallProfile& profile) {
  Json json = Json::object();
  for (const auto& [name, phase] : profile) {
    json[std::string(name)] = ConvertToMergeableJson(phase.latencies);
    for (const auto& [call, latencies] : phase.calls) {
      json[fmt::format("{}.{}", name, call)] = ConvertToMergeableJson(latencies);
    }
  }
  return json;
}

struct LoadSummary {
  explicit LoadSummary(const PeakLoadReport& report) {
    for (const LoadInterval& interval : report.timeline) total.Merge(interval);
    const double frequency = report.timeline.empty() ? 0 : 1 / ConvertToSeconds(report.options.duration);
    read_rate = total.reads.count() * frequency;
    write_rate = total.writes.count() * frequency;
    steal_cores = report.cpu_usage.steal * frequency;
    cpu_microseconds = DivideCpuUsage(report.cpu_usage, total.reads.count() + total.writes.count(), 1e6);
    total.Merge(report.late_operations);
    longest_stall_milliseconds = ConvertToMilliseconds(std::max(total.reads.maximum(), total.writes.maximum()));
  }

  LoadInterval total;
  double read_rate;
  double write_rate;
  double steal_cores;
  double longest_stall_milliseconds;
  Json cpu_microseconds;
};

std::string FormatTimeline(const std::vector<LoadInterval>& timeline) {
  std::string text = "second     reads    writes  read p99 ms  write p99 ms    max ms  failures\n";
  for (size_t index = 0; index < timeline.size(); ++index) {
    const auto& [reads, writes, failure_count] = timeline[index];
    text += fmt::format("{:6}{:10}{:10}{:13.2f}{:14.2f}{:10.1f}{:10}\n", index + 1, reads.count(), writes.count(),
                        ConvertToMilliseconds(reads.GetPercentile(99)), ConvertToMilliseconds(writes.GetPercentile(99)),
                        ConvertToMilliseconds(std::max(reads.maximum(), writes.maximum())), failure_count);
  }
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
               {"distinct_asset_bytes", report.distinct_asset_bytes},
               {"cold_start_ms", ConvertToMergeableJson(report.cold_starts)},
               {"task_ms", ConvertToMergeableJson(report.task_latencies)},
               {"cold_task_ms", ConvertToMergeableJson(report.cold_task_latencies)},
               {"warm_task_ms", ConvertToMergeableJson(report.warm_task_latencies)},
               {"cold_phase_end_ms", Json::object()},
               {"verification_time_ms", ConvertToMergeableJson(report.verification_times)},
               {"profile_ms", ConvertToJson(report.profile)},
               {"cpu_ms_per_task", DivideCpuUsage(report.cpu_usage, task_count, 1e3)},
               {"steal_cores", report.cpu_usage.steal / seconds}};
  for (const auto& [version, count] : report.task_counts) json["tasks_by_version"][std::to_string(version)] = count;
  for (const auto& [name, times] : report.cold_phase_ends) {
    json["cold_phase_end_ms"][std::string(name)] = ConvertToMergeableJson(times);
  }
  json.update(ConvertToJson(report.failures));
  return json;
}

std::string FormatReport(const RenderReport& report) {
  const double seconds = ConvertToSeconds(report.elapsed_time);
  const uint64_t task_count = report.CountVerifiedTasks();
  std::string text =
      fmt::format("verified tasks  {:.1f} per second ({} in {:.1f} s)\n", task_count / seconds, task_count, seconds);
  for (const auto& [version, count] : report.task_counts) {
    text += fmt::format("  {} on asset version {}\n", count, version);
  }
  text += fmt::format("cold start      {}\ntask            {}\n", FormatLatencies(report.cold_starts),
                      FormatLatencies(report.task_latencies));
  for (const auto& [name, phase] : report.profile) {
    text += fmt::format("  {:20}{}\n", name, FormatLatencies(phase.latencies));
  }
  return text + fmt::format("CPU per task    {}\n{}",
                            FormatCpuUsage(DivideCpuUsage(report.cpu_usage, task_count, 1e3), "ms"),
                            FormatFailures(report.failures));
}

Json ConvertToJson(const PeakLoadReport& report) {
  const LoadSummary summary(report);
  Json json = {{"offered_per_second", report.options.arrival_rate},
               {"reads_per_second", summary.read_rate},
               {"writes_per_second", summary.write_rate},
               {"dropped_arrivals", report.dropped_count},
               {"seconds", ConvertToSeconds(report.options.duration)},
               {"sessions", report.options.session_count},
               {"connection_per_session", report.options.has_connection_per_session},
               {"balanced", report.options.balances_sessions},
               {"gateways", report.gateway_count},
               {"read_ms", ConvertToJson(summary.total.reads)},
               {"write_ms", ConvertToJson(summary.total.writes)},
               {"longest_stall_ms", summary.longest_stall_milliseconds},
               {"cpu_us_per_operation", summary.cpu_microseconds},
               {"steal_cores", summary.steal_cores}};
  json.update(ConvertToJson(report.failures));
  json["timeline"] = Json::array();
  for (const LoadInterval& interval : report.timeline) {
    json["timeline"].push_back({{"reads", interval.reads.count()},
                                {"writes", interval.writes.count()},
                                {"failures", interval.failure_count},
                                {"read_ms", ConvertToJson(interval.reads)},
                                {"write_ms", ConvertToJson(interval.writes)}});
  }
  json["read_histogram"] = ConvertBucketsToJson(summary.total.reads);
  json["write_histogram"] = ConvertBucketsToJson(summary.total.writes);
  return json;
}

std::string FormatReport(const PeakLoadReport& report) {
  const LoadSummary summary(report);
  const LoadOptions& options = report.options;
  const std::string arrivals = options.arrival_rate == 0 ? fmt::format("closed loop, depth {}", options.depth)
                                                         : fmt::format("{} per second offered, {} dropped",
                                                                       options.arrival_rate, report.dropped_count);
  return fmt::format(
      "{}\nload            {} sessions on {} gateways; {}\nreads           {:.0f} per second; {}\n"
      "writes          {:.0f} per second; {}\nlongest stall   {:.1f} ms\nCPU per request {}\n{}",
      FormatTimeline(report.timeline), options.session_count, report.gateway_count, arrivals, summary.read_rate,
      FormatLatencies(summary.total.reads), summary.write_rate, FormatLatencies(summary.total.writes),
      summary.longest_stall_milliseconds, FormatCpuUsage(summary.cpu_microseconds, "us"),
      FormatFailures(report.failures));
}

Json ConvertToJson(const DurabilityReport& report) {
  Json json = {{"blocks", report.block_count}, {"acknowledged_writes", report.acknowledged_write_count}};
  json.update(ConvertToJson(report.failures));
  return json;
}

std::string FormatReport(const DurabilityReport& report) {
  return fmt::format("checked {} blocks against {} acknowledged writes\n{}", report.block_count,
                     report.acknowledged_write_count, FormatFailures(report.failures));
}

Json ConvertToJson(const RecorderReport& report) {
  Json targets = Json::array();
  uint64_t error_count = 0;
  Duration longest_stall{};
  for (const TargetReport& target : report.targets) {
    targets.push_back({{"path", target.path},
                       {"reads", target.read_count},
                       {"writes", target.write_count},
                       {"errors", target.error_count},
                       {"first_error", target.first_error},
                       {"latency_ms", ConvertToJson(target.latencies)}});
    error_count += target.error_count;
    longest_stall = std::max(longest_stall, target.latencies.maximum());
  }
  return {{"errors", error_count}, {"longest_stall_ms", ConvertToMilliseconds(longest_stall)}, {"targets", targets}};
}

std::string FormatReport(const RecorderReport& report) {
  std::vector<std::string> lines;
  for (const TargetReport& target : report.targets) {
    lines.push_back(fmt::format("{}: {} reads, {} writes, {} errors; {}", target.path, target.read_count,
                                target.write_count, target.error_count, FormatLatencies(target.latencies)));
    if (target.error_count > 0) lines.push_back("  " + target.first_error);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace rowan
