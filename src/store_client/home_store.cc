#include "store_client/home_store.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinStoreCount = 9;
constexpr Duration kRotationInterval = 60s;

std::vector<NodeId> ListActiveNodes(const Topology& topology, NodeKind kind) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind == kind && node.state == NodeState::kActive && node.storage_class.empty()) ids.push_back(id);
  }
  return ids;
}

}  // namespace

std::optional<NodeId> ChooseHomeStore(const Topology& topology, NodeId gateway, double fraction, WallTime time) {
  const std::vector<NodeId> gateways = ListActiveNodes(topology, NodeKind::kGateway);
  const std::vector<NodeId> stores = ListActiveNodes(topology, NodeKind::kStore);
  const size_t gateway_index = std::ranges::find(gateways, gateway) - gateways.begin();
  if (gateway_index == gateways.size() || stores.size() < kMinStoreCount) return std::nullopt;
  const auto position = static_cast<size_t>((gateway_index + fraction) * stores.size() / gateways.size());
  return stores[(position + time / kRotationInterval) % stores.size()];
}

}  // namespace rowan
