// Decides whether a member should lead. A member that is alive but cannot do its job is unfit, and hands over. Fitness
// decides only who leads, never whether an answer is right (journal/partial-failures.md).
#pragma once

#include "base/units.h"
#include "rpc/schema/raft.h"

namespace rowan {

// What the host knows about itself. Each makes its member unfit.
struct HostCondition {
  bool is_space_low = false;
  bool are_reads_stalled = false;
  bool is_slow = false;  // See SlownessDetector.
  bool lacks_records = false;
  bool is_unreachable = false;  // For most gateways or most sites.
  bool is_in_maintenance = false;
};

// Adds hysteresis: after each unfit period a member is recovering, for twice as long as after the previous one.
class FitnessTracker {
 public:
  explicit FitnessTracker(Duration first_recovery_duration) : first_recovery_duration_(first_recovery_duration) {}

  void Tick(Duration elapsed, bool is_unfit);
  Fitness fitness() const { return fitness_; }

 private:
  const Duration first_recovery_duration_;
  Fitness fitness_ = Fitness::kFit;
  Duration recovery_duration_{};
  Duration time_since_unfit_{};
};

// Detects an event loop that runs too rarely to serve, yet often enough to prevent an election. One pause, however
// long, is not slowness.
class SlownessDetector {
 public:
  // `lateness` is how long after its due time a timer of `tick_interval` has fired.
  void RecordTick(Duration tick_interval, Duration lateness);
  bool IsSlow() const;
  // Whether one more long pause would make it slow.
  bool IsNearlySlow() const;

 private:
  // A leaky bucket, which grows while the loop loses more than half of its time.
  Duration lost_time_{};
};

}  // namespace rowan
