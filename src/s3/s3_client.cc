#include "s3/s3_client.h"

#include <curl/curl.h>

#include "s3/s3_responses.h"
#include "s3/s3_settings.h"

namespace rowan {
namespace {

// Each has one connection. With ranges of 1 MiB at a round trip of 40 ms, they can read 1.6 GB/s.
constexpr size_t kMaxThreadCount = 64;
constexpr size_t kMaxErrorBytes = 16 * kKiB;
// A page has up to 1,000 keys of up to 1 KiB.
constexpr size_t kMaxListingBytes = 4 * kMiB;

std::string EncodeQueryValue(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, value.data(), static_cast<int>(value.size())), curl_free);
  ROWAN_CHECK(encoded != nullptr);
  return encoded.get();
}

class S3Client final : public BucketClient {
 public:
  explicit S3Client(Runtime& runtime) : http_(runtime, kMaxThreadCount) {}

  void SetAccess(S3Access access) override {
    if (access_ != nullptr && *access_ == access) return;
    url_ = ParseS3Url(access.url);
    access_ = std::make_shared<const S3Access>(std::move(access));
  }

  Task<Status> PutObject(std::string key, Buffer data) override {
    ROWAN_CO_ASSIGN_OR_RETURN(
        const S3Response response,
        co_await SendForKey(key, {.method = "PUT", .body = std::move(data), .max_response_bytes = kMaxErrorBytes}));
    co_return CheckS3Response(response);
  }

  Task<Result<S3Range>> GetRange(std::string key, uint64_t offset, uint64_t length) override {
    S3Request request{.method = "GET",
                      .headers = {fmt::format("Range: bytes={}-{}", offset, offset + length - 1)},
                      .max_response_bytes = std::max(length, kMaxErrorBytes)};
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Response response, co_await SendForKey(key, std::move(request)));
    co_return ParseRangeResponse(response, offset, length);
  }

  Task<Status> DeleteObject(std::string key) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Response response,
                              co_await SendForKey(key, {.method = "DELETE", .max_response_bytes = kMaxErrorBytes}));
    const Status status = CheckS3Response(response);
    co_return status.code == ErrorCode::kNotFound ? Status() : status;
  }

  Task<Result<S3Page>> ListObjects(std::string prefix, std::string continuation_token) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Url url, Result<S3Url>(url_));
    const std::string continuation =
        continuation_token.empty() ? "" : fmt::format("continuation-token={}&", EncodeQueryValue(continuation_token));
    S3Request request{.method = "GET",
                      .url = fmt::format("{}?{}list-type=2&prefix={}", url.bucket_url, continuation,
                                         EncodeQueryValue(url.prefix + prefix)),
                      .max_response_bytes = kMaxListingBytes};
    ROWAN_CO_ASSIGN_OR_RETURN(const S3Response response, co_await http_.Send(access_, std::move(request)));
    co_return ParseListResponse(response, url.prefix);
  }

 private:
  // `key` needs no percent-encoding.
  Task<Result<S3Response>> SendForKey(const std::string& key, S3Request request) {
    ROWAN_CO_RETURN_IF_ERROR(url_);
    request.url = fmt::format("{}/{}{}", url_->bucket_url, url_->prefix, key);
    co_return co_await http_.Send(access_, std::move(request));
  }

  std::shared_ptr<const S3Access> access_;
  Result<S3Url> url_;
  HttpClient http_;
};

}  // namespace

std::unique_ptr<BucketClient> CreateS3Client(Runtime& runtime) { return std::make_unique<S3Client>(runtime); }

}  // namespace rowan
