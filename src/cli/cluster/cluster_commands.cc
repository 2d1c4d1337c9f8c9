#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "cli/cluster/local_nodes.h"
#include "cli/cluster/upgrade_command.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "node/config_fields.h"
#include "node/settings.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxLocalNodeCount = 2000;

struct UpArguments {
  std::string directory;
  uint16_t meta_count = 3;
  uint16_t cell_count = 1;
  uint16_t store_count = 7;
  uint16_t gateway_count = 3;
  uint16_t site_count = 3;
  std::vector<std::string> settings;
  Duration timeout = kDefaultStartTimeout;

  bool operator==(const UpArguments&) const = default;

  void Declare(Command& command) {
    command.AddParameter("DIRECTORY", directory,
                         "Holds configuration and data. If it has a cluster, only --timeout applies");
    command.AddParameter("--meta COUNT", meta_count, "Meta servers per cell: 3 (default) or 5");
    command.AddParameter("--cells COUNT", cell_count, "Cells of meta servers (default 1)");
    command.AddParameter("--stores COUNT", store_count, "Stores (default 7)");
    command.AddParameter("--gateways COUNT", gateway_count, "Gateways (default 3)");
    command.AddParameter("--sites COUNT", site_count, "Sites (default 3)");
    command.AddParameter("--set KEY=VALUE", settings,
                         "A setting for every node, such as store.capacity=1G; repeatable");
    command.AddParameter("--timeout SECONDS", timeout, "How long to wait for a healthy cluster (default 60)");
  }
};

Result<std::vector<PlannedNode>> PlanLocalCluster(const UpArguments& arguments, Settings settings,
                                                  PortReservation& ports) {
  const std::map<NodeKind, uint64_t> counts{{NodeKind::kMeta, uint64_t{arguments.meta_count} * arguments.cell_count},
                                            {NodeKind::kStore, arguments.store_count},
                                            {NodeKind::kGateway, arguments.gateway_count},
                                            {NodeKind::kSite, arguments.site_count}};
  uint64_t node_count = 0;
  for (const auto& [kind, count] : counts) node_count += count;
  if (node_count > kMaxLocalNodeCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} nodes exceed the limit of {} on one machine", node_count,
                     kMaxLocalNodeCount);
  }
  settings.emplace(kMachineNodeCountKey, std::to_string(node_count));
  std::vector<PlannedNode> nodes;
  for (const auto& [kind, count] : counts) {
    for (uint32_t index = 0; index < count; ++index) {
      const uint32_t cell = kind == NodeKind::kMeta ? index / arguments.meta_count : 0;
      ROWAN_ASSIGN_OR_RETURN(PlannedNode node,
                             PlanLocalNode(kind, fmt::format("{}-{}", GetNodeKindName(kind), index), cell, ports));
      node.settings = settings;
      nodes.push_back(std::move(node));
    }
  }
  return nodes;
}

// Serializes the `cluster up` commands of one directory.
Result<FileDescriptor> LockDirectory(const std::string& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid() && flock(directory.get(), LOCK_EX) == 0) return directory;
  return MakeSystemError(errno, fmt::format("cannot lock {:?}", path));
}

Status RunUp(const GlobalOptions& options, const UpArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  // A runtime raises the descriptor limit, which the port reservations of a large cluster would exceed.
  ROWAN_RETURN_IF_ERROR(PosixRuntime::Create({}));
  PortReservation ports;
  const bool is_new = !directory.IsInitialized();
  if (is_new) {
    ROWAN_ASSIGN_OR_RETURN(const Settings settings, ParseSettings(arguments.settings));
    ROWAN_ASSIGN_OR_RETURN(std::vector<PlannedNode> nodes, PlanLocalCluster(arguments, settings, ports));
    ROWAN_RETURN_IF_ERROR(directory.Initialize(std::move(nodes), settings));
  }
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory.path()));
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListNodes());
  const Result<size_t> started_count =
      StartLocalNodes(directory, names, StartCondition::kClusterIsHealthy, arguments.timeout);
  if (!started_count.ok()) {
    if (is_new) std::ignore = StopLocalNodes(directory, names);
    return started_count.status();
  }
  const bool ignores_options =
      !is_new && arguments != UpArguments{.directory = arguments.directory, .timeout = arguments.timeout};
  PrintResult(
      options, {{"config", directory.GetAdminConfigPath()}, {"nodes", names}, {"started_count", *started_count}},
      fmt::format("{}The cluster is healthy: started {} of its {} nodes. To use it:\n  export ROWAN_CONFIG={:?}",
                  ignores_options ? "The cluster exists, so the counts and --set were not applied.\n" : "",
                  *started_count, names.size(), directory.GetAdminConfigPath()));
  return {};
}

struct DownArguments {
  std::string directory;

  void Declare(Command& command) { command.AddParameter("DIRECTORY", directory, "The directory of `cluster up`"); }
};

Status RunDown(const GlobalOptions& options, const DownArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListNodes());
  ROWAN_ASSIGN_OR_RETURN(const size_t stopped_count, StopLocalNodes(directory, names));
  PrintResult(options, {{"stopped_count", stopped_count}},
              fmt::format("Stopped {} nodes. Their data remains in {}.", stopped_count, directory.path()));
  return {};
}

struct InitArguments {
  std::string topology_path;
  std::string output_directory;

  void Declare(Command& command) {
    command.AddParameter("TOPOLOGY", topology_path, "A TOML file that lists the nodes");
    command.AddParameter("OUTPUT_DIRECTORY", output_directory, "Receives admin.toml and one directory per node");
  }
};

Status RunInit(const GlobalOptions& options, const InitArguments& arguments) {
  const ClusterDirectory directory(arguments.output_directory);
  ROWAN_ASSIGN_OR_RETURN(std::vector<PlannedNode> nodes, LoadTopologyFile(arguments.topology_path));
  ROWAN_ASSIGN_OR_RETURN(const Settings settings, LoadSharedSettings(arguments.topology_path));
  ROWAN_RETURN_IF_ERROR(directory.Initialize(std::move(nodes), settings));
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListNodes());
  PrintResult(options, {{"config", directory.GetAdminConfigPath()}, {"nodes", names}},
              fmt::format("Wrote {} and {} node directories.\nMove each {} to its machine and run `rowan serve "
                          "NAME/node.toml` there.",
                          directory.GetAdminConfigPath(), names.size(), directory.GetNodePath("NAME")));
  return {};
}

}  // namespace

void AddClusterCommands(Command& root) {
  Command& group = root.AddGroup("cluster", "Create, start and stop a cluster");
  group.AddCommand("up", "Start a cluster on this machine, or those of its nodes that are not running", RunUp);
  group.AddCommand("down", "Stop a cluster on this machine and keep its data", RunDown);
  group.AddCommand("init", "Write configurations and certificates for a cluster of many machines", RunInit);
  AddUpgradeCommand(group);
}

}  // namespace rowan
