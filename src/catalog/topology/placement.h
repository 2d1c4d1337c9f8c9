// Decides which stores hold each placement group. These are pure functions of their arguments.
//
// Invariants: a group with k data fragments (1 for copies) has k + 2 stores in distinct failure domains. A change
// replaces one store and increments the epoch. The next change starts only after at least k, and at least 2, of the new
// members hold everything from the epochs before, so every object can always be read from `stores` and
// `previous_stores` together. An unfinished change can also be reversed: every object then has a write quorum in one of
// the same two lists, and the reverse change copies those of the list that is dropped.
//
// The groups with one k are a *layout*. The catalog doubles the groups of a layout as stores are added, and the groups
// of one doubling are a *cohort*. Older cohorts have more data per group, so they are balanced first, by themselves.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

// Above this fill a store is given no more groups.
inline constexpr uint64_t kFullStorePercent = 90;
// With more failure domains down, the cause is more likely a partition or a power failure than lost disks, and the
// data may not be readable, so automatic replacement stops.
inline constexpr size_t kMaxRepairedDomainCount = kParityFragmentCount;

using PlacementChanges = std::map<PlacementGroupId, PlacementGroup>;

// A change in which a store that was down has left a group.
struct Replacement {
  Epoch epoch;
  NodeId store;
  std::vector<NodeId> original_stores;

  bool operator==(const Replacement&) const = default;
};

// What the leader knows from heartbeats, beyond NodeInfo::is_live.
struct StoreObservations {
  std::set<NodeId> failed_stores;  // Silent for so long that they are to be replaced.
  std::set<NodeId> full_stores;    // Not to be given more groups.
  // The stores that report a changing group's current epoch as filled.
  std::map<PlacementGroupId, std::set<NodeId>> filled_stores;
  // The stores that report a closed group as emptied.
  std::map<PlacementGroupId, std::set<NodeId>> emptied_stores;
  // NodeReport::nominal_capacity_bytes of the stores that have reported one.
  std::map<NodeId, uint64_t> capacities;
  // False while stores are still joining or have yet to report, so the number of groups and their balance should wait.
  bool are_stores_stable = true;
  // Those whose disks are full, stalled or failing, so they may never be filled.
  std::set<NodeId> unwritable_stores;
  // Of the fullest active store, rounded up; the mean would be too low while a store refills a replaced disk. It is 10
  // unless the active stores hold all data and have reported since the last change of the topology.
  uint32_t fill_tenths = 0;
  // True if several failure domains are down, and a complete repair would fill the live stores.
  bool lacks_room_for_repair = false;
  // The `failed_stores` that were stopped on purpose. They are replaced only in groups that have lost another member.
  std::set<NodeId> expected_stores;
  // Those, finished or not, whose stores have returned with their objects.
  std::map<PlacementGroupId, Replacement> reversible_replacements;

  bool operator==(const StoreObservations&) const = default;
};

struct PlacementLimits {
  // Bounds on the groups that one store is being filled with. Changes that wait for a member do not count.
  uint32_t max_repairs_per_store = 0;
  uint32_t max_balancing_moves_per_store = 0;
  uint32_t groups_per_layout = 0;  // 0 scales it to the store count.
  // Whether groups of copies are closed too, once fewer failure domains remain than they need. That ends a class.
  bool may_close_all_groups = false;
};

// Requires stores in at least 3 failure domains among `nodes`. If they are equally large, the result is balanced.
PlacementChanges PlanInitialPlacement(const std::vector<NodeInfo>& nodes, uint32_t groups_per_layout, uint64_t seed);

// Finishes the changes that are complete, then starts reversals, repairs, drains and balancing moves, in that order of
// priority, and adds or closes groups as the stores call for.
PlacementChanges PlanPlacementChanges(const Topology& topology, const StoreObservations& observations,
                                      const PlacementLimits& limits);

// Per store, the groups of which it is a current or previous member.
std::map<NodeId, uint32_t> CountPlacementGroups(const Topology& topology);

// The failure domains in which most of the stores that hold groups are not live.
size_t CountDownFailureDomains(const Topology& topology);

// An estimate of the factor by which a complete repair multiplies the bytes on the live stores. It is too high by what
// changes in progress have copied, and if the data is in a layout that grows less than another.
double EstimateRepairGrowth(const Topology& topology);

// The most new data that fits if each failure domain takes at most one copy or fragment of an object, so one large
// domain adds little.
uint64_t ComputeAvailableBytes(const std::map<std::string, uint64_t>& free_bytes_by_domain,
                               uint32_t data_fragment_count = 1);

// The factor by which recoding from `present_count` to `new_count` data fragments multiplies the stored bytes.
double ComputeRecodingGrowth(size_t present_count, size_t new_count);

// The layout in which the most data fits while one failure domain is spare; 1 for copies.
uint32_t ChooseDataFragmentCount(const std::map<std::string, uint64_t>& capacity_by_domain);

}  // namespace rowan
