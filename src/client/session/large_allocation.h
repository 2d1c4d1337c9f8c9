// Checks an allocation against the quotas where the shard cannot. One log entry measures the data of at most 1 GiB of
// its range, and is lenient about the rest of the file.
#pragma once

#include "client/volume_client.h"

namespace rowan {

// kQuotaExceeded if the holes in `range` of the file `inode` do not fit the quotas. It changes nothing.
Task<Status> CheckLargeAllocation(VolumeClient& client, InodeId inode, ByteRange range);

}  // namespace rowan
