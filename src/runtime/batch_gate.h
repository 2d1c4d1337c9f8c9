// Holds back the batches of several Batchers under load, and releases them together, so that they are larger and share
// system calls and flushes (journal/small-operations.md).
//
// It opens once the waiting items are a quarter of the requests in progress, or `max_delay` after it last opened. So
// few requests or rare items are not delayed, and a closed loop keeps at least three quarters of its requests moving.
#pragma once

#include <optional>

#include "runtime/synchronization.h"

namespace rowan {

class BatchGate {
 public:
  // `active_request_count` counts all requests in progress on this loop, and must outlive the gate.
  BatchGate(Runtime& runtime, Duration max_delay, const size_t& active_request_count)
      : runtime_(runtime), max_delay_(max_delay), active_request_count_(active_request_count) {}

  // Returns the number of the opening that releases the item.
  uint64_t AddItem() {
    const uint64_t opening_number = opening_count_ + 1;
    const TimePoint deadline = last_opening_time_ + max_delay_;
    if (++item_count_ >= active_request_count_ / 4 || runtime_.Now() >= deadline) {
      Open();
    } else if (!timer_) {
      timer_.emplace(runtime_, deadline, [this] { Open(); });
    }
    return opening_number;
  }

  Task<> WaitForOpening(uint64_t opening_number) {
    while (opening_count_ < opening_number) co_await opened_.Wait();
  }

  void Open() {
    ++opening_count_;
    item_count_ = 0;
    last_opening_time_ = runtime_.Now();
    opened_.NotifyAll();
    timer_.reset();
  }

 private:
  Runtime& runtime_;
  const Duration max_delay_;
  const size_t& active_request_count_;
  size_t item_count_ = 0;
  uint64_t opening_count_ = 0;
  TimePoint last_opening_time_ = TimePoint::min();
  WaitQueue opened_;
  std::optional<Timer> timer_;
};

}  // namespace rowan
