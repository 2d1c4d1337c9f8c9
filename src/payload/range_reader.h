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

// The part of `extent` between the file offsets `begin` and `end`. Its length is 0 if there is none.
Extent ClipExtent(const Extent& extent, uint64_t begin, uint64_t end);
// Without allocating them.
void AppendZeros(BufferList& list, uint64_t size);

// The bytes of `range` below `map.file_size`, with zeros for holes. `map` covers at least `range`, and need not outlive
// the call. If any extent cannot be read, the whole read fails (I6).
Task<Result<BufferList>> ReadFileRange(RangeReader& reader, const ExtentMap& map, ByteRange range);

}  // namespace rowan
