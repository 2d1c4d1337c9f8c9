#include "runtime/posix/poll_policy.h"

#include <sched.h>

#include <algorithm>

namespace rowan {
namespace {

// Longer than a chain of requests through all roles takes while they sleep, or it would never start to poll.
constexpr Duration kMaxPollDuration = 400us;
constexpr int kMinCoreCount = 8;
constexpr int kMaxCredit = 16;
constexpr int kMinCreditToPoll = 8;
constexpr int kLongWaitPenalty = 4;
// A loop that works longer than this between two waits already shares each wake-up among several requests.
constexpr Duration kMaxTypicalWork = 60us;
constexpr int kWorkAveragingCount = 16;
// A loop that loses its core for this long competes with other work. It would have preempted that work if it had slept.
constexpr Duration kMaxPreemption = 500us;
constexpr Duration kMinSuspension = 10ms;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

int CountUsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void PollPolicy::Enable(int core_count) {
  if (core_count >= kMinCoreCount) max_duration_ = kMaxPollDuration;
}

bool PollPolicy::Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event) {
  // The bound lets the average recover soon after one long piece of work.
  typical_work_ += (std::min(start_time - wait_end_time_, 8 * kMaxTypicalWork) - typical_work_) / kWorkAveragingCount;
  if (credit_ < kMinCreditToPoll || typical_work_ > kMaxTypicalWork || start_time < resume_time_) return false;
  for (TimePoint now = start_time; now < start_time + max_duration_;) {
    if (has_event(now)) return true;
    // The kernel often wakes a peer or a disk worker on the core of its waker.
    sched_yield();
    const TimePoint previous_time = std::exchange(now, read_clock_());
    if (now - previous_time > kMaxPreemption) {
      Suspend(now);
      break;
    }
    polled_time_ += now - previous_time;
  }
  return false;
}

void PollPolicy::RecordWait(TimePoint start_time) {
  if (max_duration_ == Duration::zero()) return;
  wait_end_time_ = read_clock_();
  const bool is_short = wait_end_time_ - start_time < max_duration_;
  credit_ = std::clamp(credit_ + (is_short ? 1 : -kLongWaitPenalty), 0, kMaxCredit);
}

void PollPolicy::Suspend(TimePoint now) {
  const bool is_repeated = now < resume_time_ + suspension_;
  suspension_ = is_repeated ? std::min(2 * suspension_, kMaxSuspension) : kMinSuspension;
  resume_time_ = now + suspension_;
}

}  // namespace rowan
