#include "catalog/service/upgrade.h"

#include "base/log.h"
#include "rpc/schema/node_check.h"
#include "rpc/schema/upgrade.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kMaxNamedNodes = 10;

// Asks the node, because it may have been downgraded since its last heartbeat.
Task<Status> CheckNodeSupports(RpcClient& rpc_client, NodeInfo node, FeatureVersion version) {
  const Result<NodeCheck> check =
      co_await rpc_client.Call(node.address, CheckNodeRequest{}, kNodeCheckDuration + 1s, kNodeCheckDuration);
  co_return check.ok() && check->report.max_feature_version >= version ? Status() : Status{ErrorCode::kBusy, node.name};
}

// Such a node holds no data. An old one is refused if it ever starts.
bool IsDownInUnstartedCell(const Topology& topology, const NodeInfo& node) {
  return node.kind == NodeKind::kMeta && !node.is_live && std::ranges::none_of(topology.groups, [&](const auto& entry) {
           return entry.second.cell == node.cell && entry.second.has_started;
         });
}

Task<Status> CheckAllNodesSupport(CatalogReplica& replica, FeatureVersion version) {
  std::vector<Task<Status>> checks;
  for (const auto& [id, node] : replica.state().topology.nodes) {
    if (node.state != NodeState::kRemoved && !IsDownInUnstartedCell(replica.state().topology, node)) {
      checks.push_back(CheckNodeSupports(replica.context().rpc_client, node, version));
    }
  }
  std::vector<std::string> names;
  for (const Status& status : co_await RunAll(std::move(checks))) {
    if (!status.ok()) names.push_back(status.message);
  }
  if (names.empty()) co_return {};
  const size_t count = names.size();
  names.resize(std::min(count, kMaxNamedNodes));
  co_return MakeError(
      ErrorCode::kBusy,
      "these nodes do not answer, or are too old for feature version {}: {}{}; start, upgrade or remove them", version,
      fmt::join(names, ", "), count > names.size() ? fmt::format(" and {} more", count - names.size()) : "");
}

Task<Result<Empty>> UpgradeCluster(CatalogReplica& replica, NodeMonitor& monitor, const PeerIdentity& peer,
                                   FeatureVersion version) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica.ConfirmLeadership());
  if (!replica.state().topology.HasFeatureVersion(version)) {
    const size_t node_count = replica.state().topology.nodes.size();
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckAllNodesSupport(replica, version));
    const Status conflict = MakeError(ErrorCode::kUnavailable, "the topology changed during the upgrade");
    if (replica.state().topology.nodes.size() != node_count) co_return conflict;
    const ChangeTopologyCommand command{replica.state().topology.version, {.feature_version = version}};
    const Result<Outcome> outcome = co_await replica.Propose(command, peer.name);
    LogInfo("audit: {:?} requested: upgrade to feature version {}; result: {}", peer.name, version, outcome.status());
    if (!outcome.ok()) co_return outcome.code() == ErrorCode::kConflict ? conflict : outcome.status();
  }
  co_await monitor.WaitForTopologyPropagation();
  co_return Empty();
}

}  // namespace

Task<Status> RaiseToMinFeatureVersion(CatalogReplica& replica) {
  while (!replica.state().topology.HasFeatureVersion(kMinFeatureVersion)) {
    LogInfo("raising the feature version from {} to {}", replica.state().topology.feature_version, kMinFeatureVersion);
    const Status status = co_await replica.ProposeUntilApplied(
        ChangeTopologyCommand{replica.state().topology.version, {.feature_version = kMinFeatureVersion}});
    if (status.code != ErrorCode::kConflict) co_return status;
  }
  co_return {};
}

void RegisterUpgradeHandler(CatalogReplica& replica, NodeMonitor& monitor) {
  replica.context().rpc_server.Register<UpgradeClusterRequest>(
      [&](const PeerIdentity& peer, UpgradeClusterRequest request) {
        return UpgradeCluster(replica, monitor, peer, request.feature_version);
      });
}

}  // namespace rowan
