#include "gateway/gateway_server.h"

#include "cluster/grant_rules.h"
#include "gateway/delegation_handlers.h"
#include "gateway/gateway_admission.h"
#include "gateway/gateway_worker.h"
#include "gateway/meta_latency_monitor.h"
#include "gateway/session_balancer.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/granted_volumes.h"
#include "rpc/schema/volume_name.h"
#include "store_client/shared_block_cache.h"

namespace rowan {

struct GatewayServer::State {
  Task<Result<VolumeInfo>> HandleFindVolume(const PeerIdentity& peer, FindVolumeRequest request) {
    // The grant is checked first, so that a refusal does not reveal whether the volume exists.
    if (context.cluster.FindVolumeGrant(peer, request.name) == nullptr) {
      ROWAN_CO_RETURN_IF_ERROR(context.cluster.CheckAccess(peer, GrantScope::kVolume, request.name, Access::kRead));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await context.cluster.FindVolumeByName(std::move(request.name)));
    // A mount keeps this answer, so it must not come from an old grant. The catalog has just answered, so a heartbeat
    // is about to succeed.
    if (peer.role == Role::kClient && !context.cluster.HasCatalogContact()) {
      context.cluster.RequestHeartbeat();
      co_return MakeError(ErrorCode::kUnavailable, "{} has no current grants yet", context.cluster.self().name);
    }
    ROWAN_CO_RETURN_IF_ERROR(ApplyGrant(peer, volume));
    co_return volume;
  }

  // Checks that `peer` may read some of `volume`, and sets the fields that depend on its grant.
  Status ApplyGrant(const PeerIdentity& peer, VolumeInfo& volume) const {
    ROWAN_ASSIGN_OR_RETURN(const Grant* path_grant, context.cluster.CheckTreeAccess(peer, volume, Access::kRead));
    volume.is_root_squashed = context.cluster.IsRootSquashed(peer, volume.name);
    if (path_grant != nullptr) {
      volume.tree_root = path_grant->tree_root;
      volume.tree_path = GetTreePath(*path_grant);
    }
    return {};
  }

  Task<Result<std::vector<VolumeInfo>>> HandleListVolumes(const PeerIdentity& peer, ListGrantedVolumesRequest) {
    constexpr Duration kCatalogTimeout = 1500ms;  // A server must answer within 2 s (I8).
    auto overviews = co_await context.cluster.GetGroupClient(kCatalogGroup).Call(ListVolumesRequest{}, kCatalogTimeout);
    if (!overviews.ok()) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot list the catalog's volumes: {}", overviews.status());
    }
    std::vector<VolumeInfo> volumes;
    for (VolumeOverview& overview : *overviews) {
      const Status access = ApplyGrant(peer, overview.info);
      if (IsRetryable(access.code)) {
        co_return access;
      }
      if (access.ok() && !overview.info.is_block) {
        volumes.push_back(std::move(overview.info));
      }
    }
    co_return volumes;
  }

  Task<Result<VolumeInfo>> FindGrantedVolume(const PeerIdentity& peer, VolumeId id) {
    ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await context.cluster.FindVolume(id));
    ROWAN_CO_RETURN_IF_ERROR(ApplyGrant(peer, volume));
    co_return volume;
  }

  Task<Result<VolumeInfo>> HandleDescribeVolume(const PeerIdentity& peer, DescribeVolumeRequest request) {
    constexpr Duration kShardTimeout = 1500ms;  // A server must answer within 2 s (I8).
    ClusterView& cluster = context.cluster;
    ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await FindGrantedVolume(peer, request.volume));
    // A deletion waits for this gateway for as long as the contact lasts, which must include the kernel's timeout.
    if (cluster.HasCatalogContact(kVolumeNameTimeout)) co_return volume;
    // It also tells a mount that `is_root_squashed` may come from an old grant.
    volume.is_name_uncacheable = true;
    const Result<LogIndex> deletion_index =
        co_await cluster.GetGroupClient(volume.group)
            .Call(GetVolumeDeletionIndexRequest{volume.group, volume.id}, kShardTimeout);
    if (deletion_index.code() == ErrorCode::kVolumeMoved) cluster.ForgetVolume(volume.id);
    ROWAN_CO_RETURN_IF_ERROR(deletion_index);
    if (*deletion_index > volume.last_deletion_index) {
      co_return MakeError(ErrorCode::kStale, "volume {} is no longer named {:?}", volume.id, volume.name);
    }
    co_return volume;
  }

  Task<Result<std::optional<Endpoint>>> HandleChooseGateway(const PeerIdentity& peer, ChooseGatewayRequest request) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await FindGrantedVolume(peer, request.volume));
    co_return balancer.ChooseGateway(volume.group, request);
  }

  NodeContext context;
  const GatewayOptions options;
  SessionBalancer balancer{context};
  MetaLatencyMonitor latency_monitor{context, [this] { balancer.RecordFailure(); }};
  CallReceiver<SessionBalancer> balancer_receiver{context.runtime, balancer};
  GatewayWorker::Shared shared{options, balancer_receiver.remote(),
                               std::make_shared<SharedBlockCache>(options.payload.cache_bytes)};
  std::optional<WorkerGroup> workers;
};

GatewayServer::GatewayServer(NodeContext context, GatewayOptions options) : state_(new State{context, options}) {}

GatewayServer::~GatewayServer() = default;

Task<> GatewayServer::Drain() {
  if (auto& workers = state_->workers) co_await workers->Drain();
}

Task<Status> GatewayServer::Start() {
  RpcServer& server = state_->context.rpc_server;
  server.Register(state_.get(), &State::HandleFindVolume);
  server.Register(state_.get(), &State::HandleListVolumes);
  server.Register(state_.get(), &State::HandleDescribeVolume);
  server.Register(state_.get(), &State::HandleChooseGateway);
  RegisterDelegationHandlers(state_->context);
  state_->workers.emplace(state_->context, state_->options.workers,
                          [&shared = state_->shared](NodeContext context, size_t index) {
                            context.rpc_server.SetAdmissionPolicy(std::make_unique<GatewayAdmission>(context));
                            return std::make_unique<GatewayWorker>(context, shared, index);
                          });
  co_return {};
}

}  // namespace rowan
