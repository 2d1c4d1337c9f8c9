#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/maintenance.h"

namespace rowan {
namespace {

constexpr Duration kHandOverTimeout = 30s;
constexpr Duration kPollInterval = 100ms;

struct NodeSelection {
  std::vector<std::string> names;
  std::string failure_domain;

  void Declare(Command& command) {
    command.AddParameter("[NODE]", names, "The nodes");
    command.AddParameter("--failure-domain NAME", failure_domain, "All nodes of this failure domain");
  }

  Status CheckSyntax() const {
    if (names.empty() != failure_domain.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "give either the names of nodes or --failure-domain");
  }

  Result<std::vector<std::string>> ListNames(const Topology& topology) const {
    std::vector<std::string> selected = names;
    for (const auto& [id, node] : topology.nodes) {
      if (names.empty() && node.failure_domain == failure_domain && node.state != NodeState::kRemoved) {
        selected.push_back(node.name);
      }
    }
    if (selected.empty()) return MakeError(ErrorCode::kNotFound, "no node has the failure domain {:?}", failure_domain);
    return selected;
  }
};

struct BeginArguments {
  NodeSelection selection;
  Duration duration = 4h;

  void Declare(Command& command) {
    selection.Declare(command);
    command.AddParameter("--for DURATION", duration, "When the maintenance ends by itself (default: 4h)");
  }
};

// Returns the names of the nodes.
Result<std::vector<std::string>> SetMaintenance(AdminClient& admin, const NodeSelection& selection, Duration duration) {
  ROWAN_ASSIGN_OR_RETURN(std::vector<std::string> names, selection.ListNames(admin.topology()));
  ROWAN_RETURN_IF_ERROR(admin.CallCatalog(SetMaintenanceRequest{admin.CreateRequestId(), names, duration}));
  return names;
}

// Empty once none of the nodes `names` has anything to hand over.
std::string DescribeRemainingWork(const ClusterStatus& status, const std::vector<std::string>& names) {
  for (const NodeStatus& node : status.nodes) {
    if (std::ranges::count(names, node.info.name) == 0 || !node.info.is_live) continue;
    if (node.maintenance_duration > Duration::zero() && !node.has_handed_over) {
      return fmt::format("{} still {}", node.info.name, node.info.kind == NodeKind::kMeta ? "leads" : "serves hosts");
    }
  }
  const auto leaderless = std::ranges::find_if(
      status.groups, [](const GroupOverview& group) { return group.info.has_started && !group.status.leader; });
  return leaderless == status.groups.end() ? "" : fmt::format("group {} has no leader", leaderless->info.id);
}

Status WaitForHandOver(AdminClient& admin, const std::vector<std::string>& names) {
  PosixRuntime& runtime = admin.runtime();
  for (const TimePoint deadline = runtime.Now() + kHandOverTimeout;; runtime.Run(runtime.Sleep(kPollInterval))) {
    ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status, admin.CallCatalog(GetClusterStatusRequest{}));
    const std::string work = DescribeRemainingWork(status, names);
    if (work.empty()) return {};
    if (runtime.Now() < deadline) continue;
    return MakeError(ErrorCode::kBusy,
                     "the maintenance has begun, but {} after {} s; see `rowan status`, and repeat this command or run "
                     "`rowan maintenance end`",
                     work, kHandOverTimeout / 1s);
  }
}

Status RunBegin(const GlobalOptions& options, const BeginArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(arguments.selection.CheckSyntax());
  if (arguments.duration <= Duration::zero() || arguments.duration > kMaxMaintenanceDuration) {
    return MakeError(ErrorCode::kInvalidArgument, "--for must be above 0 and at most {}h, not {:g}h",
                     kMaxMaintenanceDuration / 1h, ConvertToSeconds(arguments.duration) / 3600);
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const std::string end_time = FormatTime(admin->runtime().GetWallTime() + arguments.duration);
  ROWAN_ASSIGN_OR_RETURN(const auto names, SetMaintenance(*admin, arguments.selection, arguments.duration));
  ROWAN_RETURN_IF_ERROR(WaitForHandOver(*admin, names));
  PrintResult(options, {{"nodes", names}, {"end_time", end_time}},
              fmt::format("In maintenance until {}, and ready to stop: {}.", end_time, fmt::join(names, ", ")));
  return {};
}

Status RunEnd(const GlobalOptions& options, const NodeSelection& selection) {
  ROWAN_RETURN_IF_ERROR(selection.CheckSyntax());
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto names, SetMaintenance(*admin, selection, Duration::zero()));
  PrintResult(options, {{"nodes", names}}, fmt::format("No longer in maintenance: {}.", fmt::join(names, ", ")));
  return {};
}

}  // namespace

void AddMaintenanceCommands(Command& root) {
  Command& group = root.AddGroup("maintenance", "Stop nodes on purpose, without stalls or repairs");
  group.AddCommand("begin", "Move leaders and hosts off nodes, and keep their data in place", RunBegin);
  group.AddCommand("end", "Return nodes to service", RunEnd);
}

}  // namespace rowan
