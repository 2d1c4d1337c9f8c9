// Asks a group's followers for their terms. If a majority of a leader's voters has its term after the poll began, no
// later leader was elected before that, so an answer that the leader has given since is fresh (I5).
#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "rpc/schema/term_report.h"

namespace rowan {

class TermPoll {
 public:
  // Sends the requests.
  TermPoll(NodeContext context, GroupId group);

  // `expected_reports` has one element for each voter other than the leader. Returns true once the leader and those
  // that have reported exactly that are a majority, and false if that does not happen soon.
  Task<bool> WaitForMajority(const std::vector<TermReport>& expected_reports);

 private:
  Task<> PollFollower(Task<Result<TermReport>> call);

  std::vector<TermReport> reports_;
  size_t pending_count_ = 0;
  WaitQueue call_completed_;
  TaskGroup calls_;
};

}  // namespace rowan
