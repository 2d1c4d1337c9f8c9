// The time that render tasks spend in each phase, and in each kind of system call within a phase.
#pragma once

#include <map>
#include <string_view>

#include "bench/latency_histogram.h"

namespace rowan {

// All names in a profile are string literals.
struct PhaseProfile {
  LatencyHistogram latencies;
  std::map<std::string_view, LatencyHistogram> calls;
  // When the phase first ended in one thread. MergeProfile omits it.
  std::chrono::steady_clock::time_point first_end_time;
};

using CallProfile = std::map<std::string_view, PhaseProfile>;

void MergeProfile(const CallProfile& source, CallProfile& destination);

// Records its own lifetime as one run of `phase`, and the TimeCall calls that its thread makes meanwhile. Timers do not
// nest, and `profile` must belong to this thread.
class PhaseTimer {
 public:
  PhaseTimer(CallProfile& profile, std::string_view phase);
  PhaseTimer(const PhaseTimer&) = delete;
  PhaseTimer& operator=(const PhaseTimer&) = delete;
  ~PhaseTimer();

  // Does nothing outside a phase. It preserves errno.
  static void RecordCall(std::string_view call, Duration latency);

 private:
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

// Returns `function()`, and records its latency as `call` in the thread's current phase.
template <typename Function>
auto TimeCall(std::string_view call, Function function) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto result = function();
  PhaseTimer::RecordCall(call, std::chrono::steady_clock::now() - start_time);
  return result;
}

}  // namespace rowan
