// One class's objects in its bucket. It encrypts and authenticates them, repeats failed requests, and records the
// bucket's health. The errors are those of s3/bucket_client.h, and kCorrupt for wrong bytes.
#pragma once

#include <memory>
#include <vector>

#include "payload/range_reader.h"
#include "s3/bucket_client.h"
#include "store/s3/s3_health.h"

namespace rowan {

struct SegmentRun {
  std::vector<Buffer> segments;
  uint64_t object_size = 0;  // As the server claims it, so it is only a hint.
  uint64_t digest = 0;
};

class S3Bucket {
 public:
  S3Bucket(Runtime& runtime, std::unique_ptr<BucketClient> client, S3Class settings);

  // Valid until the next co_await.
  const S3Class& settings() const { return settings_; }
  void SetSettings(S3Class settings);
  S3Health& health() { return health_; }

  // Fewer than `segment_count` only at the end of the object.
  Task<Result<SegmentRun>> ReadSegments(ObjectId object, uint32_t first_segment, uint32_t segment_count);
  // The stored form of the concatenation of `sources`. The errors are those of `reader`.
  Task<Result<Buffer>> EncryptObject(ObjectId object, RangeReader& reader, std::vector<ObjectRange> sources);
  Task<Status> PutObject(ObjectId object, Buffer encrypted);
  Task<InspectS3ObjectResponse> InspectObject(ObjectId object, bool verifies_content);
  Task<Status> DeleteObject(ObjectId object);
  // Of this class's directory, which also has the owner marker.
  Task<Result<S3Page>> ListObjects(std::string continuation_token);

  // It is 0 if the marker is missing or malformed.
  Task<Result<uint64_t>> ReadOwnerToken();
  Task<Status> WriteOwnerToken(uint64_t token);

 private:
  // `attempt` is callable as Task<T>(), where T is a Status or a Result.
  template <typename Attempt>
  std::invoke_result_t<Attempt&> RunWithRetries(Attempt attempt);
  Task<Result<S3Range>> GetRangeOnce(std::string key, uint64_t offset, uint64_t length);
  Task<Result<SegmentRun>> ReadSegmentsOnce(ObjectId object, uint32_t first_segment, uint32_t segment_count);
  // Returns the digest.
  Task<Result<uint64_t>> VerifyObject(ObjectId object, size_t size);
  // Those that fail authentication in each of two reads, as ranges of the decrypted object.
  Task<Result<std::vector<ByteRange>>> FindDamagedSegments(ObjectId object, size_t size);
  Status RecordWrongBytes(const ObjectId& object, const Status& cause);

  Runtime& runtime_;
  const std::unique_ptr<BucketClient> client_;
  S3Class settings_;
  S3Health health_{runtime_};
};

}  // namespace rowan
