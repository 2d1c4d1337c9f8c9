// Keeps this store's placement groups equal to its peers', by comparing digests and pulling what it lacks. The same
// pulls fill a missed copy or fragment, a store that lost data, and a group whose members change.
//
// A changing group is filled once two previous members that are sealed and complete have been pulled, or all of them.
#pragma once

#include <map>

#include "store/catch_up_tracker.h"
#include "store/object_repairer.h"

namespace rowan {

class GroupReplicator {
 public:
  GroupReplicator(const StoreContext& context, ObjectRepairer& repairer)
      : context_(context), repairer_(repairer), catch_up_(context) {}

  Task<Status> Start();

  Result<ReplicaStates> GetReplicaStates(const GetReplicaStatesRequest& request);
  // Returns kStale unless `incarnation` is current.
  Status CheckIncarnation(uint64_t incarnation);
  Result<uint64_t> CountIncompleteGroups();
  void FillReport(NodeReport& report);
  // Sets the counts of groups and of under-replicated objects.
  Task<Status> MeasureReplication(StoreStatus& status);

 private:
  // Both sides of one group at one time.
  struct Comparison {
    ReplicaState local;
    ReplicaState remote;
    bool operator==(const Comparison&) const = default;
  };

  struct SharedGroup {
    // The peer's state before the last successful pull: all that it had then is here.
    std::optional<Comparison> pulled;
    Comparison last_mismatch;
    int mismatch_count = 0;
  };

  struct Peer {
    std::map<PlacementGroupId, SharedGroup> groups;
    // Of the states on which both sides last agreed, and when; 0 if they may differ.
    uint64_t agreed_hash = 0;
    TimePoint agreement_time;
  };

  struct Exchange {
    uint64_t local_incarnation = 0;
    uint64_t remote_incarnation = 0;
    uint64_t agreed_hash = 0;  // 0 if the states differ.
    std::vector<Comparison> comparisons;
  };

  // Brings `peers_` up to date with the topology and the log. Fails while either is unusable.
  Status Refresh();
  void RefreshPeers();
  ObjectDigest GetLocalDigest(PlacementGroupId id) const;
  std::vector<ReplicaState> ListLocalStates(NodeId peer) const;

  Task<> WatchTopology();
  Task<> FollowPeer(NodeId peer);
  Task<> SynchronizeWithPeer(NodeId peer);
  Task<Result<Exchange>> ExchangeStates(NodeId peer);
  void OrderPulls(std::vector<Comparison>& queue) const;
  bool ShouldPull(NodeId peer, const Comparison& comparison);
  Task<> PullGroups(NodeId peer, const Exchange& exchange, std::vector<Comparison>& queue);
  void RecordPull(NodeId peer, const Exchange& exchange, Comparison comparison);

  SharedGroup* FindSharedGroup(NodeId peer, PlacementGroupId group);
  // True while the group is incomplete here, or changing and not filled.
  bool IsUrgent(PlacementGroupId group) const { return urgent_groups_.contains(group); }
  void EvaluateGroup(PlacementGroupId id);
  bool HasCaughtUp(PlacementGroupId id, const PlacementGroup& group);
  bool HasPulledSealedMembers(PlacementGroupId id, const PlacementGroup& group);

  const StoreContext& context_;
  ObjectRepairer& repairer_;
  CatchUpTracker catch_up_;

  // What `peers_` was built from.
  LogIndex topology_version_;
  uint64_t incarnation_ = 0;
  std::map<NodeId, Peer> peers_;
  std::map<PlacementGroupId, Epoch> filled_epochs_;
  std::set<PlacementGroupId> urgent_groups_;
  TimePoint last_progress_time_;
  WaitQueue peers_refreshed_;
  TaskGroup tasks_;
};

}  // namespace rowan
