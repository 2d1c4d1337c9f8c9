// The catalog's description of the cluster, which every server keeps a copy of, and what servers report back.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/feature_version.h"
#include "rpc/schema/group_status.h"
#include "rpc/schema/problem.h"
#include "rpc/schema/rate_limit.h"

namespace rowan {

enum class NodeKind : uint8_t { kMeta, kStore, kGateway, kSite };
enum class NodeState : uint8_t { kActive, kDraining, kRemoved };

struct NodeInfo {
  using Format = FrozenValueFormat;
  NodeId id;
  std::string name;
  NodeKind kind = NodeKind::kMeta;
  Address address;
  std::string failure_domain;
  uint32_t cell = 0;  // Of a meta server.
  NodeState state = NodeState::kActive;
  // The catalog's opinion, from heartbeats: a hint for routing, never a condition for safety.
  bool is_live = true;

  static constexpr size_t kBaseFieldCount = 8;
  std::string storage_class;  // Of a store; empty for the default class. It never changes. Feature version 5.
};

struct GroupInfo {
  using Format = FrozenValueFormat;
  GroupId id;
  uint32_t cell = 0;
  std::vector<GroupMember> members;  // The first is the preferred leader.
  // False until the group has had a leader. Until then its members may format themselves as voters (I15).
  bool has_started = false;
};

inline constexpr size_t kCopyCount = 3;
inline constexpr size_t kParityFragmentCount = 2;
inline constexpr size_t kMaxDataFragmentCount = 8;
inline constexpr size_t kMaxMemberCount = kMaxDataFragmentCount + kParityFragmentCount;

struct PlacementGroup {
  using Format = FrozenValueFormat;
  Epoch epoch;
  std::vector<NodeId> stores;  // In distinct failure domains. Puts go here, and name `epoch`.
  // During a change, the members of the epoch before, which differ in at most one store. Reads may need them. The
  // catalog clears this, keeping the epoch, once every one of `stores` has reported the epoch as filled or is to be
  // replaced.
  std::vector<NodeId> previous_stores;

  static constexpr size_t kBaseFieldCount = 3;
  // How many members a reader needs. With 1, each has a copy. With more, the member at index N of either list has
  // fragment N. It never changes.
  uint32_t data_fragment_count = 1;
  // Set, in a new epoch, when the cluster has fewer failure domains than the group needs. It then takes no puts, and
  // the shards recode its objects. Once every member has reported it as emptied, the catalog clears `stores` for good.
  bool is_closed = false;
  // The class of all its stores; empty for the default class, which alone takes new data. Feature version 5.
  std::string storage_class;
  // The only group of a class whose objects are in an S3 bucket. It has no stores. Feature version 5.
  bool is_bucket = false;

  bool is_coded() const { return data_fragment_count > 1; }
  // The members that make an object durable (I2).
  size_t GetWriteQuorum() const { return data_fragment_count + 1; }
};

// A class as the shards name it: the id of its first placement group, or StorageClassId() for the default class.
using StorageClassId = PlacementGroupId;

enum class GrantScope : uint8_t { kVolume, kChannel };

// As Grant::target_name: every volume or every channel.
inline constexpr std::string_view kAnyGrantTarget = "*";

struct Grant {
  using Format = FrozenValueFormat;
  std::string client_name;
  GrantScope scope = GrantScope::kVolume;
  std::string target_name;  // From feature version 2 on, it may be any pattern (cluster/grant_rules.h).
  bool is_writable = false;
  bool squashes_root = false;

  static constexpr size_t kBaseFieldCount = 5;
  bool may_snapshot = false;  // A volume: create snapshots, and delete and restore the client's own.
  bool may_publish = false;   // A channel: publish, roll back and cancel.
  bool may_mirror = false;    // A volume: send and receive mirror rounds. Needs feature version 3.
  // A *path grant* confines its client to the directory `tree_root` of the volume `tree_volume`. Its `target_name` is
  // VOLUME:/PATH, which covers no volume for a program that drops these fields. Feature version 5.
  VolumeId tree_volume;
  InodeId tree_root;
  // The version of `tree_volume` when the directory was granted. The client sees no earlier one. Feature version 6.
  Version tree_min_version;
};

// The names or patterns of the channels that each limited site carries (cluster/site_channels.h).
using SiteChannels = std::map<NodeId, std::vector<std::string>>;

struct Topology {
  using Format = FrozenValueFormat;
  LogIndex version;
  std::map<NodeId, NodeInfo> nodes;
  std::map<GroupId, GroupInfo> groups;
  std::vector<PlacementGroup> placement_groups;  // PlacementGroupId N is at index N - 1.
  std::vector<Grant> grants;
  std::vector<std::string> revoked_certificate_serials;
  std::set<VolumeId> deleted_volumes;  // Inaccessible, but still on their shards.

  static constexpr size_t kBaseFieldCount = 7;
  FeatureVersion feature_version = kFeatureVersion1;
  RateLimits rate_limits;
  SiteChannels site_channels;  // Feature version 5.

  // True once the log entries and stored forms of `required` may be written.
  bool HasFeatureVersion(FeatureVersion required) const { return feature_version >= required; }
};

enum class Redundancy : uint8_t {
  kCopies,
  kAuto,  // Erasure coding where the cluster and the size of the object allow it, and copies otherwise.
};

// Where a volume's data goes once it has reached an age.
struct ColdPolicy {
  using Format = FrozenValueFormat;
  std::string storage_class;  // Empty if no further data is to move.
  Duration min_age{};
  // The catalog's entry that has set the policy, and its time. A recall holds data only under the same `revision`.
  LogIndex revision;
  WallTime time{};

  bool operator==(const ColdPolicy&) const = default;
};

struct VolumeInfo {
  using Format = FrozenValueFormat;
  VolumeId id;
  std::string name;
  GroupId group;
  bool is_block = false;
  bool is_root_squashed = false;  // For the client that asked; a gateway's FindVolume and DescribeVolume set it.

  static constexpr size_t kBaseFieldCount = 5;
  Redundancy redundancy = Redundancy::kCopies;
  LogIndex last_deletion_index;  // Of a restored volume (volume_name.h). Feature version 4.
  // Only a gateway's DescribeVolume sets it: the name may be reused at any time, so the kernel must not cache it.
  bool is_name_uncacheable = false;
  // Set as `is_root_squashed` is, for a path grant: its directory, and the path that this had when it was granted.
  InodeId tree_root;
  std::string tree_path;
  std::optional<ColdPolicy> cold_policy;  // Never absent again once it has been set. Feature version 5.
};

struct FilledEpoch {
  PlacementGroupId placement_group;
  Epoch epoch;
};

// The content of a heartbeat.
struct NodeReport {
  NodeId node;
  DiskId disk;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  std::vector<GroupStatus> groups;  // Of a meta server.
  // Of a store: changing groups for which it holds the union of two sealed previous members.
  std::vector<FilledEpoch> filled_epochs;
  // What is wrong with this node and what to do about it, one sentence each.
  std::vector<std::string> problems;
  std::set<NodeId> fenced_nodes;  // Of a meta server: those that an administrator has fenced on a shard that it leads.
  Address http_address;           // Of the metrics and health endpoints; empty if they are off.
  // Of a gateway that can take more sessions: the mean number of client requests in progress.
  std::optional<uint32_t> gateway_load;

  static constexpr size_t kBaseFieldCount = 10;
  std::vector<Severity> problem_severities;  // Of `problems`, by index. A missing one is kDegraded.
  bool is_disk_unwritable = false;           // Full, stalled or failing.
  // Of a store: its configured capacity or the size of its file system. Unlike `capacity_bytes`, it does not vary with
  // what other programs store there, so it can weight the placement.
  uint64_t nominal_capacity_bytes = 0;
  std::vector<PlacementGroupId> emptied_groups;  // Of a store: its closed groups in which it has no object.
  // Of the running build. The defaults describe the one release that does not report them.
  std::string software_version = "0.1.0";
  FeatureVersion max_feature_version = kFeatureVersion1;
  uint32_t host_request_rate = 0;  // Of a gateway or site, per second.

  void AddProblem(Severity severity, std::string description) {
    problem_severities.resize(problems.size(), Severity::kDegraded);
    problem_severities.push_back(severity);
    problems.push_back(std::move(description));
  }
};

// The last NodeReport::gateway_load of each gateway that has reported one.
using GatewayLoads = std::map<NodeId, uint32_t>;

}  // namespace rowan
