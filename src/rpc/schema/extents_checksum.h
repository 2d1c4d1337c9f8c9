// The condition of WriteData::expected_extents_checksum. Payload is never overwritten, so equal extents mean equal
// data.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/codec.h"
#include "rpc/schema/object.h"

namespace rowan {

// `extents` are those of ExtentMap, for exactly the range of the write.
inline uint64_t ComputeExtentsChecksum(const std::vector<Extent>& extents) {
  return ComputeChecksum(EncodeToString(extents));
}

}  // namespace rowan
