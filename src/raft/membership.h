// Queries on a Membership, and the order in which a leader changes one.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "rpc/schema/raft.h"

namespace rowan {

// The disk of every founding voter, which lets them all write the same first entry. Any later disk has a random id.
inline constexpr DiskId kBootstrapDisk{1};
inline constexpr LogPosition kBootstrapPosition{Term(1), LogIndex(1)};

Membership MakeBootstrapMembership(const std::vector<GroupMember>& members);
const Replica* FindReplica(const Membership& membership, NodeId node);
bool IsVoter(const Membership& membership, NodeId node, DiskId disk);
size_t CountVoters(const Membership& membership);
// Whether a majority of the voters satisfy `predicate`.
bool HasQuorum(const Membership& membership, const std::function<bool(const Replica&)>& predicate);

// What the leader has observed of one member.
struct ReplicaHealth {
  // DiskId() until the member responds.
  DiskId disk;
  bool is_responsive = false;
  bool is_caught_up = false;
};

// The next step towards `desired`, which adds or removes at most one voter. An empty `desired` keeps the current
// nodes. A node that reports another disk loses its vote until it has caught up. `leader` is never removed.
std::optional<Membership> PlanMembershipChange(const Membership& current, const std::vector<GroupMember>& desired,
                                               NodeId leader, const std::function<ReplicaHealth(NodeId)>& get_health);
bool IsDesired(const std::vector<GroupMember>& desired, NodeId node);

}  // namespace rowan
