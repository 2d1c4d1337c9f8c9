#include "cluster/light_links.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinOverloadedIntervalCount = 2;
// Of the typical link's work: a link moves below the first share, and returns above the second.
constexpr double kLightShare = 1.0 / 16;
constexpr double kHeavyShare = 1.0 / 2;
// A host with a backlog sends in bursts, and its rate between two of them looks light.
constexpr size_t kMaxPendingRequestCount = 128;
// Of the light worker: it takes links below the first utilization, and returns its busiest one above the second.
constexpr double kOpenUtilization = 0.25;
constexpr double kMaxUtilization = 0.5;
// Each move costs the overloaded main loop a handshake.
constexpr size_t kMaxMovesPerInterval = 8;

double ComputeTypicalWorkRate(const std::vector<WorkerLoad>& loads) {
  double sum = 0;
  double square_sum = 0;
  for (const WorkerLoad& load : loads) {
    for (const LinkLoad& link : load.links) {
      sum += link.work_rate;
      square_sum += link.work_rate * link.work_rate;
    }
  }
  return sum > 0 ? square_sum / sum : 0;
}

}  // namespace

bool LightLinkSelector::IsOverloaded(const WorkerLoad& load) const {
  return load.has_waiting_requests || load.utilization >= options_.saturated_utilization;
}

std::vector<LinkMove> LightLinkSelector::Update(TimePoint now, const std::vector<WorkerLoad>& loads,
                                                const WorkerLoad& light_load) {
  std::erase_if(exclusion_end_times_, [&](const auto& entry) { return entry.second <= now; });
  const bool is_overloaded = std::ranges::any_of(loads, [&](const WorkerLoad& load) { return IsOverloaded(load); });
  overloaded_interval_count_ = is_overloaded ? overloaded_interval_count_ + 1 : 0;
  if (overloaded_interval_count_ < kMinOverloadedIntervalCount) return PlanReturns(now, light_load);
  last_overload_time_ = now;
  typical_work_rate_ = ComputeTypicalWorkRate(loads);

  std::vector<LinkMove> moves = PlanReturns(now, light_load);
  for (size_t index = 0; index < loads.size() && light_load.utilization < kOpenUtilization; ++index) {
    if (!IsOverloaded(loads[index])) continue;
    for (const LinkLoad& link : loads[index].links) {
      const bool is_light = link.has_host_io && link.work_rate < kLightShare * typical_work_rate_ &&
                            link.pending_request_count <= kMaxPendingRequestCount;
      if (is_light && !exclusion_end_times_.contains(link.link_id) && moves.size() < kMaxMovesPerInterval) {
        moves.push_back({link.link_id, index, kLightWorkerIndex});
      }
    }
  }
  return moves;
}

std::vector<LinkMove> LightLinkSelector::PlanReturns(TimePoint now, const WorkerLoad& light_load) const {
  const bool has_overload_ended = now - last_overload_time_ >= options_.shrink_delay;
  const auto busiest = std::ranges::max_element(light_load.links, {}, &LinkLoad::work_rate);
  std::vector<LinkMove> moves;
  for (const LinkLoad& link : light_load.links) {
    // When a failure stalls the heavy links, the light ones must not count as heavy.
    const bool is_heavy =
        light_load.utilization >= kOpenUtilization && link.work_rate > kHeavyShare * typical_work_rate_;
    if (has_overload_ended || is_heavy || (light_load.utilization > kMaxUtilization && &link == &*busiest)) {
      moves.push_back({link.link_id, kLightWorkerIndex, 0});
    }
  }
  return moves;
}

}  // namespace rowan
