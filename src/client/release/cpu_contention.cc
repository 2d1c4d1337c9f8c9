#include "client/release/cpu_contention.h"

#include <unistd.h>

#include <climits>

#include "runtime/posix/poll_policy.h"

namespace rowan {
namespace {

constexpr Duration kSampleInterval = 50ms;
constexpr double kAveragedSampleCount = 4;
constexpr double kMaxUncontendedLoad = 1.5;
// Spans the phases in which the tasks of a wave all wait for a server.
constexpr Duration kContentionDuration = 5s;

}  // namespace

double MeasureRunnableThreadsPerCore() {
  static const auto core_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  const int thread_count = CountRunnableThreads();
  // The caller is one of them.
  return thread_count == INT_MAX ? 0 : (thread_count - 1) / core_count;
}

bool CpuContention::IsContended(TimePoint now) {
  if (now >= sample_time_ + kSampleInterval) {
    // Most guesses follow a task's first reads, so the first sample after a pause counts in full.
    const double divisor = now >= sample_time_ + kContentionDuration ? 1 : kAveragedSampleCount;
    sample_time_ = now;
    mean_load_ += (measure_load_() - mean_load_) / divisor;
    if (mean_load_ > kMaxUncontendedLoad) contention_end_time_ = now + kContentionDuration;
  }
  return now < contention_end_time_;
}

}  // namespace rowan
