// Raft group membership and progress, as nodes outside the group see them.
#pragma once

#include <string>
#include <vector>

#include "rpc/method.h"

namespace rowan {

struct GroupMember {
  using Format = FrozenValueFormat;
  NodeId node;
  Address address;

  bool operator==(const GroupMember&) const = default;
};

// Evidence that a group has committed `commit_index` in `term`. Replies of leaders carry one (I15).
struct CommitPoint {
  using Format = FrozenValueFormat;
  Term term;
  LogIndex commit_index;

  auto operator<=>(const CommitPoint&) const = default;
};

struct GroupStatus {
  GroupId group;
  NodeId leader;
  CommitPoint commit_point;
  LogIndex applied_index;
  std::vector<NodeId> voters;
  std::vector<NodeId> learners;
  // Why this member does not vote or answer; empty if it does.
  std::string blocked_reason;

  static constexpr size_t kBaseFieldCount = 7;
  // The stores of which a majority must run unless all voters do (I15). During a change, those of both lists.
  std::vector<NodeId> witnesses;
  // Of a leader: the witnesses that do not answer it, or have lost their records.
  std::vector<NodeId> silent_witnesses;
  // Of a leader: the group should have witnesses, but has none yet, or no majority of them answers.
  bool lacks_witnesses = false;
  // A commit or an election has had a majority of the voters for a second, and waits for the witnesses.
  bool is_waiting_for_witnesses = false;
};

// Served by the observers, which are all gateways and stores: the highest CommitPoint of `group` that they have seen.
struct GetWitnessRecordRequest {
  static constexpr Method kMethod{700, "GetWitnessRecord", Role::kServer};
  using Response = CommitPoint;

  GroupId group;
};

}  // namespace rowan
