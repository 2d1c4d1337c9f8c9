#include "meta/server/witness_choice.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

#include "base/checksum.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr ptrdiff_t kNormalWitnessCount = 3;
constexpr ptrdiff_t kMaxWitnessCount = 5;

// Best first.
enum class Suitability : uint8_t { kIndependent, kBesideMember, kDraining, kDown };

struct Candidate {
  Suitability suitability;
  // Spreads the groups over the stores, and keeps a group's choice when other stores come and go.
  uint64_t hash;
  const NodeInfo* store;
};

// The best store of each failure domain, best first.
std::vector<Candidate> ListCandidates(const Topology& topology, const GroupInfo& group) {
  std::set<std::string_view> member_domains;
  for (const GroupMember& member : group.members) member_domains.insert(topology.nodes.at(member.node).failure_domain);
  const auto get_suitability = [&](const NodeInfo& store) {
    if (!store.is_live) return Suitability::kDown;
    if (store.state == NodeState::kDraining) return Suitability::kDraining;
    return member_domains.contains(store.failure_domain) ? Suitability::kBesideMember : Suitability::kIndependent;
  };
  std::vector<Candidate> stores;
  for (const auto& [id, node] : topology.nodes) {
    // A commit may wait for a witness's flush, which the disks of other classes would delay.
    if (!IsStoreOfClass(node, {}) || node.state == NodeState::kRemoved) continue;
    stores.push_back({get_suitability(node), ComputeChecksum(node.name, group.id.value()), &node});
  }
  std::ranges::sort(stores, {}, [](const Candidate& store) { return std::tie(store.suitability, store.hash); });
  std::vector<Candidate> candidates;
  std::set<std::string_view> used_domains;
  for (const Candidate& candidate : stores) {
    if (used_domains.insert(candidate.store->failure_domain).second) candidates.push_back(candidate);
  }
  return candidates;
}

}  // namespace

std::vector<GroupMember> ChooseWitnesses(const Topology& topology, const GroupInfo& group) {
  if (!topology.HasFeatureVersion(kFeatureVersion5)) return {};
  const std::vector<Candidate> candidates = ListCandidates(topology, group);
  ptrdiff_t good_count = std::ranges::count(candidates, Suitability::kIndependent, &Candidate::suitability);
  if (good_count < kNormalWitnessCount) {
    good_count += std::ranges::count(candidates, Suitability::kBesideMember, &Candidate::suitability);
  }
  ptrdiff_t count = good_count >= kMaxWitnessCount ? kMaxWitnessCount : kNormalWitnessCount;
  if (count > std::ssize(candidates)) count = candidates.empty() ? 0 : 1;
  std::vector<GroupMember> witnesses;
  for (const Candidate& candidate : std::span(candidates).first(count)) {
    witnesses.push_back({candidate.store->id, candidate.store->address});
  }
  return witnesses;
}

std::vector<Observer> ListObservers(const Topology& topology, const std::vector<NodeInfo>& initial_nodes,
                                    bool is_shard) {
  std::vector<Observer> observers;
  const auto add_observer = [&](const NodeInfo& node) {
    const bool is_observer = node.kind == NodeKind::kGateway || node.kind == NodeKind::kStore;
    if (!is_observer || node.state == NodeState::kRemoved) return;
    observers.push_back({node.address, is_shard && node.kind == NodeKind::kGateway ? node.name : "", node.name});
  };
  for (const auto& [id, node] : topology.nodes) add_observer(node);
  if (topology.nodes.empty()) std::ranges::for_each(initial_nodes, add_observer);
  return observers;
}

}  // namespace rowan
