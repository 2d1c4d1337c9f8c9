#include "store/change_tracker.h"

#include <algorithm>

#include "payload/placement.h"

namespace rowan {
namespace {

// Of each of the two collections, which then takes 24 MiB.
constexpr size_t kMaxBucketCount = 1 << 20;
// Changes of one bucket that are this close together count as one.
constexpr ptrdiff_t kMergeDistance = 8;

void SubtractDigest(ObjectDigest& total, const ObjectDigest& part) {
  total.object_count -= part.object_count;
  total.hash ^= part.hash;
}

}  // namespace

ChangeTracker::Snapshot::Snapshot(ChangeTracker& tracker, ObjectLog& log, Placement partition)
    : tracker_(tracker), log_(log), partition_(partition) {
  tracker_.snapshots_.push_back(this);
}

Task<Result<RecentBuckets>> ChangeTracker::Snapshot::ReadDigests(std::vector<BucketId> buckets) {
  ROWAN_CO_RETURN_IF_ERROR(initial_status_);
  for (BucketId& bucket : buckets) bucket.partition = partition_;
  std::ranges::sort(buckets);
  buckets.erase(std::ranges::unique(buckets).begin(), buckets.end());
  RecentBuckets result{.remainder = partition_digest_};
  const auto add_bucket = [&](BucketDigest current) {
    if (const auto change = later_changes_.find(current.bucket); change != later_changes_.end()) {
      SubtractDigest(current.digest, change->second);
    }
    SubtractDigest(result.remainder, current.digest);
    result.buckets.push_back(current);
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await log_.VisitBucketDigests(std::move(buckets), add_bucket));
  if (log_.index_open_count() != open_count_) co_return MakeError(ErrorCode::kUnavailable, "the index was reopened");
  co_return result;
}

void ChangeTracker::RecordChange(const ObjectId& object, int sign) {
  const BucketId bucket = GetBucket(object);
  MarkRecent(bucket);
  if (sign > 0) MarkUnswept(bucket);
  for (Snapshot* snapshot : snapshots_) {
    if (snapshot->partition_ != bucket.partition) continue;
    ObjectDigest& change = snapshot->later_changes_[bucket];
    change.object_count += sign;
    change.hash ^= HashObjectId(GetWholeId(object));
  }
}

void ChangeTracker::MarkRecent(const BucketId& bucket) {
  std::deque<BucketId>& buckets = recent_buckets_[bucket.partition];
  if (std::find(buckets.end() - std::min(std::ssize(buckets), kMergeDistance), buckets.end(), bucket) !=
      buckets.end()) {
    return;
  }
  buckets.push_back(bucket);
  while (buckets.size() > std::min(kMaxRecentChangeCount, kMaxBucketCount / recent_buckets_.size())) {
    buckets.pop_front();
  }
}

std::vector<BucketId> ChangeTracker::ListRecentBuckets(Placement partition, size_t change_count) const {
  const auto found = recent_buckets_.find(partition);
  if (found == recent_buckets_.end()) return {};
  const std::deque<BucketId>& buckets = found->second;
  return {buckets.end() - static_cast<ptrdiff_t>(std::min(buckets.size(), change_count)), buckets.end()};
}

void ChangeTracker::MarkUnswept(const BucketId& bucket) {
  if (unswept_buckets_.size() < kMaxBucketCount) {
    unswept_buckets_.insert(bucket);
  } else {
    ++overflow_count_;
  }
}

std::optional<BucketId> ChangeTracker::TakeUnsweptBucket(const BucketId& previous) {
  const auto next = unswept_buckets_.upper_bound(previous);
  if (next == unswept_buckets_.end()) return std::nullopt;
  return unswept_buckets_.extract(next).value();
}

}  // namespace rowan
