#include "cluster/link_sample.h"

#include <algorithm>
#include <span>

namespace rowan {
namespace {

// A median over a target's links then tells a slow target from a slow prober.
constexpr size_t kMinProberCountPerTarget = 3;

bool IsInService(const NodeInfo& node) { return node.is_live && node.state != NodeState::kRemoved; }

}  // namespace

std::vector<NodeId> ListLinkTargets(const Topology& topology) {
  std::vector<NodeId> targets;
  for (const auto& [id, node] : topology.nodes) {
    if (IsInService(node) && (node.kind == NodeKind::kMeta || node.kind == NodeKind::kStore)) targets.push_back(id);
  }
  return targets;
}

std::vector<NodeId> SampleLinkTargets(const Topology& topology, const NodeInfo& prober, size_t check_index) {
  std::vector<NodeId> targets = ListLinkTargets(topology);
  size_t prober_count = 1;
  size_t prober_index = 0;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind != prober.kind || id == prober.id || !IsInService(node)) continue;
    ++prober_count;
    prober_index += id < prober.id ? 1 : 0;
  }
  const size_t half_count =
      std::max(kMinSampledLinkCount / 2, (kMinProberCountPerTarget * targets.size() + prober_count - 1) / prober_count);
  if (targets.size() <= 2 * half_count) return targets;

  std::ranges::rotate(targets, targets.begin() + static_cast<ptrdiff_t>(prober_index * half_count % targets.size()));
  const std::span others = std::span(targets).subspan(half_count);
  std::ranges::rotate(others, others.begin() + static_cast<ptrdiff_t>(check_index * half_count % others.size()));
  targets.resize(2 * half_count);
  return targets;
}

}  // namespace rowan
