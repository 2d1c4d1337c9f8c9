#include "store/partition_dropper.h"

#include "store/dead_objects.h"

namespace rowan {
namespace {

constexpr size_t kPageSize = 512;
constexpr Duration kDropInterval = 2s;

}  // namespace

Task<> PartitionDropper::DropPartitionsWhenLeft() {
  for (std::optional<bool> was_live;;) {
    co_await context_.runtime.Sleep(kDropInterval);
    if (!context_.cluster.is_topology_confirmed()) continue;
    // The catalog gives a returning store its former groups back, for which this leaves it one interval.
    const bool is_live = context_.IsLive(context_.GetSelf());
    if (std::exchange(was_live, is_live) != is_live) continue;
    for (const Placement partition : context_.log.ListPartitions()) {
      if (ShouldDrop(partition)) std::ignore = co_await DropPartition(partition);  // The next round tries again.
    }
  }
}

bool PartitionDropper::ShouldDrop(Placement partition) const {
  return context_.cluster.is_topology_confirmed() && context_.FindGroup(partition.group()) != nullptr &&
         !context_.HoldsPartition(partition);
}

Task<Status> PartitionDropper::DropPartition(Placement partition) {
  for (ObjectId cursor{.placement = partition}; ShouldDrop(partition);) {
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects, co_await context_.ListObjectIds(cursor, kPageSize));
    std::erase_if(objects, [&](const ObjectId& object) { return object.placement.GetPartition() != partition; });
    if (objects.empty() || !ShouldDrop(partition)) break;
    cursor = objects.back();
    ROWAN_CO_RETURN_IF_ERROR(co_await HandOverObjects(partition.group(), std::move(objects)));
  }
  co_return Status();
}

Task<Status> PartitionDropper::HandOverObjects(PlacementGroupId id, std::vector<ObjectId> objects) {
  const PlacementGroup group = *context_.FindGroup(id);
  if (group.stores.empty()) {
    // An emptied group has no member that would find these dead.
    ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(objects));
    co_return co_await context_.log.DeleteObjects(std::move(verdicts.dead));
  }
  std::vector<size_t> present_counts(objects.size());
  StoreList reachable_stores;
  for (size_t member_index = 0; member_index < group.stores.size(); ++member_index) {
    const NodeId store = group.stores[member_index];
    if (!context_.IsLive(store)) continue;
    InspectObjectsRequest request;
    for (const ObjectId& object : objects) request.objects.push_back(GetStoredId(object, member_index));
    const auto copies = co_await context_.CallPeer(store, std::move(request));
    if (!copies.ok() || copies->size() != objects.size()) continue;
    reachable_stores.push_back(store);
    for (size_t index = 0; index < objects.size(); ++index) {
      const bool is_same_part = GetStoredId(objects[index], member_index) == objects[index];
      present_counts[index] += is_same_part && (*copies)[index].state == CopyState::kPresent ? 1 : 0;
    }
  }
  // Loads the index entries, because the deletions must follow the check of the epoch without a suspension.
  ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.PreloadObjects(objects));
  if (reachable_stores.size() < group.GetWriteQuorum() || context_.FindGroup(id)->epoch != group.epoch) {
    co_return MakeError(ErrorCode::kUnavailable, "placement group {} is not ready for a handover", id);
  }
  const size_t required_count = group.is_coded() ? 1 : group.stores.size();
  std::vector<ObjectId> remaining_objects;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (present_counts[index] < required_count || reachable_stores.size() < group.stores.size()) {
      remaining_objects.push_back(objects[index]);
    } else {
      ROWAN_CO_RETURN_IF_ERROR(context_.log.Delete(objects[index]));
    }
  }
  if (remaining_objects.empty()) co_return Status();
  // A member that finds an object dead deletes it here.
  for (const NodeId store : reachable_stores) {
    std::ignore = co_await context_.CallPeer(store, PullObjectsRequest{context_.GetSelf(), remaining_objects});
  }
  co_return Status();
}

}  // namespace rowan
