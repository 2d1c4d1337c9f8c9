#include "catalog/topology/class_projection.h"

#include "payload/storage_classes.h"

namespace rowan {

Topology ProjectStorageClass(const Topology& topology, std::string_view storage_class) {
  Topology projection{.version = topology.version, .feature_version = topology.feature_version};
  for (const auto& [id, node] : topology.nodes) {
    if (IsStoreOfClass(node, storage_class)) (projection.nodes[id] = node).storage_class.clear();
  }
  projection.placement_groups.reserve(topology.placement_groups.size());
  for (const PlacementGroup& group : topology.placement_groups) {
    projection.placement_groups
        .emplace_back(group.storage_class == storage_class ? group : PlacementGroup{.is_closed = true})
        .storage_class.clear();
  }
  return projection;
}

size_t CountActiveFailureDomains(const Topology& topology, std::string_view storage_class) {
  std::set<std::string_view> domains;
  for (const auto& [id, node] : topology.nodes) {
    if (IsStoreOfClass(node, storage_class) && node.state == NodeState::kActive) domains.insert(node.failure_domain);
  }
  return domains.size();
}

}  // namespace rowan
