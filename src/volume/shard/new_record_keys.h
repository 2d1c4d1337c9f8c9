// The records that a command reads although they usually do not exist yet, so that no cache has them.
#pragma once

#include <string>
#include <vector>

#include "volume/shard/shard_commands.h"

namespace rowan::volume {

// Appends their keys in the store. It reads no state, so any thread may call it. A wrong guess only costs a read.
void AppendNewRecordKeys(const ShardCommand& command, std::vector<std::string>& keys);

}  // namespace rowan::volume
