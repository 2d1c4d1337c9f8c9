// The checks that every node makes of itself: a synced write to its disk and, on request, calls over the links that
// its clients depend on. A heartbeat proves neither.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/periodic_check.h"
#include "rpc/schema/node_check.h"

namespace rowan {

class NodeChecker {
 public:
  // Registers CheckNodeRequest, ProbeRequest and GetAvailableDiskBytesRequest.
  explicit NodeChecker(NodeContext context);

  // Both as in ClusterView.
  Task<> RefreshDiskProblem();
  std::optional<Problem> FindDiskProblem() const;

 private:
  Task<Result<NodeCheck>> HandleCheck(const PeerIdentity& peer, CheckNodeRequest request);
  // The links that have failed the previous check or have lately stalled, the latest stall first.
  std::vector<NodeId> ListSuspectedLinks() const;
  Task<> ProbeLinks(NodeCheck& check);
  Task<> ProbeLink(NodeInfo node, size_t max_probe_count, bool tests_loss, NodeCheck& check);
  Task<bool> HasPacketLoss(Address address, TimePoint deadline);
  // The shortest of a few probes; kNodeCheckDuration if none succeeds before `deadline`.
  Task<Duration> MeasureShortestRoundTrip(Address address, size_t max_probe_count, TimePoint deadline);
  Task<> CheckDisk();

  NodeContext context_;
  size_t check_count_ = 0;
  std::set<NodeId> unreachable_nodes_;  // Of the previous check.
  Status disk_status_;
  PeriodicCheck disk_check_;
};

}  // namespace rowan
