// Which peers a site pulls a release from. The live sites form a tree with 2 roots, which alone use the stores.
#pragma once

#include <set>
#include <vector>

#include "base/ids.h"

namespace rowan {

// PlannedRelease::sources for `site`, which has not staged the release. `live_sites` is in ascending order; a site that
// is not among them becomes a leaf. Every source precedes `site` in that order or is staged, so there is no cycle.
std::vector<NodeId> SelectSources(NodeId site, const std::vector<NodeId>& live_sites,
                                  const std::set<NodeId>& staged_sites);

}  // namespace rowan
