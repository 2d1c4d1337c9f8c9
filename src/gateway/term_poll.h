// Asks a group's followers for their terms. If a majority of a leader's voters has its term after the poll began, no
// later leader was elected before that, so an answer that the leader has given since is fresh (I5).
#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "rpc/schema/term_report.h"

namespace rowan {

class TermPoll {
 public:
  // Asks only as many followers as a majority needs, from `first_follower_index` on. If they are late, it asks the
  // others too, and advances that index for the next poll.
  TermPoll(NodeContext context, GroupId group, size_t& first_follower_index);

  // `expected_reports` has one element for each voter other than the leader. Returns true once the leader and those
  // that have reported exactly that are a majority, and false if that does not happen soon.
  Task<bool> WaitForMajority(const std::vector<TermReport>& expected_reports);

 private:
  void AskFollowers(size_t count);
  Task<> PollFollower(Task<Result<TermReport>> call);

  NodeContext context_;
  const GroupId group_;
  size_t& first_follower_index_;
  const size_t start_index_ = first_follower_index_;
  const TimePoint start_time_ = context_.runtime.Now();
  const std::vector<Address> followers_ = context_.cluster.GetGroupClient(group_).ListFollowerAddresses();
  size_t asked_count_ = 0;
  std::vector<TermReport> reports_;
  size_t pending_count_ = 0;
  WaitQueue call_completed_;
  TaskGroup calls_;
};

}  // namespace rowan
