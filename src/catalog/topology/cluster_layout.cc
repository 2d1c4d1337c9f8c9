#include "catalog/topology/cluster_layout.h"

#include <algorithm>
#include <bit>
#include <set>

#include "catalog/state/names.h"
#include "catalog/topology/placement.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr size_t kMaxNodes = 16384;
constexpr size_t kMaxAddressBytes = 300;
constexpr size_t kMaxFailureDomainBytes = 255;

Status ValidateNode(const NodeInfo& node) {
  ROWAN_RETURN_IF_ERROR(ValidateName("node", node.name));
  if (!node.id) return MakeError(ErrorCode::kInvalidArgument, "node {} has the invalid id 0", node.name);
  if (node.kind > NodeKind::kSite) {
    return MakeError(ErrorCode::kInvalidArgument, "node {} has the unknown kind {}", node.name,
                     static_cast<int>(node.kind));
  }
  if (node.address.find(':') == Address::npos || node.address.size() > kMaxAddressBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "node {} has the invalid address {:?}: expected HOST:PORT", node.name,
                     node.address.substr(0, kMaxAddressBytes));
  }
  const bool needs_domain = node.kind == NodeKind::kMeta || node.kind == NodeKind::kStore;
  if ((needs_domain && node.failure_domain.empty()) || node.failure_domain.size() > kMaxFailureDomainBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "node {} needs a failure domain of 1 to {} bytes, not {}", node.name,
                     kMaxFailureDomainBytes, node.failure_domain.size());
  }
  if (node.storage_class.empty()) return {};
  if (node.kind != NodeKind::kStore || node.storage_class == kDefaultClassName || node.storage_class == kNoClassName) {
    return MakeError(ErrorCode::kInvalidArgument, "node {} cannot have the storage class {:?}", node.name,
                     node.storage_class);
  }
  return ValidateName("storage class", node.storage_class);
}

}  // namespace

Status ValidateNodes(const std::vector<NodeInfo>& nodes) {
  if (nodes.size() > kMaxNodes) {
    return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} nodes, not {}", kMaxNodes, nodes.size());
  }
  std::set<NodeId> ids;
  std::set<std::string_view> names;
  std::set<std::string_view> addresses;
  for (const NodeInfo& node : nodes) {
    ROWAN_RETURN_IF_ERROR(ValidateNode(node));
    if (!ids.insert(node.id).second) return MakeError(ErrorCode::kAlreadyExists, "two nodes have the id {}", node.id);
    if (!names.insert(node.name).second) {
      return MakeError(ErrorCode::kAlreadyExists, "another node is already named {}", node.name);
    }
    if (!addresses.insert(node.address).second) {
      return MakeError(ErrorCode::kAlreadyExists, "node {} has the address {:?} of another node", node.name,
                       node.address);
    }
  }
  return {};
}

Status ValidateNewCell(uint32_t cell, const std::vector<NodeInfo>& meta_servers) {
  if (meta_servers.size() != 3 && meta_servers.size() != 5) {
    return MakeError(ErrorCode::kInvalidArgument, "cell {} needs 3 or 5 meta servers, not {}", cell,
                     meta_servers.size());
  }
  if (const size_t count = CountFailureDomains(meta_servers, NodeKind::kMeta); count < meta_servers.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the {} meta servers of cell {} need distinct failure domains, not {}", meta_servers.size(), cell,
                     count);
  }
  return {};
}

Status ValidateInitialNodes(const std::vector<NodeInfo>& nodes) {
  ROWAN_RETURN_IF_ERROR(ValidateNodes(nodes));
  for (const NodeInfo& node : nodes) {
    if (node.storage_class.empty()) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "a new cluster has only the default storage class; add {} of class {:?} with `rowan node add`",
                     node.name, node.storage_class);
  }
  const auto cells = GroupMetaServersByCell(nodes);
  if (cells.empty()) return MakeError(ErrorCode::kInvalidArgument, "a cluster needs 3 or 5 meta servers, not 0");
  for (const auto& [cell, meta_servers] : cells) ROWAN_RETURN_IF_ERROR(ValidateNewCell(cell, meta_servers));
  if (const size_t count = CountFailureDomains(nodes, NodeKind::kStore); count < kCopyCount) {
    return MakeError(ErrorCode::kInvalidArgument, "a cluster needs stores in at least {} failure domains, not {}",
                     kCopyCount, count);
  }
  return {};
}

std::map<uint32_t, std::vector<NodeInfo>> GroupMetaServersByCell(const std::vector<NodeInfo>& nodes) {
  std::map<uint32_t, std::vector<NodeInfo>> cells;
  for (const NodeInfo& node : nodes) {
    if (node.kind == NodeKind::kMeta) cells[node.cell].push_back(node);
  }
  return cells;
}

size_t CountFailureDomains(const std::vector<NodeInfo>& nodes, NodeKind kind) {
  std::set<std::string_view> domains;
  for (const NodeInfo& node : nodes) {
    if (node.kind == kind) domains.insert(node.failure_domain);
  }
  return domains.size();
}

std::vector<GroupInfo> MakeGroups(const std::vector<NodeInfo>& meta_servers, GroupId first_id, size_t group_count) {
  std::vector<GroupInfo> groups;
  for (size_t group_index = 0; group_index < group_count; ++group_index) {
    GroupInfo& group = groups.emplace_back(GroupInfo{.id = first_id + group_index, .cell = meta_servers.front().cell});
    for (size_t offset = 0; offset < meta_servers.size(); ++offset) {
      const NodeInfo& server = meta_servers[(group_index + offset) % meta_servers.size()];
      group.members.push_back({server.id, server.address});
    }
  }
  return groups;
}

Result<TopologyChange> MakeInitialTopology(const CatalogOptions& options, uint64_t placement_seed) {
  ROWAN_RETURN_IF_ERROR(ValidateInitialNodes(options.initial_nodes));
  TopologyChange change{.nodes = options.initial_nodes, .feature_version = options.initial_feature_version};
  const auto cells = GroupMetaServersByCell(change.nodes);
  change.groups = MakeGroups(cells.begin()->second, kCatalogGroup, 1);
  change.groups.front().has_started = true;
  for (const auto& [cell, meta_servers] : cells) {
    const size_t shard_count = options.shards_per_cell != 0 ? options.shards_per_cell : meta_servers.size();
    std::ranges::move(MakeGroups(meta_servers, change.groups.back().id + 1, shard_count),
                      std::back_inserter(change.groups));
  }

  change.placement_groups = PlanInitialPlacement(change.nodes, options.placement_group_count, placement_seed);
  return change;
}

std::pair<std::string, size_t> FindLargestFailureDomain(const std::vector<NodeInfo>& nodes) {
  std::pair<std::string, size_t> largest;
  for (const NodeInfo& node : nodes) {
    const size_t count = std::ranges::count(nodes, node.failure_domain, &NodeInfo::failure_domain);
    if (count > largest.second) largest = {node.failure_domain, count};
  }
  return largest;
}

}  // namespace rowan
