// Keeps a group usable when links to its leader are cut (rpc/schema/relay.h, journal/partial-failures.md). As a
// follower, a meta server forwards the calls of peers that cannot reach the leader. It also learns through the other
// members who cannot reach it, and declares itself unfit to lead if that is most gateways or most sites.
#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "raft/raft_host.h"
#include "rpc/schema/relay.h"

namespace rowan {

class CallRelay {
 public:
  CallRelay(NodeContext context, RaftHost& raft_host);

 private:
  Task<Result<Buffer>> HandleRelay(const PeerIdentity& peer, RelayRequest request);
  Task<Result<BufferList>> HandleRelayed(const PeerIdentity& peer, RelayedRequest request);
  Task<Result<Empty>> HandleUnreachableReport(const PeerIdentity& peer, UnreachableReport report);
  Task<> EvaluateReports();

  // Null if no node of the topology has `name`.
  const NodeInfo* FindNode(const std::string& name) const;
  Status CheckIsCellMember(const PeerIdentity& peer) const;
  bool IsReportedByMost(NodeKind kind) const;

  NodeContext context_;
  RaftHost& raft_host_;
  // When each node last reported that it cannot reach this one.
  std::map<NodeId, TimePoint> report_times_;
  TaskGroup tasks_;
};

}  // namespace rowan
