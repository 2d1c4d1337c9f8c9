// How two stores find the buckets in which they differ without listing all buckets.
#pragma once

#include "rpc/schema/store.h"

namespace rowan {

inline constexpr size_t kMaxRecentChangeCount = 16384;

// All digests are of one instant.
struct RecentBuckets {
  // In order. Empty buckets are included.
  std::vector<BucketDigest> buckets;
  // Of the partition's objects in all other buckets. If it equals the caller's, only `buckets` can differ.
  ObjectDigest remainder;
  bool has_older_changes = false;
};

// The buckets of the store's last `change_count` changes in `partition`, and `other_buckets`. Both are limited to
// kMaxRecentChangeCount. It fails with kStale unless `incarnation` is the store's.
struct ListRecentBucketsRequest {
  static constexpr Method kMethod{431, "ListRecentBuckets", Role::kServer};
  using Response = RecentBuckets;

  uint64_t incarnation = 0;
  Placement partition;
  uint32_t change_count = 0;
  std::vector<BucketId> other_buckets;  // Their own partition is ignored.
};

}  // namespace rowan
