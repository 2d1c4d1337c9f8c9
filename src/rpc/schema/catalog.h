// What every server asks of the catalog's leader (GroupClient for kCatalogGroup). ClusterView makes these calls.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

// How long the catalog waits for the live nodes to acknowledge an administrator's change of the topology.
inline constexpr Duration kTopologyPropagationTimeout = 2s;

// The difference between two consecutive versions of the topology. Each element replaces the one with the same id.
struct TopologyChange {
  using Format = FrozenValueFormat;
  LogIndex version;
  std::vector<NodeInfo> nodes;
  std::vector<GroupInfo> groups;
  std::map<PlacementGroupId, PlacementGroup> placement_groups;
  std::optional<std::vector<Grant>> grants;
  std::vector<std::string> added_revoked_serials;
  std::vector<VolumeId> added_deleted_volumes;
  std::vector<VolumeId> removed_deleted_volumes;
  std::vector<VolumeId> moved_volumes;

  static constexpr size_t kBaseFieldCount = 9;
  FeatureVersion feature_version;  // Zero if it does not change.
  RateLimits rate_limits;          // RateLimit() removes one.
  // Shards that have never started. Needs feature version 4.
  std::vector<GroupId> removed_groups;
  SiteChannels site_channels;  // An empty list removes the site's limit. Needs feature version 5.
};

// At most one of `topology` and `changes` is set; neither if the sender's version is current.
struct HeartbeatResponse {
  Buffer topology;                          // An encoded Topology.
  std::vector<Buffer> changes;              // Encoded TopologyChanges that follow the sender's version, in order.
  std::optional<uint64_t> available_bytes;  // Unknown to a new leader until the live stores have reported.
  CommitPoint commit_point;                 // Of the catalog.
  GatewayLoads gateway_loads;               // Only for a gateway.
  // For gateways and stores: the highest that a member of each shard has reported. So every witness has all but the
  // last second of commits, including those that did not pass through it (I15).
  std::map<GroupId, CommitPoint> shard_commit_points;

  static constexpr size_t kBaseFieldCount = 6;
  RateUsages rate_usages;               // For a gateway or site: the sums over all others.
  bool are_stores_nearly_full = false;  // Valid if `available_bytes` is set.
  // The sender is in maintenance, and should lead no group and serve no host.
  bool should_hand_over = false;
  std::optional<uint64_t> topology_checksum;  // Of the encoded Topology, if the request `needs_confirmation`.
};

struct HeartbeatRequest {
  static constexpr Method kMethod{200, "Heartbeat", Role::kServer, MethodKind::kDiscovery};
  using Response = HeartbeatResponse;

  NodeReport report;
  LogIndex topology_version;
  // Makes the response a fresh read, at the cost of a quorum round.
  bool needs_confirmation = false;

  static constexpr size_t kBaseFieldCount = 3;
  RateUsages rate_usages;
  // Of a store that is about to stop cleanly. The response follows the commit of that fact.
  bool is_stopping = false;
  // The sender has followed `should_hand_over` for long enough that its hosts have left.
  bool has_redirected_hosts = false;
  // The sender would start with at least this version of the topology. LogIndex() if that is unknown.
  LogIndex saved_topology_version;

  NodeId GetSender() const { return report.node; }
};

// From the catalog's leader to a silent node, which may know only the addresses of servers that have been replaced.
struct AnnounceCatalogRequest {
  static constexpr Method kMethod{286, "AnnounceCatalog", Role::kServer, MethodKind::kDiscovery};
  using Response = Empty;

  std::vector<Address> addresses;
};

// A fresh read: by `volume` if it is set (kStale if it was deleted), and otherwise by `name` (kNotFound).
struct LookUpVolumeRequest {
  static constexpr Method kMethod{201, "LookUpVolume", Role::kServer};
  using Response = VolumeInfo;

  VolumeId volume;
  std::string name;
};

// A fresh read, for garbage collection: the shard of a volume in any phase, also of a deleted one that can still be
// restored. Absent once the volume has been purged, which is final.
struct LocateVolumeRequest {
  static constexpr Method kMethod{209, "LocateVolume", Role::kServer};
  using Response = std::optional<GroupId>;

  VolumeId volume;
};

// A fresh read, for commands that call shards or stores directly.
struct GetTopologyRequest {
  static constexpr Method kMethod{202, "GetTopology", Role::kServer, MethodKind::kDiscovery};
  using Response = Topology;
};

}  // namespace rowan
