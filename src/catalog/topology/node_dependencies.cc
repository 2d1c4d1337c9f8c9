#include "catalog/topology/node_dependencies.h"

#include <algorithm>

#include "base/quantities.h"
#include "catalog/topology/node_monitor.h"
#include "catalog/topology/placement.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

bool HasOpenedLog(const NodeReport& store) { return store.capacity_bytes != 0 || store.nominal_capacity_bytes != 0; }

}  // namespace

NodeDependencies::NodeDependencies(const ClusterStatus& status) : status_(status) {
  for (const NodeStatus& node : status.nodes) {
    if (!node.info.is_live) down_nodes_.insert(node.info.id);
  }
}

const NodeStatus* NodeDependencies::FindNode(NodeId id) const {
  const auto found = std::ranges::find(status_.nodes, id, [](const NodeStatus& node) { return node.info.id; });
  return found == status_.nodes.end() ? nullptr : &*found;
}

const GroupStatus* NodeDependencies::FindVotingStatus(NodeId node, GroupId group) const {
  const NodeStatus* found = FindNode(node);
  if (found == nullptr || down_nodes_.contains(node)) return nullptr;
  const GroupStatus* status = FindGroupStatus(&found->report, group);
  return status != nullptr && status->blocked_reason.empty() ? status : nullptr;
}

bool NodeDependencies::MayHaveNeededObjects(const NodeStatus& store) const {
  if (!down_nodes_.contains(store.info.id)) return !HasOpenedLog(store.report) || store.report.used_bytes > 0;
  // The shards look for an object only on the members of its group, so a former member may have those that they miss.
  return store.placement_group_count == 0 && std::ranges::any_of(status_.nodes, [&](const NodeStatus& node) {
           return node.info.kind == NodeKind::kMeta && !down_nodes_.contains(node.info.id) &&
                  std::ranges::count(node.report.problem_severities, Severity::kDataAtRisk) > 0;
         });
}

// A leader reports the last membership of its log, which holds under the next leader only if a majority has it.
bool NodeDependencies::HasLeftGroup(NodeId node, const GroupOverview& group) const {
  const std::vector<NodeId>& voters = group.status.voters;
  const auto has_seen_removal = [&](NodeId voter) {
    const GroupStatus* status = FindVotingStatus(voter, group.info.id);
    return status != nullptr && std::ranges::count(status->voters, node) == 0;
  };
  return group.status.leader && std::ranges::count(voters, node) == 0 &&
         2 * std::ranges::count_if(voters, has_seen_removal) > std::ssize(voters);
}

size_t NodeDependencies::CountDependentGroups(NodeId node) const {
  const NodeStatus* found = FindNode(node);
  if (found == nullptr) return 0;
  if (found->info.kind == NodeKind::kStore) {
    return std::max<size_t>(found->placement_group_count, MayHaveNeededObjects(*found) ? 1 : 0);
  }
  if (found->info.kind != NodeKind::kMeta) return 0;
  return std::ranges::count_if(status_.groups, [&](const GroupOverview& group) {
    return group.info.cell == found->info.cell && !HasLeftGroup(node, group);
  });
}

namespace {

// Of the active stores of `storage_class` that are running; 0 if there is none.
uint64_t FindMinUsedBytes(const ClusterStatus& status, const std::set<NodeId>& down_nodes,
                          std::string_view storage_class) {
  std::optional<uint64_t> min_bytes;
  for (const NodeStatus& store : status.nodes) {
    if (!IsStoreOfClass(store.info, storage_class) || store.info.state != NodeState::kActive) continue;
    if (down_nodes.contains(store.info.id)) continue;
    min_bytes = std::min(min_bytes.value_or(UINT64_MAX), store.report.used_bytes);
  }
  return min_bytes.value_or(0);
}

}  // namespace

Status NodeDependencies::CheckDrain(NodeId node, double growth_factor) const {
  const NodeStatus* leaving = FindNode(node);
  if (leaving == nullptr || leaving->info.kind != NodeKind::kStore || leaving->info.state != NodeState::kActive) {
    return {};
  }
  // Repair replaces a store that is down in any case, but only its departure narrows the layout.
  const bool is_down = down_nodes_.contains(node);
  if (is_down ? growth_factor <= 1 : leaving->report.used_bytes == 0) return {};
  // Recoding stops earlier than repair does (PutKind::kConversion).
  constexpr uint64_t kMaxRecodedPercent = 85;
  const uint64_t limit_percent = growth_factor > 1 ? kMaxRecodedPercent : kFullStorePercent;
  uint64_t moved_bytes = 0;
  uint64_t room_bytes = 0;
  for (const NodeStatus& store : status_.nodes) {
    if (!IsStoreOfClass(store.info, leaving->info.storage_class)) continue;
    uint64_t used_bytes = store.report.used_bytes;
    // Its last report may be old or missing. Without a spare failure domain, all have about the same bytes.
    if (is_down && store.info.id == node) {
      used_bytes = std::max(used_bytes, FindMinUsedBytes(status_, down_nodes_, store.info.storage_class));
    }
    moved_bytes += static_cast<uint64_t>((growth_factor - 1) * static_cast<double>(used_bytes));
    if (store.info.id == node || store.info.state == NodeState::kDraining) {
      moved_bytes += used_bytes;
    } else if (store.report.capacity_bytes == 0 && store.report.nominal_capacity_bytes == 0) {
      return {};  // A store that is starting may have the room, and a drain waits if it has not.
    } else {
      const uint64_t limit_bytes = store.report.capacity_bytes / 100 * limit_percent;
      room_bytes += limit_bytes - std::min(limit_bytes, store.report.used_bytes);
    }
  }
  if (moved_bytes <= room_bytes) return {};
  return MakeError(ErrorCode::kBusy, "{} {} must move {}{}, but the other stores have room for {}; add a store first",
                   is_down ? "removing" : "draining", leaving->info.name, growth_factor > 1 ? "and recode up to " : "",
                   FormatSize(moved_bytes), FormatSize(room_bytes));
}

Status NodeDependencies::CheckQuorumWithout(const NodeInfo& node, const GroupOverview& group) const {
  const GroupId id = group.info.id;
  const std::string name = id == kCatalogGroup ? "the catalog" : fmt::format("shard {}", id);
  if (!group.status.leader) {
    return MakeError(ErrorCode::kBusy,
                     "{} has no leader, and its quorum may need {}; start the meta servers of cell {}", name, node.name,
                     node.cell);
  }
  if (HasLeftGroup(node.id, group)) return {};
  const std::vector<NodeId>& voters = group.status.voters;
  const size_t running_count = std::ranges::count_if(
      voters, [&](NodeId voter) { return voter != node.id && FindVotingStatus(voter, id) != nullptr; });
  // The last membership may not be committed, so the quorum must also hold in the one that includes `node`.
  const size_t voter_count = voters.size() + (std::ranges::count(voters, node.id) == 0 ? 1 : 0);
  if (2 * running_count <= voter_count) {
    return MakeError(ErrorCode::kBusy, "without {}, only {} of the {} voters of {} would be running", node.name,
                     running_count, voter_count, name);
  }
  if (down_nodes_.contains(node.id) || std::ranges::count(voters, node.id) == 0) return {};
  for (const GroupMember& member : group.info.members) {
    const NodeStatus* peer = FindNode(member.node);
    if (peer == nullptr || std::ranges::count(voters, member.node) > 0) continue;
    return MakeError(ErrorCode::kBusy,
                     "{0} votes in {1} until {2} has caught up; `rowan node drain {0}` waits for that", node.name, name,
                     peer->info.name);
  }
  return {};
}

// While all voters run, the leader replaces a witness without its help.
Status NodeDependencies::CheckWitnessesWithout(const NodeInfo& store, const GroupOverview& group) const {
  const GroupId id = group.info.id;
  const std::string name = id == kCatalogGroup ? "the catalog" : fmt::format("shard {}", id);
  const GroupStatus& status = group.status;
  if (!status.leader) {
    return MakeError(ErrorCode::kBusy,
                     "{} has no leader, and may need {} as a witness; start the meta servers of cell {}", name,
                     store.name, group.info.cell);
  }
  const auto is_voting = [&](NodeId voter) { return FindVotingStatus(voter, id) != nullptr; };
  if (std::ranges::count(status.witnesses, store.id) == 0 || std::ranges::all_of(status.voters, is_voting)) return {};
  const size_t running_count = std::ranges::count_if(status.witnesses, [&](NodeId witness) {
    return witness != store.id && !down_nodes_.contains(witness) &&
           std::ranges::count(status.silent_witnesses, witness) == 0;
  });
  if (2 * running_count > status.witnesses.size()) return {};
  return MakeError(ErrorCode::kBusy,
                   "without {}, only {} of the {} witnesses of {} would be running, which needs most of them while it "
                   "lacks a meta server",
                   store.name, running_count, status.witnesses.size(), name);
}

Status NodeDependencies::CheckRemoval(NodeId node) const {
  const NodeStatus* leaving = FindNode(node);
  if (leaving == nullptr) return {};
  const NodeInfo& info = leaving->info;
  if (info.kind == NodeKind::kStore && MayHaveNeededObjects(*leaving)) {
    if (!down_nodes_.contains(node) && info.state == NodeState::kDraining && !HasOpenedLog(leaving->report)) {
      return MakeError(ErrorCode::kBusy,
                       "store {} has not opened its log, which may have objects; wait until it has started", info.name);
    }
    if (!down_nodes_.contains(node)) {
      return MakeError(ErrorCode::kBusy, "store {} may have objects that it has not handed over; drain it first",
                       info.name);
    }
    return MakeError(ErrorCode::kBusy,
                     "{} may have the only copies of objects that are reported as lost; start it, or first restore or "
                     "delete the files that `rowan fsck` lists",
                     info.name);
  }
  for (const GroupOverview& group : status_.groups) {
    if (info.kind == NodeKind::kMeta && group.info.cell == info.cell && group.info.has_started) {
      ROWAN_RETURN_IF_ERROR(CheckQuorumWithout(info, group));
    }
    if (info.kind == NodeKind::kStore && group.info.has_started) {
      ROWAN_RETURN_IF_ERROR(CheckWitnessesWithout(info, group));
    }
  }
  return {};
}

}  // namespace rowan
