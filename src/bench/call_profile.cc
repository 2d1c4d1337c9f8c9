#include "bench/call_profile.h"

#include <cerrno>

namespace rowan {
namespace {

thread_local PhaseProfile* current_phase = nullptr;

}  // namespace

void MergeProfile(const CallProfile& source, CallProfile& destination) {
  for (const auto& [name, phase] : source) {
    destination[name].latencies.Merge(phase.latencies);
    for (const auto& [call, latencies] : phase.calls) destination[name].calls[call].Merge(latencies);
  }
}

PhaseTimer::PhaseTimer(CallProfile& profile, std::string_view phase) { current_phase = &profile[phase]; }

PhaseTimer::~PhaseTimer() {
  const auto end_time = std::chrono::steady_clock::now();
  if (current_phase->latencies.count() == 0) current_phase->first_end_time = end_time;
  current_phase->latencies.Record(end_time - start_time_);
  current_phase = nullptr;
}

void PhaseTimer::RecordCall(std::string_view call, Duration latency) {
  const int saved_errno = errno;
  if (current_phase != nullptr) current_phase->calls[call].Record(latency);
  errno = saved_errno;
}

}  // namespace rowan
