// Chooses placement groups, and puts objects on their stores. A put succeeds with kWriteQuorum acknowledgements of one
// epoch; those of different epochs never add up, because a seal covers only one.
#pragma once

#include "payload/placement.h"
#include "rpc/schema/store.h"
#include "store_client/store_health.h"

namespace rowan {

class ReplicaWriter {
 public:
  ReplicaWriter(NodeContext context, const PayloadOptions& options, StoreHealth& health)
      : context_(context), options_(options), health_(health) {}

  Result<PlacementGroupId> ChoosePlacementGroup();
  // Nothing unless this node has a home store in a healthy group.
  std::optional<ObjectPlacement> ChooseHomePlacement();
  Task<Status> Put(ObjectId object, Buffer blocks);

 private:
  struct Attempt;
  // In ascending order of preference.
  enum class GroupRating : uint8_t { kFull, kNoQuorum, kDegraded, kHealthy };

  GroupRating RateGroup(const PlacementGroup& group);
  std::optional<ObjectPlacement> FindHomePlacement();
  Task<Status> PutInEpoch(PutObjectRequest request, StoreList stores, TimePoint deadline);
  void StartCopy(const std::shared_ptr<Attempt>& attempt, NodeId store);
  Task<> PutCopy(std::shared_ptr<Attempt> attempt, NodeId store);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;

  PlacementGroupId current_group_;
  GroupRating current_rating_ = GroupRating::kFull;
  TimePoint rotation_time_;
  uint64_t bytes_since_rotation_ = 0;
  std::optional<ObjectPlacement> home_placement_;
  TimePoint home_rotation_time_;
  TaskGroup copies_;
};

}  // namespace rowan
