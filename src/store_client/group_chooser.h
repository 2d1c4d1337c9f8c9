// Chooses the placement group of each new object, from what this client has observed of the stores. Successive objects
// stay on one group for a while, so that their puts share messages and flushes.
#pragma once

#include "payload/placement.h"
#include "store_client/store_health.h"

namespace rowan {

class GroupChooser {
 public:
  GroupChooser(NodeContext context, const PayloadOptions& options, StoreHealth& health)
      : context_(context), options_(options), health_(health) {}

  // As PayloadClient::ChoosePlacement.
  Result<PlacementChoice> ChoosePlacement(size_t object_bytes, Coding coding, const std::string& storage_class);
  // As PayloadClient::ChooseUploadGroup.
  Result<PlacementGroupId> ChooseUploadGroup(PlacementGroupId connected_group);
  // As PayloadClient::AreAllMembersReady.
  bool AreAllMembersReady(PlacementGroupId id);
  bool HasWriteQuorum(PlacementGroupId id);

 private:
  // In ascending order of preference. In kAvoided all members are ready, but StoreHealth::IsAvoided holds for one.
  enum class GroupRating : uint8_t { kAbsent, kFull, kNoQuorum, kDegraded, kAvoided, kHealthy };

  // The group that currently takes the objects of one layout.
  struct Cursor {
    PlacementGroupId group;
    GroupRating rating = GroupRating::kAbsent;
    TimePoint rotation_time;
    uint64_t rotation_bytes = 0;
    uint64_t assigned_bytes = 0;
  };

  struct ClassCursors {
    Cursor copied;
    Cursor coded;
  };

  GroupRating RateGroup(const PlacementGroup& group);
  // The sum of the squares of the members' fills.
  double ComputeFillCost(const PlacementGroup& group);
  // Moves `cursor` to the best group that a short search finds, if its own has had its turn or has become worse.
  void UpdateCursor(Cursor& cursor, bool is_coded, std::string_view storage_class);
  // Nothing unless this node has a home store in a healthy group.
  std::optional<PlacementChoice> ChooseHomePlacement();
  std::optional<PlacementChoice> FindHomePlacement();

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  ClassCursors default_cursors_;
  std::map<std::string, ClassCursors> cold_cursors_;
  std::optional<PlacementChoice> home_placement_;
  TimePoint home_rotation_time_;
};

}  // namespace rowan
