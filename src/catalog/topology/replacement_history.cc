#include "catalog/topology/replacement_history.h"

#include <algorithm>

namespace rowan {

std::map<PlacementGroupId, Replacement> ReplacementHistory::Update(const Topology& topology,
                                                                   const NodeMonitor& monitor) {
  if (std::exchange(version_, topology.version) != topology.version) {
    // After any later change, the members before the replacement are no longer a valid list.
    std::erase_if(replacements_, [&](const auto& entry) {
      return topology.placement_groups[entry.first.value() - 1].epoch != entry.second.epoch;
    });
    for (PlacementGroupId id(1); id.value() <= topology.placement_groups.size(); ++id) {
      const PlacementGroup& group = topology.placement_groups[id.value() - 1];
      for (const NodeId store : group.previous_stores) {
        if (topology.nodes.at(store).is_live || std::ranges::count(group.stores, store) > 0) continue;
        replacements_[id] = {group.epoch, store, group.previous_stores};
      }
    }
  }
  std::map<PlacementGroupId, Replacement> reversible;
  for (auto entry = replacements_.begin(); entry != replacements_.end();) {
    const NodeReport* report = monitor.FindRecentReport(entry->second.store);
    // A store that fails to open its log sends heartbeats too.
    const bool has_returned = report != nullptr && report->capacity_bytes > 0;
    const bool is_usable = has_returned && report->used_bytes > 0 && !report->is_disk_unwritable;
    if (is_usable) reversible.insert(*entry);
    entry = has_returned && !is_usable ? replacements_.erase(entry) : std::next(entry);
  }
  return reversible;
}

}  // namespace rowan
