// How a host learns which sites share a location, so that it probes a few sites of each (journal/probe-storms.md).
#pragma once

#include <vector>

#include "rpc/method.h"

namespace rowan {

// Servers with at most this round-trip time between them share a location.
inline constexpr Duration kMaxLocalRoundTripTime = 3ms;
// A host probes this many sites at first, so a cluster with no more sites needs no neighbors.
inline constexpr size_t kInitialSiteProbeCount = 4;

// Returns the other sites that the receiver has so far found in its location. It is only a hint.
struct ListSiteNeighborsRequest {
  static constexpr Method kMethod{748, "ListSiteNeighbors", Role::kClient};
  using Response = std::vector<Address>;
};

}  // namespace rowan
