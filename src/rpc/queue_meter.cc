#include "rpc/queue_meter.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kWindowDuration = 25ms;
// A sample can cost an additional turn of the loop.
constexpr Duration kMinSampleInterval = 4ms;
constexpr size_t kMinRequestsPerSample = 4;
// What a disk serves at once: about 110 small requests, or 4 of 1 MiB. Below it, a high latency is no queue.
constexpr double kParallelDiskCost = 4 * kMiB;

}  // namespace

void QueueMeter::RecordArrival(TimePoint now) {
  if (++unsampled_request_count_ < kMinRequestsPerSample || now < next_sample_time_) return;
  unsampled_request_count_ = 0;
  next_sample_time_ = now + kMinSampleInterval;
  sampling_.Spawn(SampleLoopDelay(now));
}

Task<> QueueMeter::SampleLoopDelay(TimePoint start_time) {
  co_await runtime_.Yield();
  window_.loop_delay_sum += loop_delays_.RecordSince(start_time) - start_time;
  ++window_.loop_sample_count;
}

void QueueMeter::RecordDiskIo(size_t cost, Duration latency, TimePoint now) {
  window_.disk_cost += static_cast<double>(cost);
  window_.disk_cost_seconds += static_cast<double>(cost) * ConvertToSeconds(latency);
  AdvanceWindow(now);
}

Duration QueueMeter::GetQueueingDelay(TimePoint now) {
  AdvanceWindow(now);
  return std::max(std::min(last_delay_, previous_delay_), min_delay_);
}

double QueueMeter::GetUtilization(TimePoint now) {
  AdvanceWindow(now);
  return std::max((last_utilization_ + previous_utilization_) / 2, min_utilization_);
}

void QueueMeter::AdvanceWindow(TimePoint now) {
  if (now < window_.start_time + kWindowDuration) return;
  // Turns that are longer than a window must not leave windows without a sample.
  if (window_.loop_sample_count == 0 && sampling_.size() > 0) return;
  const Window window = std::exchange(window_, {.start_time = now, .initial_busy_time = runtime_.GetBusyTime()});
  Duration delay = window.loop_delay_sum / std::max<int64_t>(window.loop_sample_count, 1);
  // Little's law gives the mean cost in progress, and from its excess the mean wait.
  const double seconds = ConvertToSeconds(now - window.start_time);
  if (const double excess = window.disk_cost_seconds - kParallelDiskCost * seconds; excess > 0) {
    delay += std::chrono::duration_cast<Duration>(excess / window.disk_cost * 1s);
  }
  previous_delay_ = std::exchange(last_delay_, delay);
  const double busy_seconds = std::max(ConvertToSeconds(window_.initial_busy_time - window.initial_busy_time),
                                       window.disk_cost_seconds / kParallelDiskCost);
  previous_utilization_ = std::exchange(last_utilization_, std::min(busy_seconds / seconds, 1.0));
}

}  // namespace rowan
