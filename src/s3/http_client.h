// Requests with an AWS Signature Version 4, which libcurl performs on threads of this object's own. So a server that
// hangs delays no disk operation.
//
// It takes no proxy and no credentials from the environment, and follows no redirect.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "rpc/schema/s3.h"
#include "runtime/runtime.h"

namespace rowan {

struct S3Request {
  std::string method;
  // libcurl 7.88 signs the path and the query as they are. So they must be in canonical form: percent-encoded, and with
  // the parameters in the order of their names.
  std::string url;
  std::vector<std::string> headers;
  Buffer body;  // Of a PUT.
  size_t max_response_bytes = 0;
};

struct S3Response {
  long status_code = 0;
  std::string content_range;
  Buffer body;
  bool is_body_truncated = false;  // It has more than `max_response_bytes`.
};

class HttpClient {
 public:
  HttpClient(Runtime& runtime, size_t max_thread_count);
  // Aborts the requests in progress, which takes up to a second.
  ~HttpClient();

  // kUnavailable without a complete response. A cancellation aborts the request.
  Task<Result<S3Response>> Send(std::shared_ptr<const S3Access> access, S3Request request);

 private:
  struct Transfer;

  Status Submit(std::shared_ptr<Transfer> transfer);
  void RunTransfers(const std::stop_token& stop);

  const std::shared_ptr<Mailbox> mailbox_;
  const size_t max_thread_count_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any transfer_added_;
  std::deque<std::shared_ptr<Transfer>> queue_;
  size_t busy_thread_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace rowan
