#include "runtime/posix/poll_policy.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>

#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

// Longer than a chain of requests through all roles takes while they sleep, or it would never start to poll.
constexpr Duration kShortPollDuration = 400us;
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

// The same bounds for a chain of writes, each of which has two flushes in series. Submitting one is part of the work.
constexpr Duration kLongPollDuration = 4ms;
constexpr Duration kMaxTypicalWorkForLongPoll = 300us;
constexpr int kMinCoreCountForLongPoll = 16;
// Polling threads count as runnable, so long polls never raise the machine's utilization above this.
constexpr double kMaxUtilizationForLongPoll = 0.35;
constexpr Duration kThreadCountInterval = 5ms;
constexpr int kThreadCountAveragingCount = 4;

int UpdateCredit(int credit, bool is_wait_covered) {
  return std::clamp(credit + (is_wait_covered ? 1 : -kLongWaitPenalty), 0, kMaxCredit);
}

}  // namespace

int CountUsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

int CountRunnableThreads() {
  const FileDescriptor file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int count = 0;
  const bool is_known =
      read(file.get(), text.data(), text.size() - 1) > 0 && std::sscanf(text.data(), "%*s %*s %*s %d", &count) == 1;
  return is_known && count > 0 ? count : INT_MAX;
}

void PollPolicy::Enable(int core_count) {
  if (core_count >= kMinCoreCount) core_count_ = core_count;
}

Duration PollPolicy::ChoosePollDuration(TimePoint now) {
  if (now < resume_time_) return {};
  if (long_poll_credit_ >= kMinCreditToPoll && typical_work_ <= kMaxTypicalWorkForLongPoll &&
      IsMachineMostlyIdle(now)) {
    return kLongPollDuration;
  }
  return short_poll_credit_ >= kMinCreditToPoll && typical_work_ <= kMaxTypicalWork ? kShortPollDuration : Duration();
}

bool PollPolicy::IsMachineMostlyIdle(TimePoint now) {
  if (!count_runnable_threads_ || core_count_ < kMinCoreCountForLongPoll) return false;
  if (now >= thread_count_time_ + kThreadCountInterval) {
    thread_count_time_ = now;
    const int count = std::min(count_runnable_threads_(), 2 * core_count_);
    runnable_thread_count_ += (count - runnable_thread_count_) / kThreadCountAveragingCount;
  }
  return runnable_thread_count_ <= kMaxUtilizationForLongPoll * core_count_;
}

bool PollPolicy::Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event) {
  // The bound lets the average recover soon after one long piece of work.
  typical_work_ += (std::min(start_time - wait_end_time_, 8 * kMaxTypicalWork) - typical_work_) / kWorkAveragingCount;
  const TimePoint end_time = start_time + ChoosePollDuration(start_time);
  for (TimePoint now = start_time; now < end_time;) {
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
  if (core_count_ == 0) return;
  wait_end_time_ = read_clock_();
  short_poll_credit_ = UpdateCredit(short_poll_credit_, wait_end_time_ - start_time < kShortPollDuration);
  long_poll_credit_ = UpdateCredit(long_poll_credit_, wait_end_time_ - start_time < kLongPollDuration);
}

void PollPolicy::Suspend(TimePoint now) {
  const bool is_repeated = now < resume_time_ + suspension_;
  suspension_ = is_repeated ? std::min(2 * suspension_, kMaxSuspension) : kMinSuspension;
  resume_time_ = now + suspension_;
}

}  // namespace rowan
