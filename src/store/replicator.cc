#include "store/replicator.h"

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr size_t kConcurrentGroupsPerPeer = 4;
// Puts and deletions in flight make digests differ, so a difference must stand still for one round, or last this many.
constexpr int kMaxMismatchRounds = 5;
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kStallReportDelay = 30s;

uint64_t HashStates(const std::vector<ReplicaState>& states) { return ComputeChecksum(EncodeToString(states)) | 1; }

bool AreInOneList(const PlacementGroup& group, NodeId left, NodeId right) {
  return (ContainsStore(group.stores, left) && ContainsStore(group.stores, right)) ||
         (ContainsStore(group.previous_stores, left) && ContainsStore(group.previous_stores, right));
}

}  // namespace

Task<Status> GroupReplicator::Start() {
  ROWAN_CO_RETURN_IF_ERROR(co_await catch_up_.Load());
  tasks_.Spawn(WatchTopology());
  co_return Status();
}

Task<> GroupReplicator::WatchTopology() {
  while (true) {
    // The log may be the reason of a failure, and it notifies nobody when it recovers.
    const Duration timeout = Refresh().ok() ? context_.options.idle_anti_entropy_interval : 100ms;
    co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), context_.runtime.Now() + timeout);
  }
}

Status GroupReplicator::Refresh() {
  if (!context_.cluster.is_topology_confirmed()) {
    return MakeError(ErrorCode::kUnavailable, "{} has not reached the catalog yet", context_.cluster.self().name);
  }
  ROWAN_RETURN_IF_ERROR(context_.log.status());
  catch_up_.Refresh();
  const bool is_new_incarnation = std::exchange(incarnation_, catch_up_.incarnation()) != catch_up_.incarnation();
  if (is_new_incarnation) {
    for (auto& [id, peer] : peers_) peer = {};
    filled_epochs_.clear();
  }
  const LogIndex version = context_.cluster.topology().version;
  if (std::exchange(topology_version_, version) != version || is_new_incarnation) RefreshPeers();
  return {};
}

void GroupReplicator::RefreshPeers() {
  std::map<NodeId, std::map<PlacementGroupId, SharedGroup>> groups_by_peer;
  for (PlacementGroupId id(1); const PlacementGroup* group = context_.FindGroup(id); ++id) {
    if (!context_.HoldsGroup(id)) continue;
    for (const NodeId peer : ListHolders(*group)) {
      if (peer == context_.GetSelf() || FindStore(context_.cluster.topology(), peer) == nullptr) continue;
      const SharedGroup* known = FindSharedGroup(peer, id);
      groups_by_peer[peer].emplace(id, known ? *known : SharedGroup());
    }
  }
  for (const auto& [peer, groups] : groups_by_peer) {
    if (peers_.try_emplace(peer).second) tasks_.Spawn(FollowPeer(peer));
  }
  for (auto& [id, peer] : peers_) peer.groups = std::move(groups_by_peer[id]);
  if (urgent_groups_.empty()) last_progress_time_ = context_.runtime.Now();
  for (PlacementGroupId id(1); context_.FindGroup(id) != nullptr; ++id) EvaluateGroup(id);
  peers_refreshed_.NotifyAll();
}

GroupReplicator::SharedGroup* GroupReplicator::FindSharedGroup(NodeId peer, PlacementGroupId group) {
  const auto found_peer = peers_.find(peer);
  if (found_peer == peers_.end()) return nullptr;
  const auto found = found_peer->second.groups.find(group);
  return found == found_peer->second.groups.end() ? nullptr : &found->second;
}

ObjectDigest GroupReplicator::GetLocalDigest(PlacementGroupId id) const {
  return context_.log.GetPartitionDigest(GetPartition(id, *context_.FindGroup(id), context_.GetSelf()));
}

std::vector<ReplicaState> GroupReplicator::ListLocalStates(NodeId peer) const {
  std::vector<ReplicaState> states;
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    for (const auto& [id, shared] : found->second.groups) {
      states.push_back({id, context_.FindGroup(id)->epoch, GetLocalDigest(id), catch_up_.IsComplete(id)});
    }
  }
  return states;
}

Result<ReplicaStates> GroupReplicator::GetReplicaStates(const GetReplicaStatesRequest& request) {
  if (request.topology_version > context_.cluster.topology().version) context_.cluster.RequestHeartbeat();
  ROWAN_RETURN_IF_ERROR(Refresh());
  std::vector<ReplicaState> states = ListLocalStates(request.caller);
  if (HashStates(states) == request.known_hash) return ReplicaStates{incarnation_};
  if (const auto found = peers_.find(request.caller); found != peers_.end()) found->second.agreed_hash = 0;
  return ReplicaStates{incarnation_, std::move(states)};
}

Status GroupReplicator::CheckIncarnation(uint64_t incarnation) {
  ROWAN_RETURN_IF_ERROR(Refresh());
  if (incarnation == incarnation_) return {};
  return MakeError(ErrorCode::kStale, "incarnation {} of {} has ended", incarnation, context_.cluster.self().name);
}

Task<> GroupReplicator::FollowPeer(NodeId peer) {
  Duration delay = kFirstRetryDelay;
  while (!peers_.at(peer).groups.empty()) {
    const LogIndex version = topology_version_;
    co_await SynchronizeWithPeer(peer);
    const Duration interval = context_.options.anti_entropy_interval;
    delay = urgent_groups_.empty() ? interval : std::min(delay * 3 / 2, interval);
    if (version == topology_version_) {
      co_await WaitUntil(context_.runtime, peers_refreshed_, context_.runtime.Now() + delay);
    }
    if (version != topology_version_) delay = kFirstRetryDelay;
  }
  peers_.erase(peer);
}

Task<Result<GroupReplicator::Exchange>> GroupReplicator::ExchangeStates(NodeId peer) {
  ROWAN_CO_RETURN_IF_ERROR(Refresh());
  const std::vector<ReplicaState> local_states = ListLocalStates(peer);
  const GetReplicaStatesRequest request{context_.GetSelf(), topology_version_, HashStates(local_states)};
  Exchange exchange{.local_incarnation = incarnation_};
  ROWAN_CO_ASSIGN_OR_RETURN(const ReplicaStates response, co_await context_.CallPeer(peer, request));
  exchange.remote_incarnation = response.incarnation;
  if (!response.states) exchange.agreed_hash = request.known_hash;
  for (const ReplicaState& remote : response.states ? *response.states : local_states) {
    const auto local =
        std::ranges::lower_bound(local_states, remote.placement_group, {}, &ReplicaState::placement_group);
    if (local != local_states.end() && local->placement_group == remote.placement_group) {
      exchange.comparisons.push_back({*local, remote});
    }
  }
  co_return exchange;
}

Task<> GroupReplicator::SynchronizeWithPeer(NodeId peer) {
  if (!Refresh().ok()) co_return;
  Peer& state = peers_.at(peer);
  // A peer whose own states change calls this store, which clears `agreed_hash`.
  if (context_.runtime.Now() < state.agreement_time + context_.options.idle_anti_entropy_interval &&
      state.agreed_hash == HashStates(ListLocalStates(peer))) {
    co_return;
  }
  const Result<Exchange> exchange = co_await ExchangeStates(peer);
  if (!exchange.ok() || !Refresh().ok()) co_return;
  state.agreed_hash = exchange->agreed_hash;
  state.agreement_time = context_.runtime.Now();

  std::vector<Comparison> queue;
  for (const Comparison& comparison : exchange->comparisons) {
    if (comparison.local.digest == comparison.remote.digest || comparison.remote.digest.object_count == 0) {
      RecordPull(peer, *exchange, comparison);
    } else if (ShouldPull(peer, comparison)) {
      queue.push_back(comparison);
    }
  }
  OrderPulls(queue);
  TaskGroup workers;
  while (workers.size() < std::min(queue.size(), kConcurrentGroupsPerPeer)) {
    workers.Spawn(PullGroups(peer, *exchange, queue));
  }
  co_await workers.Join();
}

// The groups with the least redundancy go to the back, from where they are pulled first. Equals are in random order, so
// that the pulls from different peers seldom wait for the same group.
void GroupReplicator::OrderPulls(std::vector<Comparison>& queue) const {
  for (size_t count = queue.size(); count > 1; --count) {
    std::swap(queue[context_.runtime.GetRandomBelow(count)], queue[count - 1]);
  }
  std::ranges::sort(queue, {}, [this](const Comparison& comparison) {
    return context_.CountDownHolders(comparison.local.placement_group) + (comparison.local.is_complete ? 0 : 1);
  });
}

bool GroupReplicator::ShouldPull(NodeId peer, const Comparison& comparison) {
  const PlacementGroupId id = comparison.local.placement_group;
  SharedGroup* shared = FindSharedGroup(peer, id);
  if (shared == nullptr || shared->pulled == comparison) return false;
  const PlacementGroup& group = *context_.FindGroup(id);
  if (!ContainsStore(group.stores, context_.GetSelf())) {
    // A leaving member needs only to catch up.
    return !catch_up_.IsComplete(id) && ContainsStore(group.previous_stores, peer);
  }
  const bool is_steady = std::exchange(shared->last_mismatch, comparison) == comparison;
  return IsUrgent(id) || is_steady || ++shared->mismatch_count >= kMaxMismatchRounds;
}

Task<> GroupReplicator::PullGroups(NodeId peer, const Exchange& exchange, std::vector<Comparison>& queue) {
  while (!queue.empty()) {
    const Comparison comparison = queue.back();
    queue.pop_back();
    const Status status =
        co_await repairer_.PullGroup(peer, exchange.remote_incarnation, comparison.local.placement_group);
    if (status.ok() && Refresh().ok()) RecordPull(peer, exchange, comparison);
    if (status.code == ErrorCode::kOutcomeUnknown || status.code == ErrorCode::kNoSpace) break;
  }
}

void GroupReplicator::RecordPull(NodeId peer, const Exchange& exchange, Comparison comparison) {
  const PlacementGroupId id = comparison.local.placement_group;
  SharedGroup* shared = FindSharedGroup(peer, id);
  // In another epoch this store may have left the group and dropped what it pulled.
  if (shared == nullptr || exchange.local_incarnation != incarnation_ ||
      comparison.local.epoch != context_.FindGroup(id)->epoch) {
    return;
  }
  *shared = {.pulled = comparison};
  if (IsUrgent(id)) EvaluateGroup(id);
}

void GroupReplicator::EvaluateGroup(PlacementGroupId id) {
  const PlacementGroup& group = *context_.FindGroup(id);
  if (!catch_up_.IsComplete(id) && HasCaughtUp(id, group)) {
    catch_up_.MarkComplete(id);
    if (catch_up_.incomplete_groups().empty()) context_.cluster.RequestHeartbeat();
  }
  const bool must_fill = !group.previous_stores.empty() && ContainsStore(group.stores, context_.GetSelf());
  if (!must_fill) {
    filled_epochs_.erase(id);
  } else if (filled_epochs_[id] != group.epoch && HasPulledSealedMembers(id, group)) {
    filled_epochs_[id] = group.epoch;
    context_.cluster.RequestHeartbeat();
  }
  if (!catch_up_.IsComplete(id) || (must_fill && filled_epochs_[id] != group.epoch)) {
    urgent_groups_.insert(id);
  } else if (urgent_groups_.erase(id) > 0) {
    last_progress_time_ = context_.runtime.Now();
  }
}

// An object that this store acknowledged is also on another member of the same epoch.
bool GroupReplicator::HasCaughtUp(PlacementGroupId id, const PlacementGroup& group) {
  size_t pulled_count = 0;
  size_t skipped_count = 0;
  for (const NodeId peer : ListHolders(group)) {
    const SharedGroup* shared = FindSharedGroup(peer, id);
    if (shared == nullptr || !AreInOneList(group, context_.GetSelf(), peer)) continue;
    if (!shared->pulled && (catch_up_.IsLost(id) || context_.IsLive(peer))) {
      return false;
    }
    ++(shared->pulled ? pulled_count : skipped_count);
  }
  return pulled_count > 0 || skipped_count == 0;
}

bool GroupReplicator::HasPulledSealedMembers(PlacementGroupId id, const PlacementGroup& group) {
  size_t complete_count = 0;
  bool has_pulled_all = true;
  for (const NodeId member : group.previous_stores) {
    if (member == context_.GetSelf()) {
      complete_count += catch_up_.IsComplete(id) ? 1 : 0;
    } else if (const SharedGroup* shared = FindSharedGroup(member, id)) {
      const bool is_sealed =
          shared->pulled && shared->pulled->local.epoch == group.epoch && shared->pulled->remote.epoch >= group.epoch;
      complete_count += is_sealed && shared->pulled->remote.is_complete ? 1 : 0;
      has_pulled_all &= is_sealed;
    }
  }
  // Any write quorum of the previous members meets these.
  return has_pulled_all || complete_count + group.GetWriteQuorum() > group.previous_stores.size();
}

Result<uint64_t> GroupReplicator::CountIncompleteGroups() {
  ROWAN_RETURN_IF_ERROR(Refresh());
  return catch_up_.incomplete_groups().size();
}

void GroupReplicator::FillReport(NodeReport& report) {
  if (!Refresh().ok()) return;
  for (const auto& [id, epoch] : filled_epochs_) {
    if (epoch == context_.FindGroup(id)->epoch) report.filled_epochs.push_back({id, epoch});
  }
  for (PlacementGroupId id(1); const PlacementGroup* group = context_.FindGroup(id); ++id) {
    if (group->is_closed && group->previous_stores.empty() && context_.HoldsGroup(id) && catch_up_.IsComplete(id) &&
        GetLocalDigest(id).object_count == 0) {
      report.emptied_groups.push_back(id);
    }
  }
  if (const size_t count = catch_up_.incomplete_groups().size(); count > 0) {
    report.AddProblem(Severity::kDegraded,
                      fmt::format("is still refilling {} placement groups; wait before you stop another store", count));
  }
  if (!urgent_groups_.empty() && context_.runtime.Now() > last_progress_time_ + kStallReportDelay) {
    report.problems.push_back(
        fmt::format("{} placement groups, such as {}, wait for objects from other stores; start the stores that are "
                    "down, or remove those that are lost",
                    urgent_groups_.size(), *urgent_groups_.begin()));
  }
}

Task<Status> GroupReplicator::MeasureReplication(StoreStatus& status) {
  ROWAN_CO_RETURN_IF_ERROR(Refresh());
  std::vector<NodeId> peers;
  std::vector<Task<Result<Exchange>>> calls;
  for (const auto& [peer, state] : peers_) {
    peers.push_back(peer);
    calls.push_back(ExchangeStates(peer));
  }
  const std::vector<Result<Exchange>> exchanges = co_await RunAll(std::move(calls));
  std::map<std::pair<PlacementGroupId, NodeId>, ObjectDigest> remote_digests;
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!exchanges[index].ok()) continue;
    for (const auto& [local, remote] : exchanges[index]->comparisons) {
      remote_digests[{remote.placement_group, peers[index]}] = remote.digest;
    }
  }
  for (PlacementGroupId id(1); const PlacementGroup* group = context_.FindGroup(id); ++id) {
    if (!ContainsStore(group->stores, context_.GetSelf())) continue;
    const ObjectDigest local = GetLocalDigest(id);
    bool is_under_replicated = !group->previous_stores.empty();
    uint64_t min_object_count = local.object_count;
    for (const NodeId peer : group->stores) {
      if (peer == context_.GetSelf()) continue;
      const auto remote = remote_digests.find({id, peer});
      is_under_replicated |= remote == remote_digests.end() || remote->second != local;
      min_object_count = std::min(min_object_count, remote == remote_digests.end() ? 0 : remote->second.object_count);
    }
    ++status.placement_group_count;
    status.under_replicated_group_count += is_under_replicated ? 1 : 0;
    status.under_replicated_object_count += local.object_count - min_object_count;
  }
  status.incomplete_group_count = catch_up_.incomplete_groups().size();
  co_return Status();
}

}  // namespace rowan
