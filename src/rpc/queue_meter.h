// Measures how long requests wait for one server's own resources. The server announces the result to the other servers,
// whose admission follows it (rpc/concurrency_limit.h). A wait for the network or for another node is not included.
#pragma once

#include "rpc/wait_histogram.h"
#include "runtime/runtime.h"

namespace rowan {

class QueueMeter {
 public:
  explicit QueueMeter(Runtime& runtime) : runtime_(runtime) {}

  // Called for each request. For some, it measures how long the event loop needs for all the input that is ready.
  void RecordArrival(TimePoint now);
  // A request of MethodKind::kDiskIo has completed. `cost` is as in AdmissionQueue.
  void RecordDiskIo(size_t cost, Duration latency, TimePoint now);
  // The lower delay of the last two windows, so that one burst or one pause of the process is no queue.
  Duration GetQueueingDelay(TimePoint now);
  // The used share of the event loop or of the disk, whichever is higher, as the mean of the last two windows.
  double GetUtilization(TimePoint now);
  // Neither of the two is then lower than these.
  void SetMinimum(Duration queueing_delay, double utilization) {
    min_delay_ = queueing_delay;
    min_utilization_ = utilization;
  }

 private:
  struct Window {
    TimePoint start_time;
    Duration initial_busy_time{};
    Duration loop_delay_sum{};
    int64_t loop_sample_count = 0;
    double disk_cost = 0;
    double disk_cost_seconds = 0;  // Each request's cost times its latency.
  };

  Task<> SampleLoopDelay(TimePoint start_time);
  void AdvanceWindow(TimePoint now);

  Runtime& runtime_;
  Window window_;
  Duration last_delay_{};
  Duration previous_delay_{};
  double last_utilization_ = 0;
  double previous_utilization_ = 0;
  Duration min_delay_{};
  double min_utilization_ = 0;
  size_t unsampled_request_count_ = 0;
  TimePoint next_sample_time_;
  WaitHistogram loop_delays_{runtime_, "event_loop"};
  TaskGroup sampling_;
};

}  // namespace rowan
