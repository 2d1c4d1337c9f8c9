#include "meta/server/group_server.h"

#include "meta/query_loops/query_loop.h"
#include "meta/server/witness_choice.h"
#include "meta/shard/shard_service.h"

namespace rowan {

GroupServer::GroupServer(Runtime& runtime, LoopContext::Seed seed, MetaOptions options, Remote<SpaceReserve> reserve)
    : loop_context_(runtime, std::move(seed)),
      options_(std::move(options)),
      raft_host_(
          runtime, context_.rpc_client, context_.rpc_server,
          {context_.cluster.self().id, context_.cluster.self().address}, options_.raft,
          [this] {
            return ListObservers(context_.cluster.topology(), options_.catalog.initial_nodes, /*is_shard=*/!catalog_);
          },
          std::move(reserve)) {}

GroupServer::~GroupServer() { context_.rpc_server.Stop(); }

Task<Status> GroupServer::Open(GroupConfig config) {
  if (config.id == kCatalogGroup) {
    catalog_ = std::make_unique<CatalogService>(context_, options_.catalog);
    ROWAN_CO_ASSIGN_OR_RETURN(group_, co_await catalog_->Start(raft_host_, std::move(config)));
  } else {
    ROWAN_CO_ASSIGN_OR_RETURN(group_, co_await Shard::OpenGroup(raft_host_, std::move(config), options_.shard_state));
    shard_service_ = std::make_unique<ShardService>(context_, *group_, options_.shard);
    auditor_ = std::make_unique<ObjectAuditor>(context_, *group_);
    context_.rpc_server.Register(this, &GroupServer::HandleAuditObjects);
  }
  lease_handover_ = std::make_unique<LeaseHandover>(context_, *group_, [this] {
    return catalog_ ? catalog_->FindLeaseAuthority() : shard_service_->FindLeaseAuthority();
  });
  if (shard_service_) {
    replica_service_ =
        std::make_unique<ReplicaService>(context_, *group_, *shard_service_, options_.shard_state.cache_bytes);
    query_loops_ = QueryLoop::CreateGroup(context_, group_->id(), replica_service_->remote(), options_.shard);
  }
  tasks_.Spawn(FollowDesiredMembers());
  co_return {};
}

Task<Result<NodeReport>> GroupServer::CreateReport(bool is_check) {
  if (is_check && auditor_) co_await auditor_->Refresh();
  raft_host_.SetInMaintenance(context_.cluster.ShouldHandOver());
  NodeReport report{.groups = {group_->GetStatus()}, .is_disk_unwritable = raft_host_.IsSpaceLow()};
  if (raft_host_.AreCheckpointsStalled()) {
    report.AddProblem(Severity::kDegraded,
                      fmt::format("its checkpoints of group {} are stalled, and it accepts no changes once its log is "
                                  "full; check its disk and its log file",
                                  group_->id()));
  }
  if (shard_service_) {
    report.fenced_nodes = shard_service_->ListFencedNodes();
    auditor_->FillReport(report);
    // Each heartbeat makes a report.
    raft_host_.SetLacksRecords(shard_service_->CheckLacksRecords());
    if (const auto problem = shard_service_->FindMapProblem()) {
      report.AddProblem(problem->severity, problem->description);
    }
    if (shard_service_->IsCompactionBehind()) {
      report.AddProblem(Severity::kDegraded, fmt::format("compaction of shard {} cannot keep the stores under {:.0f}% "
                                                         "full, so writes are slowed; add a store or free space",
                                                         group_->id(), 100 * kEagerStoreFill));
    }
  }
  co_return report;
}

Task<Status> GroupServer::TransferLeadership() {
  co_return group_->GetLeaderTerm() ? co_await group_->TransferLeadership(NodeId()) : Status();
}

Task<> GroupServer::FollowDesiredMembers() {
  for (ClusterView& cluster = context_.cluster;; co_await cluster.topology_changed().Wait()) {
    const auto& infos = cluster.topology().groups;
    const auto found = infos.find(group_->id());
    if (found == infos.end() || !cluster.is_topology_confirmed()) continue;
    group_->SetDesiredMembers(found->second.members);
    group_->SetDesiredWitnesses(ChooseWitnesses(cluster.topology(), found->second));
  }
}

Task<Result<Empty>> GroupServer::HandleAuditObjects(const PeerIdentity& /*peer*/, AuditObjectsRequest request) {
  if (!group_->GetLeaderTerm()) co_return group_->MakeNotLeaderError();
  auditor_->AddSuspects(request.objects);
  co_return Empty();
}

}  // namespace rowan
