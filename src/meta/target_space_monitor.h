// Watches the disks of a move's target. A copy writes far more between two of the target's own measurements than its
// reserve holds, and on a full disk a shard cannot even record the deletion of that copy.
#pragma once

#include <map>

#include "cluster/cluster_view.h"

namespace rowan {

class TargetSpaceMonitor {
 public:
  TargetSpaceMonitor(NodeContext context, GroupId target);

  // Counts `byte_count` more bytes as copied. kNoSpace if the copy must stop. A member that has never answered, such as
  // one that is down or of an earlier release, does not stop it.
  Status RecordCopiedBytes(uint64_t byte_count);

 private:
  Task<> PollMember(Address address);

  NodeContext context_;
  uint64_t copied_bytes_ = 0;
  std::map<Address, uint64_t> available_bytes_;
  TaskGroup tasks_;
};

}  // namespace rowan
