// Reads, writes and deletes objects in S3 buckets, by asking a store to do so (rpc/schema/s3.h).
#pragma once

#include <vector>

#include "rpc/schema/s3.h"
#include "store_client/store_health.h"

namespace rowan {

// Enough for an object in both directions at 2 Mbit/s. The store gives up much sooner on a transfer that has stalled.
inline constexpr Duration kS3TransferTimeout = 10min;

// The first `max_count` stores to ask about `object`. All nodes agree on the order, except that live stores come first.
// Without `health`, those are the ones that the catalog thinks live.
std::vector<NodeInfo> ListS3Proxies(const Topology& topology, const ObjectId& object, size_t max_count,
                                    StoreHealth* health = nullptr);

class S3Proxy {
 public:
  S3Proxy(NodeContext context, const PayloadOptions& options, StoreHealth& health);

  // Errors: kNotFound if the bucket says that it lacks the object, and kUnavailable within PayloadOptions::timeout.
  // The cause is kDataLost for a missing or damaged range.
  Task<Result<BufferList>> ReadRange(ObjectRange range);
  // Succeeds once every byte has been read back. It takes as long as the link needs.
  Task<Status> PutObject(PutS3ObjectRequest request);
  // `objects` is not empty. It does not wait for the bucket and cannot fail, so that an outage stops no deletion on the
  // stores.
  Task<> QueueDeletions(std::vector<ObjectId> objects);

 private:
  std::vector<NodeInfo> ListStores(const ObjectId& object, size_t max_count) {
    return ListS3Proxies(context_.cluster.topology(), object, max_count, &health_);
  }
  // Spreads the starts of the uploads, so that some use the link while others read their sources or wait for the
  // server.
  Task<> WaitForUploadStart();
  template <typename Request>
  Task<Result<typename Request::Response>> CallStore(NodeInfo store, Request request, Duration timeout);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  Semaphore upload_permits_;
  TimePoint last_upload_start_time_;
  Duration upload_interval_{};
};

}  // namespace rowan
