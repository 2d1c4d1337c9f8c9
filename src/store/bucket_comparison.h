// Finds the buckets of a placement group in which another store may have objects that this one lacks.
//
// The stores first compare the buckets that either has changed lately, and go further back until the digests of all
// other buckets are equal. Only if that fails do they compare every bucket.
#pragma once

#include "store/store_context.h"

namespace rowan {

struct ComparedPartition {
  NodeId peer;
  uint64_t peer_incarnation = 0;
  Placement remote_partition;
  Placement local_partition;
};

// Calls `handle_bucket` with the peer's id of each such bucket, until a call fails.
Task<Status> VisitDifferingBuckets(const StoreContext& context, ComparedPartition compared,
                                   std::function<Task<Status>(BucketId)> handle_bucket);

// The peer's side. The caller checks the request's incarnation.
Task<Result<RecentBuckets>> ListRecentBuckets(const StoreContext& context, ListRecentBucketsRequest request);

}  // namespace rowan
