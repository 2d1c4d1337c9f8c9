// Turns an extent map into file bytes: the read path that gateways, sites and the compactor share.
#pragma once

#include "base/buffer.h"
#include "base/status.h"
#include "rpc/schema/query.h"
#include "runtime/task.h"

namespace rowan {

class RangeReader {
 public:
  virtual ~RangeReader() = default;
  // Exactly `range.length` verified bytes, or an error. It may be cancelled.
  virtual Task<Result<BufferList>> ReadRange(ObjectRange range) = 0;
};

// The bytes of `range` below `map.file_size`, with zeros for holes. `map` covers at least `range`, and need not outlive
// the call. If any extent cannot be read, the whole read fails (I6).
Task<Result<BufferList>> ReadFileRange(RangeReader& reader, const ExtentMap& map, ByteRange range);

}  // namespace rowan
