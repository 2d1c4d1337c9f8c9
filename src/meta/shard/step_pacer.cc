#include "meta/shard/step_pacer.h"

#include <algorithm>

namespace rowan {
namespace {

// Guarantees progress under any load.
constexpr Duration kMaxPause = 10ms;
constexpr Duration kIdleTimePerWorkUnit = 4ms;
constexpr int64_t kMaxWorkUnits = 4;
constexpr int64_t kSmoothingStepCount = 16;

}  // namespace

Duration StepPacer::ComputePause(Duration duration, Duration busy_time) {
  return std::clamp(2 * busy_time - duration, Duration::zero(), kMaxPause);
}

uint32_t StepPacer::ComputeWorkUnits(Duration mean_idle_time) {
  return std::clamp<int64_t>(mean_idle_time / kIdleTimePerWorkUnit, 1, kMaxWorkUnits);
}

Task<Status> StepPacer::RunStep(Step step) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (runtime_.Now() < next_start_time_) co_await runtime_.Sleep(next_start_time_ - runtime_.Now());
  const TimePoint start_time = runtime_.Now();
  const Duration start_busy_time = runtime_.GetBusyTime();
  const Status status = co_await step(ComputeWorkUnits(mean_idle_time_));
  const Duration duration = runtime_.Now() - start_time;
  const Duration busy_time = runtime_.GetBusyTime() - start_busy_time;
  next_start_time_ = runtime_.Now() + ComputePause(duration, busy_time);
  const Duration idle_time = std::min(duration - busy_time, 2 * kMaxWorkUnits * kIdleTimePerWorkUnit);
  mean_idle_time_ += (idle_time - mean_idle_time_) / kSmoothingStepCount;
  ++runtime_.metrics().GetValue("shard_background_steps_total");
  co_return status;
}

}  // namespace rowan
