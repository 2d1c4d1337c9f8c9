// Which buckets have changed lately, so that repair and the orphan sweep cost in proportion to the changes.
//
// It is bounded and only in memory, so it is a hint: repair verifies with digests that the other buckets are equal, and
// a sweep of all objects follows a start or an overflow.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <list>
#include <map>

#include "object_log/object_log.h"
#include "rpc/schema/store_changes.h"

namespace rowan {

class ChangeTracker {
 public:
  // The digests of one partition as they were at the snapshot's construction.
  class Snapshot {
   public:
    Snapshot(ChangeTracker& tracker, ObjectLog& log, Placement partition);
    Snapshot(const Snapshot&) = delete;
    ~Snapshot() { tracker_.snapshots_.remove(this); }

    // The result has one entry for each distinct one of `buckets`, which are taken to be of this partition.
    Task<Result<RecentBuckets>> ReadDigests(std::vector<BucketId> buckets);

   private:
    friend class ChangeTracker;

    ChangeTracker& tracker_;
    ObjectLog& log_;
    const Placement partition_;
    const Status initial_status_ = log_.status();
    const uint64_t open_count_ = log_.index_open_count();
    const ObjectDigest partition_digest_ = log_.GetPartitionDigest(partition_);
    absl::btree_map<BucketId, ObjectDigest> later_changes_;
  };

  // The log's ObjectObserver.
  void RecordChange(const ObjectId& object, int sign);

  // Counts as a change of `bucket`.
  void MarkRecent(const BucketId& bucket);
  // One entry for each of the last `change_count` changes; fewer if there are no more.
  std::vector<BucketId> ListRecentBuckets(Placement partition, size_t change_count) const;

  // An *unswept* bucket may have an object that no commit is known to have named.
  void MarkUnswept(const BucketId& bucket);
  // Removes and returns the first unswept bucket after `previous`.
  std::optional<BucketId> TakeUnsweptBucket(const BucketId& previous);
  // Counts the calls of MarkUnswept that found the set full.
  uint64_t overflow_count() const { return overflow_count_; }

 private:
  // By partition, the oldest first.
  std::map<Placement, std::deque<BucketId>> recent_buckets_;
  absl::btree_set<BucketId> unswept_buckets_;
  uint64_t overflow_count_ = 0;
  std::list<Snapshot*> snapshots_;
};

}  // namespace rowan
