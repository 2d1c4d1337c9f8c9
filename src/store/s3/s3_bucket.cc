#include "store/s3/s3_bucket.h"

#include "payload/storage_classes.h"
#include "runtime/synchronization.h"
#include "s3/object_format.h"
#include "store_client/range_rewrite.h"

namespace rowan {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kInitialRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
// An object is encrypted and verified in parts, of which a few are in progress at a time.
constexpr uint32_t kSegmentsPerPart = 8;
constexpr size_t kMaxConcurrentPartCount = 8;
constexpr uint64_t kMaxMarkerBytes = 64;

using PartHandler = std::function<Task<Status>(uint32_t first_segment)>;

struct PartProgress {
  size_t segment_count;
  uint32_t next_segment = 0;
  Status first_error;
};

Task<> HandleNextParts(const PartHandler& handle_part, PartProgress& progress) {
  while (progress.first_error.ok() && progress.next_segment < progress.segment_count) {
    const Status status =
        co_await handle_part(std::exchange(progress.next_segment, progress.next_segment + kSegmentsPerPart));
    if (progress.first_error.ok()) progress.first_error = status;
  }
}

// For each part of an object of `size` bytes, until the first error.
Task<Status> HandleParts(size_t size, PartHandler handle_part) {
  PartProgress progress{CountSegments(size)};
  TaskGroup handlers;
  while (handlers.size() < kMaxConcurrentPartCount) handlers.Spawn(HandleNextParts(handle_part, progress));
  co_await handlers.Join();
  co_return progress.first_error;
}

std::string GetMarkerKey(const S3Class& settings) { return GetS3Directory(settings) + "owner"; }

}  // namespace

S3Bucket::S3Bucket(Runtime& runtime, std::unique_ptr<BucketClient> client, S3Class settings)
    : runtime_(runtime), client_(std::move(client)) {
  SetSettings(std::move(settings));
}

void S3Bucket::SetSettings(S3Class settings) {
  settings_ = std::move(settings);
  client_->SetAccess(settings_.access);
}

template <typename Attempt>
std::invoke_result_t<Attempt&> S3Bucket::RunWithRetries(Attempt attempt) {
  Metrics& metrics = runtime_.metrics();
  Backoff backoff(runtime_, kInitialRetryDelay, kMaxRetryDelay);
  for (int attempt_count = 1;; ++attempt_count) {
    ++metrics.GetValue("store_s3_requests_total");
    auto result = co_await attempt();
    metrics.GetValue("store_s3_failed_requests_total") += result.ok() ? 0 : 1;
    const ErrorCode code = GetStatus(result).code;
    if ((code != ErrorCode::kUnavailable && code != ErrorCode::kCorrupt) || attempt_count == kMaxAttemptCount) {
      co_return result;
    }
    co_await backoff.Wait();
  }
}

Status S3Bucket::RecordWrongBytes(const ObjectId& object, const Status& cause) {
  const Status error = MakeError(ErrorCode::kCorrupt, "in {}, {}", FormatS3Key(settings_, object), cause);
  health_.RecordWrongBytes(error);
  return error;
}

Task<Result<S3Range>> S3Bucket::GetRangeOnce(std::string key, uint64_t offset, uint64_t length) {
  const TimePoint start_time = runtime_.Now();
  ROWAN_CO_ASSIGN_OR_RETURN(S3Range range, co_await client_->GetRange(std::move(key), offset, length));
  health_.RecordReadDuration(runtime_.Now() - start_time);
  runtime_.metrics().GetValue("store_s3_read_bytes_total") += range.data.size();
  co_return range;
}

Task<Result<SegmentRun>> S3Bucket::ReadSegmentsOnce(ObjectId object, uint32_t first_segment, uint32_t segment_count) {
  const uint64_t offset = uint64_t{first_segment} * kEncryptedSegmentBytes;
  ROWAN_CO_ASSIGN_OR_RETURN(const S3Range range, co_await GetRangeOnce(FormatS3Key(settings_, object), offset,
                                                                       segment_count * kEncryptedSegmentBytes));
  const std::string_view bytes = range.data.view();
  const SegmentCipher cipher(settings_.encryption_key, object);
  SegmentRun run{.object_size = GetDecryptedSize(range.object_size), .digest = ComputeTagDigest(bytes)};
  for (size_t index = 0; index * kEncryptedSegmentBytes < bytes.size(); ++index) {
    Result<Buffer> segment =
        cipher.Decrypt(first_segment + index, bytes.substr(index * kEncryptedSegmentBytes, kEncryptedSegmentBytes));
    if (!segment.ok()) co_return RecordWrongBytes(object, segment.status());
    run.segments.push_back(*std::move(segment));
  }
  co_return run;
}

Task<Result<SegmentRun>> S3Bucket::ReadSegments(ObjectId object, uint32_t first_segment, uint32_t segment_count) {
  Result<SegmentRun> run =
      co_await RunWithRetries([&] { return ReadSegmentsOnce(object, first_segment, segment_count); });
  health_.RecordRead(run.status());
  co_return run;
}

Task<Result<Buffer>> S3Bucket::EncryptObject(ObjectId object, RangeReader& reader, std::vector<ObjectRange> sources) {
  const ExtentMap concatenation = MapConcatenation(sources);
  const SegmentCipher cipher(settings_.encryption_key, object);
  Buffer encrypted = Buffer::Allocate(GetEncryptedSize(concatenation.file_size));
  const auto encrypt_part = [&](uint32_t first_segment) -> Task<Status> {
    const ByteRange part{first_segment * kSegmentBytes, kSegmentsPerPart * kSegmentBytes};
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await ReadFileRange(reader, concatenation, part));
    for (size_t offset = 0, index = first_segment; offset < data.size(); offset += kSegmentBytes, ++index) {
      const BufferList segment = data.Slice(offset, std::min(kSegmentBytes, data.size() - offset));
      cipher.Encrypt(
          runtime_, index, segment,
          encrypted.mutable_span().subspan(index * kEncryptedSegmentBytes, segment.size() + kSegmentOverheadBytes));
      co_await runtime_.Yield();
    }
    co_return Status();
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await HandleParts(concatenation.file_size, encrypt_part));
  co_return encrypted;
}

Task<Status> S3Bucket::PutObject(ObjectId object, Buffer encrypted) {
  // Every attempt has the same bytes, so it does not matter which of them applies last (I1).
  const Status status =
      co_await RunWithRetries([&] { return client_->PutObject(FormatS3Key(settings_, object), encrypted); });
  if (status.ok()) runtime_.metrics().GetValue("store_s3_written_bytes_total") += encrypted.size();
  health_.RecordPut(status);
  co_return status;
}

Task<Result<uint64_t>> S3Bucket::VerifyObject(ObjectId object, size_t size) {
  uint64_t digest = 0;
  const auto verify_part = [&](uint32_t first_segment) -> Task<Status> {
    ROWAN_CO_ASSIGN_OR_RETURN(const SegmentRun run, co_await ReadSegments(object, first_segment, kSegmentsPerPart));
    digest ^= run.digest;
    co_return run.object_size == size ? Status() : MakeError(ErrorCode::kCorrupt, "the object's size has changed");
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await HandleParts(size, verify_part));
  co_return digest;
}

Task<Result<std::vector<ByteRange>>> S3Bucket::FindDamagedSegments(ObjectId object, size_t size) {
  constexpr int kReadCount = 2;
  const SegmentCipher cipher(settings_.encryption_key, object);
  std::vector<bool> is_intact(CountSegments(size));
  const auto check_part = [&](uint32_t first_segment) -> Task<Status> {
    const size_t segment_count = std::min<size_t>(kSegmentsPerPart, is_intact.size() - first_segment);
    const auto part_begin = is_intact.begin() + first_segment;
    const auto part_end = part_begin + static_cast<ptrdiff_t>(segment_count);
    for (int count = 0; count < kReadCount && std::find(part_begin, part_end, false) != part_end; ++count) {
      const auto read_part = [&] {
        return GetRangeOnce(FormatS3Key(settings_, object), uint64_t{first_segment} * kEncryptedSegmentBytes,
                            segment_count * kEncryptedSegmentBytes);
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const S3Range range, co_await RunWithRetries(read_part));
      const std::string_view bytes = range.data.view();
      for (size_t index = 0; index < segment_count && index * kEncryptedSegmentBytes < bytes.size(); ++index) {
        const std::string_view segment = bytes.substr(index * kEncryptedSegmentBytes, kEncryptedSegmentBytes);
        if (cipher.Decrypt(first_segment + index, segment).ok()) is_intact[first_segment + index] = true;
      }
    }
    co_return Status();
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await HandleParts(size, check_part));
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < is_intact.size(); ++index) {
    if (!is_intact[index]) ranges.push_back({index * kSegmentBytes, kSegmentBytes});
  }
  co_return ranges;
}

Task<InspectS3ObjectResponse> S3Bucket::InspectObject(ObjectId object, bool verifies_content) {
  // The response to a HEAD would not tell a missing object from a missing bucket.
  const Result<S3Range> first_byte =
      co_await RunWithRetries([&] { return GetRangeOnce(FormatS3Key(settings_, object), 0, 1); });
  health_.RecordRead(first_byte.status());
  const size_t size = first_byte.ok() ? GetDecryptedSize(first_byte->object_size) : 0;
  Result<uint64_t> digest = uint64_t{0};
  if (!first_byte.ok()) {
    digest = first_byte.status();
  } else if (size == 0 || size > kMaxBucketObjectBytes) {
    digest = MakeError(ErrorCode::kCorrupt);
  } else if (verifies_content) {
    digest = co_await VerifyObject(object, size);
    if (digest.code() == ErrorCode::kCorrupt) {
      if (Result<std::vector<ByteRange>> ranges = co_await FindDamagedSegments(object, size); ranges.ok()) {
        co_return {.copy = {CopyState::kCorrupt, static_cast<uint32_t>(size)}, .damaged_ranges = *std::move(ranges)};
      }
    }
  }
  if (digest.ok()) co_return {.copy = {CopyState::kPresent, static_cast<uint32_t>(size)}, .digest = *digest};
  if (digest.code() == ErrorCode::kNotFound) co_return {.copy = {CopyState::kMissing}};
  if (digest.code() == ErrorCode::kCorrupt || digest.code() == ErrorCode::kOutOfRange) {
    co_return {.copy = {CopyState::kCorrupt}};
  }
  co_return {.status = digest.status()};
}

Task<Status> S3Bucket::DeleteObject(ObjectId object) {
  const Status status = co_await RunWithRetries([&] { return client_->DeleteObject(FormatS3Key(settings_, object)); });
  runtime_.metrics().GetValue("store_s3_deleted_objects_total") += status.ok() ? 1 : 0;
  health_.RecordCleanup(status);
  co_return status;
}

Task<Result<S3Page>> S3Bucket::ListObjects(std::string continuation_token) {
  Result<S3Page> page =
      co_await RunWithRetries([&] { return client_->ListObjects(GetS3Directory(settings_), continuation_token); });
  if (!page.ok()) health_.RecordCleanup(page.status());
  co_return page;
}

Task<Result<uint64_t>> S3Bucket::ReadOwnerToken() {
  const Result<uint64_t> token = co_await RunWithRetries([this]() -> Task<Result<uint64_t>> {
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Range marker, co_await GetRangeOnce(GetMarkerKey(settings_), 0, kMaxMarkerBytes));
    co_return ParseOwnerMarker(marker.data.view());
  });
  health_.RecordRead(token.status());
  co_return token.ok() || !health_.read_error().ok() ? token : uint64_t{0};
}

Task<Status> S3Bucket::WriteOwnerToken(uint64_t token) {
  const Buffer marker = Buffer::Copy(FormatOwnerMarker(token));
  const Status status = co_await RunWithRetries([&] { return client_->PutObject(GetMarkerKey(settings_), marker); });
  health_.RecordMarkerPut(status);
  co_return status;
}

}  // namespace rowan
