#include "meta/shard/shard_service.h"

#include "cluster/clock_poll.h"
#include "meta/shard/request_log.h"
#include "meta/snapshots/composite_builder.h"
#include "meta/snapshots/merge_space.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/load_details.h"
#include "rpc/schema/revision.h"
#include "rpc/schema/transaction_support.h"

namespace rowan {
namespace {

constexpr Duration kExpiryPollInterval = 10ms;
constexpr Duration kMapCheckPollInterval = 5ms;

template <typename Request>
constexpr bool kMayChangeWholeVolume =
    std::is_same_v<Request, UpdateMirrorRequest> || std::is_same_v<Request, ResizeShardVolumeRequest> ||
    std::is_same_v<Request, DeleteShardVolumeRequest>;

template <typename Request>
bool ChangesWholeVolume(const Request& request) {
  if constexpr (std::is_same_v<Request, UpdateMirrorRequest>) {
    return std::holds_alternative<FinishMirrorRound>(request.step);
  }
  // No leased answer depends on a quota.
  if constexpr (std::is_same_v<Request, ResizeShardVolumeRequest>) return request.block_size_bytes.has_value();
  return std::is_same_v<Request, DeleteShardVolumeRequest>;
}

Task<Result<std::vector<std::string>>> FindDirectoryPaths(Shard& shard, std::vector<InodeInView> inodes) {
  if (inodes.size() > kMaxDirectoryPathCount) {
    co_return MakeError(ErrorCode::kTooLarge, "{} inodes exceed {}", inodes.size(), kMaxDirectoryPathCount);
  }
  std::vector<std::string> paths(inodes.size());
  ROWAN_CO_RETURN_IF_ERROR(co_await shard.group().RunBatchReads(inodes.size(), [&](size_t index) {
    paths[index] = shard.state().queries().FindDirectoryPath(inodes[index].view, inodes[index].inode);
  }));
  ROWAN_CO_RETURN_IF_ERROR(shard.CheckStorage());
  co_return paths;
}

}  // namespace

ShardService::Leadership::Leadership(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options)
    : term(shard.group().GetLeaderTerm()),
      leases(std::make_shared<LeaseAuthority>(
          context.runtime, options.leases,
          term == kFirstLeaderTerm ? kLeaseDuration : shard.group().GetPredecessorSilence())),
      recalls(std::make_shared<RecallManager>(context.runtime, shard, options)),
      cuts(std::make_shared<CutCoordinator>(context.runtime, shard, recalls)),
      drains(context.runtime, shard),
      lock_queues(context.runtime, shard, *recalls),
      pacer(options.max_batch_rate),
      congestion_pacer(options.max_batch_rate),
      expiry_monitor(context.runtime, shard, options),
      garbage_collector(context.runtime, shard, *leases, expiry_monitor, payload, options),
      rewriter(context, shard.group().id(), payload),
      compactor(context, shard, rewriter, garbage_collector, options),
      recoder(context, shard, rewriter, options),
      space_reclaimer(context.runtime, rewriter, compactor, recoder, garbage_collector),
      class_mover(context, shard, rewriter, options.busy_archive_bytes_per_second),
      archiver(context, shard, class_mover),
      recaller(context, shard, class_mover, archiver),
      volume_mover(context, shard, *leases),
      backup_worker(context, shard, *leases, *recalls, *cuts),
      transaction_worker(context, shard, *leases, *recalls),
      tree_job_worker(context.runtime, shard, *leases, *recalls) {}

ShardService::Leadership::~Leadership() {
  cuts->Stop();
  recalls->Stop();
  requested_collection.Set(MakeError(ErrorCode::kNotLeader));
}

ShardService::ShardService(NodeContext context, RaftGroup& group, ShardOptions options)
    : context_(context), options_(options), payload_(context, kRewritePayloadOptions), shard_(context, group) {
  RpcServer& server = context_.rpc_server;
  server.Register(this, &ShardService::HandleCommit);
  server.Register(this, &ShardService::HandleAwaitWatchers);
  server.Register(this, &ShardService::HandleValidate);
  server.Register(this, &ShardService::HandleSyncLeases);
  server.Register(this, &ShardService::HandleRenew);
  server.Register(this, &ShardService::HandleWatchRecalls);
  server.Register(this, &ShardService::HandleRecall);
  server.Register(this, &ShardService::HandleWaitForLock);
  server.Register(this, &ShardService::HandleDrain);
  server.Register(this, &ShardService::HandleMove);
  server.Register(this, &ShardService::HandleProposal<ReceiveVolumeRequest, ReceiveVolumeCommand>);
  server.Register(this, &ShardService::HandleReadDifference);
  server.Register(this, &ShardService::HandleCheckObjects);
  server.Register(this, &ShardService::HandleListObjects);
  server.Register(this, &ShardService::HandleFindForwards);
  server.Register(this, &ShardService::HandleCollectGarbage);
  server.Register(this, &ShardService::HandleReclaimSpace);
  server.Register(this, &ShardService::HandleRecallObjects);
  server.Register(this, &ShardService::HandleListClassMoveErrors);
  server.Register(this, &ShardService::HandleProposal<AttachRequest, AttachCommand>);
  server.Register(this, &ShardService::HandleProposal<SetFenceRequest, SetFenceCommand>);
  server.Register(this, &ShardService::HandleProposal<CreateShardVolumeRequest, CreateShardVolumeCommand>);
  server.Register(this, &ShardService::HandleProposal<CreateShardCloneRequest, CreateShardCloneCommand>);
  server.Register(this, &ShardService::HandleProposal<DeleteShardVolumeRequest, DeleteShardVolumeCommand>);
  server.Register(this, &ShardService::HandleQuotaChange<ResizeShardVolumeRequest, ResizeShardVolumeCommand>);
  server.Register(this, &ShardService::HandleQuotaChange<SetUserQuotaRequest, SetUserQuotaCommand>);
  server.Register(this, &ShardService::HandleProposal<HoldVolumeRequest, HoldVolumeCommand>);
  server.Register(this, &ShardService::HandleProposal<ResumeVolumeRequest, ResumeVolumeCommand>);
  server.Register(this, &ShardService::HandleProposal<CreateSnapshotRequest, CreateSnapshotCommand>);
  server.Register(this, &ShardService::HandleProposal<DeleteSnapshotRequest, DeleteSnapshotCommand>);
  server.Register(this, &ShardService::HandleProposal<SetSnapshotDeletedRequest, SetSnapshotDeletedCommand>);
  server.Register(this, &ShardService::HandleProposal<AcceptUnfinishedRequest, AcceptUnfinishedCommand>);
  server.Register(this, &ShardService::HandleProposal<SetTransactionModeRequest, SetTransactionModeCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<SetSnapshotScheduleRequest, SetSnapshotScheduleCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<RevertVolumeRequest, RevertVolumeCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<PurgeSnapshotRequest, PurgeSnapshotCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<UpdateMirrorRequest, UpdateMirrorCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<PromoteMirrorRequest, PromoteMirrorCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<DemoteVolumeRequest, DemoteVolumeCommand>);
  server.Register(this, &ShardService::HandleBackupProposal<ResyncVolumeRequest, ResyncVolumeCommand>);
  server.Register(this, &ShardService::HandleBackupQuery<GetBackupStatusRequest>);
  server.Register(this, &ShardService::HandleBackupQuery<ListMirrorsRequest>);
  server.Register(this, &ShardService::HandleBackupQuery<ReadMirrorPageRequest>);
  server.Register(this, &ShardService::HandleSpaceQuery<ListVolumeSpaceRequest>);
  server.Register(this, &ShardService::HandleSpaceQuery<ScanUserUsageRequest>);
  server.Register(this, &ShardService::HandleSpaceQuery<ListUserQuotasRequest>);
  server.Register(this, &ShardService::HandleListAuditRecords);
  server.Register<FindDirectoryPathsRequest>(
      [this](const PeerIdentity&, FindDirectoryPathsRequest request) -> Task<Result<std::vector<std::string>>> {
        ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
        co_return co_await FindDirectoryPaths(shard_, std::move(request.inodes));
      });
  server.Register<GetShardRevisionRequest>(
      [this](const PeerIdentity&, GetShardRevisionRequest request) -> Task<Result<uint64_t>> {
        ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
        co_return shard_.state().queries().GetRevision(request.volume);
      });
  ServeClockPolls(context_);
  tasks_.Spawn(RunCompositeBuilder(context_, shard_));
  tasks_.Spawn(FollowLeadership());
}

std::set<NodeId> ShardService::ListFencedNodes() {
  return shard_.group().GetLeaderTerm() ? shard_.state().queries().GetFencedNodes() : std::set<NodeId>();
}

Task<> ShardService::FollowLeadership() {
  RaftGroup& group = shard_.group();
  TaskGroup beginning;
  for (Term term;; co_await group.leadership_changed().Wait()) {
    if (std::exchange(term, group.GetLeaderTerm()) == group.GetLeaderTerm()) continue;
    beginning.Cancel();
    leadership_ = nullptr;
    replica_comparer_.reset();
    if (term) {
      beginning.Spawn(BeginLeadership(term));
      replica_comparer_.emplace(context_, shard_, options_.comparison_interval);
    }
    context_.cluster.RequestHeartbeat();
  }
}

Task<> ShardService::BeginLeadership(Term term) {
  for (; shard_.group().GetLeaderTerm() == term; co_await context_.runtime.Sleep(kMapCheckPollInterval)) {
    if (!shard_.CheckRecordsAreUsable().ok()) continue;
    leadership_ = std::make_unique<Leadership>(context_, shard_, payload_, options_);
    co_return;
  }
}

Status ShardService::CheckLeadership(GroupId group) {
  if (group != shard_.group().id()) return MakeError(ErrorCode::kNotLeader);
  if (IsLeading()) return {};
  if (shard_.group().GetLeaderTerm() && map_check_service_.CheckLacksRecords()) return shard_.CheckRecordsAreUsable();
  return shard_.group().MakeNotLeaderError();
}

template <typename Command>
Task<Result<typename Command::Response>> ShardService::ProposeVolumeChange(Command command) {
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  const VolumeId volume = command.volume;
  auto response = co_await leases->RunVolumeChange(volume, shard_.ProposeInTerm(leadership_->term, std::move(command)));
  if (response.ok()) co_await leases->watches().RevokeVolume(volume);
  co_return response;
}

template <typename Command>
Task<Result<typename Command::Response>> ShardService::ProposeCut(Command command, InodeId inode) {
  if (!shard_.state().queries().HasOutcome(command.request_id)) {
    const std::shared_ptr<CutCoordinator> cuts = leadership_->cuts;
    auto result = co_await cuts->RunCut(command.volume, inode, shard_.ProposeInTerm(leadership_->term, command));
    // Callers repeat this error until their timeout, and a merge or a revert usually ends before that.
    if (result.code() == ErrorCode::kVolumeHeld) co_return Status{ErrorCode::kOverloaded, result.status().message};
    // An earlier attempt may have applied meanwhile, and its outcome counts even if the volume has moved since.
    if (result.ok() || !IsLeading() || !shard_.state().queries().HasOutcome(command.request_id)) co_return result;
  }
  co_return co_await shard_.Propose(std::move(command));
}

template <typename Request, typename Command>
Task<Result<typename Request::Response>> ShardService::HandleProposal(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if constexpr (requires { request.request_id; }) {
    bool is_ordered = false;
    if constexpr (requires { request.attempt; }) is_ordered = static_cast<bool>(request.attempt);
    if (!request.request_id && !is_ordered) {
      co_return MakeError(ErrorCode::kInvalidArgument, "request_id must not be 0");
    }
  }
  const std::string caller = GetLoggedCaller(peer, request);
  if (caller.empty()) co_return co_await ProposeRequest<Request, Command>(std::move(request));
  const std::string peer_name = peer.name;
  auto response = co_await ProposeRequest<Request, Command>(request);
  if (response.status().cause == ErrorCause::kRevisionChanged) co_return response;
  co_await LogRequest(context_.cluster, caller, peer_name, std::move(request), response.status());
  co_return response;
}

template <typename Request, typename Command>
Task<Result<typename Request::Response>> ShardService::ProposeRequest(Request request) {
  if constexpr (kMayChangeWholeVolume<Request>) {
    if (ChangesWholeVolume(request)) co_return co_await ProposeVolumeChange(ConvertFields<Command>(request));
  }
  if constexpr (std::is_same_v<Request, ReceiveVolumeRequest>) {
    if (request.is_last) {
      leadership_->leases->watches().RecordArrival(request.volume);
      leadership_->drains.PresumeRemovals(request.volume);
    }
  }
  if constexpr (std::is_same_v<Request, HoldVolumeRequest>) {
    ROWAN_CO_RETURN_IF_ERROR(leadership_->drains.AdmitHold(request.volume));
  }
  if constexpr (std::is_same_v<Request, CreateSnapshotRequest>) {
    // A hold begins only when no file is open for writing.
    if (request.hold_id == 0 && !request.source_snapshot) {
      co_return co_await ProposeCut(ConvertFields<Command>(request), InodeId());
    }
  }
  if constexpr (std::is_same_v<Request, CreateShardCloneRequest>) {
    if (request.snapshot_name.empty() && !request.snapshot) {
      const std::shared_ptr<CutCoordinator> cuts = leadership_->cuts;
      co_return co_await cuts->RunCut(request.volume, InodeId(),
                                      shard_.ProposeInTerm(leadership_->term, ConvertFields<Command>(request)));
    }
  }
  if constexpr (std::is_same_v<Request, AcceptUnfinishedRequest>) {
    // A later cut finds a lease only by the mark that this removes.
    co_return co_await ProposeCut(ConvertFields<Command>(request), request.inode);
  }
  if constexpr (std::is_same_v<Request, SetTransactionModeRequest>) {
    ROWAN_CO_RETURN_IF_ERROR(CheckTransactionSupport(context_.cluster.topology()));
    // No host may go on buffering writes outside a transaction.
    co_return co_await ProposeCut(ConvertFields<Command>(request), InodeId());
  }
  std::optional<WallTime> time;
  if constexpr (std::is_same_v<Request, SetSnapshotDeletedRequest>) {
    if (request.is_deleted) time = co_await GetDeletionTime(context_, request.group);
  }
  co_return co_await shard_.Propose(ConvertFields<Command>(std::move(request)), time);
}

template <typename Request, typename Command>
Task<Result<typename Request::Response>> ShardService::HandleBackupProposal(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if constexpr (std::is_same_v<Request, UpdateMirrorRequest>) {
    if (std::holds_alternative<ApplyMirrorChanges>(request.step) && shard_.group().IsSpaceLow()) {
      co_return MakeError(ErrorCode::kNoSpace, "a meta server's disk is full");
    }
  }
  if constexpr (std::is_same_v<Request, RevertVolumeRequest>) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckRevertSpace(context_, shard_, ConvertFields<Command>(request)));
  }
  auto response = co_await HandleProposal<Request, Command>(peer, std::move(request));
  if (IsLeading()) {
    leadership_->backup_worker.Wake();
  }
  co_return response;
}

template <typename Request, typename Command>
Task<Result<Empty>> ShardService::HandleQuotaChange(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR((co_await HandleProposal<Request, Command>(peer, request)));
  // Hosts may be buffering under the previous quota. One that is slow to answer gets no further allowance either.
  if (request.quota_bytes != 0 && IsLeading()) {
    const std::shared_ptr<RecallManager> recalls = leadership_->recalls;
    std::ignore = co_await recalls->RecallWriteLeases(request.volume, InodeId());
    std::ignore = co_await recalls->RecallUnlinkedFiles(request.volume);
  }
  co_return Empty();
}

template <typename Request>
Task<Result<typename Request::Response>> ShardService::HandleBackupQuery(const PeerIdentity& /*peer*/,
                                                                         Request request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  auto response =
      co_await shard_.RunFreshQuery([&](ShardState& state) { return state.backups().AnswerRequest(request); });
  if constexpr (std::is_same_v<Request, GetBackupStatusRequest>) {
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
    if (response.ok()) response->is_reverting |= leadership_->backup_worker.IsFinishingRevert(request.volume);
  }
  co_return response;
}

template <typename Request>
Task<Result<typename Request::Response>> ShardService::HandleSpaceQuery(const PeerIdentity& /*peer*/, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.queries().MeasureSpace(request); });
}

Task<Result<AuditPage>> ShardService::HandleListAuditRecords(const PeerIdentity& /*peer*/,
                                                             ListAuditRecordsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.queries().ListAuditRecords(request); });
}

Task<Result<std::vector<Result<RecallNotice>>>> ShardService::HandleWatchRecalls(const PeerIdentity& /*peer*/,
                                                                                 WatchShardRecallsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  for (const WatchRecallsRequest& watch : request.watches) {
    // The answer lets the host grant delegated locks, so it must follow an expiry that is in the log.
    while (!leadership_->expiry_monitor.RecordActivity(watch.volume, watch.session, watch.principal)) {
      co_await context_.runtime.Sleep(kExpiryPollInterval);
      ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
    }
  }
  const std::shared_ptr<RecallManager> recalls = leadership_->recalls;
  co_return co_await recalls->HandleWatches(std::move(request.watches));
}

Task<Result<RecallState>> ShardService::HandleRecall(const PeerIdentity& /*peer*/, RecallFromShardRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  const std::shared_ptr<RecallManager> recalls = leadership_->recalls;
  co_return co_await recalls->HandleRecall(request.recall, kMaxRecallWait);
}

Task<Result<bool>> ShardService::HandleWaitForLock(const PeerIdentity& /*peer*/, WaitForShardLockRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await leadership_->lock_queues.Wait(request.wait);
}

Task<Result<Duration>> ShardService::HandleDrain(const PeerIdentity& /*peer*/, DrainVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (request.duration > Duration::zero() && !request.is_partial &&
      leadership_->compactor.DelaysPublish(request.volume, request.attempt)) {
    co_return MakeError(ErrorCode::kConflict, "it is being compacted first");
  }
  co_return leadership_->drains.HandleRequest(request);
}

Task<Result<bool>> ShardService::HandleMove(const PeerIdentity& /*peer*/, MoveShardVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.ReadFresh([&](ShardState&) -> Result<bool> {
    ROWAN_RETURN_IF_ERROR(CheckLeadership(request.group));
    return leadership_->volume_mover.AdvanceMove(request);
  });
}

Task<Result<RenewResponse>> ShardService::HandleRenew(const PeerIdentity& /*peer*/, RenewRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  // A deposed leader would not know newer attachments and sessions, and would report them as ended.
  co_return co_await shard_.ReadFresh([&](ShardState&) -> Result<RenewResponse> {
    ROWAN_RETURN_IF_ERROR(CheckLeadership(request.group));
    return leadership_->expiry_monitor.Renew(std::move(request));
  });
}

Task<Result<DifferencePage>> ShardService::HandleReadDifference(const PeerIdentity& /*peer*/,
                                                                ReadDifferenceRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.ReadDifference(std::move(request));
}

}  // namespace rowan
