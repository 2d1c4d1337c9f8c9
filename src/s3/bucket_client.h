// The operations on one bucket, each as a single attempt. Keys are relative to the prefix of the bucket's URL.
//
// Errors: kUnavailable if another attempt may succeed, kNotFound only if the bucket exists and lacks the key,
// kOutOfRange, kPermissionDenied, kNoSpace, and kIoError for any other refusal. No message has a secret.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "rpc/schema/s3.h"
#include "runtime/runtime.h"

namespace rowan {

struct S3Range {
  Buffer data;
  uint64_t object_size = 0;
};

struct S3Entry {
  std::string key;
  uint64_t size = 0;
};

struct S3Page {
  std::vector<S3Entry> entries;    // A page before the last may have none.
  std::string continuation_token;  // Empty on the last page.
};

class BucketClient {
 public:
  virtual ~BucketClient() = default;

  // Applies to the operations that start later.
  virtual void SetAccess(S3Access access) = 0;
  // After a failure or a cancellation, the object may exist, or appear later.
  virtual Task<Status> PutObject(std::string key, Buffer data) = 0;
  // Fewer than `length` bytes only at the end of the object. `length` is positive.
  virtual Task<Result<S3Range>> GetRange(std::string key, uint64_t offset, uint64_t length) = 0;
  // Also succeeds if the object does not exist.
  virtual Task<Status> DeleteObject(std::string key) = 0;
  virtual Task<Result<S3Page>> ListObjects(std::string prefix, std::string continuation_token) = 0;
};

using BucketClientFactory = std::function<std::unique_ptr<BucketClient>(Runtime& runtime)>;

}  // namespace rowan
