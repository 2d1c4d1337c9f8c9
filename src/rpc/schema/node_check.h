// What the catalog asks of every node for `rowan status`.
#pragma once

#include <map>
#include <set>

#include "rpc/schema/shard_admin.h"
#include "rpc/schema/topology.h"

namespace rowan {

// A node answers within this time, and reports what has not completed by then as a problem.
inline constexpr Duration kNodeCheckDuration = 2s;

struct NodeCheck {
  NodeReport report;
  // Of a gateway or site: the meta servers and stores that the topology calls live, and that did not answer it.
  std::set<NodeId> unreachable_nodes;

  static constexpr size_t kBaseFieldCount = 2;
  // Of a gateway or site: the shortest of a few calls to each meta server and store that answered.
  std::map<NodeId, Duration> round_trip_times;
  // Of those nodes: the ones whose links have lately stalled, and whose probes are now lost (rpc/packet_loss.h).
  std::set<NodeId> lossy_nodes;
};

// Makes the node test its disk and its links, and a shard's leader sample its objects.
struct CheckNodeRequest {
  static constexpr Method kMethod{724, "CheckNode", Role::kServer};
  using Response = NodeCheck;
};

// Adds objects that `rowan fsck` has found lost to the samples of their shard's leader, for as long as they are
// suspect.
struct AuditObjectsRequest {
  static constexpr Method kMethod{725, "AuditObjects", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  std::vector<ObjectUsage> objects;
};

}  // namespace rowan
