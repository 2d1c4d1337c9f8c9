#include "catalog/topology/placement.h"

#include <algorithm>
#include <bit>
#include <span>

#include "catalog/topology/store_selector.h"
#include "payload/placement.h"

namespace rowan {
namespace {

// A store with a quarter of the mean capacity then still gets its share to within 5%.
constexpr size_t kMembershipsPerStore = 48;
// Also the size of the first cohort.
constexpr size_t kMinGroupsPerLayout = 64;
constexpr size_t kMaxGroupsPerLayout = 4096;

// The members that must have everything for a change to finish.
size_t GetMinSourceCount(const PlacementGroup& group) { return std::max<size_t>(group.data_fragment_count, 2); }

// The bytes per member that fit into groups of `member_count` distinct failure domains.
uint64_t ComputeMemberBytes(const std::map<std::string, uint64_t>& bytes_by_domain, size_t member_count) {
  if (bytes_by_domain.size() < member_count) return 0;
  std::vector<uint64_t> sizes;
  uint64_t total_bytes = 0;
  for (const auto& [domain, bytes] : bytes_by_domain) total_bytes += sizes.emplace_back(bytes);
  std::ranges::sort(sizes, std::greater());
  uint64_t member_bytes = total_bytes;
  // The `index` largest domains hold one member each, and the others must hold the remaining members.
  for (size_t index = 0; index < member_count; total_bytes -= sizes[index++]) {
    member_bytes = std::min(member_bytes, total_bytes / (member_count - index));
  }
  return member_bytes;
}

class ChangePlanner {
 public:
  ChangePlanner(const Topology& topology, const StoreObservations& observations, const PlacementLimits& limits,
                uint64_t seed)
      : topology_(topology), observations_(observations), limits_(limits), selector_(seed) {
    for (const auto& [id, capacity] : observations.capacities) {
      mean_capacity_ += capacity / observations.capacities.size();
    }
    for (const auto& [id, node] : topology.nodes) {
      if (node.kind != NodeKind::kStore) continue;
      selector_.AddStore(node, static_cast<double>(GetCapacity(id)),
                         IsSettled(id) && !observations.full_stores.contains(id) && !IsUnwritable(id));
    }
    for (PlacementGroupId id(1); id.value() <= topology.placement_groups.size(); ++id) {
      layouts_[GetGroup(id).data_fragment_count].push_back(id);
    }
  }

  PlacementChanges PlanChanges() && {
    ReverseReplacements();
    FinishChanges();
    const bool is_blocked = ReplaceUnwritableMembers();
    // The groups with the least redundancy get the stores' repair slots first.
    ReplaceMembers(/*min_dead_count=*/2, [&](NodeId store) { return IsLostUnexpectedly(store); });
    ReplaceExpectedMembers();
    // A repair that cannot finish would take the space for writes, and some groups would still survive only one
    // failure.
    ReplaceMembers(/*min_dead_count=*/1, [&](NodeId store) {
      return observations_.lacks_room_for_repair ? GetNode(store).state == NodeState::kRemoved
                                                 : IsLostUnexpectedly(store);
    });
    ReplaceMembers(/*min_dead_count=*/0, [&](NodeId store) { return GetNode(store).state == NodeState::kDraining; });
    // Balancing would compete with repair, and its loads would be wrong once a store returns or is replaced.
    const std::map<NodeId, uint32_t> holders = CountPlacementGroups(topology_);
    const bool is_settled = observations_.are_stores_stable &&
                            std::ranges::all_of(holders, [&](auto& entry) { return IsSettled(entry.first); });
    const bool is_closing = CloseWideGroups();
    for (auto& [data_fragment_count, groups] : layouts_) {
      std::erase_if(groups, [&](PlacementGroupId id) { return GetGroup(id).is_closed; });
      if (is_settled) BalanceLayout(groups);
      if (is_blocked && observations_.are_stores_stable) RelieveUnwritableStores(groups);
    }
    if (is_settled) AddGroups(/*data_fragment_count=*/1);
    if (const uint32_t count = is_settled || is_closing ? ChooseLayout() : 1; count > 1) AddGroups(count);
    return std::move(changes_);
  }

 private:
  const NodeInfo& GetNode(NodeId store) const { return topology_.nodes.at(store); }
  // With the changes so far.
  const PlacementGroup& GetGroup(PlacementGroupId id) const {
    const auto changed = changes_.find(id);
    return changed != changes_.end() ? changed->second : topology_.placement_groups[id.value() - 1];
  }
  bool CanChange(PlacementGroupId id) const { return !changes_.contains(id) && GetGroup(id).previous_stores.empty(); }
  uint64_t GetCapacity(NodeId store) const {
    const auto found = observations_.capacities.find(store);
    return found != observations_.capacities.end() ? found->second : std::max<uint64_t>(mean_capacity_, kMiB);
  }
  bool IsLive(NodeId store) const { return GetNode(store).is_live && GetNode(store).state != NodeState::kRemoved; }
  size_t CountLiveStores(const std::vector<NodeId>& stores) const {
    return std::ranges::count_if(stores, [&](NodeId store) { return IsLive(store); });
  }
  bool IsSettled(NodeId store) const { return IsLive(store) && GetNode(store).state == NodeState::kActive; }
  bool IsUnwritable(NodeId store) const { return observations_.unwritable_stores.contains(store); }
  bool IsLost(NodeId store) const {
    return GetNode(store).state == NodeState::kRemoved ||
           (!IsLive(store) && observations_.failed_stores.contains(store));
  }

  bool IsLostUnexpectedly(NodeId store) const {
    return IsLost(store) &&
           (GetNode(store).state != NodeState::kActive || !observations_.expected_stores.contains(store));
  }

  // The returned store needs only what it has missed, so this takes none of its repair slots.
  void ReverseReplacements() {
    for (const auto& [id, replacement] : observations_.reversible_replacements) {
      const PlacementGroup& group = GetGroup(id);
      // The reverse change would delay the repair of any other member.
      const auto is_settled = [&](NodeId store) { return IsSettled(store); };
      if (group.epoch == replacement.epoch && !group.is_closed &&
          std::ranges::all_of(replacement.original_stores, is_settled)) {
        StartChange(id, replacement.original_stores);
      }
    }
  }

  // In each group that has no redundancy left.
  void ReplaceExpectedMembers() {
    if (observations_.expected_stores.empty()) return;
    const auto is_lost = [&](NodeId store) { return IsLost(store); };
    for (const auto& [data_fragment_count, groups] : layouts_) {
      CountLoads(groups);
      for (const PlacementGroupId id : groups) {
        if (CanChange(id) && std::ranges::count_if(GetGroup(id).stores, is_lost) >= 2) {
          ReplaceFirstMatch(id, /*min_dead_count=*/2, is_lost);
        }
      }
    }
  }

  // True if enough members are among the group's `reporters`, and all others are lost.
  bool HaveMembersReported(PlacementGroupId id, const std::map<PlacementGroupId, std::set<NodeId>>& reporters) const {
    const auto found = reporters.find(id);
    if (found == reporters.end()) return false;
    size_t report_count = 0;
    for (const NodeId store : GetGroup(id).stores) {
      if (found->second.contains(store) && IsLive(store)) {
        ++report_count;
      } else if (!IsLost(store)) {
        return false;
      }
    }
    return report_count >= GetMinSourceCount(GetGroup(id));
  }

  // Also counts the groups that each store is still being filled with.
  void FinishChanges() {
    for (PlacementGroupId id(1); const PlacementGroup* group = FindPlacementGroup(topology_, id); ++id) {
      if (changes_.contains(id)) continue;
      if (group->previous_stores.empty()) {
        if (group->is_closed && HaveMembersReported(id, observations_.emptied_stores)) {
          (changes_[id] = *group).stores.clear();
        }
        continue;
      }
      if (HaveMembersReported(id, observations_.filled_stores)) {
        (changes_[id] = *group).previous_stores.clear();
        continue;
      }
      // A change that waits for a member's return would keep its repair slot for the whole outage.
      if (CountLiveStores(group->previous_stores) < GetMinSourceCount(*group)) continue;
      for (const NodeId store : group->stores) {
        if (!ContainsStore(group->previous_stores, store)) ++selector_.GetStore(store).incoming_count;
      }
    }
  }

  // A change that waits only for one unwritable member is finished without it, as without a lost one, and the next
  // change replaces that member. Returns true if a change still waits for an unwritable member.
  bool ReplaceUnwritableMembers() {
    if (observations_.unwritable_stores.empty()) return false;
    bool is_blocked = false;
    for (const auto& [data_fragment_count, groups] : layouts_) {
      CountLoads(groups);
      for (const PlacementGroupId id : groups) {
        if (changes_.contains(id) || GetGroup(id).previous_stores.empty()) continue;
        const auto filled = observations_.filled_stores.find(id);
        std::vector<NodeId> unfilled = GetGroup(id).stores;
        std::erase_if(unfilled, [&](NodeId store) {
          return filled != observations_.filled_stores.end() && filled->second.contains(store) && IsLive(store);
        });
        if (std::ranges::none_of(unfilled, [&](NodeId store) { return IsUnwritable(store); })) continue;
        is_blocked |= unfilled.size() > 1 || !ReplaceMember(id, unfilled.front());
      }
    }
    return is_blocked;
  }

  // Balancing that frees the space for which changes wait. It leaves groups with members that are down to repair.
  void RelieveUnwritableStores(std::span<const PlacementGroupId> groups) {
    CountLoads(groups);
    for (const PlacementGroupId id : groups) {
      std::vector<NodeId> members = GetGroup(id).stores;
      if (CanChange(id) && std::ranges::all_of(members, [&](NodeId store) { return IsSettled(store); }) &&
          selector_.BalanceMembers(members, limits_.max_balancing_moves_per_store) ==
              StoreSelector::BalanceResult::kMoved) {
        StartChange(id, std::move(members));
      }
    }
  }

  size_t CountActiveDomains() const {
    std::set<std::string_view> domains;
    for (const auto& [id, node] : topology_.nodes) {
      if (node.kind == NodeKind::kStore && node.state == NodeState::kActive) domains.insert(node.failure_domain);
    }
    return domains.size();
  }

  // Whether the stores would still have room for overwrites if all data had one data fragment less.
  bool HasRoomForNarrowerLayout(uint32_t data_fragment_count) const {
    constexpr double kMaxFillTenths = 7.5;
    return observations_.fill_tenths * ComputeRecodingGrowth(data_fragment_count, data_fragment_count - 1) <=
           kMaxFillTenths;
  }

  // Closes the coded groups that need more failure domains than remain, and those that leave none spare if there is
  // room for that. Returns true while a closed group has members.
  bool CloseWideGroups() {
    const size_t domain_count = CountActiveDomains();
    bool is_closing = false;
    for (PlacementGroupId id(1); const PlacementGroup* group = FindPlacementGroup(topology_, id); ++id) {
      is_closing |= group->is_closed && !group->stores.empty();
      if (!group->is_coded() && !(limits_.may_close_all_groups && domain_count < kCopyCount)) continue;
      if (group->is_closed || group->stores.size() < domain_count || !CanChange(id)) continue;
      if (group->stores.size() == domain_count && !HasRoomForNarrowerLayout(group->data_fragment_count)) continue;
      PlacementGroup& closed = changes_[id] = *group;
      is_closing = closed.is_closed = true;
      ++closed.epoch;
    }
    return is_closing;
  }

  void CountLoads(std::span<const PlacementGroupId> groups) {
    selector_.ClearGroupCounts();
    for (const PlacementGroupId id : groups) selector_.CountMembers(GetGroup(id).stores);
  }

  // In each group with at least `min_dead_count` members that are not live, replaces one that satisfies `predicate`.
  template <typename Predicate>
  void ReplaceMembers(size_t min_dead_count, Predicate predicate) {
    for (const auto& [data_fragment_count, groups] : layouts_) {
      CountLoads(groups);
      for (const PlacementGroupId id : groups) {
        if (CanChange(id)) ReplaceFirstMatch(id, min_dead_count, predicate);
      }
    }
  }

  template <typename Predicate>
  void ReplaceFirstMatch(PlacementGroupId id, size_t min_dead_count, Predicate predicate) {
    const PlacementGroup& group = GetGroup(id);
    const size_t live_count = CountLiveStores(group.stores);
    if (live_count + min_dead_count > group.stores.size()) return;
    for (const NodeId replaced : group.stores) {
      // The members that stay must be able to seal the epoch and to supply the new one. The last copy is an exception:
      // it is duplicated at once, although that change ends only after another member has returned.
      const bool has_sources =
          IsLive(replaced) ? live_count > GetMinSourceCount(group) : live_count >= group.data_fragment_count;
      if (predicate(replaced) && has_sources && ReplaceMember(id, replaced)) return;
    }
  }

  // Returns false if no store can take the place of `replaced` now.
  bool ReplaceMember(PlacementGroupId id, NodeId replaced) {
    std::vector<NodeId> members = GetGroup(id).stores;
    StoreSelector::Store* target = selector_.SelectStore(members, replaced, limits_.max_repairs_per_store);
    if (target == nullptr) return false;
    selector_.ReplaceMember(members, replaced, *target);
    StartChange(id, std::move(members));
    return true;
  }

  // A later cohort evens out the rounding of the earlier ones, so it waits until those are balanced.
  void BalanceLayout(std::span<const PlacementGroupId> groups) {
    bool is_balanced = true;
    for (size_t begin = 0; begin < groups.size() && is_balanced;) {
      const size_t end = GetCohortEnd(begin, groups.size());
      CountLoads(groups.first(end));
      for (; begin < end; ++begin) {
        const PlacementGroupId id = groups[begin];
        std::vector<NodeId> members = GetGroup(id).stores;
        const auto result = CanChange(id) ? selector_.BalanceMembers(members, limits_.max_balancing_moves_per_store)
                                          : StoreSelector::BalanceResult::kTargetBusy;
        if (result == StoreSelector::BalanceResult::kMoved) StartChange(id, std::move(members));
        is_balanced &= result == StoreSelector::BalanceResult::kBalanced;
      }
    }
  }

  static size_t GetCohortEnd(size_t begin, size_t group_count) {
    return std::min(group_count, std::max(kMinGroupsPerLayout, std::bit_ceil(begin + 1)));
  }

  // The data fragment count for new objects. Stores that are merely down do not make it smaller.
  uint32_t ChooseLayout() const {
    std::map<std::string, uint64_t> capacity_by_domain;
    bool has_dead_store = false;
    for (const auto& [id, node] : topology_.nodes) {
      if (node.kind != NodeKind::kStore || node.state != NodeState::kActive) continue;
      has_dead_store |= !node.is_live;
      if (node.is_live) capacity_by_domain[node.failure_domain] += GetCapacity(id);
    }
    const uint32_t current_count = GetCurrentDataFragmentCount(topology_);
    const size_t member_count = current_count + kParityFragmentCount;
    const bool keeps_layout = member_count == CountActiveDomains()
                                  ? current_count > 1 && !HasRoomForNarrowerLayout(current_count)
                                  : has_dead_store && member_count < CountActiveDomains();
    return std::max(ChooseDataFragmentCount(capacity_by_domain), keeps_layout ? current_count : 1);
  }

  void AddGroups(uint32_t data_fragment_count) {
    const size_t member_count = data_fragment_count + kParityFragmentCount;
    const size_t store_count = std::ranges::count_if(topology_.nodes, [&](const auto& entry) {
      return entry.second.kind == NodeKind::kStore && IsSettled(entry.first);
    });
    std::vector<PlacementGroupId>& groups = layouts_[data_fragment_count];
    size_t target_count = limits_.groups_per_layout != 0
                              ? limits_.groups_per_layout
                              : std::clamp(std::bit_ceil(store_count * kMembershipsPerStore / member_count),
                                           kMinGroupsPerLayout, kMaxGroupsPerLayout);
    // Only a new group makes an earlier layout the current one again.
    if (data_fragment_count > 1 && data_fragment_count != GetCurrentDataFragmentCount(topology_)) {
      target_count = std::max(target_count, groups.size() + 1);
    }
    if (groups.size() >= target_count || last_group_.value() + target_count > Placement::kMaxGroupCount) return;
    CountLoads(groups);
    while (groups.size() < target_count) {
      std::vector<std::vector<NodeId>> cohort(GetCohortEnd(groups.size(), target_count) - groups.size());
      for (std::vector<NodeId>& members : cohort) members = selector_.SelectMembers(member_count);
      if (cohort.front().empty()) return;
      for (bool has_moved = true; std::exchange(has_moved, false);) {
        for (std::vector<NodeId>& members : cohort) {
          has_moved |=
              selector_.BalanceMembers(members, StoreSelector::kUnlimited) == StoreSelector::BalanceResult::kMoved;
        }
      }
      for (std::vector<NodeId>& members : cohort) {
        changes_[groups.emplace_back(++last_group_)] = {Epoch(1), std::move(members), {}, data_fragment_count};
      }
    }
  }

  void StartChange(PlacementGroupId id, std::vector<NodeId> members) {
    PlacementGroup& group = changes_.emplace(id, GetGroup(id)).first->second;
    ++group.epoch;
    group.previous_stores = std::exchange(group.stores, std::move(members));
  }

  const Topology& topology_;
  const StoreObservations& observations_;
  const PlacementLimits& limits_;
  StoreSelector selector_;
  uint64_t mean_capacity_ = 0;  // Stands in for the capacity of a store that has reported none.
  // By data fragment count, oldest group first.
  std::map<uint32_t, std::vector<PlacementGroupId>> layouts_;
  PlacementGroupId last_group_{topology_.placement_groups.size()};
  PlacementChanges changes_;
};

}  // namespace

PlacementChanges PlanInitialPlacement(const std::vector<NodeInfo>& nodes, uint32_t groups_per_layout, uint64_t seed) {
  Topology topology;
  for (const NodeInfo& node : nodes) (topology.nodes[node.id] = node).is_live = true;
  return ChangePlanner(topology, {}, {.groups_per_layout = groups_per_layout}, seed).PlanChanges();
}

PlacementChanges PlanPlacementChanges(const Topology& topology, const StoreObservations& observations,
                                      const PlacementLimits& limits) {
  return ChangePlanner(topology, observations, limits, topology.version.value() << 32).PlanChanges();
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

double EstimateRepairGrowth(const Topology& topology) {
  std::set<std::string_view> live_domains;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind == NodeKind::kStore && node.is_live && node.state == NodeState::kActive) {
      live_domains.insert(node.failure_domain);
    }
  }
  std::map<uint32_t, std::pair<size_t, size_t>> counts_by_layout;
  for (const PlacementGroup& group : topology.placement_groups) {
    auto& [present_count, repaired_count] = counts_by_layout[group.data_fragment_count];
    present_count += std::ranges::count_if(group.previous_stores.empty() ? group.stores : group.previous_stores,
                                           [&](NodeId store) { return topology.nodes.at(store).is_live; });
    repaired_count += std::min(group.stores.size(), live_domains.size());
  }
  // Any layout may hold all the data. A mean would fall as the groups of an empty layout are repaired.
  double growth = 0;
  for (const auto& [data_fragment_count, counts] : counts_by_layout) {
    const auto [present_count, repaired_count] = counts;
    growth =
        std::max(growth, static_cast<double>(repaired_count) / static_cast<double>(std::max<size_t>(present_count, 1)));
  }
  return growth;
}

uint64_t ComputeAvailableBytes(const std::map<std::string, uint64_t>& free_bytes_by_domain,
                               uint32_t data_fragment_count) {
  // While a third domain is down, writes continue with two copies. They also fall back to copies if coding fails.
  const size_t copy_count = std::clamp<size_t>(free_bytes_by_domain.size(), kCopyCount - 1, kCopyCount);
  return std::max(
      ComputeMemberBytes(free_bytes_by_domain, copy_count),
      data_fragment_count * ComputeMemberBytes(free_bytes_by_domain, data_fragment_count + kParityFragmentCount));
}

double ComputeRecodingGrowth(size_t present_count, size_t new_count) {
  return static_cast<double>((new_count + kParityFragmentCount) * present_count) /
         static_cast<double>((present_count + kParityFragmentCount) * new_count);
}

uint32_t ChooseDataFragmentCount(const std::map<std::string, uint64_t>& capacity_by_domain) {
  uint32_t best_count = 1;
  for (uint32_t count = 2; count <= kMaxDataFragmentCount && count + kParityFragmentCount < capacity_by_domain.size();
       ++count) {
    if (ComputeAvailableBytes(capacity_by_domain, count) > ComputeAvailableBytes(capacity_by_domain, best_count)) {
      best_count = count;
    }
  }
  return best_count;
}

}  // namespace rowan
