#include "runtime/posix/poll_policy.h"

#include <sched.h>

#include <algorithm>

#include "runtime/posix/event_loop.h"

namespace rowan {
namespace {

constexpr int kMaxCredit = 16;
constexpr int kMinCreditToPoll = 8;
constexpr int kLongWaitPenalty = 2;
// A loop that loses its core for this long competes with other work. It would have preempted that work if it had slept.
constexpr Duration kMaxPreemption = 500us;
constexpr Duration kMinSuspension = 10ms;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

bool PollPolicy::Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event) {
  if (credit_ < kMinCreditToPoll || start_time < resume_time_) return false;
  for (TimePoint now = start_time; now < start_time + max_duration_;) {
    if (has_event(now)) return true;
    // The kernel often wakes a peer or a disk worker on the core of its waker.
    sched_yield();
    const TimePoint previous_time = std::exchange(now, EventLoop::Now());
    if (now - previous_time > kMaxPreemption) {
      Suspend(now);
      break;
    }
  }
  return false;
}

void PollPolicy::RecordWait(TimePoint start_time) {
  if (max_duration_ == Duration::zero()) return;
  const bool is_short = EventLoop::Now() - start_time < max_duration_;
  credit_ = std::clamp(credit_ + (is_short ? 1 : -kLongWaitPenalty), 0, kMaxCredit);
}

void PollPolicy::Suspend(TimePoint now) {
  const bool is_repeated = now < resume_time_ + suspension_;
  suspension_ = is_repeated ? std::min(2 * suspension_, kMaxSuspension) : kMinSuspension;
  resume_time_ = now + suspension_;
}

}  // namespace rowan
