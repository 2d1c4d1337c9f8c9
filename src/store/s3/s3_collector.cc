#include "store/s3/s3_collector.h"

#include "s3/object_format.h"
#include "store/dead_objects.h"

namespace rowan {
namespace {

constexpr size_t kMaxQueueSize = 64 * 1024;
// They run concurrently, after one check of the owner marker.
constexpr size_t kDeletionsPerBatch = 16;
constexpr Duration kInitialRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 10s;

}  // namespace

S3Collector::S3Collector(NodeContext context, PlacementGroupId group, S3Bucket& bucket, S3Ownership& ownership)
    : context_(context), group_(group), bucket_(bucket), ownership_(ownership) {
  tasks_.Spawn(DeleteQueuedObjects());
}

void S3Collector::QueueDeletion(const ObjectId& object) {
  if (queue_.size() < kMaxQueueSize) queue_.insert(object);
  deletion_queued_.NotifyAll();
}

Task<> S3Collector::DeleteQueuedObjects() {
  Backoff backoff(context_.runtime, kInitialRetryDelay, kMaxRetryDelay);
  while (true) {
    while (queue_.empty()) co_await deletion_queued_.Wait();
    const std::set<ObjectId> objects = std::exchange(queue_, {});
    const Status status = co_await DeleteObjects({objects.begin(), objects.end()});
    // A refusal, as by a retention lock, would block the rest for good. A sweep tries again.
    if (status.code != ErrorCode::kUnavailable) {
      backoff.Reset();
      continue;
    }
    for (const ObjectId& object : objects) QueueDeletion(object);
    co_await backoff.Wait();
  }
}

Task<Status> S3Collector::DeleteObjects(std::vector<ObjectId> objects) {
  Status last_error;
  while (!objects.empty() && last_error.code != ErrorCode::kUnavailable) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ownership_.CheckMayDelete());
    std::vector<Task<Status>> deletions;
    for (; !objects.empty() && deletions.size() < kDeletionsPerBatch; objects.pop_back()) {
      deletions.push_back(bucket_.DeleteObject(objects.back()));
    }
    for (const Status& status : co_await RunAll(std::move(deletions))) {
      if (!status.ok()) last_error = status;
    }
  }
  co_return last_error;
}

Task<Status> S3Collector::SweepPage(const S3Page& page, S3SweepReport& report) {
  std::map<ObjectId, uint64_t> sizes;
  std::vector<ObjectId> objects;
  for (const S3Entry& entry : page.entries) {
    if (const std::optional<ObjectId> object = ParseS3Key(bucket_.settings(), group_, entry.key)) {
      sizes[*object] = entry.size;
      objects.push_back(*object);
    }
  }
  const ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(objects));
  ROWAN_CO_RETURN_IF_ERROR(co_await DeleteObjects(verdicts.dead));
  report.deleted_object_count += verdicts.dead.size();
  for (const ObjectId& object : verdicts.dead) report.deleted_bytes += sizes[object];
  report.remaining_object_count += verdicts.not_proven_dead.size();
  for (const ObjectId& object : verdicts.not_proven_dead) report.remaining_bytes += sizes[object];
  co_return verdicts.status;
}

Task<Result<S3SweepReport>> S3Collector::Sweep() {
  S3SweepReport report;
  Status last_error;
  std::string continuation_token;
  do {
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Page page, co_await bucket_.ListObjects(continuation_token));
    if (!continuation_token.empty() && page.continuation_token == continuation_token) {
      co_return MakeError(ErrorCode::kIoError, "the server repeats a page of the listing");
    }
    continuation_token = page.continuation_token;
    if (Status status = co_await SweepPage(page, report); !status.ok()) last_error = std::move(status);
  } while (!continuation_token.empty() && last_error.code != ErrorCode::kNotPermitted);
  ROWAN_CO_RETURN_IF_ERROR(last_error);
  bucket_.health().RecordCleanup({});
  co_return report;
}

}  // namespace rowan
