// Detects that a host's cores are its bottleneck. A host whose cores are merely all in use is not contended: the thread
// that waits for a read has just left its core.
#pragma once

#include <functional>

#include "base/units.h"

namespace rowan {

// The threads of the whole machine that run or wait for a core, per core; 0 if that is unknown.
double MeasureRunnableThreadsPerCore();

class CpuContention {
 public:
  // `measure_load` is as MeasureRunnableThreadsPerCore.
  explicit CpuContention(std::function<double()> measure_load) : measure_load_(std::move(measure_load)) {}

  // Cheap enough for every read.
  bool IsContended(TimePoint now);

 private:
  const std::function<double()> measure_load_;
  double mean_load_ = 0;
  TimePoint sample_time_ = TimePoint::min();
  TimePoint contention_end_time_ = TimePoint::min();
};

}  // namespace rowan
