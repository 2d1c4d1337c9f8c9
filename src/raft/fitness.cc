#include "raft/fitness.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr int kMaxRecoveryFactor = 64;

constexpr Duration kMaxLatenessPerTick = 400ms;
constexpr Duration kSlownessThreshold = 500ms;
constexpr Duration kNearSlownessThreshold = 280ms;
constexpr Duration kMaxLostTime = 1s;

}  // namespace

void FitnessTracker::Tick(Duration elapsed, bool is_unfit) {
  const Duration max_duration = kMaxRecoveryFactor * first_recovery_duration_;
  if (is_unfit) {
    // Only a relapse after a complete recovery counts: until then, leadership cannot have returned.
    if (fitness_ == Fitness::kFit) {
      recovery_duration_ = std::clamp(2 * recovery_duration_, first_recovery_duration_, max_duration);
    }
    fitness_ = Fitness::kUnfit;
    time_since_unfit_ = {};
    return;
  }
  time_since_unfit_ += elapsed;
  fitness_ = time_since_unfit_ < recovery_duration_ ? Fitness::kRecovering : Fitness::kFit;
  if (time_since_unfit_ > 2 * max_duration) recovery_duration_ = {};
}

void SlownessDetector::RecordTick(Duration tick_interval, Duration lateness) {
  lost_time_ = std::clamp(lost_time_ + std::min(lateness, kMaxLatenessPerTick) - tick_interval, {}, kMaxLostTime);
}

bool SlownessDetector::IsSlow() const { return lost_time_ >= kSlownessThreshold; }
bool SlownessDetector::IsNearlySlow() const { return lost_time_ >= kNearSlownessThreshold; }

}  // namespace rowan
