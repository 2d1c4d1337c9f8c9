// The condition of WriteData::expected_extents_checksum. Payload is never overwritten, so equal extents mean equal
// data.
#pragma once

#include <vector>

#include "rpc/schema/object.h"

namespace rowan {

// `extents` are those of ExtentMap, for exactly the range of the write. The result is compared when a log entry is
// applied, so it must be the same in every version, whatever fields Extent gains and however messages are encoded.
uint64_t ComputeExtentsChecksum(const std::vector<Extent>& extents);

}  // namespace rowan
