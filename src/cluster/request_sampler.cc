#include "cluster/request_sampler.h"

namespace rowan {

void RequestSampler::Record(const RequestSample& sample, TimePoint now) {
  if (slots_.empty()) slots_.resize(kSlotCount);
  if (slots_[slot_index_].start_time <= now - kSlotDuration) {
    slot_index_ = (slot_index_ + 1) % kSlotCount;
    slots_[slot_index_] = {now};
  }
  // Reservoir sampling, with Knuth's linear congruential generator: request N replaces the sample with probability 1/N.
  RequestSample& kept = slots_[slot_index_].sample;
  const uint64_t count = kept.request_count + 1;
  random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
  if ((random_state_ >> 32) * count >> 32 == 0) kept = sample;
  kept.request_count = count;
}

std::vector<RequestSample> RequestSampler::ListSamples(TimePoint start_time) const {
  std::vector<RequestSample> samples;
  for (const Slot& slot : slots_) {
    if (slot.start_time >= start_time) samples.push_back(slot.sample);
  }
  return samples;
}

}  // namespace rowan
