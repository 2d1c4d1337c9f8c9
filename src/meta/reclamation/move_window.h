// Limits the batches that are on their way into one storage class. Disks differ by a factor of 100, and other shards
// share them, so the limit follows the batches' latency: a deeper queue would gain nothing, and its puts would time
// out.
#pragma once

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {

class MoveWindow {
 public:
  // Completes once fewer batches are in flight than both `max_count` and the latency allow.
  Task<Semaphore::Permit> Acquire(size_t max_count) {
    count_ = std::min(count_, static_cast<double>(max_count));
    return AcquireShare(count_);
  }
  // The same for a fixed `count`, whatever the latency.
  Task<Semaphore::Permit> AcquireShare(double count) { return slots_.Acquire(static_cast<size_t>(kSlotCount / count)); }

  // In one round of batches, the limit doubles or halves.
  void RecordBatch(Duration latency, bool has_succeeded) {
    if (latency > kMaxLatency) {
      count_ = std::max(count_ - 0.5, 1.0);
    } else if (has_succeeded && latency < kMaxLatency / 2) {
      ++count_;
    }
  }

 private:
  // A batch takes its share of these, so the limit can change while batches are in flight.
  static constexpr size_t kSlotCount = 1 << 20;
  // Well below the timeout of a put.
  static constexpr Duration kMaxLatency = 2s;

  double count_ = 2;
  Semaphore slots_{kSlotCount};
};

}  // namespace rowan
