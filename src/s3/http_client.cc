#include "s3/http_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>

#include "runtime/loop.h"

namespace rowan {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
// A transfer that stays below this rate for that long has stalled.
constexpr long kMinBytesPerSecond = 1024;
constexpr long kStallSeconds = 10;
constexpr long kPutStallSeconds = 30;  // The server answers once it has made the object durable.
constexpr long kBufferBytes = 256 * kKiB;

// What libcurl's callbacks use during one request.
struct Exchange {
  std::string_view unsent_body;
  std::string_view whole_body;
  S3Response response;
  size_t received_size = 0;
  const std::atomic<bool>& is_cancelled;
  const std::stop_token& stop;
};

size_t SendBody(char* destination, size_t /*element_size*/, size_t capacity, void* argument) {
  std::string_view& body = static_cast<Exchange*>(argument)->unsent_body;
  const size_t size = body.copy(destination, capacity);
  body.remove_prefix(size);
  return size;
}

// libcurl starts again if the server has closed a reused connection.
int SeekBody(void* argument, curl_off_t offset, int /*origin*/) {
  auto& exchange = *static_cast<Exchange*>(argument);
  exchange.unsent_body = exchange.whole_body.substr(offset);
  return CURL_SEEKFUNC_OK;
}

size_t ReceiveBody(char* source, size_t /*element_size*/, size_t size, void* argument) {
  auto& exchange = *static_cast<Exchange*>(argument);
  const std::span<char> space = exchange.response.body.mutable_span().subspan(exchange.received_size);
  const size_t copied_size = std::string_view(source, size).copy(space.data(), space.size());
  exchange.received_size += copied_size;
  exchange.response.is_body_truncated = copied_size < size;
  return copied_size;
}

int ShouldAbort(void* argument, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  const auto& exchange = *static_cast<Exchange*>(argument);
  return exchange.is_cancelled || exchange.stop.stop_requested();
}

std::string ComputeSha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

curl_slist* CreateHeaderList(const S3Access& access, const S3Request& request) {
  std::vector<std::string> headers = request.headers;
  // S3 requires this header. libcurl 7.88 does not add it, but signs its value as the hash of the payload.
  headers.push_back("x-amz-content-sha256: " + ComputeSha256(request.body.view()));
  if (const std::string& token = access.credentials.session_token; !token.empty()) {
    headers.push_back("x-amz-security-token: " + token);
  }
  curl_slist* list = nullptr;
  for (const std::string& header : headers) {
    list = curl_slist_append(list, header.c_str());
    ROWAN_CHECK(list != nullptr);
  }
  return list;
}

void SetAccessOptions(CURL* handle, const S3Access& access) {
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", access.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, access.credentials.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, access.credentials.secret_access_key.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  if (!access.ca_certificates.empty()) {
    curl_blob certificates{const_cast<char*>(access.ca_certificates.data()), access.ca_certificates.size(),
                           CURL_BLOB_COPY};
    curl_easy_setopt(handle, CURLOPT_CAINFO_BLOB, &certificates);
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
}

void SetTransferOptions(CURL* handle, const S3Request& request, Exchange& exchange) {
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, request.method == "PUT" ? kPutStallSeconds : kStallSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, ShouldAbort);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  if (request.method != "PUT") {
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    return;
  }
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, SendBody);
  curl_easy_setopt(handle, CURLOPT_READDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, SeekBody);
  curl_easy_setopt(handle, CURLOPT_SEEKDATA, &exchange);
}

Result<S3Response> PerformRequest(CURL* handle, const S3Access& access, const S3Request& request,
                                  const std::atomic<bool>& is_cancelled, const std::stop_token& stop) {
  Exchange exchange{request.body.view(),
                    request.body.view(),
                    {.body = Buffer::Allocate(request.max_response_bytes)},
                    0,
                    is_cancelled,
                    stop};
  curl_slist* const headers = CreateHeaderList(access, request);
  // The handle keeps its connection.
  const absl::Cleanup reset_handle = [&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
  };
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  SetAccessOptions(handle, access);
  SetTransferOptions(handle, request, exchange);
  const CURLcode code = curl_easy_perform(handle);
  S3Response& response = exchange.response;
  if (code != CURLE_OK && !response.is_body_truncated) {
    return MakeError(ErrorCode::kUnavailable, "no response from the server: {}", curl_easy_strerror(code));
  }
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status_code);
  if (curl_header* header = nullptr;
      curl_easy_header(handle, "Content-Range", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.content_range = header->value;
  }
  response.body = response.body.Slice(0, exchange.received_size);
  return std::move(response);
}

}  // namespace

struct HttpClient::Transfer {
  const std::shared_ptr<const S3Access> access;
  const S3Request request;
  std::atomic<bool> is_cancelled = false;
  // Only the loop uses these two. `completed` belongs to the task, and is valid until `is_cancelled` is set.
  std::optional<Result<S3Response>> response;
  WaitQueue* completed = nullptr;
};

HttpClient::HttpClient(Runtime& runtime, size_t max_thread_count)
    : mailbox_(runtime.mailbox()), max_thread_count_(max_thread_count) {
  static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
  ROWAN_CHECK(initialization_code == CURLE_OK);
}

HttpClient::~HttpClient() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

Task<Result<S3Response>> HttpClient::Send(std::shared_ptr<const S3Access> access, S3Request request) {
  WaitQueue completed;
  const auto transfer = std::make_shared<Transfer>(std::move(access), std::move(request));
  transfer->completed = &completed;
  const absl::Cleanup cancel_transfer = [&] { transfer->is_cancelled = true; };
  ROWAN_CO_RETURN_IF_ERROR(Submit(transfer));
  std::optional<Result<S3Response>>& response = transfer->response;
  while (!response) co_await completed.Wait();
  co_return *std::move(response);
}

Status HttpClient::Submit(std::shared_ptr<Transfer> transfer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(queue_, [](const auto& queued) { return queued->is_cancelled.load(); });
  if (busy_thread_count_ + queue_.size() >= threads_.size() && threads_.size() < max_thread_count_) {
    try {
      threads_.emplace_back(std::bind_front(&HttpClient::RunTransfers, this));
    } catch (const std::system_error& error) {
      if (threads_.empty()) return MakeError(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
    }
  }
  queue_.push_back(std::move(transfer));
  transfer_added_.notify_one();
  return {};
}

void HttpClient::RunTransfers(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "s3");
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  ROWAN_CHECK(handle != nullptr);
  std::unique_lock lock(mutex_);
  while (transfer_added_.wait(lock, stop, [this] { return !queue_.empty(); }) && !stop.stop_requested()) {
    std::shared_ptr<Transfer> transfer = std::move(queue_.front());
    queue_.pop_front();
    if (transfer->is_cancelled) continue;
    ++busy_thread_count_;
    lock.unlock();
    Result<S3Response> response =
        PerformRequest(handle.get(), *transfer->access, transfer->request, transfer->is_cancelled, stop);
    lock.lock();
    --busy_thread_count_;
    mailbox_->Post([transfer = std::move(transfer), response = std::move(response)]() mutable {
      if (transfer->is_cancelled) return;
      transfer->response = std::move(response);
      transfer->completed->NotifyAll();
    });
  }
}

}  // namespace rowan
