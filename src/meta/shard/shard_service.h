// The RPC handlers of one shard on one meta server, and the work that its leader runs for its term.
#pragma once

#include <memory>

#include "meta/checks/map_check_service.h"
#include "meta/checks/replica_comparer.h"
#include "meta/moves/volume_mover.h"
#include "meta/reclamation/archiver.h"
#include "meta/reclamation/object_recaller.h"
#include "meta/reclamation/recoder.h"
#include "meta/reclamation/space_reclaimer.h"
#include "meta/shard/batch_pacer.h"
#include "meta/shard/lock_queues.h"
#include "meta/shard/recall_manager.h"
#include "meta/shard/volume_name_service.h"
#include "meta/snapshots/backup_worker.h"
#include "meta/snapshots/transaction_worker.h"
#include "meta/snapshots/volume_drains.h"
#include "meta/trees/tree_job_worker.h"
#include "rpc/wait_histogram.h"

namespace rowan {

class ShardService {
 public:
  ShardService(NodeContext context, RaftGroup& group, ShardOptions options);

  // Null unless this node leads the shard.
  std::shared_ptr<LeaseAuthority> FindLeaseAuthority() { return IsLeading() ? leadership_->leases : nullptr; }
  // For NodeReport::fenced_nodes.
  std::set<NodeId> ListFencedNodes();
  std::optional<Problem> FindMapProblem() { return map_check_service_.FindProblem(); }
  bool CheckLacksRecords() { return map_check_service_.CheckLacksRecords(); }
  bool IsCompactionBehind() { return IsLeading() && leadership_->compactor.is_behind(); }
  // Query loops also call these two, with requests that they have decoded.
  Task<Result<CommitResponse>> HandleCommit(const PeerIdentity& peer, CommitRequest request);
  Task<Result<ValidateResponse>> HandleValidate(const PeerIdentity& peer, ValidateRequest request);
  // Counts a batch that a query loop has answered, and returns the least interval for its response. Requires
  // leadership.
  Duration RecordReplicaBatch(TimePoint now) {
    return leadership_->congestion_pacer.RecordBatch(now, shard_.group().GetQueueingDelay());
  }

 private:
  // Exists while the shard leads. Destroying it cancels its tasks, so handlers keep no reference across a co_await.
  struct Leadership {
    Leadership(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options);
    ~Leadership();

    Term term;
    // Handlers that are still running keep these three alive.
    std::shared_ptr<LeaseAuthority> leases;
    std::shared_ptr<RecallManager> recalls;
    std::shared_ptr<CutCoordinator> cuts;
    VolumeDrains drains;
    LockQueues lock_queues;
    BatchPacer pacer;  // Of this loop's own batches.
    CongestionPacer congestion_pacer;
    ExpiryMonitor expiry_monitor;
    GarbageCollector garbage_collector;
    ObjectRewriter rewriter;
    Compactor compactor;
    Recoder recoder;
    SpaceReclaimer space_reclaimer;
    ClassMover class_mover;
    Archiver archiver;
    ObjectRecaller recaller;
    VolumeMover volume_mover;
    BackupWorker backup_worker;
    TransactionWorker transaction_worker;
    TreeJobWorker tree_job_worker;
    Future<Result<GarbageReport>> requested_collection;
    TaskGroup tasks;
  };

  Task<> FollowLeadership();
  // Begins to serve in `term` once this replica's records are usable.
  Task<> BeginLeadership(Term term);
  bool IsLeading() { return leadership_ && leadership_->term == shard_.group().GetLeaderTerm(); }
  // kNotLeader unless `group` is this shard, and this node leads it.
  Status CheckLeadership(GroupId group);

  // As RecordReplicaBatch, for a batch that this loop handles.
  Duration RecordBatch(TimePoint now) { return std::max(leadership_->pacer.RecordBatch(now), RecordReplicaBatch(now)); }

  // Proposes `command` once the leases on its volume have ended, and then revokes the volume's watches.
  template <typename Command>
  Task<Result<typename Command::Response>> ProposeVolumeChange(Command command);
  // Proposes `command` while `inode` has no write lease, as in CutCoordinator::RunCut.
  template <typename Command>
  Task<Result<typename Command::Response>> ProposeCut(Command command, InodeId inode);
  // Proposes `command` without the mutations that a cut or a drain defers. The response has a result for each of them
  // too.
  Task<Result<CommitResponse>> ProposeCommit(Term term, CommitCommand command, TimePoint arrival_time);
  // Proposes the command for `request` in the way that its type needs. Requires leadership.
  template <typename Request, typename Command>
  Task<Result<typename Request::Response>> ProposeRequest(Request request);
  template <typename Request, typename Command>
  Task<Result<typename Request::Response>> HandleProposal(const PeerIdentity& peer, Request request);
  template <typename Request, typename Command>
  Task<Result<typename Request::Response>> HandleBackupProposal(const PeerIdentity& peer, Request request);
  template <typename Request>
  Task<Result<typename Request::Response>> HandleBackupQuery(const PeerIdentity& peer, Request request);
  template <typename Request, typename Command>
  Task<Result<Empty>> HandleQuotaChange(const PeerIdentity& peer, Request request);
  template <typename Request>
  Task<Result<typename Request::Response>> HandleSpaceQuery(const PeerIdentity& peer, Request request);
  Task<Result<AuditPage>> HandleListAuditRecords(const PeerIdentity& peer, ListAuditRecordsRequest request);
  Task<Result<Empty>> HandleAwaitWatchers(const PeerIdentity& peer, AwaitWatchersRequest request);
  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity& peer, SyncShardLeasesRequest request);
  Task<Result<std::vector<Result<RecallNotice>>>> HandleWatchRecalls(const PeerIdentity& peer,
                                                                     WatchShardRecallsRequest request);
  Task<Result<RecallState>> HandleRecall(const PeerIdentity& peer, RecallFromShardRequest request);
  Task<Result<bool>> HandleWaitForLock(const PeerIdentity& peer, WaitForShardLockRequest request);
  Task<Result<Duration>> HandleDrain(const PeerIdentity& peer, DrainVolumeRequest request);
  Task<Result<bool>> HandleMove(const PeerIdentity& peer, MoveShardVolumeRequest request);
  Task<Result<RenewResponse>> HandleRenew(const PeerIdentity& peer, RenewRequest request);
  Task<Result<DifferencePage>> HandleReadDifference(const PeerIdentity& peer, ReadDifferenceRequest request);
  Task<Result<std::vector<ObjectState>>> HandleCheckObjects(const PeerIdentity& peer, CheckObjectsRequest request);
  Task<Result<std::vector<ObjectUsage>>> HandleListObjects(const PeerIdentity& peer, ListVolumeObjectsRequest request);
  Task<Result<std::vector<ObjectForward>>> HandleFindForwards(const PeerIdentity& peer, FindForwardsRequest request);
  Task<Result<GarbageReport>> HandleCollectGarbage(const PeerIdentity& peer, CollectGarbageRequest request);
  Task<Result<bool>> HandleReclaimSpace(const PeerIdentity& peer, ReclaimSpaceRequest request);
  Task<Result<RecallProgress>> HandleRecallObjects(const PeerIdentity& peer, RecallObjectsRequest request);
  Task<Result<std::map<VolumeId, Status>>> HandleListClassMoveErrors(const PeerIdentity& peer,
                                                                     ListClassMoveErrorsRequest request);

  NodeContext context_;
  ShardOptions options_;
  PayloadClient payload_;
  Shard shard_;
  VolumeNameService volume_name_service_{context_.rpc_server, shard_};
  MapCheckService map_check_service_{context_, shard_};
  std::optional<ReplicaComparer> replica_comparer_;  // While the shard leads, even if it does not serve yet.
  WaitHistogram revocation_waits_{context_.runtime, "leader_revocation"};
  WaitHistogram commit_waits_{context_.runtime, "leader_commit"};
  WaitHistogram validation_waits_{context_.runtime, "leader_validation"};
  std::unique_ptr<Leadership> leadership_;
  TaskGroup tasks_;
};

}  // namespace rowan
