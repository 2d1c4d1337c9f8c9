// Bounds the requests that a copy has in flight, so that its own queue does not use up their timeouts.
//
// The bound follows the latency. So under a rate limit or over a slow link, requests wait here, where no timeout runs.
#pragma once

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {

class RequestWindow {
 public:
  struct Limits {
    size_t min_size = 0;
    Duration max_latency{};
    Duration max_queue_delay{};  // The latency beyond the lowest one so far.
  };

  // All volumes of a shard wait behind the mutations that are queued at its leader (journal/background-steps.md).
  static constexpr Limits kMutationLimits{64, 4s, 3ms};
  // An `io_timeout` of zero is forever.
  static Limits GetTimeoutLimits(Duration io_timeout) {
    return {4, io_timeout == Duration::zero() ? kMaxLatency : std::min(kMaxLatency, io_timeout / 8), kMaxLatency};
  }

  RequestWindow(Runtime& runtime, Limits limits) : runtime_(runtime), limits_(limits) {
    while (slots_.available() > 2 * limits.min_size) withheld_slots_.push_back(*slots_.TryAcquire());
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
    const Duration latency = runtime_.Now() - start_time;
    min_latency_ = std::min(min_latency_, latency);
    if (latency > std::min(limits_.max_latency, min_latency_ + limits_.max_queue_delay)) {
      if (kMaxSize - withheld_slots_.size() > limits_.min_size) withheld_slots_.push_back(std::move(slot));
    } else if (slots_.available() == 0 && !withheld_slots_.empty()) {
      withheld_slots_.pop_back();
    }
    co_return result;
  }

 private:
  static constexpr size_t kMaxSize = 4096;
  static constexpr Duration kMaxLatency = 4s;

  Runtime& runtime_;
  const Limits limits_;
  Duration min_latency_ = kMaxLatency;
  Semaphore slots_{kMaxSize};
  std::vector<Semaphore::Permit> withheld_slots_;
  Status outage_;
};

}  // namespace rowan
