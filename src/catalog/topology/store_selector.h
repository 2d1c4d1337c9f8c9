// Tracks the loads of the stores while placement groups are assigned and moved. A store's load is its group count
// divided by its weight.
#pragma once

#include <limits>
#include <map>
#include <string>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

class StoreSelector {
 public:
  static constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();

  struct Store {
    // The load halfway to one more group, and halfway to one fewer. These round each share to the nearest count.
    double GetLoadToAdd() const { return (group_count + 0.5) / weight; }
    double GetLoadToRemove() const { return (group_count - 0.5) / weight; }

    NodeId id;
    size_t domain = 0;
    double weight = 1;
    bool accepts_groups = false;
    uint32_t group_count = 0;
    uint32_t incoming_count = 0;  // The groups that it is being filled with.
  };

  enum class BalanceResult : uint8_t { kBalanced, kMoved, kTargetBusy };

  explicit StoreSelector(uint64_t seed) : seed_(seed) {}

  void AddStore(const NodeInfo& node, double weight, bool accepts_groups);
  Store& GetStore(NodeId id) { return stores_[indexes_.at(id)]; }
  void ClearGroupCounts();
  void CountMembers(const std::vector<NodeId>& members);

  // The least loaded store that can take the place of `replaced` (or of none) among `members`; null if there is none.
  // Ties are broken by a hash, so that a store shares its groups with many others and is repaired from all of them.
  Store* SelectStore(const std::vector<NodeId>& members, NodeId replaced, uint32_t max_incoming_count);
  // The members of a new group, which it counts. Empty if too few failure domains accept groups.
  std::vector<NodeId> SelectMembers(size_t member_count);
  void ReplaceMember(std::vector<NodeId>& members, NodeId replaced, Store& target);
  // Moves one member to a less loaded store. Each move lowers the sum of count * load, so balancing ends.
  BalanceResult BalanceMembers(std::vector<NodeId>& members, uint32_t max_incoming_count);

 private:
  double GetMinLoadToAdd();

  uint64_t seed_;
  std::map<std::string, size_t> domains_;
  std::map<NodeId, size_t> indexes_;
  std::vector<Store> stores_;
  std::optional<double> min_load_to_add_;  // Cached until a count changes.
};

}  // namespace rowan
