#include "monitor/status_json.h"

#include <nlohmann/json.hpp>

#include "catalog/state/names.h"
#include "node/config_fields.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr char kOtherName[] = "(other)";
constexpr char kUnknownName[] = "(unknown)";

Json ConvertToJson(const NodeStatus& node) {
  Json json{{"name", node.info.name},
            {"role", GetNodeKindName(node.info.kind)},
            {"state", GetStateName(node)},
            {"address", node.info.address},
            {"failure_domain", node.info.failure_domain},
            {"capacity_bytes", node.report.capacity_bytes},
            {"used_bytes", node.report.used_bytes},
            {"problems", node.report.problems}};
  if (node.has_reported) {
    json["version"] = node.report.software_version;
    json["max_feature_version"] = node.report.max_feature_version.value();
  }
  if (node.maintenance_duration > Duration::zero()) json["maintenance_seconds"] = node.maintenance_duration / 1s;
  if (node.info.kind == NodeKind::kMeta) json["cell"] = node.info.cell;
  if (node.info.kind == NodeKind::kStore) {
    json["placement_group_count"] = node.placement_group_count;
    json["class"] = GetClassDisplayName(node.info.storage_class);
  }
  if (!node.report.http_address.empty()) json["http_address"] = node.report.http_address;
  return json;
}

Json ConvertToJson(const GroupOverview& group, const ClusterStatus& cluster) {
  const GroupStatus& status = group.status;
  return {{"name", GetGroupName(group.info.id)},
          {"cell", group.info.cell},
          {"leader", status.leader ? Json(GetNodeNames(cluster, {status.leader}).front()) : Json()},
          {"voters", GetNodeNames(cluster, status.voters)},
          {"learners", GetNodeNames(cluster, status.learners)},
          {"witnesses", GetNodeNames(cluster, status.witnesses)},
          {"term", status.commit_point.term.value()},
          {"commit_index", status.commit_point.commit_index.value()},
          {"volume_count", group.volume_count}};
}

Json ConvertToJson(const LoadRates& rates) {
  const auto round_rate = [](double rate) { return std::round(rate * 10) / 10; };
  return {{"reads_per_second", round_rate(rates.reads)},
          {"read_bytes_per_second", std::llround(rates.read_bytes)},
          {"writes_per_second", round_rate(rates.writes)},
          {"written_bytes_per_second", std::llround(rates.written_bytes)},
          {"metadata_requests_per_second", round_rate(rates.metadata_requests)},
          {"errors_per_second", round_rate(rates.errors)}};
}

template <typename Load>
struct LoadRow {
  double rate = 0;
  std::string name;
  const Load* load = nullptr;
};

template <typename Load>
Json ListBusiest(std::vector<LoadRow<Load>> rows, size_t row_limit) {
  std::ranges::sort(rows, {},
                    [](const LoadRow<Load>& row) { return std::pair<double, std::string_view>(-row.rate, row.name); });
  rows.resize(std::min(rows.size(), row_limit));
  Json json = Json::array();
  for (const LoadRow<Load>& row : rows) {
    json.push_back({{"name", row.name}});
    json.back().update(ConvertToJson(*row.load));
  }
  return json;
}

}  // namespace

std::string_view GetStateName(const NodeStatus& node) {
  if (!node.info.is_live) return "down";
  if (node.is_fenced) return "fenced";
  if (node.maintenance_duration > Duration::zero()) return "maintenance";
  return node.info.state == NodeState::kDraining ? "draining" : "up";
}

std::string GetStateName(const ChannelOverview& channel, const ReleaseOverview& overview) {
  if (overview.release.number == channel.current) return "current";
  if (overview.state == ReleaseState::kStaging) return "staging";
  if (overview.state == ReleaseState::kRetiring) return "retiring";
  return overview.is_candidate ? "candidate" : "active";
}

std::string GetLayoutName(const StorageClassStatus& storage_class) {
  if (storage_class.is_bucket) return "bucket";
  const uint32_t count = storage_class.data_fragment_count;
  return count == 0 ? "none" : count == 1 ? "copies" : fmt::format("{}+{}", count, kParityFragmentCount);
}

std::vector<std::string> GetNodeNames(const ClusterStatus& status, const std::vector<NodeId>& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const NodeId id : ids) {
    const auto found = std::ranges::find(status.nodes, id, [](const NodeStatus& node) { return node.info.id; });
    names.push_back(found != status.nodes.end() ? found->info.name : fmt::format("#{}", id));
  }
  return names;
}

Json ConvertToJson(const ClusterStatus& status) {
  Json json{{"healthy", status.is_healthy},
            {"problems", status.problems},
            {"findings", Json::array()},
            {"capacity_bytes", status.capacity_bytes},
            {"used_bytes", status.used_bytes},
            {"available_bytes", status.available_bytes},
            {"placement_group_count", status.placement_group_count},
            {"changing_placement_group_count", status.changing_placement_group_count},
            {"degraded_placement_group_count", status.degraded_placement_group_count},
            {"nodes", Json::array()},
            {"groups", Json::array()},
            {"storage_classes", Json::array()}};
  for (const StorageClassStatus& entry : status.storage_classes) {
    json["storage_classes"].push_back({{"name", GetClassDisplayName(entry.name)},
                                       {"layout", GetLayoutName(entry)},
                                       {"store_count", entry.store_count},
                                       {"capacity_bytes", entry.capacity_bytes},
                                       {"used_bytes", entry.used_bytes},
                                       {"available_bytes", entry.available_bytes}});
  }
  for (const Problem& problem : status.findings) {
    json["findings"].push_back({{"severity", GetSeverityName(problem.severity)},
                                {"kind", GetProblemKindName(problem.kind)},
                                {"description", problem.description}});
  }
  for (const NodeStatus& node : status.nodes) json["nodes"].push_back(ConvertToJson(node));
  for (const GroupOverview& group : status.groups) json["groups"].push_back(ConvertToJson(group, status));
  return json;
}

Json ConvertToJson(const std::vector<SiteReleaseStatus>& sites) {
  Json json = Json::array();
  for (const SiteReleaseStatus& site : sites) {
    json.push_back({{"name", site.site_name},
                    {"live", site.is_live},
                    {"staged", site.is_staged},
                    {"copying", site.progress.release.number.value() != 0},
                    {"lacks_payload", site.lacks_payload},
                    {"staged_bytes", site.progress.staged_bytes},
                    {"total_bytes", site.progress.total_bytes},
                    {"problem", site.progress.problem}});
  }
  return json;
}

Json ConvertToJson(const ServerRates& load) {
  Json json = ConvertToJson(load.rates);
  for (const LoadKind kind : {LoadKind::kRead, LoadKind::kWrite}) {
    for (const int percent : {50, 99}) {
      const std::optional<Duration> latency = load.GetPercentile(kind, percent);
      json[fmt::format("{}_p{}_ms", kLoadKindNames[static_cast<size_t>(kind)], percent)] =
          latency ? Json(static_cast<double>(*latency / 1us) / 1000) : Json();
    }
  }
  return json;
}

Json ConvertToJson(const std::map<std::string, LoadRates>& rates_by_name, size_t row_limit, LoadOrder order) {
  const auto get_rate = order == LoadOrder::kBytes ? &LoadRates::GetByteRate : &LoadRates::GetRequestRate;
  std::vector<LoadRow<LoadRates>> rows;
  for (const auto& [name, rates] : rates_by_name) rows.push_back({(rates.*get_rate)(), name, &rates});
  return ListBusiest(std::move(rows), row_limit);
}

Json ConvertLoadToJson(const ClusterSample& sample, size_t row_limit, LoadOrder order) {
  const auto get_rate = order == LoadOrder::kBytes ? &LoadRates::GetByteRate : &LoadRates::GetRequestRate;
  const auto list_active = [&](const auto& rates_by_key, const auto& get_name) {
    std::vector<LoadRow<LoadRates>> rows;
    for (const auto& [key, rates] : rates_by_key) {
      if (rates.GetRequestRate() > 0) rows.push_back({(rates.*get_rate)(), get_name(key), &rates});
    }
    return ListBusiest(std::move(rows), row_limit);
  };
  const auto get_volume_name = [&](VolumeId id) {
    const auto found = sample.volume_names.find(id);
    return found != sample.volume_names.end() ? found->second : kOtherName;
  };
  const auto get_client_name = [](const std::string& name) { return name.empty() ? kOtherName : name; };
  const auto get_host_name = [](const std::string& name) { return name.empty() ? kUnknownName : name; };
  const auto get_user_name = [](uint32_t id) { return id == kUnknownUserId ? kUnknownName : std::to_string(id); };
  std::vector<LoadRow<ServerRates>> servers;
  for (const auto& [name, load] : sample.load.servers) servers.push_back({(load.rates.*get_rate)(), name, &load});
  return {{"total", ConvertToJson(sample.load.total)},
          {"volumes", list_active(sample.load.volumes, get_volume_name)},
          {"servers", ListBusiest(std::move(servers), sample.load.servers.size())},
          {"clients", list_active(sample.load.clients, get_client_name)},
          {"hosts", list_active(sample.load.hosts, get_host_name)},
          {"users", list_active(sample.load.users, get_user_name)}};
}

}  // namespace rowan
