// Lookups of placement groups and their members in a topology.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "payload/block_checksums.h"
#include "rpc/schema/topology.h"

namespace rowan {

// The copies that make an object durable (I2).
inline constexpr size_t kWriteQuorum = 2;

using StoreList = absl::InlinedVector<NodeId, 4>;

struct ObjectPlacement {
  PlacementGroupId group;
  // If set, the object's id should make this member of the group its preferred store (GetPreferredStoreIndex).
  std::optional<size_t> preferred_index;
};

// Null if the topology has no such group.
inline const PlacementGroup* FindPlacementGroup(const Topology& topology, PlacementGroupId id) {
  return id && id.value() <= topology.placement_groups.size() ? &topology.placement_groups[id.value() - 1] : nullptr;
}

// Null if the node is unknown or has been removed.
inline const NodeInfo* FindStore(const Topology& topology, NodeId id) {
  const auto found = topology.nodes.find(id);
  return found == topology.nodes.end() || found->second.state == NodeState::kRemoved ? nullptr : &found->second;
}

inline bool ContainsStore(std::span<const NodeId> stores, NodeId store) {
  return std::ranges::find(stores, store) != stores.end();
}

// Every store that may hold the group's objects. Previous members come first, because a new one may not be filled yet.
inline StoreList ListHolders(const PlacementGroup& group) {
  StoreList holders(group.previous_stores.begin(), group.previous_stores.end());
  for (const NodeId store : group.stores) {
    if (!ContainsStore(group.previous_stores, store)) holders.push_back(store);
  }
  return holders;
}

// The index of the store that all clients read `object` from, so that it takes only one page cache.
inline size_t GetPreferredStoreIndex(const ObjectId& object, size_t store_count) {
  return HashObjectId(object) % store_count;
}

}  // namespace rowan
