#include "gateway/gateway_worker.h"

#include "base/checksum.h"
#include "cluster/grant_rules.h"
#include "cluster/light_links.h"
#include "cluster/load_meter.h"
#include "gateway/confined_requests.h"
#include "gateway/session_balancer.h"
#include "gateway/squashed_reads.h"
#include "rpc/client_throttle.h"
#include "rpc/schema/audit.h"
#include "rpc/schema/session_limits.h"
#include "rpc/schema/transaction_support.h"
#include "rpc/schema/tree_job_support.h"

namespace rowan {
namespace {

constexpr size_t kMaxMutationBytes = 128 * kKiB;
constexpr size_t kMaxReturnedKeyCount = 64;
constexpr size_t kTreeCacheBytes = 1 * kMiB;
// Shorter than the effect of SessionBalancer::RecordFailure.
constexpr Duration kAttachRetryInterval = 5s;

PrincipalId GetPrincipal(const PeerIdentity& peer) { return PrincipalId(ComputeChecksum(peer.name)); }

Access GetRequiredAccess(const Mutation& mutation) {
  return GetProperties(mutation.operation).grant == RequiredGrant::kWrite ? Access::kWrite : Access::kRead;
}

// `support` is the result of a check of the feature version. A gateway with an empty or old disk does not know that
// version until the catalog answers, so its refusal must send the host to another gateway.
Status ConfirmRefusal(const ClusterView& cluster, Status support) {
  if (support.ok() || cluster.is_topology_confirmed()) return support;
  return MakeError(ErrorCode::kUnavailable, "{} has yet to learn the cluster's feature version", cluster.self().name);
}

// Keeps one client's oversized request from failing the batch that it would share with others.
Status CheckMutationSize(const MutateRequest& request) {
  if (const size_t count =
          std::max(request.mutation.abandoned_sequences.size(), request.mutation.abandoned_creations.size());
      count > kMaxAbandonedSequences) {
    return MakeError(ErrorCode::kTooLarge, "{} abandoned sequences exceed {}", count, kMaxAbandonedSequences);
  }
  if (const size_t count = request.lease_return.keys.size(); count > kMaxReturnedKeyCount) {
    return MakeError(ErrorCode::kTooLarge, "{} returned lease keys exceed {}", count, kMaxReturnedKeyCount);
  }
  if (const size_t size = request.mutation.expected_rename_target.size(); size > kMaxNameBytes) {
    return MakeError(ErrorCode::kNameTooLong, "expected_rename_target has {} bytes, but the limit is {}", size,
                     kMaxNameBytes);
  }
  if (std::holds_alternative<WriteData>(request.mutation.operation)) {
    const size_t size = request.GetDataSize();
    if (size > 0 && size <= kMaxIoBytes) {
      return {};
    }
    return MakeError(ErrorCode::kInvalidArgument, "write of {} bytes is not between 1 and {}", size, kMaxIoBytes);
  }
  const size_t size = EncodeToString(request.mutation.operation).size();
  if (size <= kMaxMutationBytes) return {};
  return MakeError(ErrorCode::kTooLarge, "mutation of {} bytes exceeds {}", size, kMaxMutationBytes);
}

size_t GetMapCacheBytes(const GatewayOptions& options, size_t worker_index) {
  return worker_index == 0 ? options.map_cache_bytes : options.map_cache_bytes / 8;
}

PayloadOptions GetPayloadOptions(const GatewayOptions& options, size_t worker_index) {
  PayloadOptions payload = options.payload;
  payload.joins_short_fetches = worker_index != kLightWorkerIndex;
  return payload;
}

// The cluster's figure is for its current layout, so less fits into a volume with copies.
uint64_t GetAvailableBytes(ClusterView& cluster, VolumeId volume_id) {
  const VolumeInfo* volume = cluster.FindCachedVolume(volume_id);
  if (volume != nullptr && volume->redundancy == Redundancy::kAuto) return cluster.GetAvailableBytes();
  const uint64_t count = GetCurrentDataFragmentCount(cluster.topology());
  return cluster.GetAvailableBytes() * (count + kParityFragmentCount) / (count * kCopyCount);
}

}  // namespace

std::shared_ptr<GenerationState> GatewayWorker::Shared::GetGenerationState(GroupId group) {
  const std::lock_guard lock(mutex);
  return generation_states.try_emplace(group, std::make_shared<GenerationState>()).first->second;
}

void GatewayWorker::Shared::AddWorker(Remote<GatewayWorker> worker) {
  const std::lock_guard lock(mutex);
  workers.push_back(std::move(worker));
}

std::vector<Remote<GatewayWorker>> GatewayWorker::Shared::ListWorkers() {
  const std::lock_guard lock(mutex);
  return workers;
}

GatewayWorker::ShardLink::ShardLink(GatewayWorker& worker, GroupId group, InodeId tree_root, Version tree_min_version)
    : group(group),
      validator(worker.context_, group, worker.shared_.options.validation, tree_root, tree_min_version),
      attachment(worker.context_, group, worker.shared_.options.attachment, worker.shared_.GetGenerationState(group),
                 worker.GetAttachFunction(group, /*is_for_tree=*/tree_root != InodeId())),
      writes(worker.context_, worker.payload_, attachment, validator.leases(), worker.shared_.uploads,
             worker.shared_.options.packing, worker.short_write_gate_, worker.write_counters_),
      recalls(worker.context_, group) {}

GatewayWorker::TreeLink::TreeLink(GatewayWorker& worker, TreeKey key)
    : key(key),
      shard(worker, key.group, key.root, key.min_version),
      answers(kTreeCacheBytes),
      file_reader(worker.context_.runtime, worker.payload_, kTreeCacheBytes, "gateway") {}

GatewayWorker::GatewayWorker(NodeContext context, Shared& shared, size_t index)
    : context_(context),
      shared_(shared),
      main_worker_(shared.main_worker),
      query_count_(context.runtime.metrics().GetValue("gateway_queries_total")),
      short_write_gate_(context.runtime, shared.options.packing.max_short_write_delay,
                        context.cluster.load_meter().active_request_count()),
      payload_(context, GetPayloadOptions(shared.options, index), shared.block_cache),
      answers_(GetMapCacheBytes(shared.options, index) / 4),
      file_reader_(context.runtime, payload_, GetMapCacheBytes(shared.options, index) / 4 * 3, "gateway") {
  if (index == 0) shared.main_worker = receiver_.remote();
  shared.AddWorker(receiver_.remote());
  RpcServer& server = context.rpc_server;
  LoadMeter& load_meter = context.cluster.load_meter();
  server.Register(this, &GatewayWorker::HandleGetGeneration);
  load_meter.RegisterMetered(server, this, &GatewayWorker::HandleQuery);
  load_meter.RegisterMetered(server, this, &GatewayWorker::HandleRead);
  load_meter.RegisterMetered(server, this, &GatewayWorker::HandleMutate);
  load_meter.RegisterMetered(server, this, &GatewayWorker::HandlePlanRead);
  load_meter.RegisterMetered(server, this, &GatewayWorker::HandleReadRelease);
  server.Register(this, &GatewayWorker::HandleReserveUploads);
  server.Register(this, &GatewayWorker::HandleRenewSession);
  server.Register(this, &GatewayWorker::HandleSyncLeases);
  server.Register(this, &GatewayWorker::HandleWatchRecalls);
  server.Register(this, &GatewayWorker::HandleRecall);
  server.Register(this, &GatewayWorker::HandleWaitForLock);
}

Attachment::AttachFunction GatewayWorker::GetAttachFunction(GroupId group, bool is_for_tree) {
  if (!main_worker_ && is_for_tree) return [this, group] { return GetLink(group).attachment.GetGeneration(); };
  if (!main_worker_) return nullptr;
  return [this, main_worker = *main_worker_, group] {
    return main_worker.Call(
        context_.runtime, [group](GatewayWorker& worker) { return worker.GetLink(group).attachment.GetGeneration(); });
  };
}

Task<> GatewayWorker::ReturnLeases() {
  TaskGroup returns;
  for (auto& [group, link] : links_) returns.Spawn(link.validator.leases().Close());
  for (auto& [key, tree] : tree_links_) returns.Spawn(tree.shard.validator.leases().Close());
  co_await returns.Join();
}

Task<Result<Generation>> GatewayWorker::HandleGetGeneration(const PeerIdentity& peer, GetGenerationRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.volume, Access::kRead, kAcceptPathGrant));
  Result<Generation> generation = co_await route.link->attachment.GetGeneration();
  TaskGroup& reports = route.link->failure_reports;
  if (!generation.ok() && reports.size() == 0) reports.Spawn(ReportFailureUntilAttached(route.link->attachment));
  co_return generation;
}

// A client that gets no generation leaves without a metered request, so the gateway would look idle and healthy.
Task<> GatewayWorker::ReportFailureUntilAttached(Attachment& attachment) {
  do {
    shared_.balancer.Post(std::mem_fn(&SessionBalancer::RecordFailure));
    co_await context_.runtime.Sleep(kAttachRetryInterval);
  } while (!(co_await attachment.GetGeneration()).ok());
}

Task<Result<VersionedAnswer>> GatewayWorker::HandleQuery(const PeerIdentity& peer, QueryRequest request) {
  const VolumeId volume = request.query.view.volume;
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, volume, Access::kRead, kAcceptPathGrant));
  if (std::holds_alternative<ListTransactionsQuery>(request.query.query)) {
    ROWAN_CO_RETURN_IF_ERROR(ConfirmRefusal(context_.cluster, CheckTransactionSupport(context_.cluster.topology())));
  }
  if (std::holds_alternative<GetDirectoryUsageQuery>(request.query.query)) {
    ROWAN_CO_RETURN_IF_ERROR(
        ConfirmRefusal(context_.cluster, CheckFeatureVersion(context_.cluster.topology().feature_version,
                                                             kFeatureVersion5, "the usage of a directory")));
  }
  if (IsAboutTreeJobsOrChanges(request.query.query)) {
    ROWAN_CO_RETURN_IF_ERROR(ConfirmRefusal(context_.cluster, CheckTreeJobSupport(context_.cluster.topology())));
  }
  Validator& validator = route.link->validator;
  AnswerCache& answers = GetAnswerCache(route);
  if (route.tree != nullptr) ConfineQuery(request.query.query);
  if (route.is_root_squashed) ROWAN_CO_RETURN_IF_ERROR(co_await CheckSquashedQuery(validator, answers, request));
  ++query_count_;
  ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer response, co_await validator.AnswerClient(answers, std::move(request)));
  if (auto* usage = response.answer.ok() ? std::get_if<VolumeUsage>(&*response.answer) : nullptr) {
    usage->cluster_available_bytes = GetAvailableBytes(context_.cluster, volume);
  }
  co_return response;
}

// Not a coroutine, so that a read whose route is known has one frame less.
Task<Result<ReadResponse>> GatewayWorker::HandleRead(const PeerIdentity& peer, ReadRequest request) {
  if (const VolumeInfo* volume = context_.cluster.FindCachedVolume(request.view.volume)) {
    const Result<VolumeRoute> route = GetRoute(peer, *volume, Access::kRead, kAcceptPathGrant);
    if (route.ok() && !route->is_root_squashed && route->tree == nullptr) {
      return file_reader_.Read(route->link->validator, request);
    }
  }
  return ResolveRouteAndRead(peer, request);
}

Task<Result<ReadResponse>> GatewayWorker::ResolveRouteAndRead(const PeerIdentity& peer, ReadRequest request,
                                                              const FileReader::Delegate* delegate) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.view.volume, Access::kRead, kAcceptPathGrant));
  if (route.is_root_squashed) {
    const QueryRequest query{{request.view, request.floor, GetExtentsQuery{request.inode}}, request.claim};
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckSquashedQuery(route.link->validator, GetAnswerCache(route), query));
  }
  // The map of a snapshot is cached without a lease, but its file may have left the tree since.
  if (route.tree != nullptr && request.view.snapshot) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckInodeInTree(route.link->validator, request.view, request.inode));
  }
  FileReader& reader = route.tree != nullptr ? route.tree->file_reader : file_reader_;
  co_return co_await reader.Read(route.link->validator, request, delegate);
}

Task<Result<ReadResponse>> GatewayWorker::HandleReadRelease(const PeerIdentity& peer, ReadReleaseRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(context_.cluster.CheckAccess(peer, GrantScope::kChannel, request.channel, Access::kRead));
  ROWAN_CO_RETURN_IF_ERROR(co_await released_views_.CheckView(request.channel, request.view));
  const VolumeInfo* cached_volume = context_.cluster.FindCachedVolume(request.view.volume);
  GroupId group = cached_volume != nullptr ? cached_volume->group : GroupId();
  if (cached_volume == nullptr) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context_.cluster.FindVolume(request.view.volume));
    group = volume.group;
  }
  co_return co_await file_reader_.Read(GetLink(group).validator, request.ToReadRequest());
}

bool GatewayWorker::KnowsAllRevocations(uint64_t known_count) const {
  return known_count >= context_.cluster.topology().revoked_certificate_serials.size();
}

Task<Result<PlanReadResponse>> GatewayWorker::HandlePlanRead(const PeerIdentity& peer, PlanReadRequest request) {
  PlanReadResponse response;
  const FileReader::Delegate plan = [&](const ExtentMap& map, ByteRange range) -> std::optional<size_t> {
    if (KnowsAllRevocations(request.known_revocation_count)) {
      response.plan = payload_.PlanRead(peer.name, map, range);
    }
    return response.plan ? std::optional(response.plan->length) : std::nullopt;
  };
  ROWAN_CO_ASSIGN_OR_RETURN(response.read, co_await ResolveRouteAndRead(peer, request.read, &plan));
  if (response.plan) context_.cluster.client_throttle().ChargeBytes(peer, current_task_user_id, response.plan->length);
  co_return response;
}

Task<Result<UploadReservation>> GatewayWorker::HandleReserveUploads(const PeerIdentity& peer,
                                                                    ReserveUploadsRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.volume, Access::kWrite, kAcceptPathGrant));
  if (!KnowsAllRevocations(request.known_revocation_count)) {
    co_return MakeError(ErrorCode::kUnavailable, "{:?} knows only {} revoked certificates", peer.name,
                        request.known_revocation_count);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(UploadReservation reservation, route.link->writes.ReserveUploads(peer, request));
  reservation.min_object_bytes = shared_.options.payload.min_coded_object_bytes;
  co_return reservation;
}

Task<Result<MutationResult>> GatewayWorker::HandleMutate(const PeerIdentity& peer, MutateRequest request) {
  Mutation& mutation = request.mutation;
  ROWAN_CO_RETURN_IF_ERROR(CheckMutationSize(request));
  if (IsAboutTransactions(mutation.operation)) {
    ROWAN_CO_RETURN_IF_ERROR(ConfirmRefusal(context_.cluster, CheckTransactionSupport(context_.cluster.topology())));
  }
  if (IsAboutTreeJobsOrChanges(mutation.operation)) {
    ROWAN_CO_RETURN_IF_ERROR(ConfirmRefusal(context_.cluster, CheckTreeJobSupport(context_.cluster.topology())));
  }
  const FeatureVersion feature_version = context_.cluster.topology().feature_version;
  if (std::holds_alternative<SetDirectoryQuota>(mutation.operation)) {
    ROWAN_CO_RETURN_IF_ERROR(
        ConfirmRefusal(context_.cluster, CheckFeatureVersion(feature_version, kFeatureVersion5, "a directory quota")));
  }
  mutation.is_from_old_host = false;
  if (request.uploaded_range) {
    context_.cluster.client_throttle().ChargeBytes(peer, current_task_user_id, request.uploaded_range->length);
  }
  const bool is_write = std::holds_alternative<WriteData>(mutation.operation);
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, mutation.volume, GetRequiredAccess(mutation),
                                                  {.has_mirror_grant = is_write, .has_path_grant = true}));
  mutation.needs_mirror_round = is_write && route.may_mirror;
  mutation.principal = GetPrincipal(peer);
  mutation.client_name = IsAudited(mutation.operation) ? std::string_view(peer.name) : std::string_view();
  if (route.is_root_squashed && mutation.privilege != Privilege::kNobody) {
    mutation.privilege = Privilege::kAnyUserButRoot;
  }
  if (mutation.privilege > Privilege::kNobody) mutation.privilege = Privilege::kNobody;
  ConfineMutation(mutation, route.tree != nullptr ? route.tree->key.root : InodeId());
  if (route.tree != nullptr) HideEarlierTransaction(mutation.operation, route.tree->key.min_version);
  const View view{mutation.volume};
  const LeaseClaim claim = request.claim;
  ROWAN_CO_ASSIGN_OR_RETURN(MutationResult result, co_await route.link->writes.Apply(peer, std::move(request)));
  if (!route.is_root_squashed) co_return result;
  // The mutation proves no access: a repeated one gets its first result, but current answers.
  for (LeasedAnswer& answer : std::exchange(result.leased_answers, {})) {
    const QueryRequest query{{view, result.version, answer.query}, claim};
    if ((co_await CheckSquashedQuery(route.link->validator, GetAnswerCache(route), query)).ok()) {
      result.leased_answers.push_back(std::move(answer));
    }
  }
  co_return result;
}

Task<Result<Version>> GatewayWorker::HandleRenewSession(const PeerIdentity& peer, RenewSessionRequest request) {
  const VolumeId volume = request.report.volume;
  request.report.principal = GetPrincipal(peer);
  if (request.report.held_inodes.size() > kMaxHeldInodeCount) {
    co_return MakeError(ErrorCode::kTooLarge, "{} held inodes exceed {}", request.report.held_inodes.size(),
                        kMaxHeldInodeCount);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, volume, Access::kRead, kAcceptPathGrant));
  Result<Version> version = co_await route.link->attachment.RenewSession(std::move(request.report));
  if (version.code() == ErrorCode::kVolumeMoved) context_.cluster.ForgetVolume(volume);
  co_return version;
}

Task<Result<LeaseUpdate>> GatewayWorker::HandleSyncLeases(const PeerIdentity& peer, SyncClientLeasesRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.volume, Access::kRead, kAcceptPathGrant));
  Result<LeaseUpdate> update = co_await route.link->validator.leases().HandleSync(request.sync);
  if (update.code() != ErrorCode::kStale || request.sync.kind == LeaseSyncKind::kRenew) co_return update;
  // The session may have moved here from the worker that granted its leases. Every revocation of that worker would wait
  // until they expire, if the client could no longer reach it (journal/create-queue.md).
  const TreeKey key = route.tree != nullptr ? route.tree->key : TreeKey{route.link->group};
  const auto forward = [key, sync = request.sync](GatewayWorker& worker) {
    return worker.HandleForwardedSync(key, sync);
  };
  for (const Remote<GatewayWorker>& worker : shared_.ListWorkers()) {
    if (update.code() == ErrorCode::kStale) update = co_await worker.Call(context_.runtime, forward);
  }
  co_return update;
}

Task<Result<LeaseUpdate>> GatewayWorker::HandleForwardedSync(TreeKey key, LeaseSync sync) {
  if (const auto tree = tree_links_.find(key); tree != tree_links_.end()) {
    co_return co_await tree->second.shard.validator.leases().HandleSync(sync);
  }
  const auto link = key.root ? links_.end() : links_.find(key.group);
  if (link == links_.end()) co_return MakeError(ErrorCode::kStale, "no lease holder for shard {}", key.group);
  co_return co_await link->second.validator.leases().HandleSync(sync);
}

Task<Result<RecallNotice>> GatewayWorker::HandleWatchRecalls(const PeerIdentity& peer, WatchRecallsRequest request) {
  request.principal = GetPrincipal(peer);
  const VolumeId volume = request.volume;
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, volume, Access::kRead, kAcceptPathGrant));
  Result<RecallNotice> notice = co_await route.link->recalls.ForwardWatch(std::move(request));
  if (notice.code() == ErrorCode::kVolumeMoved) context_.cluster.ForgetVolume(volume);
  co_return notice;
}

Task<Result<RecallState>> GatewayWorker::HandleRecall(const PeerIdentity& peer, RecallRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.volume, Access::kRead, kAcceptPathGrant));
  if (route.tree != nullptr) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckInodeInTree(route.link->validator, {request.volume}, request.inode));
  }
  co_return co_await route.link->recalls.ForwardRecall(request);
}

Task<Result<bool>> GatewayWorker::HandleWaitForLock(const PeerIdentity& peer, WaitForLockRequest request) {
  request.principal = GetPrincipal(peer);
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                            co_await ResolveRoute(peer, request.volume, Access::kRead, kAcceptPathGrant));
  if (route.tree != nullptr) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckInodeInTree(route.link->validator, {request.volume}, request.inode));
  }
  co_return co_await route.link->recalls.ForwardLockWait(request);
}

Task<Result<GatewayWorker::VolumeRoute>> GatewayWorker::ResolveRoute(const PeerIdentity& peer, VolumeId volume_id,
                                                                     Access access, AcceptedGrants accepted) {
  if (const VolumeInfo* volume = context_.cluster.FindCachedVolume(volume_id)) {
    co_return GetRoute(peer, *volume, access, accepted);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context_.cluster.FindVolume(volume_id));
  co_return GetRoute(peer, volume, access, accepted);
}

Result<GatewayWorker::VolumeRoute> GatewayWorker::GetRoute(const PeerIdentity& peer, const VolumeInfo& volume,
                                                           Access access, AcceptedGrants accepted) {
  const Grant* grant = context_.cluster.FindVolumeGrant(peer, volume.name);
  if (grant != nullptr && IsPathGrant(*grant) && accepted.has_path_grant) {
    ROWAN_RETURN_IF_ERROR(context_.cluster.CheckTreeAccess(peer, volume, access));
    const TreeKey key{volume.group, volume.id, grant->tree_root, grant->tree_min_version};
    TreeLink& tree = tree_links_.try_emplace(key, *this, key).first->second;
    return VolumeRoute{.link = &tree.shard, .is_root_squashed = grant->squashes_root, .tree = &tree};
  }
  if (grant == nullptr || IsPathGrant(*grant) ||
      !(access == Access::kRead || grant->is_writable || (accepted.has_mirror_grant && grant->may_mirror))) {
    // It passes only for a server or an administrator, which needs no grant.
    ROWAN_RETURN_IF_ERROR(context_.cluster.CheckAccess(peer, GrantScope::kVolume, volume.name, access));
    return VolumeRoute{&GetLink(volume.group)};
  }
  return VolumeRoute{&GetLink(volume.group), !volume.is_block && grant->squashes_root, grant->may_mirror};
}

}  // namespace rowan
