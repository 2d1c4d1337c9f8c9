// The wall time according to a majority of a Raft group, for the periods in which deleted data can be restored. Such a
// period begins at ClockRange::latest, and is compared with ClockRange::earliest. So no minority of wrong clocks
// shortens it.
#pragma once

#include "cluster/cluster_view.h"

namespace rowan {

struct ClockRange {
  WallTime earliest{};
  WallTime latest{};
};

// Answers the polls of the other members.
void ServeClockPolls(NodeContext context);

// Reads the clocks of this node and of the first other members of `group` that complete a majority.
Task<Result<ClockRange>> PollClocks(NodeContext context, GroupId group);

// ClockRange::latest, or this node's time if the other members do not answer.
Task<WallTime> GetDeletionTime(NodeContext context, GroupId group);

}  // namespace rowan
