#include "monitor/node_endpoints.h"

#include <absl/strings/str_split.h>

#include "base/log.h"
#include "catalog/state/names.h"
#include "cluster/load_meter.h"
#include "monitor/metric_set.h"
#include "node/config_fields.h"
#include "rpc/wait_histogram.h"

namespace rowan {
namespace {

std::vector<std::string> ListProblems(ClusterView& cluster, const NodeReport& report, bool is_started) {
  if (!is_started) return {"the node is recovering its data"};
  std::vector<std::string> problems;
  for (const Problem& problem : CombineProblems(report.problems, report.problem_severities)) {
    if (problem.severity > Severity::kNotice) problems.push_back(problem.description);
  }
  if (!cluster.HasCatalogContact()) problems.emplace_back("the node has no contact with the catalog");
  for (const GroupStatus& group : report.groups) {
    const std::string name = GetGroupName(group.group);
    if (!group.blocked_reason.empty()) {
      problems.push_back(fmt::format("the node does not vote in {}: {}", name, group.blocked_reason));
    } else if (!group.leader) {
      problems.push_back(fmt::format("the node knows no leader of {}", name));
    }
  }
  return problems;
}

// A key is NAME or NAME{LABEL="VALUE"}, and is a constant, so it needs no validation.
void AddRuntimeMetrics(Metrics::Values values, MetricSet& metrics) {
  for (const auto& [stage, counts] : ExtractWaitHistograms(values)) {
    metrics.AddHistogram("wait_seconds", {{"stage", stage}}, counts);
  }
  for (const auto& [key, value] : values) {
    const std::vector<std::string> words = absl::StrSplit(key, absl::ByAnyChar("{=\",}"), absl::SkipEmpty());
    MetricSet::Labels labels;
    for (size_t index = 1; index + 1 < words.size(); index += 2) labels[words[index]] = words[index + 1];
    metrics.AddValue(words.front(), labels, static_cast<double>(value));
  }
}

void AddLoadMetrics(const LoadReport& load, MetricSet& metrics) {
  for (size_t index = 0; index < kLoadKindNames.size(); ++index) {
    metrics.AddHistogram("request_duration_seconds", {{"operation", std::string(kLoadKindNames[index])}},
                         load.latencies[index]);
  }
  metrics.AddValue("request_failures_total", {}, static_cast<double>(load.total.error_count));
}

void AddReportMetrics(const NodeReport& report, MetricSet& metrics) {
  if (report.capacity_bytes > 0) {
    metrics.AddValue("node_capacity_bytes", {}, static_cast<double>(report.capacity_bytes));
    metrics.AddValue("node_used_bytes", {}, static_cast<double>(report.used_bytes));
  }
  for (const GroupStatus& group : report.groups) {
    const MetricSet::Labels labels{{"group", GetGroupName(group.group)}};
    metrics.AddValue("raft_is_leader", labels, group.leader == report.node);
    metrics.AddValue("raft_term", labels, static_cast<double>(group.commit_point.term.value()));
    metrics.AddValue("raft_applied_index", labels, static_cast<double>(group.applied_index.value()));
  }
}

Task<HttpResponse> CreateMetricsResponse(PosixRuntime& runtime, ClusterView& cluster, bool is_started) {
  const NodeInfo& self = cluster.self();
  const NodeReport report = cluster.CreateReport();
  MetricSet metrics;
  metrics.AddValue("node_info",
                   {{"name", self.name}, {"kind", std::string(GetNodeKindName(self.kind))}, {"version", ROWAN_VERSION}},
                   1);
  metrics.AddValue("node_ready", {}, ListProblems(cluster, report, is_started).empty());
  AddReportMetrics(report, metrics);
  if (self.kind == NodeKind::kGateway || self.kind == NodeKind::kSite) {
    AddLoadMetrics(co_await cluster.CollectLoad(), metrics);
  }
  AddRuntimeMetrics(co_await runtime.CollectMetrics(), metrics);
  co_return metrics.CreateResponse();
}

// Replaces a wildcard host, to which other machines cannot connect, with the host of the node's own address.
Address GetAdvertisedAddress(const Address& bound_address, const Address& node_address) {
  if (!bound_address.starts_with("0.0.0.0:") && !bound_address.starts_with("[::]:")) return bound_address;
  return node_address.substr(0, node_address.rfind(':')) + bound_address.substr(bound_address.rfind(':'));
}

}  // namespace

void AddNodeEndpoints(HttpServer& server, NodeContext context, const bool& is_started) {
  const Address address = GetAdvertisedAddress(server.address(), context.cluster.self().address);
  context.cluster.SetHttpAddress(address);
  LogInfo("metrics are at http://{}/metrics", address);
  server.AddAsynchronousHandler("/metrics", [&server, context, &is_started] {
    return CreateMetricsResponse(server.runtime(), context.cluster, is_started);
  });
  server.AddHandler("/health", [] { return HttpResponse{.body = "ok\n"}; });
  server.AddHandler("/ready", [&cluster = context.cluster, &is_started]() -> HttpResponse {
    const std::vector<std::string> problems = ListProblems(cluster, cluster.CreateReport(), is_started);
    if (problems.empty()) return {.body = "ready\n"};
    return {.status_code = 503, .body = fmt::format("{}\n", fmt::join(problems, "\n"))};
  });
}

}  // namespace rowan
