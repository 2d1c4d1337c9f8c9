// Keeps one random request of each few milliseconds, so that its memory and cost do not depend on the number of files.
#pragma once

#include <vector>

#include "rpc/schema/load_details.h"

namespace rowan {

class RequestSampler {
 public:
  // `sample.request_count` is ignored.
  void Record(const RequestSample& sample, TimePoint now);
  std::vector<RequestSample> ListSamples(TimePoint start_time) const;

 private:
  static constexpr Duration kSlotDuration = 4ms;
  static constexpr size_t kSlotCount = kMaxSampledDuration / kSlotDuration + 1;

  struct Slot {
    TimePoint start_time = TimePoint::min();
    RequestSample sample;
  };

  std::vector<Slot> slots_;  // A ring, which the first request allocates.
  size_t slot_index_ = 0;
  // Runtime::GetRandom would change the course of a simulation.
  uint64_t random_state_ = 0;
};

}  // namespace rowan
