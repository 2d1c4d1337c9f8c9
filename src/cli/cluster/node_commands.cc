#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/clone_sources.h"
#include "admin/object_checker.h"
#include "catalog/state/catalog_commands.h"
#include "catalog/state/names.h"
#include "catalog/topology/node_dependencies.h"
#include "catalog/topology/node_monitor.h"
#include "cli/access/authority.h"
#include "cli/cluster/local_nodes.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cluster/site_channels.h"
#include "node/config_fields.h"
#include "node/settings.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/load.h"
#include "rpc/schema/site_channels.h"

namespace rowan {
namespace {

struct AddArguments {
  std::string role;
  std::vector<std::string> names;
  Address address;
  std::string failure_domain;
  std::optional<uint32_t> cell;
  std::vector<std::string> settings;
  std::string topology_path;

  void Declare(Command& command) {
    command.AddParameter("[ROLE]", role, "meta, store, gateway or site");
    command.AddParameter("[NAME]", names, "One node per name (default: one node, with the next unused ROLE-N)");
    command.AddParameter("--address HOST:PORT", address, "For another machine (default: start it on this one)");
    command.AddParameter("--failure-domain NAME", failure_domain, "Default: the host, or NAME on this machine");
    command.AddParameter("--cell NUMBER", cell, "A meta server's cell (default 0); a new cell needs 3 or 5 names");
    command.AddParameter("--set KEY=VALUE", settings, "Overrides settings.toml, such as store.capacity=1G; repeatable");
    command.AddParameter("--topology FILE", topology_path, "Add the nodes of a topology file instead");
  }

  bool IsLocal() const { return address.empty() && topology_path.empty(); }
};

// Also skips the names of removed nodes, so that logs stay unambiguous.
std::string ChooseNodeName(const Topology& topology, NodeKind kind) {
  std::set<std::string> used_names;
  for (const auto& [id, node] : topology.nodes) used_names.insert(node.name);
  for (size_t index = 0;; ++index) {
    std::string name = fmt::format("{}-{}", GetNodeKindName(kind), index);
    if (!used_names.contains(name)) return name;
  }
}

Result<std::vector<PlannedNode>> PlanNodes(const AddArguments& arguments, const Topology& topology,
                                           const Settings& shared_settings, PortReservation& ports) {
  if (arguments.role.empty() == arguments.topology_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "pass either ROLE (meta, store, gateway or site) or --topology FILE");
  }
  if (arguments.role.empty()) {
    if (!arguments.address.empty() || !arguments.failure_domain.empty() || arguments.cell ||
        !arguments.settings.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--address, --failure-domain, --cell and --set do not apply to --topology; put them in {:?}",
                       arguments.topology_path);
    }
    return LoadTopologyFile(arguments.topology_path, shared_settings);
  }
  ROWAN_ASSIGN_OR_RETURN(const NodeKind kind, ParseNodeKind(arguments.role));
  if (arguments.cell && kind != NodeKind::kMeta) {
    return MakeError(ErrorCode::kInvalidArgument, "--cell applies to a meta server, not to a {}", arguments.role);
  }
  ROWAN_ASSIGN_OR_RETURN(Settings settings, ParseSettings(arguments.settings));
  settings.insert(shared_settings.begin(), shared_settings.end());
  const std::vector names = arguments.names.empty() ? std::vector{ChooseNodeName(topology, kind)} : arguments.names;
  if (arguments.IsLocal()) settings.emplace(kMachineNodeCountKey, std::to_string(topology.nodes.size() + names.size()));
  std::vector<PlannedNode> nodes;
  for (const std::string& name : names) {
    ROWAN_ASSIGN_OR_RETURN(PlannedNode node, PlanLocalNode(kind, name, arguments.cell.value_or(0), ports));
    if (!arguments.IsLocal()) {
      ROWAN_RETURN_IF_ERROR(ValidateNodeAddress(arguments.address));
      node.info.address = arguments.address;
      node.info.failure_domain = GetAddressHost(arguments.address);
    }
    if (!arguments.failure_domain.empty()) node.info.failure_domain = arguments.failure_domain;
    node.settings = settings;
    nodes.push_back(std::move(node));
  }
  return nodes;
}

Status CheckLocalCluster(const ClusterDirectory& directory, const Topology& topology) {
  const Address& catalog_address = topology.groups.at(kCatalogGroup).members.front().address;
  if (directory.IsInitialized() && catalog_address.starts_with("127.")) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "--address is required, because the configuration is not the admin.toml of a `cluster up` directory");
}

// Registers the nodes with the catalog, which assigns their ids, and writes their directories.
Status RegisterNodes(AdminClient& admin, const ClusterDirectory& directory, std::vector<PlannedNode>& nodes) {
  const ClientConfig& config = admin.connection().config;
  ROWAN_ASSIGN_OR_RETURN(const Authority authority, LoadAuthority(config));
  AddNodesRequest request{admin.CreateRequestId()};
  for (const PlannedNode& node : nodes) {
    ROWAN_RETURN_IF_ERROR(ValidateName("node", node.info.name));
    if (const std::string path = directory.GetNodePath(node.info.name); access(path.c_str(), F_OK) == 0) {
      return MakeError(ErrorCode::kAlreadyExists, "cannot add node {:?}: {:?} exists", node.info.name, path);
    }
    // A catalog of an earlier release would drop the class.
    if (!request.nodes.emplace_back(MakeNodeInfo(node)).storage_class.empty()) {
      ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, kStoreClassKey));
    }
  }
  ROWAN_ASSIGN_OR_RETURN(const std::vector<NodeInfo> added_nodes, admin.CallCatalog(request));
  ROWAN_RETURN_IF_ERROR(admin.RefreshTopology());
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].info = added_nodes.at(index);
    ROWAN_RETURN_IF_ERROR(directory.AddNode(nodes[index], config.cluster_id, admin.topology(), authority));
  }
  return directory.UpdateAdminConfig(admin.topology());
}

Status RunAdd(const GlobalOptions& options, const AddArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto directory,
                         ClusterDirectory::FromConfigPath(options.config_path, admin->connection().config.cluster_id));
  ROWAN_ASSIGN_OR_RETURN(const Settings settings, directory.LoadSettings());
  PortReservation ports;
  ROWAN_ASSIGN_OR_RETURN(std::vector<PlannedNode> nodes, PlanNodes(arguments, admin->topology(), settings, ports));
  if (arguments.IsLocal()) ROWAN_RETURN_IF_ERROR(CheckLocalCluster(directory, admin->topology()));
  ROWAN_RETURN_IF_ERROR(RegisterNodes(*admin, directory, nodes));

  std::vector<std::string> names;
  Json json = Json::array();
  for (const PlannedNode& node : nodes) {
    names.push_back(node.info.name);
    json.push_back({{"name", node.info.name},
                    {"address", node.info.address},
                    {"directory", directory.GetNodePath(node.info.name)}});
  }
  if (arguments.IsLocal()) {
    ROWAN_RETURN_IF_ERROR(StartLocalNodes(directory, names, StartCondition::kNodesReport, kDefaultStartTimeout));
  }
  PrintResult(options, json,
              arguments.IsLocal()
                  ? fmt::format("Added and started {}.", fmt::join(names, ", "))
                  : fmt::format("Added {}. Move each {} to its machine and run `rowan serve NAME/node.toml` there.",
                                fmt::join(names, ", "), directory.GetNodePath("NAME")));
  return {};
}

struct RestoreArguments {
  std::string name;
  std::string topology_path;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The node that has lost its directory");
    command.AddParameter("--topology FILE", topology_path,
                         "Has the node's settings (default: those it was added with)");
  }
};

Status RunRestore(const GlobalOptions& options, const RestoreArguments& arguments) {
  const std::string& name = arguments.name;
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const ClientConfig& config = admin->connection().config;
  ROWAN_ASSIGN_OR_RETURN(const NodeInfo info, admin->FindNode(name));
  ROWAN_ASSIGN_OR_RETURN(const Authority authority, LoadAuthority(config));
  ROWAN_ASSIGN_OR_RETURN(const auto directory,
                         ClusterDirectory::FromConfigPath(options.config_path, config.cluster_id));
  if (const std::string path = directory.GetNodeConfigPath(name); access(path.c_str(), F_OK) == 0) {
    return MakeError(ErrorCode::kAlreadyExists, "cannot restore node {:?}: {:?} exists", name, path);
  }
  const std::string path =
      arguments.topology_path.empty() ? directory.GetNodeSettingsPath(name) : arguments.topology_path;
  Result<std::vector<PlannedNode>> nodes = LoadTopologyFile(path);
  if (!nodes.ok()) {
    return MakeError(nodes.code(), "{}; --topology takes a topology file that lists node {:?}", nodes.status(), name);
  }
  const auto node = std::ranges::find(*nodes, name, [](const PlannedNode& planned) { return planned.info.name; });
  if (node == nodes->end()) {
    return MakeError(ErrorCode::kNotFound, "{:?} lists no node {:?}", path, name);
  }
  node->info = info;
  ROWAN_RETURN_IF_ERROR(directory.AddNode(*node, config.cluster_id, admin->topology(), authority));
  PrintResult(options, {{"name", name}, {"address", info.address}, {"directory", directory.GetNodePath(name)}},
              fmt::format("Wrote {}, with a new certificate. Move it to {} and start the node.",
                          directory.GetNodePath(name), GetAddressHost(info.address)));
  return {};
}

bool IsOnlyRunningNodeOfKind(const Topology& topology, const NodeInfo& node) {
  const auto is_running = [&](const NodeInfo& other) {
    return other.kind == node.kind && other.is_live && other.state == NodeState::kActive;
  };
  const auto is_successor = [&](const auto& entry) { return entry.first != node.id && is_running(entry.second); };
  return is_running(node) && std::ranges::none_of(topology.nodes, is_successor);
}

Status CheckNotLastGateway(const Topology& topology, const NodeInfo& node) {
  if (node.kind != NodeKind::kGateway || !IsOnlyRunningNodeOfKind(topology, node)) return {};
  return MakeError(ErrorCode::kBusy, "{} is the only running gateway; add or start another first", node.name);
}

// Zero if the node does not answer.
Duration GetUptime(AdminClient& admin, const NodeInfo& node) {
  const Result<LoadReport> report =
      admin.runtime().Run(admin.connection().rpc_client->Call(node.address, GetLoadRequest{}, /*timeout=*/1s));
  return report.ok() ? report->time - report->start_time : Duration::zero();
}

// Only sites serve releases. The topology may not show yet that `node` has failed.
Status CheckNotLastSite(AdminClient& admin, const NodeInfo& node) {
  if (node.kind != NodeKind::kSite || !node.is_live || node.state != NodeState::kActive) return {};
  ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest()));
  for (const ChannelOverview& channel : channels) {
    if (!channel.current) continue;  // It has been deleted.
    std::vector<NodeId> sites = ListChannelSites(admin.topology(), channel.name);
    std::erase_if(sites, [&](NodeId site) { return !admin.topology().nodes.at(site).is_live; });
    if (sites != std::vector{node.id}) continue;
    if (GetUptime(admin, node) == Duration::zero()) return {};
    return MakeError(ErrorCode::kBusy,
                     "{} is the only running site that serves channel {:?}; add or start another first", node.name,
                     channel.name);
  }
  return {};
}

// A host whose gateways have all gone asks a site for the new ones. Without a site, it must have learned of another
// gateway from `gateway` itself, which it asks every 30 s.
void WaitUntilSuccessorIsKnown(AdminClient& admin, const NodeInfo& gateway) {
  constexpr Duration kRefreshDuration = 35s;
  constexpr Duration kMaxStartSkew = 500ms;
  if (gateway.kind != NodeKind::kGateway || !gateway.is_live) return;
  std::vector<NodeInfo> successors;
  for (const auto& [id, node] : admin.topology().nodes) {
    if (id == gateway.id || !node.is_live || node.state != NodeState::kActive) continue;
    if (node.kind == NodeKind::kSite) return;
    if (node.kind == NodeKind::kGateway) successors.push_back(node);
  }
  const Duration own_uptime = GetUptime(admin, gateway);
  Duration max_uptime{};
  for (const NodeInfo& successor : successors) {
    max_uptime = std::max(max_uptime, GetUptime(admin, successor));
    // Hosts that know `gateway` also know one that has run for as long.
    if (max_uptime >= std::min(kRefreshDuration, own_uptime - kMaxStartSkew)) return;
  }
  ProgressLine progress;
  progress.Update("Waiting until the hosts know another gateway");
  admin.runtime().Run(admin.runtime().Sleep(kRefreshDuration - max_uptime));
}

struct SetArguments {
  std::string name;
  std::string channel_list;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The site");
    command.AddParameter("--channels CHANNEL,...", channel_list,
                         "The only channels that it stages and serves: names, or patterns with '*'. '*' is all.");
  }
};

Status RunSet(const GlobalOptions& options, const SetArguments& arguments) {
  std::vector<std::string> channels;
  for (const absl::string_view part : absl::StrSplit(arguments.channel_list, ',', absl::SkipWhitespace())) {
    channels.emplace_back(absl::StripAsciiWhitespace(part));
  }
  if (channels.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "nothing to set: pass --channels with names, or with '*' for all");
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(SetSiteChannelsRequest{admin->CreateRequestId(), arguments.name, channels}));
  PrintResult(options, {{"name", arguments.name}, {"channels", channels}},
              fmt::format("{} carries the channels {}.", arguments.name, fmt::join(channels, ", ")));
  return {};
}

struct DrainArguments {
  std::string name;
  bool skips_wait = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The node");
    command.AddFlag("--no-wait", skips_wait, "Return once the drain has begun");
  }
};

Status WaitUntilDrained(AdminClient& admin, const NodeInfo& node) {
  WaitUntilSuccessorIsKnown(admin, node);
  for (ProgressLine progress;; admin.runtime().Run(admin.runtime().Sleep(200ms))) {
    ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status, admin.CallCatalog(GetClusterStatusRequest{}));
    const size_t group_count = NodeDependencies(status).CountDependentGroups(node.id);
    if (group_count == 0) return {};
    progress.Update(fmt::format("Draining {}: {} groups remain", node.name, group_count));
  }
}

Status RunDrain(const GlobalOptions& options, const DrainArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const NodeInfo node, admin->FindNode(arguments.name));
  ROWAN_RETURN_IF_ERROR(CheckNotLastGateway(admin->topology(), node));
  ROWAN_RETURN_IF_ERROR(CheckNotLastSite(*admin, node));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(DrainNodeRequest{admin->CreateRequestId(), node.name}));
  if (!arguments.skips_wait) ROWAN_RETURN_IF_ERROR(WaitUntilDrained(*admin, node));
  PrintResult(options, {{"name", node.name}, {"drained", !arguments.skips_wait}},
              arguments.skips_wait ? fmt::format("Draining {}.", node.name)
                                   : fmt::format("Drained {0}. `rowan node remove {0}` removes it.", node.name));
  return {};
}

struct RemoveArguments {
  std::string name;
  bool is_confirmed = false;
  bool is_forced = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The node; a running store must be drained first");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
    command.AddFlag("--force", is_forced, "Remove a lost store or gateway although saved data may depend on it");
  }
};

// `rowan status` advises the removal of a store that fails its check, seconds before the catalog records it as down.
Status WaitUntilFailureIsRecorded(AdminClient& admin, const NodeInfo& store) {
  constexpr Duration kTimeout = 30s;
  auto& runtime = admin.runtime();
  for (const TimePoint deadline = runtime.Now() + kTimeout;
       admin.topology().nodes.at(store.id).is_live && runtime.Now() < deadline;) {
    ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status,
                           admin.CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
    if (std::ranges::any_of(status.nodes,
                            [&](const NodeStatus& node) { return node.info.id == store.id && node.info.is_live; })) {
      break;
    }
    runtime.Run(runtime.Sleep(200ms));
    ROWAN_RETURN_IF_ERROR(admin.RefreshTopology());
  }
  return {};
}

// A peer that runs need not have the data: it may be refilling a new disk. So unless all other stores are healthy,
// every object must be readable without `store`, which is down.
Status CheckObjectsAreReadable(AdminClient& admin, const ClusterStatus& status, const NodeInfo& store) {
  if (std::ranges::all_of(status.nodes, [&](const NodeStatus& node) {
        return node.info.kind != NodeKind::kStore || !node.info.is_live || node.report.problems.empty();
      })) {
    return {};
  }
  ROWAN_ASSIGN_OR_RETURN(const std::vector<VolumeInfo> volumes, ListVolumesWithObjects(admin));
  ObjectChecker checker(admin, /*verifies_checksums=*/false);
  ProgressLine progress;
  for (const VolumeInfo& volume : volumes) {
    const Result<VolumeCheckReport> report = checker.CheckVolume(volume, [&](const VolumeCheckReport& partial) {
      progress.Update(fmt::format("Checking {}: {} objects", volume.name, partial.object_count));
    });
    if (report.ok() && report->unreachable_object_count == 0) continue;
    return MakeError(
        ErrorCode::kBusy,
        "{} may have the only copies of objects of volume {:?} ({}); start it, or pass --force if its data is lost",
        store.name, volume.name,
        report.ok() ? fmt::format("{} are unreachable", report->unreachable_object_count) : report.status().ToString());
  }
  return {};
}

// A shard with neither a leader nor witnesses may need the gateway's commit points to notice an old disk (I15).
Status WaitUntilShardsHaveLeaders(AdminClient& admin, const NodeInfo& gateway) {
  PosixRuntime& runtime = admin.runtime();
  for (const TimePoint deadline = runtime.Now() + 5s;; runtime.Run(runtime.Sleep(200ms))) {
    ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status,
                           admin.CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
    const auto leaderless = std::ranges::find_if(status.groups, [&](const GroupOverview& group) {
      const auto reports_witnesses = [&](const NodeStatus& node) {
        const GroupStatus* member_status = FindGroupStatus(&node.report, group.info.id);
        return member_status != nullptr && !member_status->witnesses.empty();
      };
      return group.info.has_started && !group.status.leader && std::ranges::none_of(status.nodes, reports_witnesses);
    });
    if (leaderless == status.groups.end()) return {};
    if (runtime.Now() < deadline) continue;
    return MakeError(
        ErrorCode::kBusy,
        "shard {} has no leader, and only {} may know of its last writes; start the meta servers of cell {}, "
        "or pass --force, which loses those writes if one of them has an old disk",
        leaderless->info.id, gateway.name, leaderless->info.cell);
  }
}

// The catalog also checks the dependencies. A running meta server then leaves its groups
// before it stops, so that they tolerate a failure throughout.
Status PrepareRemoval(AdminClient& admin, const NodeInfo& node, bool is_forced) {
  WaitUntilSuccessorIsKnown(admin, node);
  if (node.kind == NodeKind::kGateway && !is_forced) return WaitUntilShardsHaveLeaders(admin, node);
  if (node.kind != NodeKind::kMeta && node.kind != NodeKind::kStore) return {};
  const bool is_meta = node.kind == NodeKind::kMeta;
  if (!is_meta) ROWAN_RETURN_IF_ERROR(WaitUntilFailureIsRecorded(admin, node));
  ROWAN_ASSIGN_OR_RETURN(const ClusterStatus status, admin.CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
  ROWAN_RETURN_IF_ERROR(admin.RefreshTopology());
  ROWAN_ASSIGN_OR_RETURN(const TopologyChange change,
                         PlanNodeStateChange(admin.topology(), node.name, NodeState::kRemoved));
  if (!change.removed_groups.empty()) return {};
  ROWAN_RETURN_IF_ERROR(NodeDependencies(status).CheckRemoval(node.id));
  const auto is_running = [&](const NodeStatus& other) { return other.info.id == node.id && other.info.is_live; };
  const bool is_down = std::ranges::none_of(status.nodes, is_running);
  if (!is_meta && is_down && !is_forced) return CheckObjectsAreReadable(admin, status, node);
  if (!is_meta || is_down) return {};
  ROWAN_RETURN_IF_ERROR(admin.CallCatalog(DrainNodeRequest{admin.CreateRequestId(), node.name}));
  return WaitUntilDrained(admin, node);
}

Status RunRemove(const GlobalOptions& options, const RemoveArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const NodeInfo node, admin->FindNode(arguments.name));
  ROWAN_RETURN_IF_ERROR(CheckNotLastGateway(admin->topology(), node));
  ROWAN_RETURN_IF_ERROR(CheckNotLastSite(*admin, node));
  ROWAN_ASSIGN_OR_RETURN(const auto directory,
                         ClusterDirectory::FromConfigPath(options.config_path, admin->connection().config.cluster_id));
  ROWAN_RETURN_IF_ERROR(ConfirmAction(fmt::format("Remove node {} permanently?", node.name), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(PrepareRemoval(*admin, node, arguments.is_forced));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(RemoveNodeRequest{admin->CreateRequestId(), node.name}));
  // A cell that has never started is removed as a whole.
  const Result<TopologyChange> change = PlanNodeStateChange(admin->topology(), node.name, NodeState::kRemoved);
  std::vector<std::string> names;
  for (const NodeInfo& removed : change.ok() ? change->nodes : std::vector{node}) {
    ROWAN_RETURN_IF_ERROR(StopLocalNodes(directory, {names.emplace_back(removed.name)}));
    ROWAN_RETURN_IF_ERROR(directory.ArchiveNode(removed));
  }
  ROWAN_RETURN_IF_ERROR(admin->RefreshTopology());
  ROWAN_RETURN_IF_ERROR(directory.UpdateAdminConfig(admin->topology()));
  PrintResult(options, {{"name", node.name}}, fmt::format("Removed {}.", fmt::join(names, ", ")));
  return {};
}

}  // namespace

void AddNodeCommands(Command& root) {
  Command& group = root.AddGroup("node", "Add, restore, limit, drain and remove nodes");
  group.AddCommand("add", "Add nodes, and write their directories beside the configuration file", RunAdd);
  group.AddCommand("restore", "Write a node's directory again, after the loss of its disk", RunRestore);
  group.AddCommand("set", "Limit a site to some channels", RunSet);
  group.AddCommand("drain", "Move all work and data off a node", RunDrain);
  group.AddCommand("remove", "Remove a node from the cluster", RunRemove);
}

}  // namespace rowan
