#include "gateway/delegation_handlers.h"

#include "cluster/grant_rules.h"
#include "cluster/name_rules.h"
#include "rpc/schema/delegation.h"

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
  ClusterView& cluster = context.cluster;
  ROWAN_CO_RETURN_IF_ERROR(ValidateName("snapshot", request.name));
  ROWAN_CO_RETURN_IF_ERROR(CheckRequestId(context.runtime, request.request_id));
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await cluster.FindVolume(request.volume));
  ROWAN_CO_RETURN_IF_ERROR(cluster.CheckAccess(peer, GrantScope::kVolume, volume.name, Access::kRead));
  if (const Grant* grant = FindGrant(cluster.topology().grants, peer.name, GrantScope::kVolume, volume.name);
      grant == nullptr || !grant->may_snapshot) {
    co_return MakeError(cluster.HasCatalogContact() ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                        "client {:?} has no snapshot grant for volume {:?}; ask an administrator", peer.name,
                        volume.name);
  }
  Request restricted = RestrictRequest(request);
  restricted.group = volume.group;
  restricted.client_name = peer.name;
  auto response = co_await cluster.GetGroupClient(volume.group).Call(restricted, kForwardTimeout);
  if (response.code() == ErrorCode::kVolumeMoved) {
    cluster.ForgetVolume(volume.id);
  }
  co_return response;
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

template <typename Request>
void RegisterHandler(NodeContext context) {
  context.rpc_server.Register<DelegatedRequest<Request>>(
      [context](const PeerIdentity& peer, DelegatedRequest<Request> delegated) {
        return ForwardRequest(context, peer, std::move(delegated.request));
      });
}

}  // namespace

void RegisterDelegationHandlers(NodeContext context) {
  RegisterHandler<CreateSnapshotRequest>(context);
  RegisterHandler<SetSnapshotDeletedRequest>(context);
  RegisterHandler<PublishReleaseRequest>(context);
  RegisterHandler<RollBackReleaseRequest>(context);
  RegisterHandler<CancelPublishRequest>(context);
  RegisterHandler<GetPublishStatusRequest>(context);
  RegisterHandler<ListChannelsRequest>(context);
}

}  // namespace rowan
