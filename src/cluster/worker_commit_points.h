// The commit points that the workers of a gateway of version 0.4 have saved in files of their own (I15). After a crash
// of that gateway, these may be ahead of the node's record.
#pragma once

#include <map>

#include "rpc/schema/group_status.h"
#include "runtime/disk.h"

namespace rowan {

using CommitPoints = std::map<GroupId, CommitPoint>;

// The highest points in the intact files.
Task<CommitPoints> LoadWorkerCommitPoints(Disk& disk);

}  // namespace rowan
