// Chooses the links that a gateway or site probes for `rowan status`, so that a check of the whole cluster costs in
// proportion to its nodes (journal/probe-storms.md).
#pragma once

#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

inline constexpr size_t kMinSampledLinkCount = 20;

// The live meta servers and stores.
std::vector<NodeId> ListLinkTargets(const Topology& topology);

// Returns kMinSampledLinkCount of ListLinkTargets, or more if `prober` has few peers of its kind. Half of the sample is
// fixed, and such that those peers together probe every target several times. The other half advances with
// `check_index`, so that repeated checks probe every link.
std::vector<NodeId> SampleLinkTargets(const Topology& topology, const NodeInfo& prober, size_t check_index);

}  // namespace rowan
