#include "s3/s3_responses.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <pugixml.hpp>

namespace rowan {
namespace {

struct KnownError {
  std::string_view name;
  ErrorCode code;
  std::string_view description;
};

constexpr std::string_view kThrottled = "the server throttles requests";
constexpr std::string_view kExpired = "the credentials have expired";
constexpr std::string_view kWrongCredentials = "the server does not accept the credentials";
constexpr std::string_view kWrongRegion = "the URL or the region is not that of the bucket";
constexpr std::string_view kFull = "the bucket is full";

constexpr KnownError kKnownErrors[] = {
    {"NoSuchKey", ErrorCode::kNotFound, "the object does not exist"},
    {"NoSuchBucket", ErrorCode::kIoError, "the bucket does not exist"},
    {"InvalidObjectState", ErrorCode::kIoError, "a lifecycle rule has moved the object to an offline tier"},
    {"SlowDown", ErrorCode::kUnavailable, kThrottled},
    {"RequestTimeout", ErrorCode::kUnavailable, "the request has arrived too slowly"},
    {"OperationAborted", ErrorCode::kUnavailable, "another request has interfered"},
    {"XAmzContentSHA256Mismatch", ErrorCode::kUnavailable, "the bytes were damaged in transit"},
    {"ExpiredToken", ErrorCode::kPermissionDenied, kExpired},
    {"TokenRefreshRequired", ErrorCode::kPermissionDenied, kExpired},
    {"InvalidToken", ErrorCode::kPermissionDenied, kWrongCredentials},
    {"InvalidAccessKeyId", ErrorCode::kPermissionDenied, kWrongCredentials},
    {"SignatureDoesNotMatch", ErrorCode::kPermissionDenied, kWrongCredentials},
    {"RequestTimeTooSkewed", ErrorCode::kIoError, "the clocks of the store and the server differ"},
    {"AuthorizationHeaderMalformed", ErrorCode::kIoError, kWrongRegion},
    {"PermanentRedirect", ErrorCode::kIoError, kWrongRegion},
    {"QuotaExceeded", ErrorCode::kNoSpace, kFull},
};

KnownError ClassifyStatusCode(long status_code) {
  if (status_code == 416) return {"", ErrorCode::kOutOfRange, "the object is shorter than the range's offset"};
  if (status_code == 429) return {"", ErrorCode::kUnavailable, kThrottled};
  if (status_code == 507) return {"", ErrorCode::kNoSpace, kFull};
  if (status_code == 401 || status_code == 403) {
    return {"", ErrorCode::kPermissionDenied, "the credentials do not permit the request"};
  }
  if (status_code == 408 || status_code >= 500) return {"", ErrorCode::kUnavailable, "the server has failed"};
  return {"", ErrorCode::kIoError, "the server refuses the request"};
}

// Empty unless the body has a plausible one.
std::string FindErrorName(const S3Response& response) {
  constexpr size_t kMaxNameLength = 64;
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string name = document.child("Error").child_value("Code");
  return name.size() <= kMaxNameLength && std::ranges::all_of(name, absl::ascii_isalnum) ? name : "";
}

}  // namespace

Status CheckS3Response(const S3Response& response) {
  if (response.status_code / 100 == 2) return {};
  const std::string name = FindErrorName(response);
  const KnownError* known = std::ranges::find(kKnownErrors, name, &KnownError::name);
  const KnownError error = known != std::end(kKnownErrors) ? *known : ClassifyStatusCode(response.status_code);
  return MakeError(error.code, "{} (HTTP {}{}{})", error.description, response.status_code, name.empty() ? "" : " ",
                   name);
}

Result<S3Range> ParseRangeResponse(const S3Response& response, uint64_t offset, uint64_t length) {
  ROWAN_RETURN_IF_ERROR(CheckS3Response(response));
  const uint64_t size = response.body.size();
  // A server may send the whole object instead of a range.
  if (response.status_code == 200 && offset == 0 && size <= length && !response.is_body_truncated) {
    return S3Range{response.body, size};
  }
  const std::string expected_start = fmt::format("bytes {}-{}/", offset, offset + size - 1);
  uint64_t object_size = 0;
  if (response.status_code != 206 || response.is_body_truncated ||
      !response.content_range.starts_with(expected_start) ||
      !absl::SimpleAtoi(response.content_range.substr(expected_start.size()), &object_size) ||
      offset + size != std::min(offset + length, object_size)) {
    return MakeError(ErrorCode::kUnavailable, "the server has not sent the {} bytes at offset {} (HTTP {})", length,
                     offset, response.status_code);
  }
  return S3Range{response.body, object_size};
}

Result<S3Page> ParseListResponse(const S3Response& response, std::string_view url_prefix) {
  ROWAN_RETURN_IF_ERROR(CheckS3Response(response));
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node listing = document.child("ListBucketResult");
  const std::string_view is_truncated = listing.child_value("IsTruncated");
  S3Page page;
  if (is_truncated == "true") page.continuation_token = listing.child_value("NextContinuationToken");
  // A listing that is cut short must not pass for a complete one.
  if (!is_well_formed || (is_truncated != "false" && page.continuation_token.empty())) {
    return MakeError(ErrorCode::kUnavailable, "the server has sent a malformed listing of {} bytes",
                     response.body.size());
  }
  for (const pugi::xml_node entry : listing.children("Contents")) {
    const std::string_view key = entry.child_value("Key");
    if (key.starts_with(url_prefix)) {
      page.entries.push_back({std::string(key.substr(url_prefix.size())), entry.child("Size").text().as_ullong()});
    }
  }
  return page;
}

}  // namespace rowan
