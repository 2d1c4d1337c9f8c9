#include "catalog/topology/store_selector.h"

#include <algorithm>

#include "base/checksum.h"

namespace rowan {

void StoreSelector::AddStore(const NodeInfo& node, double weight, bool accepts_groups) {
  const size_t domain = domains_.try_emplace(node.failure_domain, domains_.size()).first->second;
  indexes_[node.id] = stores_.size();
  stores_.push_back({node.id, domain, weight, accepts_groups});
}

void StoreSelector::ClearGroupCounts() {
  for (Store& store : stores_) store.group_count = 0;
  min_load_to_add_.reset();
}

void StoreSelector::CountMembers(const std::vector<NodeId>& members) {
  for (const NodeId member : members) ++GetStore(member).group_count;
  min_load_to_add_.reset();
}

StoreSelector::Store* StoreSelector::SelectStore(const std::vector<NodeId>& members, NodeId replaced,
                                                 uint32_t max_incoming_count) {
  std::vector<bool> is_domain_used(domains_.size());
  for (const NodeId member : members) {
    if (member != replaced) is_domain_used[GetStore(member).domain] = true;
  }
  std::vector<Store*> candidates;
  double min_load = std::numeric_limits<double>::infinity();
  for (Store& store : stores_) {
    if (!store.accepts_groups || store.id == replaced || store.incoming_count >= max_incoming_count ||
        is_domain_used[store.domain] || store.GetLoadToAdd() > min_load) {
      continue;
    }
    if (std::exchange(min_load, store.GetLoadToAdd()) > store.GetLoadToAdd()) candidates.clear();
    candidates.push_back(&store);
  }
  return candidates.empty() ? nullptr : candidates[ComputeChecksum("", seed_++) % candidates.size()];
}

std::vector<NodeId> StoreSelector::SelectMembers(size_t member_count) {
  std::vector<NodeId> members;
  while (members.size() < member_count) {
    const Store* store = SelectStore(members, NodeId(), kUnlimited);
    if (store == nullptr) return {};
    // In random order, because only the data fragments serve reads.
    members.insert(members.begin() + ComputeChecksum("", seed_++) % (members.size() + 1), store->id);
  }
  CountMembers(members);
  return members;
}

void StoreSelector::ReplaceMember(std::vector<NodeId>& members, NodeId replaced, Store& target) {
  --GetStore(replaced).group_count;
  ++target.group_count;
  ++target.incoming_count;
  std::ranges::replace(members, replaced, target.id);
  min_load_to_add_.reset();
}

StoreSelector::BalanceResult StoreSelector::BalanceMembers(std::vector<NodeId>& members, uint32_t max_incoming_count) {
  std::vector<NodeId> sources = members;
  std::ranges::sort(sources, std::greater(), [&](NodeId id) { return std::pair(GetStore(id).GetLoadToRemove(), id); });
  BalanceResult result = BalanceResult::kBalanced;
  for (const NodeId source : sources) {
    const double source_load = GetStore(source).GetLoadToRemove();
    if (source_load <= GetMinLoadToAdd()) break;
    Store* target = SelectStore(members, source, kUnlimited);
    if (target == nullptr || source_load <= target->GetLoadToAdd()) continue;
    // A busy target is waited for: the next best one would have to pass the group on.
    result = BalanceResult::kTargetBusy;
    if (target->incoming_count >= max_incoming_count) continue;
    ReplaceMember(members, source, *target);
    return BalanceResult::kMoved;
  }
  return result;
}

double StoreSelector::GetMinLoadToAdd() {
  if (!min_load_to_add_) {
    double min_load = std::numeric_limits<double>::infinity();
    for (const Store& store : stores_) {
      if (store.accepts_groups) min_load = std::min(min_load, store.GetLoadToAdd());
    }
    min_load_to_add_ = min_load;
  }
  return *min_load_to_add_;
}

}  // namespace rowan
