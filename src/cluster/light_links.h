// Decides which links of an overloaded node use its light worker. It does no I/O.
//
// Admission lets a light host's request start first, but the request then needs several turns of a loop whose turns
// are long. A loop that serves only light links has short turns and its own batches (journal/admission.md).
#pragma once

#include <map>

#include "cluster/worker_balancer.h"

namespace rowan {

// As LinkMove::source_index or target_index.
inline constexpr size_t kLightWorkerIndex = SIZE_MAX;

class LightLinkSelector {
 public:
  explicit LightLinkSelector(const WorkerOptions& options) : options_(options) {}

  // `loads` are those of the other workers. `light_load` is empty until the light worker exists.
  std::vector<LinkMove> Update(TimePoint now, const std::vector<WorkerLoad>& loads, const WorkerLoad& light_load);
  // Keeps a link that has left the light worker from returning at once. `link_id` is that of its new link.
  void ExcludeLink(uint64_t link_id, TimePoint now) { exclusion_end_times_[link_id] = now + options_.shrink_delay; }

 private:
  bool IsOverloaded(const WorkerLoad& load) const;
  std::vector<LinkMove> PlanReturns(TimePoint now, const WorkerLoad& light_load) const;

  const WorkerOptions options_;
  size_t overloaded_interval_count_ = 0;
  TimePoint last_overload_time_;
  // The links' mean LinkLoad::work_rate, weighted by itself, at `last_overload_time_`.
  double typical_work_rate_ = 0;
  std::map<uint64_t, TimePoint> exclusion_end_times_;  // By link id.
};

}  // namespace rowan
