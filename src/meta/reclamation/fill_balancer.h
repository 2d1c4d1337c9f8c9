// Chooses objects to move between placement groups until every store has its share of the bytes. The catalog moves only
// whole groups, which is too coarse once a cluster has many more stores than when its data was written.
//
// It keeps a model of the stores' fills, which it takes from the catalog and updates with each move that it chooses.
#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "payload/placement.h"
#include "rpc/schema/store_fills.h"

namespace rowan {

class FillBalancer {
 public:
  explicit FillBalancer(NodeContext context) : context_(context) {}

  // Starts balancing if the fill is uneven, all stores are live and no group has changed since the previous call.
  Task<> Refresh();
  // Chooses no moves until the next Refresh.
  void Stop() { groups_.clear(); }
  bool is_balancing() const { return !groups_.empty(); }
  // Changes when objects that were passed over are worth another look.
  uint64_t revision() const { return revision_; }

  // True if an object of `size` bytes at `source` should go to a group with `data_fragment_count`.
  bool ShouldMove(Placement source, uint64_t size, uint32_t data_fragment_count);
  void RecordRemoval(Placement source, uint64_t size) { AddBytes(source.group(), -static_cast<double>(size)); }
  // The group that most needs a new object of `size` bytes, which it then counts. Nothing unless it is balancing.
  std::optional<Placement> TakeTarget(uint64_t size, uint32_t data_fragment_count);
  // So that one new object changes no store's fill by much.
  size_t GetMaxBatchBytes() const { return groups_.empty() ? kMaxObjectBytes : max_batch_bytes_; }

 private:
  struct Store {
    double used_bytes = 0;
    double fair_bytes = 0;
    bool is_full = false;
  };
  struct Group {
    std::vector<size_t> store_indexes;
    uint32_t data_fragment_count = 1;
    bool accepts_objects = false;
  };

  // Returns the largest relative deviation of a store from its share, or 0 if a member of a group has not reported.
  double BuildModel(const StoreFills& fills);
  // The sum of the members' signed squared deviations, if the group had `added_bytes` more.
  double ComputePressure(const Group& group, double added_bytes) const;
  // PlacementGroupId() if no such group accepts objects.
  PlacementGroupId FindEmptiestGroup(uint32_t data_fragment_count);
  void AddBytes(PlacementGroupId id, double byte_count);

  NodeContext context_;
  std::vector<Store> stores_;
  std::vector<Group> groups_;  // As in the topology. Empty unless it is balancing.
  std::map<uint32_t, PlacementGroupId> emptiest_groups_;
  // Every shard corrects the same deviations, so each counts its moves this many times.
  uint32_t shard_count_ = 1;
  size_t max_batch_bytes_ = kMaxObjectBytes;
  uint64_t epoch_sum_ = 0;
  uint64_t revision_ = 0;
  TimePoint next_revision_time_;
};

}  // namespace rowan
