// Lookups of placement groups and their members in a topology.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "payload/block_checksums.h"
#include "rpc/schema/topology.h"

namespace rowan {

using StoreList = absl::InlinedVector<NodeId, kMaxMemberCount + 1>;

struct PlacementChoice {
  Placement placement;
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

// The index of a holder of `group`. A store that is in both lists has the same index in each.
inline uint32_t GetMemberIndex(const PlacementGroup& group, NodeId holder) {
  const std::vector<NodeId>& members = ContainsStore(group.stores, holder) ? group.stores : group.previous_stores;
  return std::ranges::find(members, holder) - members.begin();
}

// What `holder` keeps of the group `id`.
inline Placement GetPartition(PlacementGroupId id, const PlacementGroup& group, NodeId holder) {
  return group.is_coded() ? Placement(id).GetFragment(GetMemberIndex(group, holder)) : id;
}

// The id under which the member at `member_index` stores its copy or fragment of `object`.
inline ObjectId GetStoredId(ObjectId object, size_t member_index) {
  if (object.placement.is_coded()) object.placement = object.placement.GetFragment(member_index);
  return object;
}

// The inverse of GetStoredId: the id that maps use.
inline ObjectId GetWholeId(ObjectId stored) {
  stored.placement = stored.placement.GetWhole();
  return stored;
}

// The data fragment count for new coded objects of a class, which is that of its newest open coded group; 1 if there is
// none.
inline uint32_t GetCurrentDataFragmentCount(const Topology& topology, std::string_view storage_class = {}) {
  const auto& groups = topology.placement_groups;
  const auto newest = std::find_if(groups.rbegin(), groups.rend(), [&](const auto& group) {
    return group.is_coded() && !group.is_closed && group.storage_class == storage_class;
  });
  return newest == groups.rend() ? 1 : newest->data_fragment_count;
}

// Without coded groups or further classes, no object has been or needs to be forwarded.
inline bool MayHaveForwards(const Topology& topology) {
  return std::any_of(topology.placement_groups.rbegin(), topology.placement_groups.rend(),
                     [](const PlacementGroup& group) { return group.is_coded() || !group.storage_class.empty(); });
}

// The index of the store that all clients read the copied `object` from, so that it takes only one page cache.
inline size_t GetPreferredStoreIndex(const ObjectId& object, size_t store_count) {
  return HashObjectId(object) % store_count;
}

}  // namespace rowan
