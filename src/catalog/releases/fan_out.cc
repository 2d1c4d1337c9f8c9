#include "catalog/releases/fan_out.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kRootCount = 2;
constexpr size_t kChildCount = 4;
constexpr size_t kMaxStagedSources = 2;

}  // namespace

std::vector<NodeId> SelectSources(NodeId site, const std::vector<NodeId>& live_sites,
                                  const std::set<NodeId>& staged_sites) {
  const size_t rank = std::ranges::find(live_sites, site) - live_sites.begin();
  std::vector<NodeId> sources;
  size_t ancestor_rank = rank;
  while (ancestor_rank >= kRootCount) {
    // Siblings are spread over the parents, so that a small cluster uses both roots.
    const size_t child_index = ancestor_rank - kRootCount;
    ancestor_rank = child_index / (kRootCount * kChildCount) * kRootCount + child_index % kRootCount;
    sources.push_back(live_sites[ancestor_rank]);
  }
  if (!sources.empty()) sources.push_back(live_sites[(ancestor_rank + 1) % kRootCount]);
  if (std::ranges::any_of(sources, [&](NodeId source) { return staged_sites.contains(source); })) return sources;

  // A late site, or one whose ancestors are late, pulls from sites that are already done.
  std::vector<NodeId> staged_sources;
  std::ranges::copy_if(live_sites, std::back_inserter(staged_sources),
                       [&](NodeId source) { return staged_sites.contains(source); });
  if (staged_sources.empty()) return sources;
  std::ranges::rotate(staged_sources, staged_sources.begin() + static_cast<ptrdiff_t>(rank % staged_sources.size()));
  staged_sources.resize(std::min(staged_sources.size(), kMaxStagedSources));
  sources.insert(sources.begin(), staged_sources.begin(), staged_sources.end());
  return sources;
}

}  // namespace rowan
