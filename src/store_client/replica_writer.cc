#include "store_client/replica_writer.h"

#include "store_client/home_store.h"

namespace rowan {
namespace {

// How many groups are rated before a degraded one is good enough.
constexpr size_t kMaxCandidateGroups = 64;
constexpr uint64_t kFractionResolution = 1 << 20;

}  // namespace

struct ReplicaWriter::Attempt {
  PutObjectRequest request;
  TimePoint deadline;
  StoreList pending_stores;
  size_t success_count = 0;
  size_t full_count = 0;
  Status error = MakeError(ErrorCode::kUnavailable);
  // Set on success: the pending copies then count as their stores' backlog.
  bool is_in_background = false;
  WaitQueue copy_completed;
};

ReplicaWriter::GroupRating ReplicaWriter::RateGroup(const PlacementGroup& group) {
  size_t full_count = 0;
  size_t ready_count = 0;
  for (const NodeId store : group.stores) {
    if (health_.IsFull(store)) {
      ++full_count;
    } else if (health_.IsResponsive(store) && !health_.IsFarBehind(store) &&
               FindStore(context_.cluster.topology(), store)->is_live) {
      ++ready_count;
    }
  }
  if (ready_count >= kWriteQuorum) {
    return ready_count == group.stores.size() ? GroupRating::kHealthy : GroupRating::kDegraded;
  }
  return full_count > 0 && full_count + kWriteQuorum > group.stores.size() ? GroupRating::kFull
                                                                           : GroupRating::kNoQuorum;
}

Result<PlacementGroupId> ReplicaWriter::ChoosePlacementGroup() {
  const Topology& topology = context_.cluster.topology();
  const std::vector<PlacementGroup>& groups = topology.placement_groups;
  if (groups.empty()) return MakeError(ErrorCode::kUnavailable, "the topology has no placement groups yet");
  const TimePoint now = context_.runtime.Now();
  const PlacementGroup* current = FindPlacementGroup(topology, current_group_);
  if (!current || now >= rotation_time_ || bytes_since_rotation_ >= options_.group_rotation_bytes ||
      RateGroup(*current) < current_rating_) {
    const size_t first_index = context_.runtime.GetRandomBelow(groups.size());
    for (size_t count = 0; count < groups.size(); ++count) {
      const size_t index = (first_index + count) % groups.size();
      const GroupRating rating = RateGroup(groups[index]);
      if (count == 0 || rating > current_rating_) {
        current_group_ = PlacementGroupId(index + 1);
        current_rating_ = rating;
      }
      if (current_rating_ >= (count < kMaxCandidateGroups ? GroupRating::kHealthy : GroupRating::kDegraded)) break;
    }
    rotation_time_ = now + (current_rating_ >= GroupRating::kDegraded ? options_.group_rotation_interval : 20ms);
    bytes_since_rotation_ = 0;
  }
  if (current_rating_ == GroupRating::kFull) return MakeError(ErrorCode::kNoSpace, "every placement group is full");
  return current_group_;
}

std::optional<ObjectPlacement> ReplicaWriter::ChooseHomePlacement() {
  const TimePoint now = context_.runtime.Now();
  const PlacementGroup* current =
      home_placement_ ? FindPlacementGroup(context_.cluster.topology(), home_placement_->group) : nullptr;
  if (now >= home_rotation_time_ || (current != nullptr && RateGroup(*current) != GroupRating::kHealthy)) {
    home_placement_ = FindHomePlacement();
    home_rotation_time_ = now + options_.group_rotation_interval;
  }
  return home_placement_;
}

std::optional<ObjectPlacement> ReplicaWriter::FindHomePlacement() {
  Runtime& runtime = context_.runtime;
  const Topology& topology = context_.cluster.topology();
  const double fraction = static_cast<double>(runtime.GetRandomBelow(kFractionResolution)) / kFractionResolution;
  const std::optional<NodeId> home_store =
      ChooseHomeStore(topology, context_.cluster.self().id, fraction, runtime.GetWallTime());
  if (!home_store) return std::nullopt;
  std::vector<ObjectPlacement> candidates;
  for (size_t index = 0; index < topology.placement_groups.size(); ++index) {
    const PlacementGroup& group = topology.placement_groups[index];
    const size_t member_index = std::ranges::find(group.stores, *home_store) - group.stores.begin();
    if (member_index < std::min(group.stores.size(), kCopyCount) && group.previous_stores.empty() &&
        RateGroup(group) == GroupRating::kHealthy) {
      candidates.push_back({PlacementGroupId(index + 1), member_index});
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[runtime.GetRandomBelow(candidates.size())];
}

Task<Status> ReplicaWriter::Put(ObjectId object, Buffer blocks) {
  bytes_since_rotation_ += blocks.size();
  const TimePoint deadline = context_.runtime.Now() + options_.timeout;
  for (Epoch tried_epoch;;) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), object.placement_group);
    if (group != nullptr && group->epoch != tried_epoch) {
      tried_epoch = group->epoch;
      const Status status = co_await PutInEpoch({object, group->epoch, blocks, options_.uses_reserve},
                                                StoreList(group->stores.begin(), group->stores.end()), deadline);
      if (status.code != ErrorCode::kStaleEpoch) co_return status;
      continue;
    }
    context_.cluster.RequestHeartbeat();
    if (!co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot learn the epoch of placement group {}",
                          object.placement_group);
    }
  }
}

Task<Status> ReplicaWriter::PutInEpoch(PutObjectRequest request, StoreList stores, TimePoint deadline) {
  const auto attempt = std::make_shared<Attempt>();
  attempt->request = std::move(request);
  attempt->deadline = deadline;
  // The other stores bypass the page cache and are faster, so they are sent their copies first.
  if (!stores.empty()) std::swap(stores[GetPreferredStoreIndex(attempt->request.object, stores.size())], stores.back());
  // A store that is far behind gets its copy only if the others fail; otherwise anti-entropy brings it.
  StoreList standby_stores;
  for (const NodeId store : stores) {
    health_.IsFarBehind(store) ? standby_stores.push_back(store) : StartCopy(attempt, store);
  }
  while (attempt->success_count < kWriteQuorum && attempt->error.code != ErrorCode::kStaleEpoch) {
    if (attempt->success_count + attempt->pending_stores.size() >= kWriteQuorum) {
      if (standby_stores.empty()) {
        co_await attempt->copy_completed.Wait();
        continue;
      }
      if (co_await WaitUntil(context_.runtime, attempt->copy_completed,
                             context_.runtime.Now() + options_.max_hedge_delay)) {
        continue;
      }
    }
    if (standby_stores.empty()) break;
    for (const NodeId store : std::exchange(standby_stores, {})) StartCopy(attempt, store);
  }
  attempt->is_in_background = true;
  for (const NodeId store : attempt->pending_stores) health_.GetBacklogBytes(store) += attempt->request.blocks.size();

  if (attempt->success_count >= kWriteQuorum) co_return Status();
  if (attempt->error.code == ErrorCode::kStaleEpoch) co_return attempt->error;
  const bool is_full = attempt->full_count > 0 && attempt->full_count + kWriteQuorum > stores.size();
  co_return MakeError(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                      "cannot store {} copies in placement group {}: {}", kWriteQuorum,
                      attempt->request.object.placement_group, attempt->error);
}

void ReplicaWriter::StartCopy(const std::shared_ptr<Attempt>& attempt, NodeId store) {
  attempt->pending_stores.push_back(store);
  copies_.Spawn(PutCopy(attempt, store));
}

Task<> ReplicaWriter::PutCopy(std::shared_ptr<Attempt> attempt, NodeId store) {
  Result<Empty> result;
  if (const NodeInfo* node = FindStore(context_.cluster.topology(), store)) {
    result = co_await context_.rpc_client.Call(node->address, attempt->request,
                                               attempt->deadline - context_.runtime.Now(), options_.silence_timeout);
  }
  if (result.ok()) {
    ++attempt->success_count;
  } else {
    health_.RecordFailure(store, result.code());
    if (result.code() == ErrorCode::kNoSpace) ++attempt->full_count;
    if (result.code() == ErrorCode::kStaleEpoch) context_.cluster.RequestHeartbeat();
    if (attempt->error.code != ErrorCode::kStaleEpoch) attempt->error = result.status();
  }
  attempt->pending_stores.erase(std::ranges::find(attempt->pending_stores, store));
  if (attempt->is_in_background) health_.GetBacklogBytes(store) -= attempt->request.blocks.size();
  attempt->copy_completed.NotifyAll();
}

}  // namespace rowan
