#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/access/authority.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/volumes/volume_space.h"
#include "monitor/status_json.h"
#include "payload/storage_classes.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/host_clocks.h"

namespace rowan {
namespace {

struct StatusArguments {
  bool requires_health = false;

  void Declare(Command& command) {
    command.AddFlag("--check", requires_health, "Exit with status 1 unless the cluster is healthy");
  }
};

// The problems come last, where they stay visible below a long table.
std::string FormatVerdict(const ClusterStatus& status) {
  std::string notices;
  std::string problems;
  for (const Problem& problem : status.findings) {
    if (problem.severity == Severity::kNotice) {
      notices += fmt::format("Note: {}.\n", problem.description);
    } else {
      problems += fmt::format("\n- [{}] {}", GetSeverityName(problem.severity), problem.description);
    }
  }
  return notices + (status.is_healthy ? "The cluster is healthy." : "The cluster needs attention:" + problems);
}

// It omits the hosts of a server that does not answer.
Task<std::set<std::string>> ListHostsWithoutClock(RpcClient& rpc_client, const ClusterStatus& status) {
  constexpr Duration kListTimeout = 1s;
  std::vector<Task<Result<HostsWithoutClock>>> calls;
  const ListHostsWithoutClockRequest request;
  for (const NodeStatus& node : status.nodes) {
    if (!node.info.is_live || (node.info.kind != NodeKind::kGateway && node.info.kind != NodeKind::kSite)) continue;
    calls.push_back(rpc_client.Call(node.info.address, request, kListTimeout));
  }
  std::set<std::string> host_names;
  for (Result<HostsWithoutClock>& hosts : co_await RunAll(std::move(calls))) {
    if (hosts.ok()) host_names.merge(hosts->host_names);
  }
  co_return host_names;
}

std::string FormatHostsWithoutClock(const std::set<std::string>& host_names) {
  if (host_names.empty()) return "";
  return fmt::format(
      "Virtual hosts without a hypervisor's clock: {}, such as {:?}. If one may be paused, load its PTP driver or "
      "mount "
      "with --no-leases.\n",
      host_names.size(), *host_names.begin());
}

// Empty if there is only the default class.
std::string FormatStorageClasses(const ClusterStatus& status) {
  if (status.storage_classes.size() <= 1) return "";
  Table table{{"CLASS", "STORES", "LAYOUT", "USED", "ROOM"}};
  for (const StorageClassStatus& entry : status.storage_classes) {
    table.push_back({std::string(GetClassDisplayName(entry.name)), "", GetLayoutName(entry), "", ""});
    if (entry.is_bucket) continue;
    table.back()[1] = std::to_string(entry.store_count);
    table.back()[3] = fmt::format("{} of {}", FormatSize(entry.used_bytes), FormatSize(entry.capacity_bytes));
    table.back()[4] = FormatSize(entry.available_bytes);
  }
  return FormatTable(table) + "\n\n";
}

// The channel names and patterns of the limited sites, by the site's name.
using SiteLimits = std::map<std::string, std::vector<std::string>>;

SiteLimits ListSiteLimits(const Topology& topology) {
  SiteLimits limits;
  for (const auto& [id, channels] : topology.site_channels) {
    if (const NodeInfo& site = topology.nodes.at(id); site.state != NodeState::kRemoved) limits[site.name] = channels;
  }
  return limits;
}

std::string FormatSiteLimits(const SiteLimits& limits) {
  std::string text;
  for (const auto& [site_name, channels] : limits) {
    text += fmt::format("{} carries only the channels {}.\n", site_name, fmt::join(channels, ", "));
  }
  return text;
}

std::string FormatStatus(const ClusterStatus& status, FeatureVersion feature_version, const SiteLimits& site_limits,
                         const std::set<std::string>& hosts_without_clock) {
  Table nodes{{"NODE", "STATE", "ADDRESS", "FAILURE DOMAIN", "VERSION", "USED"}};
  const bool has_classes = status.storage_classes.size() > 1;
  if (has_classes) nodes.front().emplace_back("CLASS");
  for (const NodeStatus& node : status.nodes) {
    const NodeReport& report = node.report;
    const std::string usage = fmt::format("{} of {}", FormatSize(report.used_bytes), FormatSize(report.capacity_bytes));
    nodes.push_back({node.info.name, std::string(GetStateName(node)), node.info.address, node.info.failure_domain,
                     node.has_reported ? report.software_version : "unknown", report.capacity_bytes > 0 ? usage : ""});
    if (has_classes) {
      nodes.back().emplace_back(node.info.kind == NodeKind::kStore ? GetClassDisplayName(node.info.storage_class) : "");
    }
  }
  Table groups{{"GROUP", "LEADER", "VOTERS", "VOLUMES"}};
  for (const GroupOverview& group : status.groups) {
    groups.push_back({GetGroupName(group.info.id),
                      group.status.leader ? GetNodeNames(status, {group.status.leader}).front() : "none",
                      fmt::to_string(fmt::join(GetNodeNames(status, group.status.voters), " ")),
                      group.info.id == kCatalogGroup ? "" : std::to_string(group.volume_count)});
  }
  return fmt::format(
      "{}\n\n{}\n\n{}The feature version is {}.\nThe stores{} use {} of {}, and have room for {} of new data.\n{}",
      FormatTable(nodes), FormatTable(groups), FormatStorageClasses(status), feature_version,
      has_classes ? " of the default class" : "", FormatSize(status.used_bytes), FormatSize(status.capacity_bytes),
      FormatSize(status.available_bytes),
      FormatSiteLimits(site_limits) + FormatHostsWithoutClock(hosts_without_clock) + FormatVerdict(status));
}

// The certificates that `cluster init` issued all expire together, which would stop the whole cluster.
void WarnOfCertificateExpiry(AdminClient& admin) {
  constexpr Duration kWarningPeriod = 60 * 24h;
  const std::string& path = admin.connection().config.tls.certificate;
  const Result<CertificateInfo> certificate = LoadCertificateInfo(path);
  if (!certificate.ok() || certificate->expiry_time > admin.runtime().GetWallTime() + kWarningPeriod) return;
  fmt::print(stderr,
             "Certificate {:?} expires at {}. Renew it, and all others of its age, with `rowan access issue`.\n", path,
             FormatTime(certificate->expiry_time));
}

bool IsSpaceLow(const ClusterStatus& status) {
  const auto lacks_space = [](const NodeStatus& node) {
    const bool has_volumes = node.info.kind == NodeKind::kMeta || node.info.kind == NodeKind::kStore;
    return has_volumes && node.report.is_disk_unwritable;
  };
  return std::ranges::any_of(status.nodes, lacks_space) ||
         std::ranges::count(status.findings, ProblemKind::kStoresFull, &Problem::kind) > 0;
}

Status RunStatus(const GlobalOptions& options, const StatusArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::OpenAnyVersion(options));
  ROWAN_ASSIGN_OR_RETURN(ClusterStatus status, admin->CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
  if (IsSpaceLow(status)) {
    if (const auto description = DescribeDeletedSnapshots(*admin)) {
      status.findings.push_back({Severity::kNotice, *description});
    }
  }
  const FeatureVersion feature_version = admin->topology().feature_version;
  Json json = ConvertToJson(status);
  json["feature_version"] = feature_version.value();
  const std::set<std::string> hosts_without_clock =
      admin->runtime().Run(ListHostsWithoutClock(*admin->connection().rpc_client, status));
  json["hosts_without_clock"] = hosts_without_clock;
  const SiteLimits site_limits = ListSiteLimits(admin->topology());
  if (!site_limits.empty()) json["site_channels"] = site_limits;
  PrintResult(options, json, FormatStatus(status, feature_version, site_limits, hosts_without_clock));
  WarnOfCertificateExpiry(*admin);
  if (!arguments.requires_health || status.problems.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "the cluster is not healthy: {}", status.problems.front());
}

}  // namespace

void AddStatusCommand(Command& root) {
  root.AddCommand("status", "Show the cluster's nodes, leaders and capacity, and what needs attention", RunStatus);
}

}  // namespace rowan
