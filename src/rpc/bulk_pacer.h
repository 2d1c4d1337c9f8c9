// Spreads the I/O of many bulk connections over the turns of an event loop, in first-come, first-served order. A short
// call needs several turns, so without this it would wait several times for every stream's encryption and copying.
#pragma once

#include "runtime/runtime.h"

namespace rowan {

class BulkPacer {
 public:
  // The most that one read or write should transfer, and the least that a turn allows.
  static constexpr size_t kSliceBytes = 256 * kKiB;

  explicit BulkPacer(Runtime& runtime) : runtime_(runtime) {}

  // Completes when the caller may transfer `byte_count` bytes.
  Task<> WaitForTurn(size_t byte_count);

 private:
  struct Transfer : internal::ListHook {
    size_t byte_count;
    WaitQueue permitted;
  };

  Task<> PermitWaitingTransfers();

  Runtime& runtime_;
  int64_t allowance_ = kSliceBytes;
  internal::IntrusiveList<Transfer> waiting_transfers_;
  TaskGroup tasks_;
};

}  // namespace rowan
