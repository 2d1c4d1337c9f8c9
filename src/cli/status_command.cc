#include <nlohmann/json.hpp>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "node/config_fields.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

struct StatusArguments {
  bool requires_health = false;

  void Declare(Command& command) {
    command.AddFlag("--check", requires_health, "Exit with status 1 unless the cluster is healthy");
  }
};

std::string_view GetStateName(const NodeInfo& node) {
  if (!node.is_live) return "down";
  return node.state == NodeState::kDraining ? "draining" : "up";
}

std::string GetNodeName(const Topology& topology, NodeId id) {
  const auto node = topology.nodes.find(id);
  return node != topology.nodes.end() ? node->second.name : fmt::format("#{}", id);
}

std::vector<std::string> GetNodeNames(const Topology& topology, const std::vector<NodeId>& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const NodeId id : ids) names.push_back(GetNodeName(topology, id));
  return names;
}

Json ConvertToJson(const NodeStatus& node) {
  Json json{{"name", node.info.name},
            {"role", GetNodeKindName(node.info.kind)},
            {"state", GetStateName(node.info)},
            {"address", node.info.address},
            {"failure_domain", node.info.failure_domain},
            {"capacity_bytes", node.report.capacity_bytes},
            {"used_bytes", node.report.used_bytes},
            {"problems", node.report.problems}};
  if (node.info.kind == NodeKind::kMeta) json["cell"] = node.info.cell;
  if (node.info.kind == NodeKind::kStore) json["placement_group_count"] = node.placement_group_count;
  return json;
}

Json ConvertToJson(const GroupOverview& group, const Topology& topology) {
  const GroupStatus& status = group.status;
  return {{"name", GetGroupName(group.info.id)},
          {"cell", group.info.cell},
          {"leader", status.leader ? Json(GetNodeName(topology, status.leader)) : Json()},
          {"voters", GetNodeNames(topology, status.voters)},
          {"learners", GetNodeNames(topology, status.learners)},
          {"term", status.commit_point.term.value()},
          {"commit_index", status.commit_point.commit_index.value()},
          {"volume_count", group.volume_count}};
}

Json ConvertToJson(const ClusterStatus& status, const Topology& topology) {
  Json json{{"healthy", status.is_healthy},
            {"problems", status.problems},
            {"capacity_bytes", status.capacity_bytes},
            {"used_bytes", status.used_bytes},
            {"available_bytes", status.available_bytes},
            {"placement_group_count", status.placement_group_count},
            {"changing_placement_group_count", status.changing_placement_group_count},
            {"degraded_placement_group_count", status.degraded_placement_group_count},
            {"nodes", Json::array()},
            {"groups", Json::array()}};
  for (const NodeStatus& node : status.nodes) json["nodes"].push_back(ConvertToJson(node));
  for (const GroupOverview& group : status.groups) json["groups"].push_back(ConvertToJson(group, topology));
  return json;
}

std::string FormatStatus(const ClusterStatus& status, const Topology& topology) {
  Table nodes{{"NODE", "STATE", "ADDRESS", "FAILURE DOMAIN", "USED"}};
  for (const NodeStatus& node : status.nodes) {
    const NodeReport& report = node.report;
    const std::string usage = fmt::format("{} of {}", FormatSize(report.used_bytes), FormatSize(report.capacity_bytes));
    nodes.push_back({node.info.name, std::string(GetStateName(node.info)), node.info.address, node.info.failure_domain,
                     report.capacity_bytes > 0 ? usage : ""});
  }
  Table groups{{"GROUP", "LEADER", "VOTERS", "VOLUMES"}};
  for (const GroupOverview& group : status.groups) {
    groups.push_back({GetGroupName(group.info.id),
                      group.status.leader ? GetNodeName(topology, group.status.leader) : "none",
                      fmt::to_string(fmt::join(GetNodeNames(topology, group.status.voters), " ")),
                      group.info.id == kCatalogGroup ? "" : std::to_string(group.volume_count)});
  }
  // The verdict comes last, where it stays visible below a long table.
  const std::string verdict =
      status.is_healthy ? "The cluster is healthy."
                        : fmt::format("The cluster needs attention:\n- {}", fmt::join(status.problems, "\n- "));
  return fmt::format("{}\n\n{}\n\nThe stores use {} of {}, and have room for {} of new data.\n{}", FormatTable(nodes),
                     FormatTable(groups), FormatSize(status.used_bytes), FormatSize(status.capacity_bytes),
                     FormatSize(status.available_bytes), verdict);
}

Status RunStatus(const GlobalOptions& options, const StatusArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status, session->CallCatalog(GetClusterStatusRequest{}));
  PrintResult(options, ConvertToJson(status, session->topology()), FormatStatus(status, session->topology()));
  if (!arguments.requires_health || status.problems.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "the cluster is not healthy: {}", status.problems.front());
}

}  // namespace

void AddStatusCommand(Command& root) {
  root.AddCommand("status", "Show the cluster's nodes, leaders and capacity, and what needs attention", RunStatus);
}

}  // namespace rowan
