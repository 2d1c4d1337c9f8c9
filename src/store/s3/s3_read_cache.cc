#include "store/s3/s3_read_cache.h"

#include "s3/object_format.h"

namespace rowan {
namespace {

constexpr size_t kMaxCachedSegmentCount = 256 * kMiB / kSegmentBytes;
constexpr size_t kMaxPendingSegmentCount = kMaxCachedSegmentCount / 2;
constexpr size_t kMaxObjectStateCount = 1024;
constexpr uint32_t kSegmentsPerFetch = kMiB / kSegmentBytes;
// The read-ahead is as long as what has been requested of the object, within these bounds.
constexpr uint32_t kMinReadAheadSegmentCount = 4 * kMiB / kSegmentBytes;
constexpr uint32_t kMaxReadAheadSegmentCount = 32 * kMiB / kSegmentBytes;
constexpr Duration kDamageRetention = 10s;

}  // namespace

S3ReadCache::S3ReadCache(Runtime& runtime)
    : runtime_(runtime), entries_(kMaxCachedSegmentCount), objects_(kMaxObjectStateCount) {}

S3ReadCache::ObjectState& S3ReadCache::GetObjectState(const ObjectId& object) {
  ObjectState* const state = objects_.Find(object);
  return state != nullptr ? *state : objects_.Insert(object, {});
}

bool S3ReadCache::HasSegment(const SegmentKey& key) {
  const Entry* entry = entries_.Find(key);
  return entry != nullptr && runtime_.Now() < entry->expiry_time;
}

void S3ReadCache::StartFetches(S3Bucket& bucket, const ObjectId& object, uint32_t first_index, uint32_t end_index) {
  for (uint32_t index = first_index; index < end_index && pending_segment_count_ < kMaxPendingSegmentCount;) {
    std::vector<Segment> segments;
    const uint32_t start_index = index;
    for (; index < end_index && segments.size() < kSegmentsPerFetch && !HasSegment({object, index}); ++index) {
      const Entry* expired = entries_.Find({object, index});
      const Entry entry{.start_time = runtime_.Now(), .damage = expired != nullptr ? expired->damage : Status()};
      segments.push_back(entries_.Insert({object, index}, entry).segment);
    }
    pending_segment_count_ += segments.size();
    if (segments.empty()) {
      ++index;
    } else {
      fetches_.Spawn(RunFetch(bucket, object, start_index, std::move(segments)));
    }
  }
}

void S3ReadCache::StartReadAhead(S3Bucket& bucket, const ObjectId& object, uint32_t first_index, uint32_t end_index) {
  const ObjectState state = GetObjectState(object);
  const Entry* previous = first_index > 0 ? entries_.Find({object, first_index - 1}) : nullptr;
  if (previous == nullptr || !previous->is_requested || state.requested_segment_count < kMinReadAheadSegmentCount ||
      pending_segment_count_ >= kMaxPendingSegmentCount / 2) {
    return;
  }
  // It advances by whole fetches.
  const uint32_t limit = end_index + std::min(state.requested_segment_count, kMaxReadAheadSegmentCount);
  StartFetches(bucket, object, end_index, std::min(limit - limit % kSegmentsPerFetch, state.segment_count));
}

Task<> S3ReadCache::RunFetch(S3Bucket& bucket, ObjectId object, uint32_t first_index, std::vector<Segment> segments) {
  const Result<SegmentRun> run = co_await bucket.ReadSegments(object, first_index, segments.size());
  if (run.code() == ErrorCode::kCorrupt && segments.size() > 1) {
    // Only the damaged ones are lost.
    for (const Segment& segment : segments) fetches_.Spawn(RunFetch(bucket, object, first_index++, {segment}));
    co_return;
  }
  pending_segment_count_ -= segments.size();
  if (run.ok()) GetObjectState(object).segment_count = CountSegments(run->object_size);
  for (uint32_t index = 0; index < segments.size(); ++index) {
    if (run.ok() && index < run->segments.size()) {
      segments[index].Set(run->segments[index]);
      continue;
    }
    const Status error = run.ok() ? MakeError(ErrorCode::kOutOfRange, "the object is truncated") : run.status();
    segments[index].Set(error);
    Entry* const entry = entries_.Find({object, first_index + index});
    if (entry != nullptr && IsObjectDamage(error.code)) {
      entry->expiry_time = runtime_.Now() + kDamageRetention;
      entry->damage = error;
    } else {
      entries_.Erase({object, first_index + index});
    }
  }
}

Task<Result<Buffer>> S3ReadCache::JoinSegments(std::vector<Segment> segments, ObjectRange range) {
  BufferList data;
  for (const Segment& segment : segments) {
    ROWAN_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await segment.Get());
    const bool is_short = bytes.size() < kSegmentBytes;
    data.Append(std::move(bytes));
    if (is_short) break;
  }
  const size_t skipped_size = range.offset % kSegmentBytes;
  if (data.size() < skipped_size + range.length) {
    co_return MakeError(ErrorCode::kOutOfRange, "the object ends before offset {}", range.offset + range.length);
  }
  co_return data.Slice(skipped_size, range.length).Flatten();
}

Task<Result<Buffer>> S3ReadCache::ReadRange(S3Bucket& bucket, ReadS3ObjectRequest request) {
  const auto& [object, offset, length] = request.range;
  const uint32_t first_index = offset / kSegmentBytes;
  const uint32_t end_index = CountSegments(uint64_t{offset} + length);
  StartFetches(bucket, object, first_index, end_index);
  std::vector<Segment> segments;
  // Of the segments that are being fetched.
  TimePoint start_time = runtime_.Now();
  Status damage;
  for (uint32_t index = first_index; index < end_index; ++index) {
    Entry* const entry = entries_.Find({object, index});
    if (entry == nullptr) co_return MakeError(ErrorCode::kWouldBlock, "too many reads are in progress");
    if (!std::exchange(entry->is_requested, true)) ++GetObjectState(object).requested_segment_count;
    segments.push_back(entry->segment);
    if (entry->segment.is_set()) continue;
    start_time = std::min(start_time, entry->start_time);
    if (!entry->damage.ok()) damage = entry->damage;
  }
  S3Health& health = bucket.health();
  if (!health.AreReadsImpaired() && !health.IsLinkSaturated()) {
    StartReadAhead(bucket, object, first_index, end_index);
  }
  const Duration timeout = request.is_background ? request.max_wait : std::min(health.GetHostWait(), request.max_wait);
  Result<Buffer> data = co_await RunWithTimeout(runtime_, timeout, JoinSegments(std::move(segments), request.range));
  if (data.code() != ErrorCode::kOutcomeUnknown) co_return data;
  // The reader then asks another store, which may reach the bucket.
  ROWAN_CO_RETURN_IF_ERROR(health.read_error());
  ROWAN_CO_RETURN_IF_ERROR(damage);
  if (runtime_.Now() >= start_time + S3Health::kSlowReadDuration && !request.is_background) health.RecordSlowRead();
  co_return MakeError(ErrorCode::kWouldBlock, "the server or the link is slow");
}

}  // namespace rowan
