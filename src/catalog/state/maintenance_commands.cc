// Commands that record which nodes are stopped on purpose.
#include "catalog/state/catalog_commands.h"
#include "cluster/topology_change.h"
#include "rpc/schema/maintenance.h"

namespace rowan {

Result<std::set<NodeId>> FindNodesByNames(const Topology& topology, const std::vector<std::string>& names) {
  if (names.empty()) return MakeError(ErrorCode::kInvalidArgument, "the list of nodes is empty");
  std::set<NodeId> nodes;
  for (const std::string& name : names) {
    const NodeInfo* node = FindNodeByName(topology, name);
    if (node == nullptr) return MakeError(ErrorCode::kNotFound, "there is no node named {:?}", name);
    nodes.insert(node->id);
  }
  return nodes;
}

Status ApplyCommand(ApplyContext& context, const SetMaintenanceCommand& command) {
  if (command.duration < Duration::zero() || command.duration > kMaxMaintenanceDuration) {
    return MakeError(ErrorCode::kInvalidArgument, "a maintenance lasts at most {} hours, not {}",
                     kMaxMaintenanceDuration / 1h, command.duration / 1h);
  }
  ROWAN_ASSIGN_OR_RETURN(const std::set<NodeId> nodes, FindNodesByNames(context.state.topology, command.names));
  std::map<NodeId, WallTime>& end_times = context.state.maintenance_end_times;
  for (const NodeId node : nodes) {
    end_times[node] = context.entry.time + command.duration;
    // The administrator's word replaces the store's own.
    if (command.duration == Duration::zero()) context.state.store_stop_times.erase(node);
  }
  std::erase_if(end_times, [&](const auto& entry) { return entry.second <= context.entry.time; });
  return {};
}

Status ApplyCommand(ApplyContext& context, const RecordStoreStopCommand& command) {
  if (command.is_stopped) {
    context.state.store_stop_times[command.store] = context.entry.time;
  } else {
    context.state.store_stop_times.erase(command.store);
  }
  return {};
}

}  // namespace rowan
