// Reads ranges of objects in buckets, through a cache of segments and with read-ahead. All readers of an object ask the
// same store, so they share its fetches. A fetch outlives its reader, who thus makes progress by retrying even if the
// bucket is slower than any timeout. For the same reason the cache briefly keeps the error of a damaged or missing
// segment.
#pragma once

#include "base/lru_cache.h"
#include "runtime/synchronization.h"
#include "store/s3/s3_bucket.h"

namespace rowan {

class S3ReadCache {
 public:
  explicit S3ReadCache(Runtime& runtime);

  // `bucket` must outlive this object. The errors are those of ReadS3ObjectResponse.
  Task<Result<Buffer>> ReadRange(S3Bucket& bucket, ReadS3ObjectRequest request);

 private:
  using Segment = Future<Result<Buffer>>;
  using SegmentKey = std::pair<ObjectId, uint32_t>;

  struct Entry {
    Segment segment;
    TimePoint start_time;
    bool is_requested = false;                 // By a reader, and not only by the read-ahead.
    TimePoint expiry_time = TimePoint::max();  // Only an error expires.
    Status damage;  // What the last fetch has found. It is the answer until the next one ends.
  };

  struct ObjectState {
    uint32_t segment_count = 0;  // It is 0 until a fetch has succeeded.
    uint32_t requested_segment_count = 0;
  };

  ObjectState& GetObjectState(const ObjectId& object);
  bool HasSegment(const SegmentKey& key);
  // Starts to fetch those of the segments that the cache lacks.
  void StartFetches(S3Bucket& bucket, const ObjectId& object, uint32_t first_index, uint32_t end_index);
  // For a read of these segments.
  void StartReadAhead(S3Bucket& bucket, const ObjectId& object, uint32_t first_index, uint32_t end_index);
  Task<> RunFetch(S3Bucket& bucket, ObjectId object, uint32_t first_index, std::vector<Segment> segments);
  static Task<Result<Buffer>> JoinSegments(std::vector<Segment> segments, ObjectRange range);

  Runtime& runtime_;
  LruCache<SegmentKey, Entry> entries_;
  LruCache<ObjectId, ObjectState> objects_;
  size_t pending_segment_count_ = 0;
  TaskGroup fetches_;
};

}  // namespace rowan
