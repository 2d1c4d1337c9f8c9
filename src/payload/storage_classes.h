// Lookups of storage classes in a topology. A class exists through the stores and placement groups that name it, and
// the default class has the empty name.
#pragma once

#include <set>
#include <string>

#include "payload/placement.h"

namespace rowan {

// What commands call the default class.
inline constexpr std::string_view kDefaultClassName = "default";
// What `volume set --cold-class` takes to stop moving data. No class has this name.
inline constexpr std::string_view kNoClassName = "none";
// Of a forward's target in a bucket.
inline constexpr size_t kMaxBucketObjectBytes = 64 * kMiB;

inline std::string_view GetClassDisplayName(std::string_view storage_class) {
  return storage_class.empty() ? kDefaultClassName : storage_class;
}

inline bool IsStoreOfClass(const NodeInfo& node, std::string_view storage_class) {
  return node.kind == NodeKind::kStore && node.storage_class == storage_class;
}

// The class of the objects of `group`. An unknown group counts as one of the default class.
inline std::string_view GetStorageClass(const Topology& topology, PlacementGroupId group) {
  const PlacementGroup* found = FindPlacementGroup(topology, group);
  return found != nullptr ? found->storage_class : std::string_view();
}

inline bool IsBucketGroup(const Topology& topology, PlacementGroupId group) {
  const PlacementGroup* found = FindPlacementGroup(topology, group);
  return found != nullptr && found->is_bucket;
}

// Nothing while the class has no placement groups.
inline std::optional<StorageClassId> FindStorageClassId(const Topology& topology, std::string_view storage_class) {
  if (storage_class.empty()) return StorageClassId();
  const auto found = std::ranges::find(topology.placement_groups, storage_class, &PlacementGroup::storage_class);
  if (found == topology.placement_groups.end()) return std::nullopt;
  return StorageClassId(found - topology.placement_groups.begin() + 1);
}

inline bool IsBucketClass(const Topology& topology, std::string_view storage_class) {
  const std::optional<StorageClassId> id = FindStorageClassId(topology, storage_class);
  return id && IsBucketGroup(topology, *id);
}

// The classes that have stores which have not been removed. The default class is always the first.
inline std::set<std::string> ListStoreClasses(const Topology& topology) {
  std::set<std::string> names{""};
  for (const auto& [id, node] : topology.nodes) {
    if (node.state != NodeState::kRemoved) names.insert(node.storage_class);
  }
  return names;
}

}  // namespace rowan
