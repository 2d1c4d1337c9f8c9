// Administration of nodes, volumes and access, at the catalog's leader (GroupClient for kCatalogGroup).
//
// Every mutation carries a RequestId, which the caller makes once and keeps for all retries: a repeated
// request returns the first result. A mutation that changes the topology returns once the live nodes have the change,
// or after 2 s. Names of nodes, volumes, channels and holds have 1 to 64 characters from [A-Za-z0-9._-], and start with
// a letter or digit. Every error message is ready to be printed.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/request_id.h"
#include "rpc/schema/topology.h"

namespace rowan {

struct NodeStatus {
  NodeInfo info;
  // False until the node has sent a heartbeat to the current leader; `report` is empty until then.
  bool has_reported = false;
  Duration report_age{};  // Without a report, the time for which the leader has led.
  NodeReport report;
  uint32_t placement_group_count = 0;  // Of a store, including the groups that it is leaving.
  bool is_fenced = false;              // By an administrator, on any shard.

  static constexpr size_t kBaseFieldCount = 6;
  Duration maintenance_duration{};  // What remains of it.
  bool has_handed_over = false;     // In maintenance: it leads no group, and its hosts have left.
};

struct GroupOverview {
  GroupInfo info;
  GroupStatus status;  // As its leader reports it; `status.leader` is NodeId() if there is none.
  uint32_t volume_count = 0;
};

struct StorageClassStatus {
  std::string name;  // Empty for the default class.
  bool is_bucket = false;
  uint32_t store_count = 0;
  uint32_t data_fragment_count = 0;  // Of new objects; 0 while the class has no placement groups.
  // As in ClusterStatus.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
};

struct ClusterStatus {
  bool is_healthy = false;  // True if `problems` is empty.
  // The descriptions of the `findings` above Severity::kNotice.
  std::vector<std::string> problems;
  LogIndex topology_version;
  std::vector<NodeStatus> nodes;  // Without removed nodes.
  std::vector<GroupOverview> groups;
  uint32_t placement_group_count = 0;
  uint32_t changing_placement_group_count = 0;
  uint32_t degraded_placement_group_count = 0;  // With a member that is not live.
  uint64_t capacity_bytes = 0;                  // Physical, summed over the live stores.
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;  // Logical.

  static constexpr size_t kBaseFieldCount = 11;
  std::vector<Problem> findings;  // Worst first. Includes the nodes' own problems.
  // The default class first. The three sizes above are those of the default class.
  std::vector<StorageClassStatus> storage_classes;
};

struct GetClusterStatusRequest {
  static constexpr Method kMethod{210, "GetClusterStatus", Role::kAdmin};
  using Response = ClusterStatus;

  static constexpr size_t kBaseFieldCount = 0;
  // Asks every node now (CheckNodeRequest), which takes up to 3 s. Otherwise the answer rests on the last heartbeats.
  bool checks_nodes = false;
  // Asks the shards for the findings with Problem::IsAboutVolume, which takes up to 2 s. `checks_nodes` implies it.
  bool checks_volumes = false;
};

// Adds nodes, and returns them with their ids; `id` and `state` are ignored in the request. A store receives its share
// of the placement groups once it is live. A meta server joins every group of its cell. The 3 or 5 meta servers of a
// new cell come in one request, which creates the cell's shards.
struct AddNodesRequest {
  static constexpr Method kMethod{211, "AddNodes", Role::kAdmin};
  using Response = std::vector<NodeInfo>;

  RequestId request_id;
  std::vector<NodeInfo> nodes;
};

// Starts to move work off a node: a store is drained when NodeStatus::placement_group_count is 0, a meta server leaves
// its groups, and clients no longer learn of a gateway or site. Refused if fewer than 3 failure domains of stores, or
// of the cell's meta servers, would remain.
struct DrainNodeRequest {
  static constexpr Method kMethod{212, "DrainNode", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string name;
};

// Removes a node for good, under the conditions of DrainNodeRequest; its name and address may then be reused. kBusy for
// a live store that is not drained. A dead store's placement groups are repaired at once.
struct RemoveNodeRequest {
  static constexpr Method kMethod{213, "RemoveNode", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string name;
};

// Returns once the volume exists on its shard. The fields after `name` are those of CreateShardVolumeRequest.
struct CreateVolumeRequest {
  static constexpr Method kMethod{220, "CreateVolume", Role::kServer};
  using Response = VolumeInfo;

  RequestId request_id;
  std::string name;
  uint64_t block_size_bytes = 0;
  uint64_t quota_bytes = 0;
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  // If a request has none, the leader logs kAuto from feature version 2 on. A log entry without one means kCopies.
  std::optional<Redundancy> redundancy;
  VolumeId mirror_source;
};

constexpr std::string_view GetRedundancyName(Redundancy redundancy) {
  return redundancy == Redundancy::kAuto ? "auto" : "copies";
}

// New data gets the redundancy at once, and the shard converts the existing data in the background.
struct SetRedundancyRequest {
  static constexpr Method kMethod{227, "SetRedundancy", Role::kAdmin};
  using Response = VolumeInfo;

  RequestId request_id;
  std::string name;
  Redundancy redundancy = Redundancy::kCopies;
};

// Size, quota and usage are the shard's to answer.
struct VolumeOverview {
  VolumeInfo info;
  WallTime creation_time{};
  WallTime deletion_time{};  // Zero unless the volume is deleted and can still be restored.
};

// A fresh read, sorted by name. LookUpVolumeRequest finds one volume.
struct ListVolumesRequest {
  static constexpr Method kMethod{221, "ListVolumes", Role::kServer};
  using Response = std::vector<VolumeOverview>;

  bool includes_deleted = false;

  static constexpr size_t kBaseFieldCount = 1;
  bool includes_creating = false;  // Those that their shard has not created yet. A server of 0.3 lists none.
};

// Frees the name and makes the volume inaccessible; its data is purged after a day. kBusy while a release names it.
struct DeleteVolumeRequest {
  static constexpr Method kMethod{222, "DeleteVolume", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string name;
  // Purges at once. If no volume has `name` and `volume` is not set, it purges the deleted volumes that had it.
  bool is_permanent = false;

  static constexpr size_t kBaseFieldCount = 3;
  VolumeId volume;  // If set, kConflict unless this live volume has `name`.
};

// Frees a deleted volume's space now. kConflict if the volume is live; it succeeds if the volume is already purged.
struct PurgeVolumeRequest {
  static constexpr Method kMethod{228, "PurgeVolume", Role::kAdmin};
  using Response = Empty;

  VolumeId volume;
  // From VolumeOverview, so that a delayed duplicate cannot purge a volume that was restored and deleted again.
  WallTime deletion_time{};
};

// Starts to move a volume's map to another shard; it keeps serving. kBusy while it is moving or being published.
struct MoveVolumeRequest {
  static constexpr Method kMethod{229, "MoveVolume", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string name;
  GroupId target;
};

// Restores the most recently deleted volume that had `name`, as `new_name` if that is not empty.
struct RestoreVolumeRequest {
  static constexpr Method kMethod{223, "RestoreVolume", Role::kAdmin};
  using Response = VolumeInfo;

  RequestId request_id;
  std::string name;
  std::string new_name;
};

// Adds the grant, or replaces the one with the same client, scope and target. The target need not exist yet, and may
// be kAnyGrantTarget. Topology::grants lists them.
struct SetGrantRequest {
  static constexpr Method kMethod{230, "SetGrant", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  Grant grant;
};

// Removes one grant, or all of the client's if `target_name` is empty. kNotFound if there is none.
struct RemoveGrantRequest {
  static constexpr Method kMethod{231, "RemoveGrant", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string client_name;
  GrantScope scope = GrantScope::kVolume;
  std::string target_name;
};

// Every server closes the certificate's connections and refuses new ones. The caller's own certificate is refused.
struct RevokeCertificateRequest {
  static constexpr Method kMethod{232, "RevokeCertificate", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string serial;  // As in PeerIdentity::certificate_serial.
};

// Replaces the limit of `client_name`, which is any key of rate_limit_names.h. RateLimit() removes it, or fails with
// kNotFound. Since feature version 2.
struct SetRateLimitRequest {
  static constexpr Method kMethod{238, "SetRateLimit", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string client_name;
  RateLimit limit;
};

}  // namespace rowan
