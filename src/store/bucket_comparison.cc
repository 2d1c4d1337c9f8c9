#include "store/bucket_comparison.h"

namespace rowan {
namespace {

constexpr uint32_t kMinChangeCount = 16;

using BucketHandler = std::function<Task<Status>(BucketId)>;

BucketId ReplacePartition(BucketId bucket, Placement partition) {
  bucket.partition = partition;
  return bucket;
}

// Both lists are in order, and cover the same range of buckets.
Task<Status> CompareLists(const StoreContext& context, const ComparedPartition& compared,
                          std::vector<BucketDigest> local_buckets, std::vector<BucketDigest> remote_buckets,
                          const BucketHandler& handle_bucket) {
  // A difference that lasts must stay recent, or else every later comparison would be of all buckets.
  auto local = local_buckets.begin();
  for (const BucketDigest& remote : remote_buckets) {
    const BucketId bucket = ReplacePartition(remote.bucket, compared.local_partition);
    for (; local != local_buckets.end() && local->bucket < bucket; ++local) context.changes.MarkRecent(local->bucket);
    const bool is_local = local != local_buckets.end() && local->bucket == bucket;
    if ((is_local ? local++->digest : ObjectDigest()) == remote.digest) continue;
    context.changes.MarkRecent(bucket);
    if (remote.digest.object_count > 0) ROWAN_CO_RETURN_IF_ERROR(co_await handle_bucket(remote.bucket));
  }
  for (; local != local_buckets.end(); ++local) context.changes.MarkRecent(local->bucket);
  co_return Status();
}

// Returns false if the stores also differ in other buckets.
Task<Result<bool>> CompareRecentBuckets(const StoreContext& context, const ComparedPartition& compared,
                                        const BucketHandler& handle_bucket) {
  for (uint32_t change_count = kMinChangeCount; change_count <= kMaxRecentChangeCount; change_count *= 4) {
    std::optional<ChangeTracker::Snapshot> snapshot;
    snapshot.emplace(context.changes, context.log, compared.local_partition);
    const ListRecentBucketsRequest request{compared.peer_incarnation, compared.remote_partition, change_count,
                                           context.changes.ListRecentBuckets(compared.local_partition, change_count)};
    Result<RecentBuckets> remote = co_await context.CallPeer(compared.peer, request);
    ROWAN_CO_RETURN_IF_ERROR(remote);
    context.runtime.metrics().GetValue("store_compared_buckets_total") += remote->buckets.size();
    std::vector<BucketId> buckets;
    for (const BucketDigest& entry : remote->buckets) buckets.push_back(entry.bucket);
    ROWAN_CO_ASSIGN_OR_RETURN(RecentBuckets local, co_await snapshot->ReadDigests(std::move(buckets)));
    snapshot.reset();
    if (local.remainder == remote->remainder) {
      ROWAN_CO_RETURN_IF_ERROR(co_await CompareLists(context, compared, std::move(local.buckets),
                                                     std::move(remote->buckets), handle_bucket));
      co_return true;
    }
    if (!remote->has_older_changes && request.other_buckets.size() < change_count) break;
  }
  co_return false;
}

Task<Status> CompareAllBuckets(const StoreContext& context, const ComparedPartition& compared,
                               const BucketHandler& handle_bucket) {
  for (std::optional<BucketId> first = BucketId{compared.remote_partition}; first;) {
    ROWAN_CO_ASSIGN_OR_RETURN(
        std::vector<BucketDigest> remote,
        co_await context.CallPeer(compared.peer, ListBucketsRequest{compared.peer_incarnation, *first}));
    ROWAN_CO_ASSIGN_OR_RETURN(
        std::vector<BucketDigest> local,
        co_await context.log.ListBuckets(ReplacePartition(*first, compared.local_partition), kMaxStoreListSize));
    context.runtime.metrics().GetValue("store_compared_buckets_total") += remote.size();
    // The next pages begin after the full page that ends first.
    first.reset();
    for (const std::vector<BucketDigest>* page : {&remote, &local}) {
      if (page->size() < kMaxStoreListSize) continue;
      BucketId next = ReplacePartition(page->back().bucket, compared.remote_partition);
      ++next.quotient;
      first = std::min(first.value_or(next), next);
    }
    const auto is_in_next_page = [&](const BucketDigest& entry) {
      return first && ReplacePartition(entry.bucket, compared.remote_partition) >= *first;
    };
    std::erase_if(remote, is_in_next_page);
    std::erase_if(local, is_in_next_page);
    ROWAN_CO_RETURN_IF_ERROR(
        co_await CompareLists(context, compared, std::move(local), std::move(remote), handle_bucket));
  }
  co_return Status();
}

}  // namespace

Task<Status> VisitDifferingBuckets(const StoreContext& context, ComparedPartition compared,
                                   BucketHandler handle_bucket) {
  if (context.log.GetPartitionDigest(compared.local_partition).object_count > 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await CompareRecentBuckets(context, compared, handle_bucket));
    if (is_complete) co_return Status();
  }
  co_return co_await CompareAllBuckets(context, compared, handle_bucket);
}

Task<Result<RecentBuckets>> ListRecentBuckets(const StoreContext& context, ListRecentBucketsRequest request) {
  if (std::max<size_t>(request.change_count, request.other_buckets.size()) > kMaxRecentChangeCount) {
    co_return MakeError(ErrorCode::kTooLarge, "the request has change_count {} and {} other_buckets; the limit is {}",
                        request.change_count, request.other_buckets.size(), kMaxRecentChangeCount);
  }
  ChangeTracker::Snapshot snapshot(context.changes, context.log, request.partition);
  std::vector<BucketId> buckets = context.changes.ListRecentBuckets(request.partition, request.change_count);
  const bool has_older_changes = buckets.size() == request.change_count;
  buckets.insert(buckets.end(), request.other_buckets.begin(), request.other_buckets.end());
  ROWAN_CO_ASSIGN_OR_RETURN(RecentBuckets result, co_await snapshot.ReadDigests(std::move(buckets)));
  result.has_older_changes = has_older_changes;
  co_return result;
}

}  // namespace rowan
