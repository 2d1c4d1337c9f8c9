#include "catalog/service/s3_handlers.h"

#include "cluster/topology_change.h"

namespace rowan {
namespace {

// Sites and gateways are servers too, but they are more exposed, and need no secret.
Status CheckCaller(const CatalogReplica& replica, const PeerIdentity& peer) {
  const NodeInfo* node = FindNodeByName(replica.state().topology, peer.name);
  if (peer.role == Role::kAdmin || (node != nullptr && node->kind == NodeKind::kStore)) return {};
  return MakeError(ErrorCode::kPermissionDenied, "only stores have access to buckets, and {:?} is none", peer.name);
}

Task<Result<S3Classes>> HandleGetClasses(CatalogReplica* replica, const PeerIdentity& peer,
                                         GetS3ClassesRequest /*request*/) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica->ConfirmLeadership());
  ROWAN_CO_RETURN_IF_ERROR(CheckCaller(*replica, peer));
  co_return replica->state().s3_classes;
}

Task<Result<uint64_t>> HandleRotateToken(CatalogReplica* replica, const PeerIdentity& peer,
                                         RotateOwnerTokenRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica->CheckLeadership());
  ROWAN_CO_RETURN_IF_ERROR(CheckCaller(*replica, peer));
  ROWAN_CO_RETURN_IF_ERROR(co_await replica->Propose(ConvertFields<RotateOwnerTokenCommand>(request), peer.name));
  co_return replica->state().s3_classes.at(request.placement_group).owner_tokens.back();
}

}  // namespace

void RegisterS3Handlers(CatalogReplica& replica) {
  RpcServer& server = replica.context().rpc_server;
  server.Register<GetS3ClassesRequest>(std::bind_front(HandleGetClasses, &replica));
  server.Register<RotateOwnerTokenRequest>(std::bind_front(HandleRotateToken, &replica));
}

}  // namespace rowan
