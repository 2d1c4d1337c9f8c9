// Puts objects on the stores and reads them back, through a cache that never needs invalidation (I1).
#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "payload/range_reader.h"

namespace rowan {

struct PayloadOptions {
  size_t cache_bytes = 256 * kMiB;
};

class PayloadClient : public RangeReader {
 public:
  PayloadClient(NodeContext context, PayloadOptions options);
  ~PayloadClient() override;

  // A group whose stores are responsive and have space. Successive calls stay on a few groups, and move on over time.
  // Errors: kUnavailable, kNoSpace.
  Result<PlacementGroupId> ChoosePlacementGroup();
  // Succeeds once two stores have made the object durable (I2); the third copy continues in the background. After a
  // failure (within 2 s) the id is never used again. Errors: kUnavailable, kNoSpace.
  Task<Status> PutObject(ObjectId object, BufferList data);
  // Verifies checksums, hedges, and reports bad copies for repair (I9). kNotFound if every store lacks the object, and
  // kUnavailable within 2 s if no good copy can be reached.
  Task<Result<BufferList>> ReadRange(ObjectRange range) override;
  // For objects that are proven dead (I13). Succeeds once the reachable stores have deleted them; a store that was
  // down finds them in its own sweep.
  Task<Status> DeleteObjects(std::vector<ObjectId> objects);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
