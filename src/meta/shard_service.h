// The RPC handlers of all shards on one meta server, and the work that each shard's leader runs for its term.
#pragma once

#include <map>
#include <memory>

#include "meta/batch_pacer.h"
#include "meta/recall_manager.h"
#include "meta/recoder.h"
#include "meta/space_reclaimer.h"
#include "meta/volume_mover.h"

namespace rowan {

class ShardService {
 public:
  ShardService(NodeContext context, ShardOptions options);

  void AddShard(RaftGroup& group);
  // Null unless this node leads `group`.
  std::shared_ptr<LeaseAuthority> FindLeaseAuthority(GroupId group) {
    const Result<HostedShard*> hosted = FindLedShard(group);
    return hosted.ok() ? (*hosted)->leadership->leases : nullptr;
  }
  // For NodeReport::fenced_nodes.
  std::set<NodeId> ListFencedNodes();

 private:
  // Exists while the shard leads. Destroying it cancels its tasks, so handlers keep no reference across a co_await.
  struct Leadership {
    Leadership(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options);
    ~Leadership();

    Term term;
    // Handlers that are still running keep these two alive.
    std::shared_ptr<LeaseAuthority> leases;
    std::shared_ptr<RecallManager> recalls;
    BatchPacer pacer;
    ExpiryMonitor expiry_monitor;
    GarbageCollector garbage_collector;
    ObjectRewriter rewriter;
    Compactor compactor;
    Recoder recoder;
    SpaceReclaimer space_reclaimer;
    VolumeMover volume_mover;
    Future<Result<GarbageReport>> requested_collection;
    TaskGroup tasks;
  };
  struct HostedShard {
    HostedShard(NodeContext context, RaftGroup& group) : shard(context, group) {}

    Shard shard;
    std::unique_ptr<Leadership> leadership;
  };

  Task<> FollowLeadership(HostedShard& hosted);
  // kNotLeader unless this node leads the group.
  Result<HostedShard*> FindLedShard(GroupId group);

  // Proposes `request` once the leases on its keys have ended.
  template <typename Request>
  Task<Result<typename Request::Response>> ProposeChange(HostedShard& hosted, const Request& request,
                                                         LeaseAuthority::KeyLister list_keys);
  template <typename Request>
  Task<Result<typename Request::Response>> HandleProposal(const PeerIdentity& peer, Request request);
  Task<Result<CommitResponse>> HandleCommit(const PeerIdentity& peer, CommitRequest request);
  Task<Result<ValidateResponse>> HandleValidate(const PeerIdentity& peer, ValidateRequest request);
  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity& peer, SyncShardLeasesRequest request);
  Task<Result<std::vector<Result<RecallNotice>>>> HandleWatchRecalls(const PeerIdentity& peer,
                                                                     WatchShardRecallsRequest request);
  Task<Result<RecallState>> HandleRecall(const PeerIdentity& peer, RecallFromShardRequest request);
  Task<Result<bool>> HandleMove(const PeerIdentity& peer, MoveShardVolumeRequest request);
  Task<Result<RenewResponse>> HandleRenew(const PeerIdentity& peer, RenewRequest request);
  Task<Result<DifferencePage>> HandleReadDifference(const PeerIdentity& peer, ReadDifferenceRequest request);
  Task<Result<std::vector<ObjectState>>> HandleCheckObjects(const PeerIdentity& peer, CheckObjectsRequest request);
  Task<Result<std::vector<ObjectUsage>>> HandleListObjects(const PeerIdentity& peer, ListVolumeObjectsRequest request);
  Task<Result<std::vector<ObjectForward>>> HandleFindForwards(const PeerIdentity& peer, FindForwardsRequest request);
  Task<Result<GarbageReport>> HandleCollectGarbage(const PeerIdentity& peer, CollectGarbageRequest request);
  Task<Result<bool>> HandleReclaimSpace(const PeerIdentity& peer, ReclaimSpaceRequest request);

  NodeContext context_;
  ShardOptions options_;
  PayloadClient payload_;
  std::map<GroupId, HostedShard> shards_;
  TaskGroup tasks_;
};

}  // namespace rowan
