#include "meta/shard/shard_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cluster/clock_poll.h"
#include "lease/lease_keys.h"
#include "meta/shard/request_log.h"
#include "rpc/schema/revision.h"
#include "rpc/schema/transaction_support.h"

namespace rowan {
namespace {

// A release holds a volume for milliseconds. Waiting is cheaper than having clients send their payload again.
constexpr Duration kMaxHoldWait = 500ms;
constexpr Duration kExpiryPollInterval = 10ms;
constexpr Duration kMapCheckPollInterval = 5ms;
constexpr uint64_t kMinStreamedFileBytes = 512 * kKiB;
// Even at their longest encoding, they fit into one message.
constexpr size_t kMaxExtentsPerBatch = 2 * kMaxExtentsPerAnswer;

bool IsAnyVolumeHeld(ShardState& state, const std::vector<Mutation>& mutations) {
  VolumeId checked_volume;
  return std::ranges::any_of(mutations, [&](const Mutation& mutation) {
    if (std::exchange(checked_volume, mutation.volume) == mutation.volume) return false;
    const Result<VolumeSummary> summary = state.queries().GetVolumeSummary(mutation.volume);
    return summary.ok() && summary->hold.has_value();
  });
}

std::vector<LeaseKey> ListChangedKeys(ShardState& state, const std::vector<Mutation>& mutations) {
  const auto find_child = [&](VolumeId volume, const LookupQuery& lookup) {
    const Result<Answer> child = state.queries().AnswerQuery({.view = {volume}, .query = lookup}).answer;
    return child.ok() ? std::get<Attributes>(*child).inode : InodeId();
  };
  state.queries().PrefetchNames(mutations);
  std::vector<LeaseKey> keys;
  for (const Mutation& mutation : mutations) {
    AppendChangedKeys(mutation, find_child, keys);
    AppendAbortedKeys(state, mutation, keys);
  }
  return keys;
}

Result<std::vector<VersionedAnswer>> AnswerQueries(ShardState& state, const std::vector<ViewQuery>& queries) {
  std::vector<VersionedAnswer> answers;
  answers.reserve(queries.size());
  state.queries().PrefetchAnswers(queries);
  size_t extent_count = 0;
  for (const ViewQuery& query : queries) {
    const Result<Answer>& answer = answers.emplace_back(state.queries().AnswerQuery(query)).answer;
    // The gateway then splits the batch, or reads the range in pages.
    if (answer.code() == ErrorCode::kTooLarge) return answer.status();
    if (const auto* map = answer.ok() ? std::get_if<ExtentMap>(&*answer) : nullptr) extent_count += map->extents.size();
    if (extent_count > kMaxExtentsPerBatch) {
      return MakeError(ErrorCode::kTooLarge, "the answers have more than {} extents", kMaxExtentsPerBatch);
    }
  }
  return answers;
}

// Without a `holder`, the leases are only offers. Returns true if any answer has got one.
bool GrantLeases(LeaseAuthority& leases, LeaseHolderId holder, const std::vector<ViewQuery>& queries,
                 std::vector<VersionedAnswer>& answers) {
  bool has_granted = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ViewQuery& query = queries[index];
    VersionedAnswer& answer = answers[index];
    answer.lease = leases.Grant(holder, GetAnswerKeys(query, answer.answer, /*is_file_changing=*/false));
    if (!answer.lease && std::holds_alternative<LookupQuery>(query.query)) {
      answer.lease = leases.Grant(holder, GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true));
    }
    const auto* watch = std::get_if<WatchInodeQuery>(&query.query);
    if (watch != nullptr && answer.answer.ok() && !query.view.snapshot) {
      answer.lease = leases.GrantWatch(holder, query.view.volume, *watch);
    }
    has_granted |= answer.lease.has_value();
  }
  return has_granted;
}

// Fills MutationResult::leased_answers, right after `request` has applied.
void AddLeasedAnswers(Shard& shard, LeaseAuthority& leases, LeaseHolderId holder, const CommitRequest& request,
                      CommitResponse& response) {
  std::vector<std::pair<MutationResult*, LeasedAnswer>> candidates;
  std::vector<LeaseKeys> keys;
  for (size_t index = 0; index < request.mutations.size(); ++index) {
    const Mutation& mutation = request.mutations[index];
    Result<MutationResult>& result = response.mutation_results[index];
    if (!mutation.requests_leases || !result.ok()) continue;
    for (Query& follow_up : ListFollowUpQueries(mutation, *result)) {
      ViewQuery query{.view = {mutation.volume}, .query = std::move(follow_up)};
      VersionedAnswer answer = shard.state().queries().AnswerQuery(query);
      keys.push_back(GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true));
      candidates.emplace_back(&*result, LeasedAnswer{std::move(query.query), std::move(answer)});
    }
  }
  if (keys.empty() || !shard.CheckStorage().ok()) return;
  const std::vector<std::optional<LeaseGrant>> grants = leases.GrantAfterChange(holder, keys);
  for (size_t index = 0; index < grants.size(); ++index) {
    auto& [result, leased] = candidates[index];
    leased.response.lease = grants[index];
    if (grants[index]) result->leased_answers.push_back(std::move(leased));
  }
}

// As GrantLeases, but without the quiet period, for files that are often read right after they were written. A large
// file that its writers have closed is leased whole, because a host reads ahead only under a lease. The lookup of any
// other gets a lease on its name and permissions, which answers several later requests of the same system call.
bool LeaseChangedFiles(ShardState& state, LeaseAuthority& leases, LeaseHolderId holder,
                       const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers) {
  std::vector<VersionedAnswer*> candidates;
  std::vector<LeaseKeys> keys;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ViewQuery& query = queries[index];
    VersionedAnswer& answer = answers[index];
    const Attributes* file = GetAttributes(answer.answer);
    if (file == nullptr || !S_ISREG(file->mode)) continue;
    LeaseKeys file_keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/false);
    const LeaseKey whole_key = file_keys.subject;
    if (!whole_key || (answer.lease && answer.lease->keys.subject == whole_key)) continue;
    if (file->size < kMinStreamedFileBytes || !state.queries().IsFinished(query.view.volume, file->inode)) {
      file_keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true);
      if (answer.lease || file_keys.subject == whole_key) continue;
    }
    candidates.push_back(&answer);
    keys.push_back(file_keys);
  }
  if (keys.empty()) return false;
  const std::vector<std::optional<LeaseGrant>> grants = leases.GrantAfterChange(holder, keys);
  for (size_t index = 0; index < grants.size(); ++index) {
    if (grants[index]) candidates[index]->lease = grants[index];
  }
  return std::ranges::any_of(grants, [](const auto& grant) { return grant.has_value(); });
}

template <typename Request>
bool EndsAllReadLeases(const Request& request) {
  if constexpr (std::is_same_v<Request, UpdateMirrorRequest>) {
    return std::holds_alternative<FinishMirrorRound>(request.step);
  }
  return std::is_same_v<Request, ResizeShardVolumeRequest> || std::is_same_v<Request, DeleteShardVolumeRequest>;
}

Task<Result<GarbageReport>> CompactAndCollect(Runtime& runtime, CollectGarbageRequest request,
                                              ExpiryMonitor& expiry_monitor, Compactor& compactor, Recoder& recoder,
                                              GarbageCollector& collector) {
  if (!request.keeps_deleted_snapshots) {
    ROWAN_CO_RETURN_IF_ERROR(co_await expiry_monitor.PurgeSnapshots(Duration::zero()));
  }
  // The first pass may have begun before the request, and the second can leave objects sparse for the third.
  constexpr uint32_t kMaxCompactionPasses = 3;
  CollectionProgress progress = request.progress.value_or(CollectionProgress());
  GarbageReport compaction;
  if (!progress.compaction_end_time) {
    ROWAN_CO_ASSIGN_OR_RETURN(compaction, co_await compactor.Compact(CompactionMode::kBackground));
    if (!compaction.has_more_work &&
        (compaction.relocated_bytes == 0 || ++progress.compaction_pass_count >= kMaxCompactionPasses)) {
      progress.compaction_end_time = runtime.GetWallTime();
    }
  }
  // Recoding would copy the garbage that compaction is about to drop.
  const bool is_compacting = !progress.compaction_end_time;
  GarbageReport recoding;
  if (!is_compacting) {
    const TimePoint now = runtime.Now();
    recoding = co_await recoder.RecodeNow(now - (runtime.GetWallTime() - *progress.compaction_end_time));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(GarbageReport report,
                            co_await collector.Collect(Duration::zero(), /*waits_for_watermarks=*/!is_compacting));
  report.relocated_bytes = compaction.relocated_bytes + recoding.relocated_bytes;
  report.has_more_work |= is_compacting || recoding.has_more_work;
  report.progress = progress;
  co_return report;
}

Task<> Fulfill(Future<Result<GarbageReport>> future, Task<Result<GarbageReport>> task) { future.Set(co_await task); }

}  // namespace

ShardService::Leadership::Leadership(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options)
    : term(shard.group().GetLeaderTerm()),
      leases(std::make_shared<LeaseAuthority>(
          context.runtime, options.leases,
          term == kFirstLeaderTerm ? kLeaseDuration : shard.group().GetPredecessorSilence())),
      recalls(std::make_shared<RecallManager>(context.runtime, shard, options)),
      cuts(std::make_shared<CutCoordinator>(context.runtime, shard, recalls)),
      drains(context.runtime, shard),
      pacer(options.max_batch_rate),
      expiry_monitor(context.runtime, shard, options),
      garbage_collector(context.runtime, shard, *leases, expiry_monitor, payload, options),
      rewriter(context, shard.group().id(), payload),
      compactor(context, shard, rewriter, garbage_collector, options),
      recoder(context, shard, rewriter, options),
      space_reclaimer(context.runtime, rewriter, compactor, recoder, garbage_collector),
      volume_mover(context, shard, *leases),
      backup_worker(context, shard, *leases, *recalls, *cuts),
      transaction_worker(context.runtime, shard, *leases, *recalls) {}

ShardService::Leadership::~Leadership() {
  cuts->Stop();
  recalls->Stop();
  requested_collection.Set(MakeError(ErrorCode::kNotLeader));
}

ShardService::ShardService(NodeContext context, RaftGroup& group, ShardOptions options)
    : context_(context), options_(options), payload_(context, kRewritePayloadOptions), shard_(context, group) {
  RpcServer& server = context_.rpc_server;
  server.Register(this, &ShardService::HandleCommit);
  server.Register(this, &ShardService::HandleValidate);
  server.Register(this, &ShardService::HandleSyncLeases);
  server.Register(this, &ShardService::HandleRenew);
  server.Register(this, &ShardService::HandleWatchRecalls);
  server.Register(this, &ShardService::HandleRecall);
  server.Register(this, &ShardService::HandleDrain);
  server.Register(this, &ShardService::HandleMove);
  server.Register(this, &ShardService::HandleProposal<ReceiveVolumeRequest, ReceiveVolumeCommand>);
  server.Register(this, &ShardService::HandleReadDifference);
  server.Register(this, &ShardService::HandleCheckObjects);
  server.Register(this, &ShardService::HandleListObjects);
  server.Register(this, &ShardService::HandleFindForwards);
  server.Register(this, &ShardService::HandleCollectGarbage);
  server.Register(this, &ShardService::HandleReclaimSpace);
  server.Register(this, &ShardService::HandleProposal<AttachRequest, AttachCommand>);
  server.Register(this, &ShardService::HandleProposal<SetFenceRequest, SetFenceCommand>);
  server.Register(this, &ShardService::HandleProposal<CreateShardVolumeRequest, CreateShardVolumeCommand>);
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
  server.Register<GetShardRevisionRequest>(
      [this](const PeerIdentity&, GetShardRevisionRequest request) -> Task<Result<uint64_t>> {
        ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
        co_return shard_.state().queries().GetRevision(request.volume);
      });
  ServeClockPolls(context_);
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
Task<Result<typename Command::Response>> ShardService::ProposeChange(Command command,
                                                                     LeaseAuthority::KeyLister list_keys) {
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  auto response =
      co_await leases->RunChange(std::move(list_keys), shard_.ProposeInTerm(leadership_->term, std::move(command)));
  if (response.ok()) co_await leases->watches().RevokeAll();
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

Task<Result<CommitResponse>> ShardService::ProposeCommit(Term term, CommitCommand command) {
  if (!IsLeading() || leadership_->term != term) co_return shard_.group().MakeNotLeaderError();
  std::vector<Mutation>& mutations = command.mutations;
  std::vector<std::pair<size_t, Status>> refusals;
  VolumeDrains::CommitTime commit_time;
  const absl::Cleanup set_commit_time = [&commit_time, &runtime = context_.runtime] {
    if (commit_time) *commit_time = runtime.Now();
  };
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (leadership_->leases->watches().PreventsWriteLease(mutations[index])) {
      mutations[index].requests_write_lease = false;
    }
    Status status = leadership_->drains.AdmitMutation(mutations[index], commit_time);
    if (status.ok()) status = leadership_->cuts->AdmitMutation(mutations[index]);
    if (!status.ok()) {
      refusals.emplace_back(index, std::move(status));
    } else if (!refusals.empty()) {
      mutations[index - refusals.size()] = std::move(mutations[index]);
    }
  }
  mutations.resize(mutations.size() - refusals.size());
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await shard_.Propose(std::move(command)));
  auto& results = response.mutation_results;
  for (auto& [index, status] : refusals) results.emplace(results.begin() + index, std::move(status));
  co_return response;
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
  if (EndsAllReadLeases(request)) {
    co_return co_await ProposeChange(ConvertFields<Command>(request), [] { return std::vector{kAllLeaseKeys}; });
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

Task<Result<CommitResponse>> ShardService::HandleCommit(const PeerIdentity& /*peer*/, CommitRequest request) {
  const GroupId group = request.group;
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  // A removed gateway is no observer (I15), and may not know of its removal.
  const auto& nodes = context_.cluster.topology().nodes;
  if (const auto found = nodes.find(request.node); found != nodes.end() && found->second.state == NodeState::kRemoved) {
    co_return MakeError(ErrorCode::kUnavailable, "{} has been removed", found->second.name);
  }
  const LeaseReturn lease_return = std::exchange(request.lease_return, {});
  leadership_->leases->HandleReturn(lease_return);
  const TimePoint deadline = context_.runtime.Now() + kMaxHoldWait;
  while (IsAnyVolumeHeld(shard_.state(), request.mutations) &&
         co_await WaitUntil(context_.runtime, shard_.proposal_completed(), deadline)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  }
  const auto list_keys = [&] { return ListChangedKeys(shard_.state(), request.mutations); };
  co_await shard_.group().PreloadRecords(list_keys);
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  leadership_->expiry_monitor.RecordMutations(request.mutations);
  request.is_space_low = shard_.group().IsSpaceLow();
  const Duration batch_interval = leadership_->pacer.RecordBatch(context_.runtime.Now());
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  Task<Result<CommitResponse>> proposal = ProposeCommit(leadership_->term, ConvertFields<CommitCommand>(request));
  co_await leases->watches().RevokeForWriteLeases(request.mutations);
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await leases->RunChange(list_keys, std::move(proposal)));
  if (CheckLeadership(group).ok()) {
    leadership_->transaction_worker.HandleMutations(request.mutations);
    AddLeasedAnswers(shard_, *leadership_->leases, lease_return.holder, request, response);
    for (size_t index = 0; index < request.mutations.size(); ++index) {
      if (response.mutation_results[index].ok()) leadership_->recalls->RecordFlush(request.mutations[index]);
      if (response.mutation_results[index].code() != ErrorCode::kRecallNeeded) continue;
      leadership_->recalls->StartRecallsFor(request.mutations[index]);
    }
  }
  response.commit_point = shard_.GetCommitPoint();
  response.is_witnessed = shard_.group().HasWitnesses();
  response.batch_interval = batch_interval;
  co_await leases->watches().RevokeForChanges(request.mutations, response.mutation_results);
  co_return response;
}

Task<Result<ValidateResponse>> ShardService::HandleValidate(const PeerIdentity& peer, ValidateRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  const Term term = leadership_->term;
  if (!request.polls_followers) ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
  ValidateResponse response;
  ROWAN_CO_ASSIGN_OR_RETURN(response.answers, co_await shard_.RunQuery([&](ShardState& state) {
    return AnswerQueries(state, request.queries);
  }));
  if (shard_.group().GetLeaderTerm() != term) co_return shard_.group().MakeNotLeaderError();

  Leadership& leadership = *leadership_;
  const LeaseHolderId holder = request.polls_followers ? LeaseHolderId() : request.lease_holder;
  bool is_any_leasable = GrantLeases(*leadership.leases, holder, request.queries, response.answers);
  is_any_leasable |= LeaseChangedFiles(shard_.state(), *leadership.leases, holder, request.queries, response.answers);
  if (is_any_leasable && holder != request.lease_holder) {
    // A lease saves more than the quorum round that it needs.
    request.polls_followers = false;
    co_return co_await HandleValidate(peer, std::move(request));
  }
  if (request.polls_followers) response.expected_term_reports = shard_.group().ListExpectedTermReports();
  response.commit_point = shard_.GetCommitPoint();
  response.batch_interval = leadership.pacer.RecordBatch(context_.runtime.Now());
  response.allows_term_polls = leadership.pacer.IsLightlyLoaded();
  co_return response;
}

Task<Result<LeaseUpdate>> ShardService::HandleSyncLeases(const PeerIdentity& /*peer*/, SyncShardLeasesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (request.sync.kind == LeaseSyncKind::kRenew) {
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  }
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  co_return co_await leases->HandleSync(request.sync);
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

Task<Result<Duration>> ShardService::HandleDrain(const PeerIdentity& /*peer*/, DrainVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (request.duration > Duration::zero() && leadership_->compactor.DelaysPublish(request.volume, request.attempt)) {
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
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.queries().ReadDifference(request); });
}

Task<Result<std::vector<ObjectState>>> ShardService::HandleCheckObjects(const PeerIdentity& /*peer*/,
                                                                        CheckObjectsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) -> Result<std::vector<ObjectState>> {
    return state.garbage().GetObjectStates(request.objects);
  });
}

Task<Result<std::vector<ObjectUsage>>> ShardService::HandleListObjects(const PeerIdentity& /*peer*/,
                                                                       ListVolumeObjectsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.garbage().ListObjects(request); });
}

Task<Result<std::vector<ObjectForward>>> ShardService::HandleFindForwards(const PeerIdentity& /*peer*/,
                                                                          FindForwardsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) { return state.garbage().FindForwards(request); });
}

Task<Result<GarbageReport>> ShardService::HandleCollectGarbage(const PeerIdentity& /*peer*/,
                                                               CollectGarbageRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  // The work belongs to the term, not to this handler. Concurrent requests share it.
  Leadership& leadership = *leadership_;
  const bool starts_round = leadership.tasks.size() == 0;
  if (starts_round) {
    leadership.requested_collection = {};
    leadership.tasks.Spawn(
        Fulfill(leadership.requested_collection,
                CompactAndCollect(context_.runtime, request, leadership.expiry_monitor, leadership.compactor,
                                  leadership.recoder, leadership.garbage_collector)));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(GarbageReport report, co_await leadership.requested_collection.Get());
  if (!starts_round || !request.progress) {
    report.progress = request.progress;
  }
  // Another caller's round began before this request, and may have skipped steps.
  report.has_more_work |= !starts_round;
  co_return report;
}

Task<Result<bool>> ShardService::HandleReclaimSpace(const PeerIdentity& /*peer*/, ReclaimSpaceRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  co_return co_await leadership_->space_reclaimer.Reclaim();
}

}  // namespace rowan
