#include "object_log/read_watchdog.h"

#include "runtime/interruptible_task.h"

namespace rowan {
namespace {

constexpr Duration kStallTimeout = 1s;
constexpr Duration kStallReportDuration = 3s;

}  // namespace

Task<Result<Buffer>> ReadWatchdog::WatchRead(Task<Result<Buffer>> read) {
  Waiter interruption;
  InterruptibleTask<Result<Buffer>> task(std::move(read));
  new_reads_.push_back(interruption);
  read_started_.NotifyAll();
  const uint64_t start_period_number = period_number_;
  Result<Buffer>* const result = co_await task.WaitForCompletion(interruption);
  if (result == nullptr) co_return MakeError(ErrorCode::kUnavailable, "the disk completes no reads");
  has_old_read_completed_ |= start_period_number != period_number_;
  co_return std::move(*result);
}

Task<> ReadWatchdog::DetectStalls() {
  while (true) {
    if (old_reads_.empty() && new_reads_.empty()) co_await read_started_.Wait();
    old_reads_.splice(old_reads_.end(), new_reads_);
    ++period_number_;
    has_old_read_completed_ = false;
    // A pause of the process uses up only one of the two sleeps.
    co_await runtime_.Sleep(kStallTimeout / 2);
    co_await runtime_.Sleep(kStallTimeout / 2);
    if (has_old_read_completed_ || old_reads_.empty()) continue;
    stall_report_end_time_ = runtime_.Now() + kStallReportDuration;
    while (!old_reads_.empty()) old_reads_.front().Schedule();
  }
}

}  // namespace rowan
