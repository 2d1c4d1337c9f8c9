// Watches the disks of a move's target. A copy writes far more between two of the target's own measurements than its
// reserve holds, and on a full disk a shard cannot even record the deletion of that copy.
#pragma once

#include <map>

#include "cluster/cluster_view.h"

namespace rowan {

class TargetSpaceMonitor {
 public:
  TargetSpaceMonitor(NodeContext context, GroupId target);

  // Counts `byte_count` more bytes as copied, and waits while a member lacks space. Fails with kMoveCancelled if
  // that lasts. A member that is down or of an earlier release does not count.
  Task<Status> WaitForSpace(uint64_t byte_count);

 private:
  Task<> PollMember(Address address);
  Status CheckSpace() const;

  NodeContext context_;
  uint64_t copied_bytes_ = 0;
  std::map<Address, uint64_t> available_bytes_;
  TaskGroup tasks_;
};

}  // namespace rowan
