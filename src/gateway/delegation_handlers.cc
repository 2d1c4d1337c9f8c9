#include "gateway/delegation_handlers.h"

#include "base/log.h"
#include "cluster/mirrored_settings.h"
#include "cluster/name_rules.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/delegation.h"
#include "rpc/schema/mirror_delegation.h"
#include "rpc/schema/revision.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

// Covers the recall of write leases from a silent host, and is below a client's timeout for one attempt.
constexpr Duration kForwardTimeout = 8s;
constexpr Duration kMaxClockLead = 5min;

// Enough ids from the future would make a RequestHistory refuse the administrator's requests until then.
Status CheckRequestId(Runtime& runtime, RequestId id) {
  if (id.time <= static_cast<uint64_t>((runtime.GetWallTime() + kMaxClockLead).count())) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "the client's clock is more than {:g} s ahead of the gateway's",
                   ConvertToSeconds(kMaxClockLead));
}

// Logs a refusal, because the request then reaches no meta server's log.
Status CheckVolumeRight(ClusterView& cluster, const PeerIdentity& peer, const std::string& volume_name,
                        bool Grant::* right) {
  const std::string_view right_name = right == &Grant::may_mirror ? "mirror" : "snapshot";
  Status status = cluster.CheckAccess(peer, GrantScope::kVolume, volume_name, Access::kRead);
  if (status.ok() && !cluster.HasVolumeRight(peer, volume_name, right)) {
    status = MakeError(cluster.HasCatalogContact() ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                       "client {:?} has no {} grant for volume {:?}; ask an administrator", peer.name, right_name,
                       volume_name);
  }
  if (status.code == ErrorCode::kPermissionDenied) {
    LogInfo("audit: {:?} requested: a {} operation on volume {:?}; result: {}", peer.name, right_name, volume_name,
            status);
  }
  return status;
}

template <typename Request>
Task<Result<typename Request::Response>> CallShard(ClusterView& cluster, const VolumeInfo& volume, Request request) {
  request.group = volume.group;
  auto response = co_await cluster.GetGroupClient(volume.group).Call(request, kForwardTimeout);
  if (response.code() == ErrorCode::kVolumeMoved) {
    cluster.ForgetVolume(volume.id);
  }
  co_return response;
}

// Forwards `request` to the shard of its volume if the grant of `peer` has `right`.
template <typename Request>
Task<Result<typename Request::Response>> CallShardWithRight(ClusterView& cluster, const PeerIdentity& peer,
                                                            Request request, bool Grant::* right) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await cluster.FindVolume(request.volume));
  ROWAN_CO_RETURN_IF_ERROR(CheckVolumeRight(cluster, peer, volume.name, right));
  co_return co_await CallShard(cluster, volume, std::move(request));
}

// These copy only the fields that a client may choose.
CreateSnapshotRequest RestrictRequest(const CreateSnapshotRequest& request) {
  return {.volume = request.volume, .name = request.name, .request_id = request.request_id};
}
SetSnapshotDeletedRequest RestrictRequest(const SetSnapshotDeletedRequest& request) {
  return {.volume = request.volume,
          .name = request.name,
          .request_id = request.request_id,
          .is_deleted = request.is_deleted};
}

template <SnapshotRequest Request>
Task<Result<typename Request::Response>> ForwardRequest(NodeContext context, const PeerIdentity& peer,
                                                        Request request) {
  ROWAN_CO_RETURN_IF_ERROR(ValidateName("snapshot", request.name));
  ROWAN_CO_RETURN_IF_ERROR(CheckRequestId(context.runtime, request.request_id));
  Request restricted = RestrictRequest(request);
  restricted.client_name = peer.name;
  co_return co_await CallShardWithRight(context.cluster, peer, std::move(restricted), &Grant::may_snapshot);
}

template <PublisherRequest Request>
Task<Result<typename Request::Response>> ForwardRequest(NodeContext context, const PeerIdentity& peer,
                                                        Request request) {
  if constexpr (requires { request.request_id; }) {
    ROWAN_CO_RETURN_IF_ERROR(CheckRequestId(context.runtime, request.request_id));
  }
  const ForwardedRequest<Request> forwarded{peer.name, std::move(request)};
  co_return co_await context.cluster.GetGroupClient(kCatalogGroup).Call(forwarded, kForwardTimeout);
}

// A revision is only a count of requests, so these two need no grant. The request that follows does.
Task<Result<uint64_t>> ForwardRequest(NodeContext context, const PeerIdentity& /*peer*/,
                                      GetCatalogRevisionRequest request) {
  co_return co_await context.cluster.GetGroupClient(kCatalogGroup).Call(request, kForwardTimeout);
}
Task<Result<uint64_t>> ForwardRequest(NodeContext context, const PeerIdentity& /*peer*/,
                                      GetShardRevisionRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context.cluster.FindVolume(request.volume));
  co_return co_await CallShard(context.cluster, volume, request);
}

template <typename Request>
Task<Result<typename Request::Response>> ForwardMirrorRequest(NodeContext context, const PeerIdentity& peer,
                                                              Request request) {
  if constexpr (std::same_as<Request, CreateSnapshotRequest> || std::same_as<Request, DeleteSnapshotRequest>) {
    ROWAN_CO_RETURN_IF_ERROR(CheckRequestId(context.runtime, request.request_id));
    if (!request.name.starts_with(kMirrorSnapshotPrefix) || request.attempt) {
      co_return MakeError(ErrorCode::kPermissionDenied, "a mirror grant does not cover snapshot {:?}", request.name);
    }
  }
  if constexpr (requires { request.client_name; }) request.client_name = peer.name;
  co_return co_await CallShardWithRight(context.cluster, peer, std::move(request), &Grant::may_mirror);
}

Task<Result<VolumeInfo>> ForwardMirrorRequest(NodeContext context, const PeerIdentity& peer,
                                              LookUpVolumeRequest request) {
  // The grant is checked first, so that a refusal does not reveal whether the volume exists.
  if (!request.volume) {
    ROWAN_CO_RETURN_IF_ERROR(CheckVolumeRight(context.cluster, peer, request.name, &Grant::may_mirror));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume,
                            co_await context.cluster.GetGroupClient(kCatalogGroup).Call(request, kForwardTimeout));
  ROWAN_CO_RETURN_IF_ERROR(CheckVolumeRight(context.cluster, peer, volume.name, &Grant::may_mirror));
  co_return volume;
}

Task<Result<VolumeInfo>> ForwardMirrorRequest(NodeContext context, const PeerIdentity& peer,
                                              CreateVolumeRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckRequestId(context.runtime, request.request_id));
  ROWAN_CO_RETURN_IF_ERROR(CheckVolumeRight(context.cluster, peer, request.name, &Grant::may_mirror));
  co_return co_await context.cluster.GetGroupClient(kCatalogGroup).Call(request, kForwardTimeout);
}

Task<Result<std::vector<std::string>>> HandleListRecoveryCommands(NodeContext context, const PeerIdentity& peer,
                                                                  VolumeId id) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume,
                            co_await ForwardMirrorRequest(context, peer, LookUpVolumeRequest{id}));
  ROWAN_CO_ASSIGN_OR_RETURN(
      const auto channels,
      co_await context.cluster.GetGroupClient(kCatalogGroup).Call(ListChannelsRequest(), kForwardTimeout));
  co_return ConvertToRecoveryCommands(volume.name,
                                      SelectMirroredSettings(volume, context.cluster.topology().grants, channels));
}

Task<Result<MirroredSettings>> ForwardMirrorRequest(NodeContext context, const PeerIdentity& peer,
                                                    GetMirroredSettingsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await ForwardMirrorRequest(context, peer, LookUpVolumeRequest{request.volume}));
  co_return co_await context.cluster.GetGroupClient(kCatalogGroup).Call(request, kForwardTimeout);
}

// A mirror is no host, although it has a client's certificate: an old one would drop the fields that it does not know.
template <typename Request>
Task<Result<typename Request::Response>> HandleMirrorRequest(NodeContext context, const PeerIdentity& peer,
                                                             Request request) {
  if (const Topology& topology = context.cluster.topology();
      peer.uses_wire_version_5 && topology.HasFeatureVersion(kFeatureVersion6)) {
    co_return MakeError(ErrorCode::kNotSupported,
                        "the cluster has feature version {}, so `rowan mirror` needs a newer rowan on {:?}",
                        topology.feature_version, peer.name);
  }
  co_return co_await ForwardMirrorRequest(context, peer, std::move(request));
}

template <typename... Requests>
void RegisterMirrorHandlers(NodeContext context) {
  (context.rpc_server.Register<MirrorClientRequest<Requests>>(
       [context](const PeerIdentity& peer, MirrorClientRequest<Requests> wrapped) {
         return HandleMirrorRequest(context, peer, std::move(wrapped.request));
       }),
   ...);
  context.rpc_server.Register<ListRecoveryCommandsRequest>(
      [context](const PeerIdentity& peer, ListRecoveryCommandsRequest request) {
        return HandleListRecoveryCommands(context, peer, request.volume);
      });
}

template <typename Request>
void RegisterHandler(NodeContext context) {
  context.rpc_server.Register<DelegatedRequest<Request>>(
      [context](const PeerIdentity& peer, DelegatedRequest<Request> delegated) {
        return ForwardRequest(context, peer, std::move(delegated.request));
      });
}

}  // namespace

void RegisterDelegationHandlers(NodeContext context) {
  RegisterHandler<GetCatalogRevisionRequest>(context);
  RegisterHandler<GetShardRevisionRequest>(context);
  RegisterHandler<CreateSnapshotRequest>(context);
  RegisterHandler<SetSnapshotDeletedRequest>(context);
  RegisterHandler<PublishReleaseRequest>(context);
  RegisterHandler<RollBackReleaseRequest>(context);
  RegisterHandler<ActivateCandidateRequest>(context);
  RegisterHandler<CancelPublishRequest>(context);
  RegisterHandler<GetPublishStatusRequest>(context);
  RegisterHandler<ListChannelsRequest>(context);
  RegisterHandler<SetReleaseHoldRequest>(context);
  RegisterMirrorHandlers<LookUpVolumeRequest, CreateVolumeRequest, GetBackupStatusRequest, ReadMirrorPageRequest,
                         UpdateMirrorRequest, CreateSnapshotRequest, DeleteSnapshotRequest, ListUserQuotasRequest,
                         GetMirroredSettingsRequest>(context);
}

}  // namespace rowan
