// Properties of placement, the cluster layout and the fan-out tree.
#include "catalog/topology/placement.h"

#include <rapidcheck.h>

#include <random>

#include "catalog/releases/fan_out.h"
#include "catalog/topology/cluster_layout.h"
#include "cluster/topology_change.h"
#include "payload/placement.h"
#include "unit/catalog/test_cluster.h"

namespace rowan {
namespace {

constexpr PlacementLimits kLimits{
    .max_repairs_per_store = 6, .max_balancing_moves_per_store = 2, .groups_per_layout = 16};

size_t DrawBelow(size_t bound) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(0, bound)); }

std::vector<NodeInfo> MakeStores(size_t store_count, size_t domain_count) {
  std::vector<NodeInfo> stores;
  for (size_t index = 0; index < store_count; ++index) {
    stores.push_back(MakeNode(index + 1, fmt::format("store-{}", index), NodeKind::kStore));
    stores.back().failure_domain = fmt::format("rack-{}", index % domain_count);
  }
  return stores;
}

Topology MakeTopology(const std::vector<NodeInfo>& stores, size_t group_count, uint64_t seed) {
  Topology topology;
  const TopologyChange change{.nodes = stores,
                              .placement_groups = PlanInitialPlacement(stores, group_count, seed),
                              .feature_version = kLatestFeatureVersion};
  ROWAN_CHECK(ApplyTopologyChange(change, topology).ok());
  return topology;
}

bool HasOneMemberPerDomain(const Topology& topology, const PlacementGroup& group) {
  std::set<std::string> domains;
  for (const NodeId store : group.stores) domains.insert(topology.nodes.at(store).failure_domain);
  return domains.size() == group.stores.size() && domains.size() == group.data_fragment_count + kParityFragmentCount;
}

// Per store, its groups of one layout.
std::map<NodeId, uint32_t> CountGroupsOfLayout(Topology topology, uint32_t data_fragment_count) {
  std::erase_if(topology.placement_groups,
                [&](const PlacementGroup& group) { return group.data_fragment_count != data_fragment_count; });
  return CountPlacementGroups(topology);
}

// Applies plans, and checks each against the invariants in placement.h.
struct PlacementModel {
  // Returns false if the plan is empty.
  bool ApplyPlan() {
    const PlacementChanges changes = PlanPlacementChanges(topology, observations, limits);
    for (const auto& [id, next] : changes) {
      RC_ASSERT(HasOneMemberPerDomain(topology, next));
      if (id.value() > topology.placement_groups.size()) continue;
      const PlacementGroup& previous = topology.placement_groups[id.value() - 1];
      const size_t min_source_count = std::max(next.data_fragment_count, 2U);
      RC_ASSERT(next.data_fragment_count == previous.data_fragment_count);
      if (next.is_closed != previous.is_closed) {
        RC_ASSERT(next.is_closed && next.epoch == previous.epoch + 1 && next.stores == previous.stores);
        RC_ASSERT(previous.previous_stores.empty() && next.previous_stores.empty());
      } else if (next.previous_stores.empty()) {
        RC_ASSERT(next.epoch == previous.epoch && next.stores == previous.stores);
        RC_ASSERT(observations.filled_stores[id].size() >= min_source_count);
      } else {
        RC_ASSERT(previous.previous_stores.empty());
        RC_ASSERT(next.epoch == previous.epoch + 1 && next.previous_stores == previous.stores);
        RC_ASSERT(std::ranges::count_if(next.stores, [&](NodeId store) { return IsNew(next, store); }) == 1);
        size_t live_count = 0;
        bool is_replaced_member_live = false;
        for (size_t index = 0; index < next.stores.size(); ++index) {
          const NodeId store = next.stores[index];
          RC_ASSERT((IsNew(next, store) ? topology.nodes.at(store).is_live : store == previous.stores[index]));
          live_count += topology.nodes.at(store).is_live ? 1 : 0;
          if (IsNew(next, store)) is_replaced_member_live = topology.nodes.at(previous.stores[index]).is_live;
        }
        // Only the replacement of a dead member may start with fewer than 3 live copies.
        RC_ASSERT(live_count > (is_replaced_member_live ? min_source_count : next.data_fragment_count));
      }
      observations.filled_stores.erase(id);
    }
    RC_ASSERT(ApplyTopologyChange({.version = topology.version + 1, .placement_groups = changes}, topology).ok());
    CheckRepairLimit(changes);
    return !changes.empty();
  }

  // No store receives a group beyond its limit. Earlier changes that lack the sources to finish do not count.
  // Until there has been such a change, the limit holds for every store.
  void CheckRepairLimit(const PlacementChanges& changes) {
    std::map<NodeId, uint32_t> incoming_counts;
    std::set<NodeId> new_targets;
    for (PlacementGroupId id(1); const PlacementGroup* group = FindPlacementGroup(topology, id); ++id) {
      const size_t source_count =
          std::ranges::count_if(group->previous_stores, [&](NodeId store) { return topology.nodes.at(store).is_live; });
      if (!changes.contains(id) && source_count < std::max(group->data_fragment_count, 2U)) {
        has_seen_waiting_change |= !group->previous_stores.empty();
        continue;
      }
      for (const NodeId store : group->stores) {
        if (!IsNew(*group, store)) continue;
        ++incoming_counts[store];
        if (changes.contains(id)) new_targets.insert(store);
      }
    }
    for (const auto& [store, count] : incoming_counts) {
      if (!has_seen_waiting_change || new_targets.contains(store)) RC_ASSERT(count <= kLimits.max_repairs_per_store);
    }
  }

  static bool IsNew(const PlacementGroup& group, NodeId store) {
    return !group.previous_stores.empty() && std::ranges::count(group.previous_stores, store) == 0;
  }

  void FillStore(NodeId store) {
    for (PlacementGroupId id(1); id.value() <= topology.placement_groups.size(); ++id) {
      const PlacementGroup& group = topology.placement_groups[id.value() - 1];
      if (topology.nodes.at(store).is_live && !group.previous_stores.empty() &&
          std::ranges::count(group.stores, store)) {
        observations.filled_stores[id].insert(store);
      }
    }
  }

  void SetLiveness(NodeId store, bool is_live) {
    topology.nodes.at(store).is_live = is_live;
    is_live ? void(observations.failed_stores.erase(store)) : void(observations.failed_stores.insert(store));
  }

  void RunUntilSettled() {
    size_t round_count = 0;
    do {
      RC_ASSERT(++round_count < 1000U);
      for (const auto& [id, node] : topology.nodes) FillStore(id);
    } while (ApplyPlan());
    for (const PlacementGroup& group : topology.placement_groups) RC_ASSERT(group.previous_stores.empty());
  }

  Topology topology;
  StoreObservations observations;
  PlacementLimits limits = kLimits;
  bool has_seen_waiting_change = false;
};

TEST(Placement, InitialPlacementIsValidAndNeedsNoBalancing) {
  EXPECT_TRUE(rc::check([] {
    const size_t domain_count = 3 + DrawBelow(8);
    const size_t store_count = domain_count + DrawBelow(30);
    const Topology topology = MakeTopology(MakeStores(store_count, domain_count), 128, DrawBelow(1000));
    for (const PlacementGroup& group : topology.placement_groups) {
      RC_ASSERT(HasOneMemberPerDomain(topology, group));
    }
    RC_ASSERT(PlanPlacementChanges(topology, {}, kLimits).empty());
    if (store_count % domain_count != 0) return;
    for (const uint32_t layout : {1U, GetCurrentDataFragmentCount(topology)}) {
      const double share = 128.0 * (layout + kParityFragmentCount) / static_cast<double>(store_count);
      for (const auto& [store, count] : CountGroupsOfLayout(topology, layout)) RC_ASSERT(std::abs(count - share) < 2);
    }
  }));
}

TEST(Placement, RandomFailuresKeepTheInvariantsAndSettle) {
  EXPECT_TRUE(rc::check([] {
    const size_t domain_count = 5 + DrawBelow(4);
    const size_t store_count = domain_count + DrawBelow(10);
    PlacementModel model{MakeTopology(MakeStores(store_count, domain_count), 64, DrawBelow(1000))};
    const NodeId drained_store(1);
    const NodeId lost_store(2);
    for (int step = 0; step < 200; ++step) {
      const NodeId store(1 + DrawBelow(store_count));
      const size_t action = DrawBelow(20);
      if (action < 6) model.SetLiveness(store, /*is_live=*/action > 0);
      if (action == 6) model.topology.nodes.at(drained_store).state = NodeState::kDraining;
      if (action > 6) model.FillStore(store);
      model.ApplyPlan();
    }
    model.topology.nodes.at(drained_store).state = NodeState::kDraining;
    for (const auto& [id, node] : model.topology.nodes) model.SetLiveness(id, id != lost_store);
    model.RunUntilSettled();
    const std::map<NodeId, uint32_t> copy_counts = CountGroupsOfLayout(model.topology, 1);
    RC_ASSERT(!copy_counts.contains(drained_store) && !copy_counts.contains(lost_store));
    // A coded layout has only one spare failure domain.
    const NodeInfo added = MakeNode(store_count + 1, "added", NodeKind::kStore);
    model.topology.nodes[added.id] = added;
    model.RunUntilSettled();
    const std::map<NodeId, uint32_t> counts = CountPlacementGroups(model.topology);
    RC_ASSERT(!counts.contains(drained_store) && !counts.contains(lost_store));
  }));
}

TEST(Placement, EveryGroupRegainsRedundancyWhileTwoDomainsAreDown) {
  EXPECT_TRUE(rc::check([] {
    const size_t domain_count = 4 + DrawBelow(2);
    PlacementModel model{MakeTopology(MakeStores(11 + DrawBelow(5), domain_count), 256, DrawBelow(1000))};
    for (const auto& [id, node] : model.topology.nodes) {
      model.SetLiveness(id, node.failure_domain != "rack-0" && node.failure_domain != "rack-1");
    }
    const auto count_live_stores = [&](const std::vector<NodeId>& stores) -> size_t {
      return std::ranges::count_if(stores, [&](NodeId store) { return model.topology.nodes.at(store).is_live; });
    };
    size_t round_count = 0;
    do {
      RC_ASSERT(++round_count < 1000U);
      for (const auto& [id, node] : model.topology.nodes) model.FillStore(id);
      // A store reports a group only after two previous members have sealed its epoch.
      std::erase_if(model.observations.filled_stores, [&](const auto& entry) {
        return count_live_stores(FindPlacementGroup(model.topology, entry.first)->previous_stores) < 2;
      });
    } while (model.ApplyPlan());
    const size_t live_domain_count = domain_count - 2;
    for (const PlacementGroup& group : model.topology.placement_groups) {
      RC_ASSERT(count_live_stores(group.stores) >= std::min<size_t>(group.data_fragment_count + 1, live_domain_count));
    }
  }));
}

TEST(Placement, RepairedLayoutDoesNotLowerTheEstimateOfRepairGrowth) {
  Topology topology = MakeTopology(MakeStores(5, 5), 64, /*seed=*/1);
  for (auto& [id, node] : topology.nodes) node.is_live = id > NodeId(2);
  const double growth = EstimateRepairGrowth(topology);
  EXPECT_NEAR(growth, 5.0 / 3, 0.05);
  for (PlacementGroup& group : topology.placement_groups) {
    if (group.is_coded()) group.stores = {NodeId(2), NodeId(3), NodeId(4), NodeId(5)};
  }
  EXPECT_EQ(EstimateRepairGrowth(topology), growth);
}

TEST(Placement, NewStoreReceivesItsShare) {
  EXPECT_TRUE(rc::check([] {
    const size_t store_count = 3 + DrawBelow(12);
    PlacementModel model{MakeTopology(MakeStores(store_count, store_count), 128, DrawBelow(1000))};
    const NodeInfo added = MakeNode(store_count + 1, "added", NodeKind::kStore);
    model.topology.nodes[added.id] = added;
    model.RunUntilSettled();
    RC_ASSERT(CountGroupsOfLayout(model.topology, 1)[added.id] + 1 >= 128 * kCopyCount / (store_count + 1));
  }));
}

TEST(Placement, GrowsFrom3To240StoresOfMixedSizesWithAShareForEach) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    std::mt19937_64 random(seed);
    PlacementModel model{MakeTopology(MakeStores(3, 3), 0, seed)};
    model.limits.groups_per_layout = 0;
    double total_capacity = 0;
    for (const NodeInfo& store : MakeStores(240, /*domain_count=*/10)) {
      model.topology.nodes[store.id] = store;
      total_capacity += static_cast<double>(model.observations.capacities[store.id] = (4000 << random() % 3) * kGiB);
    }
    model.RunUntilSettled();
    EXPECT_GE(GetCurrentDataFragmentCount(model.topology), 6);
    for (const uint32_t layout : {1U, GetCurrentDataFragmentCount(model.topology)}) {
      std::map<NodeId, uint32_t> counts = CountGroupsOfLayout(model.topology, layout);
      double total_count = 0;
      for (const auto& [store, count] : counts) total_count += count;
      for (const auto& [store, capacity] : model.observations.capacities) {
        const double fill = counts[store] / total_count / (static_cast<double>(capacity) / total_capacity);
        EXPECT_NEAR(fill, 1, 0.15) << "store " << store.value() << ", layout " << layout;
      }
    }
  }
}

TEST(Placement, LayoutLeavesASpareDomainAndFitsTheirSizes) {
  const auto choose = [](std::vector<uint64_t> sizes) {
    std::map<std::string, uint64_t> capacities;
    for (const uint64_t size : sizes) capacities.emplace(std::to_string(capacities.size()), size * kGiB);
    return ChooseDataFragmentCount(capacities);
  };
  for (const auto [domain_count, expected] : {std::pair(4, 1), {5, 2}, {7, 4}, {11, 8}, {40, 8}}) {
    EXPECT_EQ(choose(std::vector<uint64_t>(domain_count, 1)), expected);
  }
  EXPECT_EQ(choose({2, 2, 2, 2, 2, 1, 1, 1, 1, 1}), 5);
  EXPECT_EQ(choose({100, 100, 100, 1, 1, 1, 1}), 1);
}

TEST(Placement, FullStoreOrMissingSpareDomainReceivesNothing) {
  Topology topology = MakeTopology(MakeStores(4, 4), 16, 1);
  topology.nodes.at(NodeId(1)).is_live = false;
  const std::set<NodeId> others = {NodeId(2), NodeId(3), NodeId(4)};
  EXPECT_FALSE(PlanPlacementChanges(topology, {.failed_stores = {NodeId(1)}}, kLimits).empty());
  EXPECT_TRUE(PlanPlacementChanges(topology, {.failed_stores = {NodeId(1)}, .full_stores = others}, kLimits).empty());
  topology = MakeTopology(MakeStores(3, 3), 16, 1);
  topology.nodes.at(NodeId(1)).is_live = false;
  EXPECT_TRUE(PlanPlacementChanges(topology, {.failed_stores = {NodeId(1)}}, kLimits).empty());
}

TEST(ClusterLayout, InvalidNodesAreRefusedWithTheCause) {
  std::vector<NodeInfo> valid_nodes = MakeStores(3, 3);
  for (const char* name : {"a", "b", "c"}) {
    valid_nodes.push_back(MakeNode(valid_nodes.size() + 1, name, NodeKind::kMeta));
  }
  const auto validate_changed = [&](const std::function<void(std::vector<NodeInfo>&)>& change_nodes) {
    std::vector<NodeInfo> nodes = valid_nodes;
    change_nodes(nodes);
    return ValidateInitialNodes(nodes).message;
  };
  EXPECT_THAT(ValidateInitialNodes(valid_nodes), IsOk());
  using testing::HasSubstr;
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes[0].failure_domain = "rack-1"; }), HasSubstr("domains, not 2"));
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes[3].failure_domain = "b"; }), HasSubstr("distinct failure"));
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes.pop_back(); }), HasSubstr("3 or 5 meta servers, not 2"));
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes[0].name = "a"; }), HasSubstr("already named a"));
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes[0].address = "a:1"; }), HasSubstr("\"a:1\""));
  EXPECT_THAT(validate_changed([](auto& nodes) { nodes[0].name = "../x"; }), HasSubstr("invalid node name"));
}

TEST(FanOut, AtMostTwoSitesUseTheStoresAndSourcesFormNoCycle) {
  EXPECT_TRUE(rc::check([] {
    const size_t site_count = 1 + DrawBelow(100);
    const size_t staged_percent = DrawBelow(3) * 20;
    std::vector<NodeId> sites;
    std::set<NodeId> staged_sites;
    for (NodeId site(1); site.value() <= site_count; ++site) {
      sites.push_back(site);
      if (DrawBelow(100) < staged_percent) staged_sites.insert(site);
    }
    size_t root_count = 0;
    std::map<NodeId, size_t> child_counts;
    for (const NodeId site : sites) {
      if (staged_sites.contains(site)) continue;
      const std::vector<NodeId> sources = SelectSources(site, sites, staged_sites);
      sources.empty() ? ++root_count : ++child_counts[sources.front()];
      for (const NodeId source : sources) RC_ASSERT(source < site || staged_sites.contains(source));
    }
    RC_ASSERT(root_count <= (staged_sites.empty() ? 2U : 0U));
    if (!staged_sites.empty()) return;
    for (const auto& [site, count] : child_counts) RC_ASSERT(count <= 4U);
  }));
}

TEST(AvailableBytesTest, CountsOneCopyPerFailureDomain) {
  EXPECT_EQ(ComputeAvailableBytes({{"a", 30}, {"b", 30}, {"c", 30}, {"d", 30}}), 40);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 10}, {"b", 9000}, {"c", 10}, {"d", 10}}), 15);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 9000}, {"b", 9000}, {"c", 10}}), 10);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 9000}, {"b", 10}}), 10);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 9000}}), 0);
  EXPECT_EQ(ComputeAvailableBytes({}), 0);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 30}, {"b", 30}, {"c", 30}, {"d", 30}}, /*data_fragment_count=*/2), 60);
  EXPECT_EQ(ComputeAvailableBytes({{"a", 30}, {"b", 30}, {"c", 30}}, /*data_fragment_count=*/2), 30);
}

}  // namespace
}  // namespace rowan
