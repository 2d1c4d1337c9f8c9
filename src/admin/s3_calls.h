// An administrator's requests about a bucket, which any store can serve.
#pragma once

#include "admin/admin_client.h"
#include "rpc/schema/s3.h"
#include "store_client/s3_proxy.h"

namespace rowan {

// It tries a few stores, because the first may be down or cut off from the bucket. `timeout` is that of each.
template <typename Request>
Task<Result<typename Request::Response>> CallS3Proxy(AdminClient& admin, Request request, Duration timeout) {
  constexpr size_t kMaxStoreCount = 3;
  constexpr Duration kSilenceTimeout = 5s;
  Result<typename Request::Response> response = MakeError(ErrorCode::kUnavailable, "the cluster has no store");
  for (const NodeInfo& store : ListS3Proxies(admin.topology(), ObjectId(), kMaxStoreCount)) {
    response = co_await admin.connection().rpc_client->Call(store.address, request, timeout, kSilenceTimeout);
    if (!IsRetryable(response.code())) break;
  }
  co_return response;
}

}  // namespace rowan
