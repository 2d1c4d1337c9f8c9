// Decides which stores hold each placement group. These are pure functions of their arguments.
//
// Invariants: a group has 3 stores in distinct failure domains. A change replaces one store and increments the epoch.
// The next change starts only after at least 2 of the new members hold everything from the epochs before, so every
// object is always on 2 members of either `stores` or `previous_stores`.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

using PlacementChanges = std::map<PlacementGroupId, PlacementGroup>;

// What the leader knows from heartbeats, beyond NodeInfo::is_live.
struct StoreObservations {
  std::set<NodeId> failed_stores;  // Silent for so long that they are to be replaced.
  std::set<NodeId> full_stores;    // Not to be given more groups.
  // The stores that report a changing group's current epoch as filled.
  std::map<PlacementGroupId, std::set<NodeId>> filled_stores;

  bool operator==(const StoreObservations&) const = default;
};

// Bounds on the groups that one store is being filled with.
struct PlacementLimits {
  uint32_t max_repairs_per_store = 0;
  uint32_t max_balancing_moves_per_store = 0;
};

// Requires stores in at least 3 failure domains among `nodes`. The result needs no balancing.
PlacementChanges PlanInitialPlacement(const std::vector<NodeInfo>& nodes, size_t group_count, uint64_t seed);

// Finishes the changes that are complete, then starts repairs, drains and balancing moves, in that order of priority.
PlacementChanges PlanPlacementChanges(const Topology& topology, const StoreObservations& observations,
                                      const PlacementLimits& limits);

// Per store, the groups of which it is a current or previous member.
std::map<NodeId, uint32_t> CountPlacementGroups(const Topology& topology);

// The failure domains in which most of the stores that hold groups are not live. With several of them, the cause is
// more likely a partition or a power failure than lost disks, so automatic replacement stops.
size_t CountDownFailureDomains(const Topology& topology);

// The most new data that fits if each failure domain takes at most one copy, so one large domain adds little.
uint64_t ComputeAvailableBytes(const std::map<std::string, uint64_t>& free_bytes_by_domain);

}  // namespace rowan
