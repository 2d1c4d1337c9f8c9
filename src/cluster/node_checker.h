// The checks that every node makes of itself: a synced write to its disk and, on request, a call over each link that
// its clients depend on. A heartbeat proves neither.
#pragma once

#include <optional>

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
  Task<> ProbeLink(NodeInfo node, NodeCheck& check);
  // The shortest of a few probes; kNodeCheckDuration if none succeeds before `deadline`.
  Task<bool> HasPacketLoss(Address address, TimePoint deadline);
  Task<Duration> MeasureShortestRoundTrip(Address address, TimePoint deadline);
  Task<> CheckDisk();

  NodeContext context_;
  Status disk_status_;
  PeriodicCheck disk_check_;
};

}  // namespace rowan
