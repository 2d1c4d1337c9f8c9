#include "store_client/group_chooser.h"

#include "payload/erasure_code.h"
#include "payload/storage_classes.h"
#include "store_client/home_store.h"

namespace rowan {
namespace {

// How many groups are rated before a degraded one is good enough.
constexpr size_t kMaxCandidateGroups = 64;
// The emptiest of this many is chosen. It evens out the fill, and bounds the share of the writes that a new store gets.
constexpr size_t kComparedGroups = 4;
constexpr uint64_t kFractionResolution = 1 << 20;
// Between two searches while no group can take an object.
constexpr Duration kSearchRetryDelay = 20ms;
// Up to this many stores, a host keeps links to all of them, and so can change its group for free.
constexpr size_t kMaxFullyConnectedStoreCount = 16;
// With more stores, coded objects stay on a group this many times longer, so that a stream's reader needs few links.
constexpr int kLargeClusterRotationFactor = 16;

bool IsLargeCluster(const Topology& topology) {
  const auto is_store = [](const auto& entry) { return IsStoreOfClass(entry.second, {}); };
  return std::cmp_greater(std::ranges::count_if(topology.nodes, is_store), kMaxFullyConnectedStoreCount);
}

}  // namespace

Result<PlacementChoice> GroupChooser::ChoosePlacement(size_t object_bytes, Coding coding,
                                                      const std::string& storage_class) {
  ClassCursors& cursors = storage_class.empty() ? default_cursors_ : cold_cursors_[storage_class];
  if (coding == Coding::kRequired || (coding != Coding::kNever && object_bytes >= options_.min_coded_object_bytes)) {
    UpdateCursor(cursors.coded, /*is_coded=*/true, storage_class);
    if (cursors.coded.rating >= (coding == Coding::kWithQuorum ? GroupRating::kDegraded : GroupRating::kAvoided)) {
      cursors.coded.assigned_bytes += object_bytes;
      const PlacementGroup& group = *FindPlacementGroup(context_.cluster.topology(), cursors.coded.group);
      return PlacementChoice{MakeCodedPlacement(cursors.coded.group, group.data_fragment_count, object_bytes)};
    }
  }
  if (coding == Coding::kRequired) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), cursors.coded.group);
    const bool is_full =
        group != nullptr && std::ranges::any_of(group->stores, [this](NodeId store) { return health_.IsFull(store); });
    return MakeError(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                     "no coded group has all its stores available");
  }
  if (storage_class.empty() && object_bytes <= PayloadOptions::kMaxHomeObjectBytes) {
    if (const std::optional<PlacementChoice> choice = ChooseHomePlacement()) return *choice;
  }
  UpdateCursor(cursors.copied, /*is_coded=*/false, storage_class);
  if (cursors.copied.rating == GroupRating::kAbsent) {
    return MakeError(ErrorCode::kUnavailable, "the topology has no placement groups yet");
  }
  if (cursors.copied.rating == GroupRating::kFull) {
    return MakeError(ErrorCode::kNoSpace, "every placement group is full");
  }
  cursors.copied.assigned_bytes += object_bytes;
  return PlacementChoice{cursors.copied.group};
}

Result<PlacementGroupId> GroupChooser::ChooseUploadGroup(PlacementGroupId connected_group) {
  const Topology& topology = context_.cluster.topology();
  const PlacementGroup* group = FindPlacementGroup(topology, connected_group);
  if (group != nullptr && group->is_coded() && group->storage_class.empty() &&
      RateGroup(*group) == GroupRating::kHealthy && IsLargeCluster(topology)) {
    return connected_group;
  }
  Cursor cursor;
  UpdateCursor(cursor, /*is_coded=*/true, /*storage_class=*/{});
  if (cursor.rating != GroupRating::kHealthy) {
    return MakeError(ErrorCode::kUnavailable, "no coded group has all its stores available");
  }
  return cursor.group;
}

bool GroupChooser::AreAllMembersReady(PlacementGroupId id) {
  const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), id);
  return group != nullptr && RateGroup(*group) >= GroupRating::kAvoided;
}

bool GroupChooser::HasWriteQuorum(PlacementGroupId id) {
  const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), id);
  return group != nullptr && RateGroup(*group) >= GroupRating::kDegraded;
}

GroupChooser::GroupRating GroupChooser::RateGroup(const PlacementGroup& group) {
  if (group.is_closed) return GroupRating::kAbsent;
  size_t full_count = 0;
  size_t ready_count = 0;
  for (const NodeId store : group.stores) {
    if (health_.IsFull(store)) {
      ++full_count;
    } else if (health_.IsReadyForPuts(store)) {
      ++ready_count;
    }
  }
  if (ready_count == group.stores.size()) {
    const bool is_avoided =
        std::ranges::any_of(group.stores, [this](NodeId store) { return health_.IsAvoided(store); });
    return is_avoided ? GroupRating::kAvoided : GroupRating::kHealthy;
  }
  if (ready_count >= group.GetWriteQuorum()) return GroupRating::kDegraded;
  return full_count + group.GetWriteQuorum() > group.stores.size() ? GroupRating::kFull : GroupRating::kNoQuorum;
}

double GroupChooser::ComputeFillCost(const PlacementGroup& group) {
  double cost = 0;
  for (const NodeId store : group.stores) cost += static_cast<double>(health_.GetFill(store)) * health_.GetFill(store);
  return cost;
}

void GroupChooser::UpdateCursor(Cursor& cursor, bool is_coded, std::string_view storage_class) {
  const Topology& topology = context_.cluster.topology();
  const TimePoint now = context_.runtime.Now();
  const PlacementGroup* current = FindPlacementGroup(topology, cursor.group);
  if (topology.placement_groups.empty() ||
      (now < cursor.rotation_time && cursor.assigned_bytes < cursor.rotation_bytes &&
       (current == nullptr || RateGroup(*current) >= cursor.rating))) {
    return;
  }
  const uint32_t data_fragment_count = is_coded ? GetCurrentDataFragmentCount(topology, storage_class) : 1;
  std::vector<PlacementGroupId> candidates;
  for (PlacementGroupId id(1); const PlacementGroup* group = FindPlacementGroup(topology, id); ++id) {
    if (group->is_coded() == is_coded && group->data_fragment_count == data_fragment_count &&
        group->storage_class == storage_class) {
      candidates.push_back(id);
    }
  }
  cursor = {};
  double min_cost = 0;
  size_t healthy_count = 0;
  for (size_t count = 0; count < candidates.size(); ++count) {
    std::swap(candidates[count], candidates[count + context_.runtime.GetRandomBelow(candidates.size() - count)]);
    const PlacementGroup& group = *FindPlacementGroup(topology, candidates[count]);
    const GroupRating rating = RateGroup(group);
    const double cost = ComputeFillCost(group);
    if (rating > cursor.rating || (rating == cursor.rating && cost < min_cost)) {
      cursor = {candidates[count], rating};
      min_cost = cost;
    }
    healthy_count += rating == GroupRating::kHealthy ? 1 : 0;
    if (healthy_count == kComparedGroups || (count >= kMaxCandidateGroups && cursor.rating >= GroupRating::kDegraded)) {
      break;
    }
  }
  const bool should_retry = cursor.group && cursor.rating < GroupRating::kDegraded;
  const int factor =
      is_coded && cursor.rating == GroupRating::kHealthy && IsLargeCluster(topology) ? kLargeClusterRotationFactor : 1;
  cursor.rotation_bytes = factor * options_.group_rotation_bytes;
  cursor.rotation_time = now + (should_retry ? kSearchRetryDelay : factor * options_.group_rotation_interval);
}

std::optional<PlacementChoice> GroupChooser::ChooseHomePlacement() {
  const TimePoint now = context_.runtime.Now();
  const PlacementGroup* current =
      home_placement_ ? FindPlacementGroup(context_.cluster.topology(), home_placement_->placement.group()) : nullptr;
  if (now >= home_rotation_time_ || (current != nullptr && RateGroup(*current) != GroupRating::kHealthy)) {
    home_placement_ = FindHomePlacement();
    home_rotation_time_ = now + options_.group_rotation_interval;
  }
  return home_placement_;
}

std::optional<PlacementChoice> GroupChooser::FindHomePlacement() {
  Runtime& runtime = context_.runtime;
  const Topology& topology = context_.cluster.topology();
  const double fraction = static_cast<double>(runtime.GetRandomBelow(kFractionResolution)) / kFractionResolution;
  const std::optional<NodeId> home_store =
      ChooseHomeStore(topology, context_.cluster.self().id, fraction, runtime.GetWallTime());
  if (!home_store) return std::nullopt;
  std::vector<PlacementChoice> candidates;
  for (size_t index = 0; index < topology.placement_groups.size(); ++index) {
    const PlacementGroup& group = topology.placement_groups[index];
    const size_t member_index = std::ranges::find(group.stores, *home_store) - group.stores.begin();
    if (!group.is_coded() && member_index < group.stores.size() && group.previous_stores.empty() &&
        RateGroup(group) == GroupRating::kHealthy) {
      candidates.push_back({PlacementGroupId(index + 1), member_index});
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[runtime.GetRandomBelow(candidates.size())];
}

}  // namespace rowan
