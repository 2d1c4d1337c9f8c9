// Bounds the requests that a copy has in flight, so that its own queue does not use up their timeouts.
//
// The bound follows the latency. So under a rate limit or over a slow link, requests wait here, where no timeout runs.
#pragma once

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {

class RequestWindow {
 public:
  // An `io_timeout` of zero is forever.
  RequestWindow(Runtime& runtime, Duration io_timeout)
      : runtime_(runtime),
        max_latency_(io_timeout == Duration::zero() ? kMaxLatency : std::min(kMaxLatency, io_timeout / 8)) {
    while (slots_.available() > kInitialSize) withheld_slots_.push_back(*slots_.TryAcquire());
  }

  // Starts `request` when the window has room. After a request has timed out, all others fail with its error, because
  // each would otherwise wait for its own timeout.
  template <typename T>
  Task<Result<T>> Run(Task<Result<T>> request) {
    Semaphore::Permit slot = co_await slots_.Acquire();
    ROWAN_CO_RETURN_IF_ERROR(outage_);
    const TimePoint start_time = runtime_.Now();
    Result<T> result = co_await request;
    if (IsRetryable(result.code()) && outage_.ok()) outage_ = result.status();
    if (runtime_.Now() - start_time > max_latency_) {
      if (kMaxSize - withheld_slots_.size() > kMinSize) withheld_slots_.push_back(std::move(slot));
    } else if (slots_.available() == 0 && !withheld_slots_.empty()) {
      withheld_slots_.pop_back();
    }
    co_return result;
  }

 private:
  static constexpr size_t kMinSize = 4;
  static constexpr size_t kInitialSize = 8;
  static constexpr size_t kMaxSize = 4096;
  static constexpr Duration kMaxLatency = 4s;

  Runtime& runtime_;
  const Duration max_latency_;
  Semaphore slots_{kMaxSize};
  std::vector<Semaphore::Permit> withheld_slots_;
  Status outage_;
};

}  // namespace rowan
