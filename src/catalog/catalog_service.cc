#include "catalog/catalog_service.h"

#include "base/log.h"
#include "catalog/admin_handlers.h"
#include "catalog/shard_controller.h"
#include "catalog/topology_controller.h"
#include "catalog/upgrade.h"

namespace rowan {

struct CatalogService::State {
  Task<> FollowLeadership();
  Task<> LeadTerm(Term term);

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
  if (const Status status = co_await InitializeTopology(replica); !status.ok()) {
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
  controllers.Spawn(RunShardController(replica));
  controllers.Spawn(publishes.Run());
  controllers.Spawn(staging.Run());
  controllers.Spawn(retirement.Run());
  co_await controllers.Join();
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
  server.Register(&state_->retirement, &RetirementController::HandleReadChannels);
  server.Register(&state_->replica, &CatalogReplica::HandleSyncLeases);
  state_->admin.RegisterHandlers();
  RegisterUpgradeHandler(state_->replica, state_->monitor);
  state_->tasks.Spawn(state_->FollowLeadership());
  co_return group;
}

}  // namespace rowan
