#include "cluster/periodic_check.h"

#include "runtime/synchronization.h"

namespace rowan {

PeriodicCheck::PeriodicCheck(Runtime& runtime, Duration interval, std::function<Task<>()> check) : runtime_(runtime) {
  tasks_.Spawn(RunChecks(interval, std::move(check)));
}

Task<> PeriodicCheck::Refresh(Duration timeout) {
  const TimePoint deadline = runtime_.Now() + timeout;
  const uint64_t required_count = requested_count_ = completed_count_ + (start_time_ ? 2 : 1);
  requested_.NotifyAll();
  while (completed_count_ < required_count && co_await WaitUntil(runtime_, completed_, deadline)) {
  }
}

Task<> PeriodicCheck::RunChecks(Duration interval, std::function<Task<>()> check) {
  while (true) {
    if (requested_count_ <= completed_count_) co_await WaitUntil(runtime_, requested_, runtime_.Now() + interval);
    start_time_ = runtime_.Now();
    co_await check();
    start_time_.reset();
    ++completed_count_;
    completed_.NotifyAll();
  }
}

}  // namespace rowan
