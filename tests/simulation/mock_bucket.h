// An S3 bucket in memory, for the stores of a simulated cluster.
#pragma once

#include <functional>
#include <map>

#include "s3/bucket_client.h"

namespace rowan {

enum class BucketOperation : uint8_t { kPut, kGet, kDelete, kList };

struct BucketFault {
  Duration delay = 20ms;
  Status error;
  bool applies_despite_error = false;  // The reply is lost.
  bool corrupts_bytes = false;         // Of a get, or those that a put stores.
};

// It must outlive the cluster.
struct MockBucket {
  static constexpr size_t kPageSize = 2;

  BucketClientFactory GetClientFactory();

  std::map<std::string, Buffer> objects;
  std::string secret_access_key;  // The only one that it accepts.
  // If set, it is called for each request.
  std::function<BucketFault(BucketOperation operation, const std::string& key)> choose_fault;
};

}  // namespace rowan
