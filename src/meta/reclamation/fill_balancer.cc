#include "meta/reclamation/fill_balancer.h"

#include <cmath>

#include "payload/erasure_code.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

// With fewer stores, each has so many of the oldest groups that the catalog's moves suffice.
constexpr size_t kMinStoreCount = 13;
// Balancing runs while a store deviates from its share by more than this.
constexpr double kMaxDeviation = 0.1;
// A move must gain as much as one from a store that is 7% above its share to one that has its share.
constexpr double kMinPressureDifference = 0.07 * 0.07;
constexpr double kMaxTargetFill = 0.85;
constexpr double kMaxBatchShare = 0.02;
constexpr size_t kMinBatchBytes = 256 * kKiB;
// Unequal failure domains can make an even fill impossible, and then listing all objects again must be rare.
constexpr Duration kIdleRevisionInterval = 1h;
constexpr Duration kCatalogTimeout = 2s;

}  // namespace

Task<> FillBalancer::Refresh() {
  const Topology& topology = context_.cluster.topology();
  bool is_settled = true;
  size_t store_count = 0;
  for (const auto& [id, node] : topology.nodes) {
    store_count += IsStoreOfClass(node, {}) && node.state == NodeState::kActive ? 1 : 0;
  }
  uint64_t epoch_sum = 0;
  for (const PlacementGroup& group : topology.placement_groups) {
    if (!group.storage_class.empty()) continue;
    epoch_sum += group.epoch.value();
    is_settled &= group.previous_stores.empty() && (!group.is_closed || group.stores.empty());
  }
  is_settled &= std::exchange(epoch_sum_, epoch_sum) == epoch_sum;
  if (is_settled && store_count >= kMinStoreCount && MayHaveForwards(topology)) {
    const Result<StoreFills> fills =
        co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(GetStoreFillsRequest{}, kCatalogTimeout);
    if (fills.ok() && BuildModel(*fills) > kMaxDeviation) {
      if (context_.runtime.Now() >= next_revision_time_) {
        ++revision_;
        next_revision_time_ = context_.runtime.Now() + kIdleRevisionInterval;
      }
      co_return;
    }
  }
  next_revision_time_ = {};
  Stop();
}

double FillBalancer::BuildModel(const StoreFills& fills) {
  stores_.clear();
  groups_.clear();
  emptiest_groups_.clear();
  shard_count_ = std::max(fills.shard_count, 1U);
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 1;
  for (const StoreFill& fill : fills.stores) {
    used_bytes += fill.used_bytes;
    capacity_bytes += fill.nominal_capacity_bytes;
  }
  const double mean_fill = static_cast<double>(used_bytes) / static_cast<double>(capacity_bytes);
  std::map<NodeId, size_t> store_indexes;
  double max_deviation = 0;
  max_batch_bytes_ = kMaxObjectBytes;
  for (const StoreFill& fill : fills.stores) {
    const auto store_bytes = static_cast<double>(fill.used_bytes);
    const double fair_bytes = 1 + mean_fill * static_cast<double>(fill.nominal_capacity_bytes);
    store_indexes[fill.store] = stores_.size();
    stores_.push_back(
        {store_bytes, fair_bytes, store_bytes > kMaxTargetFill * static_cast<double>(fill.capacity_bytes)});
    if (const double excess_bytes = std::abs(store_bytes - fair_bytes); excess_bytes > kMinBatchBytes) {
      max_deviation = std::max(max_deviation, excess_bytes / fair_bytes);
    }
    max_batch_bytes_ = std::clamp(static_cast<size_t>(kMaxBatchShare * fair_bytes), kMinBatchBytes, max_batch_bytes_);
  }
  for (const PlacementGroup& group : context_.cluster.topology().placement_groups) {
    Group& entry =
        groups_.emplace_back(Group{{}, group.data_fragment_count, !group.is_closed && group.storage_class.empty()});
    if (!group.storage_class.empty()) continue;
    for (const NodeId store : group.stores) {
      const auto found = store_indexes.find(store);
      if (found == store_indexes.end()) {
        return 0;
      }
      entry.store_indexes.push_back(found->second);
      entry.accepts_objects &= !stores_[found->second].is_full;
    }
  }
  return max_deviation;
}

double FillBalancer::ComputePressure(const Group& group, double added_bytes) const {
  double pressure = 0;
  for (const size_t index : group.store_indexes) {
    const Store& store = stores_[index];
    const double deviation = (store.used_bytes + added_bytes / group.data_fragment_count) / store.fair_bytes - 1;
    pressure += deviation * std::abs(deviation);
  }
  return pressure;
}

PlacementGroupId FillBalancer::FindEmptiestGroup(uint32_t data_fragment_count) {
  const auto [entry, is_new] = emptiest_groups_.try_emplace(data_fragment_count);
  double min_pressure = std::numeric_limits<double>::infinity();
  for (size_t index = 0; is_new && index < groups_.size(); ++index) {
    const Group& group = groups_[index];
    if (!group.accepts_objects || group.data_fragment_count != data_fragment_count) {
      continue;
    }
    if (const double pressure = ComputePressure(group, static_cast<double>(max_batch_bytes_) / 2);
        pressure < min_pressure) {
      min_pressure = pressure;
      entry->second = PlacementGroupId(index + 1);
    }
  }
  return entry->second;
}

bool FillBalancer::ShouldMove(Placement source, uint64_t size, uint32_t data_fragment_count) {
  if (source.group().value() - 1 >= groups_.size()) {
    return false;
  }
  // Both pressures are those halfway through the move, so that the reverse move is never a gain too.
  const double half_size = static_cast<double>(size) / 2;
  const double pressure = ComputePressure(groups_[source.group().value() - 1], -half_size);
  const PlacementGroupId target = pressure > 0 ? FindEmptiestGroup(data_fragment_count) : PlacementGroupId();
  return target && pressure - ComputePressure(groups_[target.value() - 1], half_size) > kMinPressureDifference;
}

std::optional<Placement> FillBalancer::TakeTarget(uint64_t size, uint32_t data_fragment_count) {
  const PlacementGroupId target = groups_.empty() ? PlacementGroupId() : FindEmptiestGroup(data_fragment_count);
  if (!target) {
    return std::nullopt;
  }
  AddBytes(target, static_cast<double>(size));
  emptiest_groups_.clear();
  return data_fragment_count > 1 ? MakeCodedPlacement(target, data_fragment_count, size) : Placement(target);
}

void FillBalancer::AddBytes(PlacementGroupId id, double byte_count) {
  if (id.value() - 1 >= groups_.size()) {
    return;
  }
  const Group& group = groups_[id.value() - 1];
  for (const size_t index : group.store_indexes) {
    stores_[index].used_bytes += byte_count * shard_count_ / group.data_fragment_count;
  }
  if (byte_count < 0) {
    next_revision_time_ = {};
  }
}

}  // namespace rowan
