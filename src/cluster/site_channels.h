// Which sites carry a channel, that is, stage and serve its releases. A site without a limit carries every channel.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

// Whether one of the names or `patterns` covers `channel`.
bool MatchesChannel(const std::vector<std::string>& patterns, const std::string& channel);
bool CarriesChannel(const Topology& topology, NodeId site, const std::string& channel);
// The active sites that carry `channel`, live or not, in ascending order.
std::vector<NodeId> ListChannelSites(const Topology& topology, const std::string& channel);

}  // namespace rowan
