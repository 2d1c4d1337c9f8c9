#include "rpc/bulk_pacer.h"

#include <algorithm>

namespace rowan {
namespace {

// When short calls make the turns long, bulk data still moves at 250 MB/s.
constexpr Duration kMaxTimePerByte = 4ns;

}  // namespace

Task<> BulkPacer::WaitForTurn(size_t byte_count) {
  if (waiting_transfers_.empty() && allowance_ > 0) {
    allowance_ -= static_cast<int64_t>(byte_count);
    co_return;
  }
  Transfer transfer{{}, byte_count};
  waiting_transfers_.push_back(transfer);
  if (tasks_.size() == 0) tasks_.Spawn(PermitWaitingTransfers());
  co_await transfer.permitted.Wait();
}

Task<> BulkPacer::PermitWaitingTransfers() {
  while (!waiting_transfers_.empty()) {
    const TimePoint start_time = runtime_.Now();
    co_await runtime_.Yield();
    allowance_ = std::max<int64_t>(kSliceBytes, (runtime_.Now() - start_time) / kMaxTimePerByte);
    for (; !waiting_transfers_.empty() && allowance_ > 0; waiting_transfers_.pop_front()) {
      allowance_ -= static_cast<int64_t>(waiting_transfers_.front().byte_count);
      waiting_transfers_.front().permitted.NotifyAll();
    }
  }
}

}  // namespace rowan
