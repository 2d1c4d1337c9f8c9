#include "catalog/service/admin_handlers.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/releases/publish_policy.h"
#include "catalog/service/audit_log.h"
#include "catalog/service/publisher_rights.h"
#include "catalog/service/s3_handlers.h"
#include "catalog/status/cluster_status.h"
#include "catalog/status/maintenance_check.h"
#include "catalog/volumes/name_reuse.h"
#include "cluster/clock_poll.h"
#include "cluster/mirrored_settings.h"
#include "cluster/topology_change.h"
#include "rpc/schema/revision.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kVolumeCreationTimeout = 5s;
// A new leader of the catalog has yet to learn what the sites have staged.
constexpr Duration kSiteReportTimeout = 3s;

// The log entry for each request.
auto MakeCommand(const AddNodesRequest& request) { return ConvertFields<AddNodesCommand>(request); }
auto MakeCommand(const DrainNodeRequest& request) { return ConvertFields<DrainNodeCommand>(request); }
auto MakeCommand(const RemoveNodeRequest& request) { return ConvertFields<RemoveNodeCommand>(request); }
auto MakeCommand(const SetMaintenanceRequest& request) { return ConvertFields<SetMaintenanceCommand>(request); }
auto MakeCommand(const SetSiteChannelsRequest& request) { return ConvertFields<SetSiteChannelsCommand>(request); }
auto MakeCommand(const AddS3ClassRequest& request) { return ConvertFields<AddS3ClassCommand>(request); }
auto MakeCommand(const SetS3AccessRequest& request) { return ConvertFields<SetS3AccessCommand>(request); }
auto MakeCommand(const RemoveS3ClassRequest& request) { return ConvertFields<RemoveS3ClassCommand>(request); }
auto MakeCommand(const SetGrantRequest& request) { return ConvertFields<SetGrantCommand>(request); }
auto MakeCommand(const RemoveGrantRequest& request) { return ConvertFields<RemoveGrantCommand>(request); }
auto MakeCommand(const RevokeCertificateRequest& request) { return ConvertFields<RevokeCertificateCommand>(request); }
auto MakeCommand(const SetRateLimitRequest& request) { return ConvertFields<SetRateLimitCommand>(request); }
auto MakeCommand(const CreateVolumeRequest& request) { return ConvertFields<CreateVolumeCommand>(request); }
auto MakeCommand(const CloneVolumeRequest& request) { return ConvertFields<CloneVolumeCommand>(request); }
auto MakeCommand(const SetRedundancyRequest& request) { return ConvertFields<SetRedundancyCommand>(request); }
auto MakeCommand(const SetColdPolicyRequest& request) { return ConvertFields<SetColdPolicyCommand>(request); }
auto MakeCommand(const DeleteVolumeRequest& request) { return ConvertFields<DeleteVolumeCommand>(request); }
auto MakeCommand(const RestoreVolumeRequest& request) { return ConvertFields<RestoreVolumeCommand>(request); }
auto MakeCommand(const MoveVolumeRequest& request) { return ConvertFields<MoveVolumeCommand>(request); }
auto MakeCommand(const RollBackReleaseRequest& request) { return ConvertFields<RollBackReleaseCommand>(request); }
auto MakeCommand(const SetReleaseHoldRequest& request) { return ConvertFields<SetReleaseHoldCommand>(request); }
auto MakeCommand(const SetRetentionRequest& request) { return ConvertFields<SetRetentionCommand>(request); }
auto MakeCommand(const DeleteChannelRequest& request) { return ConvertFields<DeleteChannelCommand>(request); }
auto MakeCommand(const ActivateCandidateRequest& request) { return ConvertFields<ActivateCandidateCommand>(request); }
auto MakeCommand(const CancelPublishRequest& request) { return ConvertFields<CancelPublishCommand>(request); }
auto MakeCommand(const PublishReleaseRequest& request) {
  return PublishReleaseCommand{request.request_id,
                               request.channel,
                               request.sources,
                               request.unfinished_file_timeout,
                               request.allows_unfinished_snapshots,
                               request.is_candidate,
                               request.only_paths,
                               request.refuses_uncommitted_changes};
}

template <typename Request>
void LogRequest(const std::string& caller_name, const Request& request, const Status& result) {
  LogInfo("audit: {:?} requested: {}; result: {}", caller_name, DescribeRequest(request), result);
}

// Logs a `refusal` that precedes the proposal, unless the caller will repeat its request. Returns `refusal`.
template <typename Request>
Status LogRefusal(const std::string& caller_name, const Request& request, Status refusal) {
  if (!refusal.ok() && !IsRetryable(refusal.code)) LogRequest(caller_name, request, refusal);
  return refusal;
}

// These resolve `request`, and check the grants of a client on the volumes that it concerns.
Status PrepareReleaseRequest(const CatalogState& state, const PeerIdentity& peer, PublishReleaseRequest& request) {
  if (peer.role != Role::kClient) return ResolveRequest(state, request);
  ROWAN_RETURN_IF_ERROR(AuthorizeDrops(state, peer.name, request));
  ROWAN_RETURN_IF_ERROR(ResolveRequest(state, request));
  return AuthorizeSources(state, peer.name, request);
}

Status PrepareReleaseRequest(const CatalogState& state, const PeerIdentity& peer, CancelPublishRequest& request) {
  return peer.role == Role::kClient ? AuthorizeCancellation(state, peer.name, request.channel) : Status();
}

template <typename Request>
Status PrepareReleaseRequest(const CatalogState& state, const PeerIdentity& peer, Request& request) {
  if constexpr (std::is_same_v<Request, RollBackReleaseRequest>) ROWAN_RETURN_IF_ERROR(ResolveRequest(state, request));
  if constexpr (std::is_same_v<Request, SetReleaseHoldRequest>) {
    // A client may remove its own hold even after it has lost a grant.
    if (!request.is_held) return {};
  }
  return peer.role == Role::kClient ? AuthorizeRelease(state, peer.name, {request.channel, request.number}) : Status();
}

}  // namespace

template <typename Request>
Task<Result<Outcome>> AdminHandlers::ExecuteMutation(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  if (!request.request_id) co_return MakeError(ErrorCode::kInvalidArgument, "request_id must not be 0");
  std::optional<WallTime> time;
  if constexpr (std::is_same_v<Request, DeleteVolumeRequest>) {
    time = co_await GetDeletionTime(replica_.context(), kCatalogGroup);
  }
  const LogIndex topology_version = replica_.state().topology.version;
  const Result<Outcome> outcome = co_await replica_.Propose(MakeCommand(request), peer.name, time);
  if (outcome.status().cause != ErrorCause::kRevisionChanged) LogRequest(peer.name, request, outcome.status());
  if (outcome.ok() && replica_.state().topology.version != topology_version) {
    co_await monitor_.WaitForTopologyPropagation();
  }
  co_return outcome;
}

template <typename Request>
Task<Result<Empty>> AdminHandlers::HandleMutation(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await ExecuteMutation(peer, std::move(request)));
  co_return Empty();
}

template <typename Request>
Task<Result<VolumeInfo>> AdminHandlers::HandleVolumeMutation(const PeerIdentity& peer, Request request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await ExecuteMutation(peer, request));
  const TimePoint deadline = replica_.runtime().Now() + kVolumeCreationTimeout;
  do {
    const CatalogState& state = replica_.state();
    // The shard's refusal replaces the outcome.
    if (const auto found = state.requests.outcomes.find(request.request_id); found != state.requests.outcomes.end()) {
      ROWAN_CO_RETURN_IF_ERROR(found->second.status);
    }
    const auto found = state.volumes.find(outcome.volume);
    if (found == state.volumes.end()) {
      co_return MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume {:?} was deleted", request.name);
    }
    if (found->second.phase != VolumePhase::kCreating) co_return found->second.info;
  } while (co_await WaitUntil(replica_.runtime(), replica_.changed(), deadline) && replica_.CheckLeadership().ok());
  co_return MakeError(
      ErrorCode::kOutcomeUnknown, "volume {:?} will be created once its shard is available{}", request.name,
      ListDeletionsToRecord(replica_.state(), request.name).empty() ? ""
                                                                    : ", and that of the deleted volume of that name");
}

template <typename Request>
Task<Result<Empty>> AdminHandlers::HandlePublish(const PeerIdentity& peer, Request request) {
  const Semaphore::Permit permit = co_await publish_mutex_.Acquire();
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  Status refusal = PrepareReleaseRequest(replica_.state(), peer, request);
  if constexpr (std::is_same_v<Request, ActivateCandidateRequest>) {
    const TimePoint deadline = replica_.runtime().Now() + kSiteReportTimeout;
    const ReleaseKey key{request.channel, request.number};
    while (refusal.ok() && !CheckCandidateIsStaged(key).ok() &&
           co_await WaitUntil(replica_.runtime(), replica_.changed(), deadline)) {
      ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
    }
    if (refusal.ok()) refusal = CheckCandidateIsStaged(key);
  }
  if (refusal.ok()) co_return co_await HandleMutation(peer, std::move(request));
  co_return co_await RecordRefusal(peer, std::move(request), std::move(refusal));
}

Status AdminHandlers::CheckCandidateIsStaged(const ReleaseKey& key) const {
  const CatalogState& state = replica_.state();
  const auto channel = state.channels.find(key.channel);
  if (channel == state.channels.end() || !channel->second.releases.contains(key.number)) return {};
  const ReleaseRecord& record = channel->second.releases.at(key.number);
  if (!record.is_candidate || record.state == ReleaseState::kStaging || channel->second.IsObsolete(key.number)) {
    return {};
  }
  // As in a publish, a site whose disk is unwritable counts towards neither side.
  std::set<std::string> unwritable_names;
  for (const auto& [id, node] : state.topology.nodes) {
    const NodeReport* report = monitor_.FindRecentReport(id);
    if (report != nullptr && report->is_disk_unwritable) unwritable_names.insert(node.name);
  }
  const std::vector<SiteReleaseStatus> sites = staging_.GetSiteStatuses(key);
  const auto staged_count =
      std::ranges::count_if(sites, [](const auto& site) { return site.is_live && site.is_staged; });
  const auto awaited_count = std::ranges::count_if(sites, [&](const auto& site) {
    return site.is_live && !site.is_staged && !unwritable_names.contains(site.site_name);
  });
  if (sites.empty() || staged_count > awaited_count) return {};
  return MakeError(ErrorCode::kBusy,
                   "cannot activate release {} of channel {:?}: {} of {} running sites have it, which is no majority; "
                   "wait for them in `rowan release status`",
                   key.number, key.channel, staged_count, staged_count + awaited_count);
}

template <typename Request, NodeState kState>
Task<Result<Empty>> AdminHandlers::HandleNodeStateChange(const PeerIdentity& peer, Request request) {
  const Semaphore::Permit permit = co_await node_mutex_.Acquire();
  Status refusal = co_await CheckNodeMayLeave(replica_, monitor_, request.name, kState);
  if (refusal.ok()) co_return co_await HandleMutation(peer, std::move(request));
  if (IsRetryable(refusal.code)) co_return refusal;
  co_return co_await RecordRefusal(peer, std::move(request), std::move(refusal));
}

// Records the id, so that no delayed duplicate can succeed after this refusal; and if this is itself a duplicate of an
// accepted request, it returns that success. For a retryable refusal it uses a request without a channel or a name,
// which fails when it applies.
template <typename Request>
Task<Result<Empty>> AdminHandlers::RecordRefusal(const PeerIdentity& peer, Request request, Status refusal) {
  CatalogCommand command = MakeCommand(Request{request.request_id});
  if (!IsRetryable(refusal.code)) {
    command = RecordRefusalCommand{request.request_id, refusal};
  }
  const Result<Outcome> outcome = co_await replica_.Propose(std::move(command), peer.name);
  if (outcome.ok()) co_return Empty();
  LogRequest(peer.name, request, refusal);
  co_return IsRetryable(outcome.code()) ? outcome.status() : refusal;
}

template <typename Request>
Task<Status> AdminHandlers::PrepareName(const PeerIdentity& peer, Request request, std::string name,
                                        std::vector<RecordVolumeDeletionRequest> deletions) {
  if (replica_.state().requests.outcomes.contains(request.request_id)) co_return {};
  for (const RecordVolumeDeletionRequest& deletion : deletions) {
    Status refusal = co_await ReleaseName(replica_, monitor_, deletion, name);
    if (refusal.ok()) continue;
    const Result<Empty> result = co_await RecordRefusal(peer, request, std::move(refusal));
    co_return result.status();
  }
  co_return {};
}

Task<Result<Empty>> AdminHandlers::HandleSetMaintenance(const PeerIdentity& peer, SetMaintenanceRequest request) {
  const Semaphore::Permit permit = co_await node_mutex_.Acquire();
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  if (!replica_.state().topology.HasFeatureVersion(kFeatureVersion5)) {
    co_return MakeError(ErrorCode::kNotSupported, "maintenance needs feature version 5; run `rowan cluster upgrade`");
  }
  Status refusal;
  if (request.duration != Duration::zero()) refusal = co_await CheckMaintenance(replica_, monitor_, request.names);
  if (refusal.ok()) co_return co_await HandleMutation(peer, std::move(request));
  if (IsRetryable(refusal.code)) co_return refusal;
  co_return co_await RecordRefusal(peer, std::move(request), std::move(refusal));
}

Task<Result<Empty>> AdminHandlers::HandleSetSiteChannels(const PeerIdentity& peer, SetSiteChannelsRequest request) {
  const Semaphore::Permit permit = co_await node_mutex_.Acquire();
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  const Topology& topology = replica_.state().topology;
  if (!topology.HasFeatureVersion(kFeatureVersion5)) {
    co_return MakeError(ErrorCode::kNotSupported,
                        "limiting a site needs feature version 5; run `rowan cluster upgrade`");
  }
  const Result<NodeId> site = ValidateSiteChannels(topology, request.name, request.channels);
  Status refusal = site.ok() ? staging_.CheckMayLimitSite(*site, request.channels) : site.status();
  if (refusal.ok()) co_return co_await HandleMutation(peer, std::move(request));
  if (IsRetryable(refusal.code)) co_return refusal;
  co_return co_await RecordRefusal(peer, std::move(request), std::move(refusal));
}

Task<Result<VolumeInfo>> AdminHandlers::HandleCreateVolume(const PeerIdentity& peer, CreateVolumeRequest request) {
  // A gateway creates mirrors for clients with a mirror grant.
  if (peer.role != Role::kAdmin && !request.mirror_source) {
    co_return LogRefusal(
        peer.name, request,
        MakeError(ErrorCode::kPermissionDenied, "the role of {:?} permits only the creation of mirrors", peer.name));
  }
  request.redundancy = request.redundancy.value_or(Redundancy::kAuto);
  ROWAN_CO_RETURN_IF_ERROR(CheckRedundancy(*request.redundancy));
  co_return co_await HandleNewVolume(peer, std::move(request));
}

template <typename Request>
Task<Result<VolumeInfo>> AdminHandlers::HandleNewVolume(const PeerIdentity& peer, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  // The shard controller releases the name. A volume that waits for that cannot be deleted, so a refusal comes first.
  std::vector<RecordVolumeDeletionRequest> deletions = ListDeletionsToRecord(replica_.state(), request.name);
  if (!deletions.empty() && !replica_.state().volume_names.contains(request.name) &&
      !AreGatewaysInformed(replica_, monitor_, deletions.front())) {
    ROWAN_CO_RETURN_IF_ERROR(co_await PrepareName(peer, request, request.name, std::move(deletions)));
  }
  co_return co_await HandleVolumeMutation(peer, std::move(request));
}

Task<Result<VolumeInfo>> AdminHandlers::HandleRestoreVolume(const PeerIdentity& peer, RestoreVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  const std::string name = request.new_name.empty() ? request.name : request.new_name;
  ROWAN_CO_RETURN_IF_ERROR(co_await PrepareName(peer, request, name, ListDeletionsToRecord(replica_.state(), request)));
  co_return co_await HandleVolumeMutation(peer, std::move(request));
}

Task<Result<VolumeInfo>> AdminHandlers::HandleSetRedundancy(const PeerIdentity& peer, SetRedundancyRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckRedundancy(request.redundancy));
  co_return co_await HandleVolumeMutation(peer, std::move(request));
}

Task<Result<VolumeInfo>> AdminHandlers::HandleSetColdPolicy(const PeerIdentity& peer, SetColdPolicyRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckStorageClassesAreSupported());
  co_return co_await HandleVolumeMutation(peer, std::move(request));
}

Status AdminHandlers::CheckStorageClassesAreSupported() const {
  ROWAN_RETURN_IF_ERROR(replica_.CheckLeadership());
  return CheckFeatureVersion(replica_.state().topology.feature_version, kFeatureVersion5, "a storage class");
}

Status AdminHandlers::CheckRedundancy(Redundancy redundancy) const {
  ROWAN_RETURN_IF_ERROR(replica_.CheckLeadership());
  if (redundancy > Redundancy::kAuto) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown redundancy {}", static_cast<int>(redundancy));
  }
  return {};
}

Task<Result<std::vector<NodeInfo>>> AdminHandlers::HandleAddNodes(const PeerIdentity& peer, AddNodesRequest request) {
  if (std::ranges::any_of(request.nodes, [](const NodeInfo& node) { return !node.storage_class.empty(); })) {
    ROWAN_CO_RETURN_IF_ERROR(CheckStorageClassesAreSupported());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await ExecuteMutation(peer, std::move(request)));
  const auto& known_nodes = replica_.state().topology.nodes;
  std::vector<NodeInfo> nodes;
  for (const NodeId id : outcome.added_nodes) {
    const auto found = known_nodes.find(id);
    if (found == known_nodes.end()) co_return MakeError(ErrorCode::kOutcomeUnknown, "the catalog is being rebuilt");
    nodes.push_back(found->second);
  }
  co_return nodes;
}

Task<Result<Empty>> AdminHandlers::HandleRevokeCertificate(const PeerIdentity& peer, RevokeCertificateRequest request) {
  if (request.serial == peer.certificate_serial) {
    co_return LogRefusal(peer.name, request,
                         MakeError(ErrorCode::kInvalidArgument,
                                   "certificate {:?} is the caller's own; revoke it with another", request.serial));
  }
  co_return co_await HandleMutation(peer, std::move(request));
}

Task<Result<Empty>> AdminHandlers::HandlePurgeVolume(const PeerIdentity& peer, PurgeVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  const auto found = replica_.state().volumes.find(request.volume);
  if (found == replica_.state().volumes.end() || found->second.phase == VolumePhase::kPurging) co_return Empty();
  const VolumeRecord record = found->second;
  if (record.phase != VolumePhase::kDeleted || record.deletion_time != request.deletion_time) {
    co_return MakeError(ErrorCode::kConflict, "volume {:?} has been restored", record.info.name);
  }
  const Result<Outcome> outcome =
      co_await replica_.Propose(BeginVolumePurgeCommand{request.volume, record.deletion_index}, peer.name);
  LogInfo("audit: {:?} requested: purge deleted volume {:?}; result: {}", peer.name, record.info.name,
          outcome.status());
  ROWAN_CO_RETURN_IF_ERROR(outcome);
  co_return Empty();
}

template <typename Request>
Task<Result<typename Request::Response>> AdminHandlers::HandleQuery(const PeerIdentity&, Request request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  co_return AnswerQuery(request);
}

Result<Topology> AdminHandlers::AnswerQuery(const GetTopologyRequest&) const { return replica_.state().topology; }

Result<VolumeInfo> AdminHandlers::AnswerQuery(const LookUpVolumeRequest& request) const {
  if (!request.volume) return FindActiveVolume(replica_.state(), request.name);
  const auto found = replica_.state().volumes.find(request.volume);
  if (found != replica_.state().volumes.end() && found->second.phase == VolumePhase::kActive) return found->second.info;
  return MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume {} was deleted", request.volume);
}

Result<std::optional<GroupId>> AdminHandlers::AnswerQuery(const LocateVolumeRequest& request) const {
  const auto found = replica_.state().volumes.find(request.volume);
  return found == replica_.state().volumes.end() ? std::nullopt : std::optional(found->second.info.group);
}

Result<std::vector<VolumeOverview>> AdminHandlers::AnswerQuery(const ListVolumesRequest& request) const {
  std::vector<VolumeOverview> volumes;
  for (const auto& [id, record] : replica_.state().volumes) {
    if (record.phase == VolumePhase::kActive || (record.phase == VolumePhase::kDeleted && request.includes_deleted) ||
        (record.phase == VolumePhase::kCreating && request.includes_creating)) {
      volumes.push_back({record.info, record.creation_time, record.deletion_time});
    }
  }
  std::ranges::sort(volumes, {}, [](const auto& volume) { return std::tie(volume.info.name, volume.creation_time); });
  return volumes;
}

Result<std::vector<CloneOverview>> AdminHandlers::AnswerQuery(const ListClonesRequest& /*request*/) const {
  std::vector<CloneOverview> clones;
  for (const auto& [id, record] : replica_.state().volumes) {
    if (!record.origin) continue;
    const VolumeRecord& source = replica_.state().volumes.at(record.origin->source);
    clones.push_back({id, source.info, source.phase == VolumePhase::kActive});
  }
  return clones;
}

Result<std::vector<ChannelOverview>> AdminHandlers::AnswerQuery(const ListChannelsRequest& request) const {
  std::vector<ChannelOverview> overviews;
  for (const auto& [name, channel] : replica_.state().channels) {
    if (channel.releases.empty() || (!request.channel.empty() && name != request.channel)) continue;
    ChannelOverview overview{name, channel.GetCurrentNumber(), channel.retention_count};
    for (const auto& [number, record] : channel.releases) {
      overview.releases.push_back({record.release, record.state, record.publisher, record.rollback_source,
                                   std::vector(record.holds.begin(), record.holds.end())});
      overview.releases.back().is_candidate = record.is_candidate;
      if (request.includes_sites) overview.releases.back().sites = staging_.GetSiteStatuses({name, number});
    }
    retirement_.AddHostUsage(overview);
    overviews.push_back(std::move(overview));
  }
  if (overviews.empty() && !request.channel.empty()) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} does not exist or has no release", request.channel);
  }
  return overviews;
}

Result<MirroredSettings> AdminHandlers::AnswerQuery(const GetMirroredSettingsRequest& request) const {
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, AnswerQuery(LookUpVolumeRequest{request.volume}));
  ROWAN_ASSIGN_OR_RETURN(const auto channels, AnswerQuery(ListChannelsRequest()));
  MirroredSettings settings = SelectMirroredSettings(volume, replica_.state().topology.grants, channels);
  settings.catalog_index = replica_.group().GetStatus().applied_index;
  settings.catalog_time = replica_.runtime().GetWallTime();
  return settings;
}

Result<PublishStatus> AdminHandlers::GetPublishStatus(RequestId request_id) const {
  const CatalogState& state = replica_.state();
  for (const auto& [key, publish] : state.pending_publishes) {
    if (publish.request_id != request_id) continue;
    return PublishStatus{.waiting_reason = publishes_.GetWaitingReason(publish.channel)};
  }
  const auto found = state.requests.outcomes.find(request_id);
  if (found == state.requests.outcomes.end() || (found->second.status.ok() && !found->second.release.number)) {
    return MakeError(ErrorCode::kNotFound, "there is no publish with the request id {}", request_id.nonce);
  }
  if (!found->second.status.ok()) return PublishStatus{.phase = PublishPhase::kFailed, .error = found->second.status};
  const ReleaseKey& release = found->second.release;
  const auto& releases = state.channels.at(release.channel).releases;
  const auto record = releases.find(release.number);
  const bool is_staging = record != releases.end() && record->second.state == ReleaseState::kStaging;
  return PublishStatus{.phase = is_staging ? PublishPhase::kStaging : PublishPhase::kActivated,
                       .number = release.number,
                       .sites = staging_.GetSiteStatuses(release)};
}

Task<Result<PublishStatus>> AdminHandlers::HandleGetPublishStatus(const PeerIdentity&,
                                                                  GetPublishStatusRequest request) {
  const TimePoint deadline = replica_.GetLongPollDeadline(request.max_wait);
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(PublishStatus status, GetPublishStatus(request.request_id));
    if (status.phase >= PublishPhase::kActivated || replica_.runtime().Now() >= deadline) co_return status;
    co_await WaitUntil(replica_.runtime(), replica_.changed(), deadline);
    ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  }
}

template <typename Request, auto kHandler>
Task<Result<typename Request::Response>> AdminHandlers::HandleForwarded(const PeerIdentity& /*peer*/,
                                                                        ForwardedRequest<Request> forwarded) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  // A GetPublishStatusRequest has no channel, but a random id that only the publisher knows.
  if constexpr (requires { forwarded.request.channel; }) {
    const Status permission = CheckMayPublish(replica_.state(), forwarded.client_name, forwarded.request.channel);
    if constexpr (requires { DescribeRequest(forwarded.request); }) {
      ROWAN_CO_RETURN_IF_ERROR(LogRefusal(forwarded.client_name, forwarded.request, permission));
    } else if (!permission.ok()) {
      // A publish or rollback begins with this query.
      LogInfo("audit: {:?} requested: list channel {:?}; result: {}", forwarded.client_name, forwarded.request.channel,
              permission);
      co_return permission;
    }
  }
  if constexpr (requires { forwarded.request.owner; }) forwarded.request.owner = forwarded.client_name;
  const PeerIdentity client{forwarded.client_name, Role::kClient};
  co_return co_await (this->*kHandler)(client, std::move(forwarded.request));
}

void AdminHandlers::RegisterHandlers() {
  ServeClockPolls(replica_.context());
  RpcServer& server = replica_.context().rpc_server;
  const auto register_queries = [&]<typename... Requests>() {
    (server.Register(this, &AdminHandlers::HandleQuery<Requests>), ...);
  };
  register_queries.operator()<GetTopologyRequest, LookUpVolumeRequest, LocateVolumeRequest, ListVolumesRequest,
                              ListChannelsRequest, GetMirroredSettingsRequest, ListClonesRequest>();
  const auto register_mutations = [&]<typename... Requests>() {
    (server.Register(this, &AdminHandlers::HandleMutation<Requests>), ...);
  };
  register_mutations
      .operator()<DeleteVolumeRequest, MoveVolumeRequest, SetGrantRequest, RemoveGrantRequest, SetReleaseHoldRequest,
                  SetRetentionRequest, DeleteChannelRequest, CancelPublishRequest>();
  register_mutations.operator()<AddS3ClassRequest, SetS3AccessRequest, RemoveS3ClassRequest>();
  RegisterS3Handlers(replica_);
  server.Register<GetCatalogRevisionRequest>(
      [this](const PeerIdentity&, GetCatalogRevisionRequest) -> Task<Result<uint64_t>> {
        ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
        co_return replica_.state().requests.revision;
      });
  server.Register(this, &AdminHandlers::HandleCreateVolume);
  server.Register(this, &AdminHandlers::HandleNewVolume<CloneVolumeRequest>);
  server.Register(this, &AdminHandlers::HandleSetRedundancy);
  server.Register(this, &AdminHandlers::HandleSetColdPolicy);
  server.Register(this, &AdminHandlers::HandleRestoreVolume);
  server.Register<GetClusterStatusRequest>([this](const PeerIdentity&, GetClusterStatusRequest request) {
    return CollectClusterStatus(replica_, monitor_, request);
  });
  server.Register(this, &AdminHandlers::HandlePublish<PublishReleaseRequest>);
  server.Register(this, &AdminHandlers::HandlePublish<RollBackReleaseRequest>);
  server.Register(this, &AdminHandlers::HandlePublish<ActivateCandidateRequest>);
  server.Register(this, &AdminHandlers::HandleAddNodes);
  server.Register(this, &AdminHandlers::HandleSetMaintenance);
  server.Register(this, &AdminHandlers::HandleSetSiteChannels);
  server.Register(this, &AdminHandlers::HandleNodeStateChange<DrainNodeRequest, NodeState::kDraining>);
  server.Register(this, &AdminHandlers::HandleNodeStateChange<RemoveNodeRequest, NodeState::kRemoved>);
  server.Register(this, &AdminHandlers::HandleRevokeCertificate);
  server.Register(this, &AdminHandlers::HandleMutation<SetRateLimitRequest>);
  server.Register(this, &AdminHandlers::HandlePurgeVolume);
  server.Register(this, &AdminHandlers::HandleGetPublishStatus);
  const auto register_forwarded = [&]<typename Request, auto kHandler>() {
    server.Register(this, &AdminHandlers::HandleForwarded<Request, kHandler>);
  };
  register_forwarded.operator()<PublishReleaseRequest, &AdminHandlers::HandlePublish<PublishReleaseRequest>>();
  register_forwarded.operator()<RollBackReleaseRequest, &AdminHandlers::HandlePublish<RollBackReleaseRequest>>();
  register_forwarded.operator()<ActivateCandidateRequest, &AdminHandlers::HandlePublish<ActivateCandidateRequest>>();
  register_forwarded.operator()<CancelPublishRequest, &AdminHandlers::HandlePublish<CancelPublishRequest>>();
  register_forwarded.operator()<SetReleaseHoldRequest, &AdminHandlers::HandlePublish<SetReleaseHoldRequest>>();
  register_forwarded.operator()<ListChannelsRequest, &AdminHandlers::HandleQuery<ListChannelsRequest>>();
  register_forwarded.operator()<GetPublishStatusRequest, &AdminHandlers::HandleGetPublishStatus>();
}

}  // namespace rowan
