// Planning, starting and stopping the nodes of a ClusterDirectory on this machine.
#pragma once

#include <string>
#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "runtime/file_descriptor.h"

namespace rowan {

inline constexpr Duration kDefaultStartTimeout = 60s;

// Loopback ports that no other PortReservation, in any process, takes while this one exists. Nodes can listen on them
// meanwhile. They lie outside the ephemeral range, so that no outgoing connection takes the port of a stopped node.
class PortReservation {
 public:
  Result<Address> ReserveAddress();

 private:
  std::vector<FileDescriptor> sockets_;
};

// A node on a reserved loopback port that is its own failure domain.
Result<PlannedNode> PlanLocalNode(NodeKind kind, const std::string& name, uint32_t cell, PortReservation& ports);

enum class StartCondition : uint8_t { kNodesReport, kClusterIsHealthy };

// Starts those of `names` that are not running, fully detached, and returns their count once `condition` holds. Fails
// if one exits, with the last line of its log.
Result<size_t> StartLocalNodes(const ClusterDirectory& directory, const std::vector<std::string>& names,
                               StartCondition condition, Duration timeout);
// Sends SIGTERM, and SIGKILL to those still running after 10 s. Returns how many were running, once all have exited.
Result<size_t> StopLocalNodes(const ClusterDirectory& directory, const std::vector<std::string>& names);

}  // namespace rowan
