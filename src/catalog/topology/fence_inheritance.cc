#include "catalog/topology/fence_inheritance.h"

#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

// Short, because changes of the topology wait meanwhile. The caller tries again.
constexpr Duration kFenceTimeout = 500ms;

// Every started shard has every fence, so one leader's report is enough. nullopt if none has reported.
std::optional<std::set<NodeId>> FindFencedNodes(const Topology& topology, const NodeMonitor& monitor) {
  const auto find_report = [&](NodeId node) { return monitor.FindRecentReport(node); };
  bool has_started_shard = false;
  bool has_report = false;
  for (const auto& [id, group] : topology.groups) {
    if (id == kCatalogGroup || !group.has_started) continue;
    has_started_shard = true;
    has_report |= FindLeaderStatus(group, find_report) != nullptr;
  }
  if (has_started_shard && !has_report) return std::nullopt;
  return CollectFencedNodes(topology, find_report);
}

Task<Status> FenceNodes(CatalogReplica& replica, GroupId shard, const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    const SetFenceRequest request{shard, node, /*is_fenced=*/true, MakeRequestId(replica.runtime())};
    ROWAN_CO_RETURN_IF_ERROR(co_await replica.context().cluster.GetGroupClient(shard).Call(request, kFenceTimeout));
  }
  co_return Status();
}

}  // namespace

std::set<NodeId> CollectFencedNodes(const Topology& topology,
                                    const std::function<const NodeReport*(NodeId)>& find_report) {
  std::set<NodeId> fenced_nodes;
  for (const auto& [id, node] : topology.nodes) {
    if (const NodeReport* report = find_report(id)) {
      fenced_nodes.insert(report->fenced_nodes.begin(), report->fenced_nodes.end());
    }
  }
  return fenced_nodes;
}

Task<std::vector<GroupInfo>> CopyFences(CatalogReplica& replica, const NodeMonitor& monitor,
                                        std::vector<GroupInfo> new_shards) {
  std::vector<GroupInfo> fenced_shards;
  for (GroupInfo& shard : new_shards) {
    const auto nodes = FindFencedNodes(replica.state().topology, monitor);
    if (nodes && (co_await FenceNodes(replica, shard.id, *nodes)).ok()) fenced_shards.push_back(std::move(shard));
  }
  co_return fenced_shards;
}

}  // namespace rowan
