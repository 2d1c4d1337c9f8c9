#include "cluster/site_channels.h"

#include <algorithm>

#include "cluster/grant_rules.h"

namespace rowan {

bool MatchesChannel(const std::vector<std::string>& patterns, const std::string& channel) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return CoversTarget({.target_name = pattern}, channel); });
}

bool CarriesChannel(const Topology& topology, NodeId site, const std::string& channel) {
  const auto limit = topology.site_channels.find(site);
  return limit == topology.site_channels.end() || MatchesChannel(limit->second, channel);
}

std::vector<NodeId> ListChannelSites(const Topology& topology, const std::string& channel) {
  std::vector<NodeId> sites;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind == NodeKind::kSite && node.state == NodeState::kActive && CarriesChannel(topology, id, channel)) {
      sites.push_back(id);
    }
  }
  return sites;
}

}  // namespace rowan
