// One Raft group of a meta server, the catalog or a shard, with its request handlers. Each runs on an event loop of its
// own, so a busy group delays no other group's requests or heartbeats (journal/group-loops.md).
#pragma once

#include <memory>

#include "cluster/loop_context.h"
#include "cluster/worker_group.h"
#include "meta/checks/object_auditor.h"
#include "meta/server/call_relay.h"
#include "meta/server/meta_server.h"
#include "meta/shard/lease_handover.h"
#include "rpc/schema/node_check.h"

namespace rowan {

class ReplicaService;
class ShardService;

class GroupServer {
 public:
  GroupServer(Runtime& runtime, LoopContext::Seed seed, MetaOptions options, Remote<SpaceReserve> reserve);
  ~GroupServer();

  // Recovers the group and registers its handlers. Call it once; the other methods require its success.
  Task<Status> Open(GroupConfig config);
  RpcServer& rpc_server() { return context_.rpc_server; }
  // This group's part of the node's report. `is_check` is as in ClusterView::SetReportRefresher.
  Task<Result<NodeReport>> CreateReport(bool is_check);
  // Does nothing unless this member leads.
  Task<Status> TransferLeadership();

 private:
  Task<> FollowDesiredMembers();
  Task<Result<Empty>> HandleAuditObjects(const PeerIdentity& peer, AuditObjectsRequest request);

  LoopContext loop_context_;
  NodeContext context_ = loop_context_.Get();
  const MetaOptions options_;
  RaftHost raft_host_;
  CallRelay relay_{context_, raft_host_};
  RaftGroup* group_ = nullptr;
  // Either the first is set, or the other two are.
  std::unique_ptr<CatalogService> catalog_;
  std::unique_ptr<ShardService> shard_service_;
  std::unique_ptr<ObjectAuditor> auditor_;
  std::unique_ptr<LeaseHandover> lease_handover_;
  // Of a shard.
  std::unique_ptr<ReplicaService> replica_service_;
  std::unique_ptr<WorkerGroup> query_loops_;
  TaskGroup tasks_;
};

}  // namespace rowan
