#include "catalog/service/catalog_service.h"

#include "base/log.h"
#include "catalog/service/admin_handlers.h"
#include "catalog/service/upgrade.h"
#include "catalog/topology/topology_controller.h"
#include "catalog/volumes/shard_controller.h"
#include "payload/storage_classes.h"
#include "rpc/schema/move_space.h"
#include "rpc/schema/store_fills.h"

namespace rowan {

struct CatalogService::State {
  Task<> FollowLeadership();
  Task<> LeadTerm(Term term);
  Task<Result<StoreFills>> HandleGetStoreFills(const PeerIdentity& peer, GetStoreFillsRequest request);
  Task<Result<GroupId>> HandleGetMoveTarget(const PeerIdentity& peer, GetMoveTargetRequest request);

  CatalogReplica replica;
  NodeMonitor monitor{replica};
  PublishController publishes{replica};
  StagingController staging{replica};
  RetirementController retirement{replica};
  AdminHandlers admin{replica, monitor, publishes, staging, retirement};
  TaskGroup tasks;
};

Task<> CatalogService::State::FollowLeadership() {
  while (true) {
    const Term term = replica.group().GetLeaderTerm();
    TaskGroup term_tasks;
    if (term) term_tasks.Spawn(LeadTerm(term));
    do {
      co_await replica.group().leadership_changed().Wait();
    } while (replica.group().GetLeaderTerm() == term);
    replica.SetServingTerm(Term());
  }
}

Task<> CatalogService::State::LeadTerm(Term term) {
  Status status = co_await InitializeTopology(replica);
  if (status.ok()) status = co_await RaiseToMinFeatureVersion(replica);
  if (!status.ok()) {
    LogError("cannot initialize the cluster: {}", status);
    co_return;
  }
  monitor.Reset();
  publishes.Reset();
  staging.Reset();
  retirement.Reset();
  replica.SetServingTerm(term);
  replica.context().cluster.RequestHeartbeat();
  LogInfo("leading the catalog in term {}", term);

  TaskGroup controllers;
  controllers.Spawn(RunTopologyController(replica, monitor));
  controllers.Spawn(RunCatalogAnnouncer(replica));
  controllers.Spawn(RunShardController(replica, monitor));
  controllers.Spawn(publishes.Run());
  controllers.Spawn(staging.Run());
  controllers.Spawn(retirement.Run());
  co_await controllers.Join();
}

Task<Result<StoreFills>> CatalogService::State::HandleGetStoreFills(const PeerIdentity& /*peer*/,
                                                                    GetStoreFillsRequest /*request*/) {
  ROWAN_CO_RETURN_IF_ERROR(replica.CheckLeadership());
  StoreFills fills;
  for (const auto& [id, node] : replica.state().topology.nodes) {
    const NodeReport* report = monitor.FindRecentReport(id);
    if (report != nullptr) fills.host_request_rate += report->host_request_rate;
    if (IsStoreOfClass(node, {}) && node.state == NodeState::kActive && report != nullptr &&
        report->nominal_capacity_bytes != 0) {
      fills.stores.push_back(
          {id, report->used_bytes, report->nominal_capacity_bytes, report->capacity_bytes, report->is_disk_unwritable});
    }
  }
  std::set<GroupId> shards;
  std::set<GroupId> archiving_shards;
  for (const auto& [id, volume] : replica.state().volumes) {
    shards.insert(volume.info.group);
    if (volume.info.cold_policy) archiving_shards.insert(volume.info.group);
  }
  fills.shard_count = shards.size();
  fills.archiving_shard_count = archiving_shards.size();
  co_return fills;
}

Task<Result<GroupId>> CatalogService::State::HandleGetMoveTarget(const PeerIdentity& /*peer*/,
                                                                 GetMoveTargetRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica.ConfirmLeadership());
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, FindActiveVolume(replica.state(), request.name));
  const GroupId target = replica.state().volumes.at(volume.id).move_target;
  co_return target ? target : volume.group;
}

CatalogService::CatalogService(NodeContext context, CatalogOptions options)
    : state_(new State{{context, std::move(options)}}) {}

CatalogService::~CatalogService() = default;

std::shared_ptr<LeaseAuthority> CatalogService::FindLeaseAuthority() const {
  return state_->replica.FindLeaseAuthority();
}

Task<Result<RaftGroup*>> CatalogService::Start(RaftHost& raft_host, GroupConfig config) {
  ROWAN_CO_ASSIGN_OR_RETURN(RaftGroup* const group, co_await state_->replica.Open(raft_host, std::move(config)));
  RpcServer& server = state_->replica.context().rpc_server;
  server.Register(&state_->monitor, &NodeMonitor::HandleHeartbeat);
  server.Register(&state_->staging, &StagingController::HandleSyncSite);
  server.Register(&state_->staging, &StagingController::HandleReadReleases);
  server.Register(&state_->retirement, &RetirementController::HandleReadChannels);
  server.Register(&state_->replica, &CatalogReplica::HandleSyncLeases);
  server.Register(state_.get(), &State::HandleGetStoreFills);
  server.Register(state_.get(), &State::HandleGetMoveTarget);
  state_->admin.RegisterHandlers();
  RegisterUpgradeHandler(state_->replica, state_->monitor);
  state_->tasks.Spawn(state_->FollowLeadership());
  co_return group;
}

}  // namespace rowan
