#include "catalog/placement.h"

#include <algorithm>
#include <limits>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();

// Tracks the stores' loads while groups are assigned and moved.
class StoreSelector {
 public:
  struct Store {
    NodeId id;
    size_t domain = 0;
    bool accepts_groups = false;
    uint32_t group_count = 0;
    uint32_t incoming_count = 0;
  };

  explicit StoreSelector(uint64_t seed) : seed_(seed) {}

  void AddStore(const NodeInfo& node, bool accepts_groups) {
    const size_t domain = domains_.try_emplace(node.failure_domain, domains_.size()).first->second;
    stores_[node.id] = {node.id, domain, accepts_groups};
  }
  Store& GetStore(NodeId id) { return stores_.at(id); }

  // The least loaded store that can take the place of `replaced` (or of none) among `members`; null if there is none.
  // Ties are broken by a hash, so that a store shares its groups with many others and is repaired from all of them.
  Store* SelectStore(const std::vector<NodeId>& members, NodeId replaced, uint32_t max_incoming_count) {
    std::vector<size_t> used_domains;
    for (const NodeId member : members) {
      if (member != replaced) used_domains.push_back(GetStore(member).domain);
    }
    std::vector<Store*> candidates;
    for (auto& [id, store] : stores_) {
      if (!store.accepts_groups || id == replaced || store.incoming_count >= max_incoming_count ||
          std::ranges::count(used_domains, store.domain) > 0) {
        continue;
      }
      if (!candidates.empty() && store.group_count < candidates.front()->group_count) candidates.clear();
      if (candidates.empty() || store.group_count == candidates.front()->group_count) candidates.push_back(&store);
    }
    return candidates.empty() ? nullptr : candidates[ComputeChecksum("", seed_++) % candidates.size()];
  }

  void ReplaceMember(std::vector<NodeId>& members, NodeId replaced, Store& target) {
    --GetStore(replaced).group_count;
    ++target.group_count;
    ++target.incoming_count;
    std::ranges::replace(members, replaced, target.id);
  }

  // Moves a member to a store with at least 2 groups fewer. Each move lowers the variance, so balancing ends.
  bool BalanceMembers(std::vector<NodeId>& members, uint32_t max_incoming_count) {
    std::vector<NodeId> sources = members;
    std::ranges::sort(sources, std::greater(), [&](NodeId id) { return std::pair(GetStore(id).group_count, id); });
    for (const NodeId source : sources) {
      // A busy target is waited for: the next best one would have to pass the group on.
      Store* target = SelectStore(members, source, kUnlimited);
      if (target == nullptr || target->incoming_count >= max_incoming_count ||
          target->group_count + 2 > GetStore(source).group_count) {
        continue;
      }
      ReplaceMember(members, source, *target);
      return true;
    }
    return false;
  }

 private:
  uint64_t seed_;
  std::map<std::string, size_t> domains_;
  std::map<NodeId, Store> stores_;
};

class ChangePlanner {
 public:
  ChangePlanner(const Topology& topology, const StoreObservations& observations, const PlacementLimits& limits)
      : topology_(topology), observations_(observations), limits_(limits), selector_(topology.version.value() << 32) {
    for (const auto& [id, node] : topology.nodes) {
      if (node.kind != NodeKind::kStore) continue;
      selector_.AddStore(node,
                         IsLive(id) && node.state == NodeState::kActive && !observations.full_stores.contains(id));
    }
  }

  PlacementChanges PlanChanges() && {
    std::vector<PlacementGroupId> stable_groups = FinishChanges();
    std::erase_if(stable_groups, [&](PlacementGroupId id) {
      return ReplaceFirstMatch(id, [&](NodeId store) { return IsLost(store); });
    });
    std::erase_if(stable_groups, [&](PlacementGroupId id) {
      return ReplaceFirstMatch(id, [&](NodeId store) { return GetNode(store).state == NodeState::kDraining; });
    });
    // Balancing would compete with repair, and its loads would be wrong once a store returns or is replaced.
    const auto is_settled = [&](NodeId store) { return IsLive(store) && GetNode(store).state == NodeState::kActive; };
    if (std::ranges::all_of(CountPlacementGroups(topology_), [&](auto& entry) { return is_settled(entry.first); })) {
      for (const PlacementGroupId id : stable_groups) {
        std::vector<NodeId> members = GetGroup(id).stores;
        if (selector_.BalanceMembers(members, limits_.max_balancing_moves_per_store)) StartChange(id, members);
      }
    }
    return std::move(changes_);
  }

 private:
  const NodeInfo& GetNode(NodeId store) const { return topology_.nodes.at(store); }
  const PlacementGroup& GetGroup(PlacementGroupId id) const { return topology_.placement_groups[id.value() - 1]; }
  bool IsLive(NodeId store) const { return GetNode(store).is_live && GetNode(store).state != NodeState::kRemoved; }
  bool IsLost(NodeId store) const {
    return GetNode(store).state == NodeState::kRemoved ||
           (!IsLive(store) && observations_.failed_stores.contains(store));
  }

  bool IsChangeComplete(PlacementGroupId id) const {
    const auto filled = observations_.filled_stores.find(id);
    if (filled == observations_.filled_stores.end()) return false;
    size_t filled_count = 0;
    for (const NodeId store : GetGroup(id).stores) {
      if (filled->second.contains(store) && IsLive(store)) {
        ++filled_count;
      } else if (!IsLost(store)) {
        return false;
      }
    }
    return filled_count >= kCopyCount - 1;
  }

  // Also counts the loads. Returns the groups that are not changing.
  std::vector<PlacementGroupId> FinishChanges() {
    std::vector<PlacementGroupId> stable_groups;
    for (PlacementGroupId id(1); id.value() <= topology_.placement_groups.size(); ++id) {
      const PlacementGroup& group = GetGroup(id);
      const bool is_complete = !group.previous_stores.empty() && IsChangeComplete(id);
      if (is_complete) changes_[id] = {group.epoch, group.stores};
      if (group.previous_stores.empty()) stable_groups.push_back(id);
      for (const NodeId store : group.stores) {
        ++selector_.GetStore(store).group_count;
        if (!group.previous_stores.empty() && !is_complete && std::ranges::count(group.previous_stores, store) == 0) {
          ++selector_.GetStore(store).incoming_count;
        }
      }
    }
    return stable_groups;
  }

  // Replaces a member that satisfies `predicate`, provided that the other two are live to seal the epoch.
  template <typename Predicate>
  bool ReplaceFirstMatch(PlacementGroupId id, Predicate predicate) {
    std::vector<NodeId> members = GetGroup(id).stores;
    for (const NodeId replaced : GetGroup(id).stores) {
      if (!predicate(replaced)) continue;
      if (!std::ranges::all_of(members, [&](NodeId store) { return store == replaced || IsLive(store); })) continue;
      StoreSelector::Store* target = selector_.SelectStore(members, replaced, limits_.max_repairs_per_store);
      if (target == nullptr) continue;
      selector_.ReplaceMember(members, replaced, *target);
      StartChange(id, members);
      return true;
    }
    return false;
  }

  void StartChange(PlacementGroupId id, const std::vector<NodeId>& members) {
    changes_[id] = {GetGroup(id).epoch + 1, members, GetGroup(id).stores};
  }

  const Topology& topology_;
  const StoreObservations& observations_;
  const PlacementLimits& limits_;
  StoreSelector selector_;
  PlacementChanges changes_;
};

}  // namespace

PlacementChanges PlanInitialPlacement(const std::vector<NodeInfo>& nodes, size_t group_count, uint64_t seed) {
  StoreSelector selector(seed);
  for (const NodeInfo& node : nodes) {
    if (node.kind == NodeKind::kStore) selector.AddStore(node, /*accepts_groups=*/true);
  }
  PlacementChanges groups;
  for (PlacementGroupId id(1); id.value() <= group_count; ++id) {
    PlacementGroup& group = groups[id] = {.epoch = Epoch(1)};
    while (group.stores.size() < kCopyCount) {
      StoreSelector::Store* store = selector.SelectStore(group.stores, NodeId(), kUnlimited);
      ROWAN_CHECK(store != nullptr);
      ++store->group_count;
      group.stores.push_back(store->id);
    }
  }
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (auto& [id, group] : groups) has_moved |= selector.BalanceMembers(group.stores, kUnlimited);
  }
  return groups;
}

PlacementChanges PlanPlacementChanges(const Topology& topology, const StoreObservations& observations,
                                      const PlacementLimits& limits) {
  return ChangePlanner(topology, observations, limits).PlanChanges();
}

std::map<NodeId, uint32_t> CountPlacementGroups(const Topology& topology) {
  std::map<NodeId, uint32_t> counts;
  for (const PlacementGroup& group : topology.placement_groups) {
    for (const NodeId store : group.stores) ++counts[store];
    for (const NodeId store : group.previous_stores) {
      if (std::ranges::count(group.stores, store) == 0) ++counts[store];
    }
  }
  return counts;
}

size_t CountDownFailureDomains(const Topology& topology) {
  std::set<NodeId> members;
  for (const PlacementGroup& group : topology.placement_groups) {
    members.insert(group.stores.begin(), group.stores.end());
  }
  std::map<std::string_view, int> live_store_surplus;
  for (const NodeId store : members) {
    const NodeInfo& node = topology.nodes.at(store);
    if (node.state != NodeState::kRemoved) live_store_surplus[node.failure_domain] += node.is_live ? 1 : -1;
  }
  return std::ranges::count_if(live_store_surplus, [](const auto& entry) { return entry.second < 0; });
}

uint64_t ComputeAvailableBytes(const std::map<std::string, uint64_t>& free_bytes_by_domain) {
  std::vector<uint64_t> sizes;
  uint64_t total_bytes = 0;
  for (const auto& [domain, free_bytes] : free_bytes_by_domain) total_bytes += sizes.emplace_back(free_bytes);
  std::ranges::sort(sizes, std::greater());
  // While a third domain is down, writes continue with two copies.
  const size_t copy_count = std::min<size_t>(kCopyCount, sizes.size());
  uint64_t available_bytes = copy_count > 1 ? total_bytes : 0;
  // The `index` largest domains hold one copy each, and the others must hold the remaining copies.
  for (size_t index = 0; index < copy_count; total_bytes -= sizes[index++]) {
    available_bytes = std::min(available_bytes, total_bytes / (copy_count - index));
  }
  return available_bytes;
}

}  // namespace rowan
