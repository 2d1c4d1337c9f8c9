#include "raft/membership.h"

#include <algorithm>

namespace rowan {
namespace {

using HealthGetter = std::function<ReplicaHealth(NodeId)>;

std::optional<Membership> PromoteLearner(Membership membership, const std::vector<GroupMember>& desired,
                                         const HealthGetter& get_health) {
  for (Replica& replica : membership) {
    if (replica.is_voter || !IsDesired(desired, replica.node) || !get_health(replica.node).is_caught_up) continue;
    replica.is_voter = true;
    return membership;
  }
  return std::nullopt;
}

std::optional<Membership> ReplaceDisk(Membership membership, const HealthGetter& get_health) {
  for (Replica& replica : membership) {
    const ReplicaHealth health = get_health(replica.node);
    if (!health.is_responsive || health.disk == replica.disk) continue;
    // A sole voter would commit on one disk, and would have no peer to reveal a rollback of that disk.
    if (replica.is_voter && CountVoters(membership) <= 2) continue;
    replica.disk = health.disk;
    replica.is_voter = false;
    return membership;
  }
  return std::nullopt;
}

std::optional<Membership> AddOrReaddress(Membership membership, const std::vector<GroupMember>& desired) {
  for (const GroupMember& member : desired) {
    const auto replica = std::ranges::find(membership, member.node, &Replica::node);
    if (replica == membership.end()) {
      membership.push_back({.node = member.node, .address = member.address});
      return membership;
    }
    if (replica->address != member.address) {
      replica->address = member.address;
      return membership;
    }
  }
  return std::nullopt;
}

std::optional<Membership> RemoveReplica(const Membership& current, const std::vector<GroupMember>& desired,
                                        NodeId leader, const HealthGetter& get_health) {
  const bool are_replacements_voters = std::ranges::all_of(
      current, [&](const Replica& replica) { return replica.is_voter || !IsDesired(desired, replica.node); });
  for (const Replica& replica : current) {
    if (replica.node == leader || IsDesired(desired, replica.node)) continue;
    if (replica.is_voter && !are_replacements_voters) continue;
    Membership next = current;
    std::erase(next, replica);
    if (HasQuorum(next, [&](const Replica& voter) { return get_health(voter.node).is_caught_up; })) return next;
  }
  return std::nullopt;
}

}  // namespace

Membership MakeBootstrapMembership(const std::vector<GroupMember>& members) {
  Membership membership;
  for (const GroupMember& member : members) membership.push_back({member.node, kBootstrapDisk, member.address, true});
  std::ranges::sort(membership, {}, &Replica::node);
  return membership;
}

const Replica* FindReplica(const Membership& membership, NodeId node) {
  const auto found = std::ranges::find(membership, node, &Replica::node);
  return found == membership.end() ? nullptr : &*found;
}

bool IsVoter(const Membership& membership, NodeId node, DiskId disk) {
  const Replica* replica = FindReplica(membership, node);
  return replica != nullptr && replica->is_voter && replica->disk == disk;
}

size_t CountVoters(const Membership& membership) { return std::ranges::count(membership, true, &Replica::is_voter); }

bool HasQuorum(const Membership& membership, const std::function<bool(const Replica&)>& predicate) {
  const size_t count =
      std::ranges::count_if(membership, [&](const Replica& replica) { return replica.is_voter && predicate(replica); });
  return count > CountVoters(membership) / 2;
}

bool IsDesired(const std::vector<GroupMember>& desired, NodeId node) {
  return desired.empty() || std::ranges::find(desired, node, &GroupMember::node) != desired.end();
}

std::optional<Membership> PlanMembershipChange(const Membership& current, const std::vector<GroupMember>& desired,
                                               NodeId leader, const HealthGetter& get_health) {
  if (auto next = PromoteLearner(current, desired, get_health)) return next;
  if (auto next = ReplaceDisk(current, get_health)) return next;
  if (auto next = AddOrReaddress(current, desired)) return next;
  return RemoveReplica(current, desired, leader, get_health);
}

}  // namespace rowan
