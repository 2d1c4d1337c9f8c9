// The leader's soft state about the nodes: their last heartbeats. None of it is logged, and a new leader starts empty.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "catalog/service/catalog_replica.h"
#include "catalog/service/rate_usage_table.h"

namespace rowan {

struct NodeHeartbeat {
  TimePoint receive_time;
  LogIndex topology_version;
  NodeReport report;
  bool is_stopping = false;
  bool has_redirected_hosts = false;
  LogIndex saved_topology_version;
};

// Null if `report` is, or if it does not mention `group`.
const GroupStatus* FindGroupStatus(const NodeReport* report, GroupId group);
// The status of the member that leads `group` in the highest term; null if none does.
const GroupStatus* FindLeaderStatus(const GroupInfo& group,
                                    const std::function<const NodeReport*(NodeId)>& find_report);

class NodeMonitor {
 public:
  explicit NodeMonitor(CatalogReplica& replica) : replica_(replica) {}

  void Reset();
  Task<Result<HeartbeatResponse>> HandleHeartbeat(const PeerIdentity& peer, HeartbeatRequest request);

  // Null if `node` has not reported to this leader.
  const NodeHeartbeat* FindHeartbeat(NodeId node) const;
  // As FindHeartbeat, but also null if it is older than the liveness timeout.
  const NodeHeartbeat* FindRecentHeartbeat(NodeId node) const;
  const NodeReport* FindRecentReport(NodeId node) const;
  // Since the last heartbeat, or else since this member became the leader.
  Duration GetSilence(NodeId node) const;
  WaitQueue& group_status_received() { return group_status_received_; }

  // Completes when every live node has acknowledged the current topology, or after 2 s.
  Task<> WaitForTopologyPropagation();

  // In logical bytes.
  struct ClassSpace {
    uint64_t available_bytes = 0;
    uint64_t capacity_bytes = 0;
    bool is_complete = false;  // Every live store has reported.
  };

  ClassSpace MeasureClassSpace(std::string_view storage_class) const;
  // Of the default class. It takes time proportional to the node count, so heartbeats return the last result that
  // included every live store.
  uint64_t UpdateAvailableBytes();

 private:
  void RecordCommitPoint(const GroupStatus& status);

  CatalogReplica& replica_;
  TimePoint start_time_;
  std::map<NodeId, NodeHeartbeat> heartbeats_;
  GatewayLoads gateway_loads_;
  RateUsageTable rate_usages_;
  std::optional<uint64_t> available_bytes_;
  bool are_stores_nearly_full_ = false;
  std::map<GroupId, CommitPoint> shard_commit_points_;
  WaitQueue group_status_received_;
};

}  // namespace rowan
