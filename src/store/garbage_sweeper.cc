#include "store/garbage_sweeper.h"

#include "store/dead_objects.h"

namespace rowan {
namespace {

constexpr size_t kPageSize = 1024;
constexpr Duration kDropInterval = 2s;

Result<std::vector<ObjectId>> ListPage(ObjectLog& log, const std::optional<ObjectId>& cursor) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<StoredObject> page, log.ListObjects(cursor, kPageSize));
  std::vector<ObjectId> objects;
  for (const StoredObject& stored : page) objects.push_back(stored.object);
  return objects;
}

}  // namespace

GarbageSweeper::GarbageSweeper(const StoreContext& context) : context_(context) {
  tasks_.Spawn(SweepPeriodically());
  tasks_.Spawn(DropPartitionsWhenLeft());
}

Task<Result<StoreGarbageReport>> GarbageSweeper::CollectNow() {
  const uint64_t initial_disk_bytes = context_.log.GetUsage().disk_bytes;
  const Result<uint64_t> deleted_count = co_await Sweep(Duration::zero());
  ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.Compact());
  ROWAN_CO_RETURN_IF_ERROR(deleted_count);
  const uint64_t disk_bytes = context_.log.GetUsage().disk_bytes;
  co_return StoreGarbageReport{*deleted_count, initial_disk_bytes - std::min(initial_disk_bytes, disk_bytes)};
}

Task<> GarbageSweeper::SweepPeriodically() {
  // Soon after a start, which may have undone deletions, and after a failure.
  const Duration short_interval = context_.options.sweep_interval / 10;
  for (Duration delay = short_interval;;) {
    const TimePoint due_time = context_.runtime.Now() + delay / 2 + context_.runtime.GetRandomDuration(delay / 2);
    // sweep_page_interval bounds the load on the shards, however often sweeps are requested.
    std::ignore = co_await WaitUntil(context_.runtime, sweep_requested_, due_time);
    const bool has_succeeded = (co_await Sweep(context_.options.sweep_page_interval)).ok();
    delay = has_succeeded ? context_.options.sweep_interval : short_interval;
  }
}

Task<Result<uint64_t>> GarbageSweeper::Sweep(Duration page_interval) {
  uint64_t deleted_count = 0;
  Status last_error;
  std::set<VolumeId> seen_volumes;
  for (std::optional<ObjectId> cursor;;) {
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects, ListPage(context_.log, cursor));
    if (objects.empty()) break;
    cursor = objects.back();
    for (const ObjectId& object : objects) {
      // The shard that a volume has left calls all its objects undecided.
      if (seen_volumes.insert(object.volume).second) context_.cluster.ForgetVolume(object.volume);
    }
    const ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(objects));
    for (const ObjectId& object : verdicts.dead) ROWAN_CO_RETURN_IF_ERROR(context_.log.Delete(object));
    deleted_count += verdicts.dead.size();
    context_.runtime.metrics().GetValue("store_swept_objects_total") += verdicts.dead.size();
    if (!verdicts.status.ok()) last_error = verdicts.status;
    co_await context_.runtime.Sleep(page_interval);
  }
  ROWAN_CO_RETURN_IF_ERROR(last_error);
  co_return deleted_count;
}

Task<> GarbageSweeper::DropPartitionsWhenLeft() {
  while (true) {
    co_await context_.runtime.Sleep(kDropInterval);
    for (const Placement partition : context_.log.ListPartitions()) {
      if (ShouldDrop(partition)) std::ignore = co_await DropPartition(partition);  // The next round tries again.
    }
  }
}

bool GarbageSweeper::ShouldDrop(Placement partition) const {
  return context_.cluster.is_topology_confirmed() && context_.FindGroup(partition.group()) != nullptr &&
         !context_.HoldsPartition(partition);
}

Task<Status> GarbageSweeper::DropPartition(Placement partition) {
  for (ObjectId cursor{.placement = partition}; ShouldDrop(partition);) {
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects, ListPage(context_.log, cursor));
    std::erase_if(objects, [&](const ObjectId& object) { return object.placement.GetPartition() != partition; });
    if (objects.empty()) break;
    cursor = objects.back();
    ROWAN_CO_RETURN_IF_ERROR(co_await HandOverObjects(partition.group(), std::move(objects)));
  }
  co_return Status();
}

Task<Status> GarbageSweeper::HandOverObjects(PlacementGroupId id, std::vector<ObjectId> objects) {
  const PlacementGroup group = *context_.FindGroup(id);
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
      present_counts[index] += (*copies)[index].state == CopyState::kPresent ? 1 : 0;
    }
  }
  if (reachable_stores.size() < group.GetWriteQuorum() || context_.FindGroup(id)->epoch != group.epoch) {
    co_return MakeError(ErrorCode::kUnavailable, "placement group {} is not ready for a handover", id);
  }
  const size_t required_count = group.is_coded() ? group.stores.size() : group.GetWriteQuorum();
  std::vector<ObjectId> remaining_objects;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (present_counts[index] < required_count) {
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
