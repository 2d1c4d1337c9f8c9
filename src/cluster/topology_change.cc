#include "cluster/topology_change.h"

#include <algorithm>

namespace rowan {

Status ApplyTopologyChange(const TopologyChange& change, Topology& topology) {
  uint64_t group_count = topology.placement_groups.size();
  for (const auto& [id, group] : change.placement_groups) {
    if (!id || id.value() > group_count + 1) {
      return MakeError(ErrorCode::kCorrupt, "topology change names placement group {} of {}", id, group_count);
    }
    group_count = std::max(group_count, id.value());
  }
  topology.version = change.version;
  topology.feature_version = std::max(topology.feature_version, change.feature_version);
  topology.placement_groups.resize(group_count);
  for (const auto& [id, group] : change.placement_groups) topology.placement_groups[id.value() - 1] = group;
  for (const NodeInfo& node : change.nodes) topology.nodes[node.id] = node;
  for (const GroupInfo& group : change.groups) topology.groups[group.id] = group;
  for (const GroupId group : change.removed_groups) topology.groups.erase(group);
  if (change.grants) topology.grants = *change.grants;
  for (const auto& [client_name, limit] : change.rate_limits) {
    topology.rate_limits.erase(client_name);
    if (limit != RateLimit()) topology.rate_limits.emplace(client_name, limit);
  }
  for (const auto& [site, channels] : change.site_channels) {
    topology.site_channels.erase(site);
    if (!channels.empty()) topology.site_channels.emplace(site, channels);
  }
  std::ranges::copy(change.added_revoked_serials, std::back_inserter(topology.revoked_certificate_serials));
  topology.deleted_volumes.insert(change.added_deleted_volumes.begin(), change.added_deleted_volumes.end());
  for (const VolumeId volume : change.removed_deleted_volumes) topology.deleted_volumes.erase(volume);
  return {};
}

std::shared_ptr<const PeerDirectory> CreatePeerDirectory(const Topology& topology) {
  auto peers = std::make_shared<PeerDirectory>();
  for (const auto& [id, node] : topology.nodes) {
    peers->names_by_node.emplace_hint(peers->names_by_node.end(), id, node.name);
    peers->node_names.insert(node.name);
    if (node.state == NodeState::kRemoved) continue;
    peers->names_by_address.emplace(node.address, node.name);
    if (node.kind != NodeKind::kMeta) peers->non_meta_names.insert(node.name);
  }
  peers->revoked_serials = {topology.revoked_certificate_serials.begin(), topology.revoked_certificate_serials.end()};
  peers->feature_version = topology.feature_version;
  return peers;
}

std::vector<Address> GetMemberAddresses(const Topology& topology, GroupId group) {
  std::vector<Address> addresses;
  if (const auto found = topology.groups.find(group); found != topology.groups.end()) {
    for (const GroupMember& member : found->second.members) addresses.push_back(member.address);
  }
  return addresses;
}

const NodeInfo* FindNodeByName(const Topology& topology, std::string_view name) {
  for (const auto& [id, node] : topology.nodes) {
    if (node.name == name && node.state != NodeState::kRemoved) return &node;
  }
  return nullptr;
}

}  // namespace rowan
