#include "cluster/light_sessions.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinOverloadedIntervalCount = 2;
// Of the typical session's work: a session moves below the first share, and returns above the second.
constexpr double kLightShare = 1.0 / 16;
constexpr double kHeavyShare = 1.0 / 2;
// Of the light worker: it takes sessions below the first utilization, and returns its busiest one above the second.
constexpr double kOpenUtilization = 0.25;
constexpr double kMaxUtilization = 0.5;
// Each move costs the overloaded main loop a handshake.
constexpr size_t kMaxMovesPerInterval = 8;

double ComputeTypicalWorkRate(const std::vector<WorkerLoad>& loads) {
  double sum = 0;
  double square_sum = 0;
  for (const WorkerLoad& load : loads) {
    for (const SessionLoad& session : load.sessions) {
      sum += session.work_rate;
      square_sum += session.work_rate * session.work_rate;
    }
  }
  return sum > 0 ? square_sum / sum : 0;
}

}  // namespace

bool LightSessionSelector::IsOverloaded(const WorkerLoad& load) const {
  return load.has_waiting_requests || load.utilization >= options_.saturated_utilization;
}

std::vector<SessionMove> LightSessionSelector::Update(TimePoint now, const std::vector<WorkerLoad>& loads,
                                                      const WorkerLoad& light_load) {
  std::erase_if(exclusion_end_times_, [&](const auto& entry) { return entry.second <= now; });
  const bool is_overloaded = std::ranges::any_of(loads, [&](const WorkerLoad& load) { return IsOverloaded(load); });
  overloaded_interval_count_ = is_overloaded ? overloaded_interval_count_ + 1 : 0;
  if (overloaded_interval_count_ < kMinOverloadedIntervalCount) return PlanReturns(now, light_load);
  last_overload_time_ = now;
  typical_work_rate_ = ComputeTypicalWorkRate(loads);

  std::vector<SessionMove> moves = PlanReturns(now, light_load);
  for (size_t index = 0; index < loads.size() && light_load.utilization < kOpenUtilization; ++index) {
    if (!IsOverloaded(loads[index])) continue;
    for (const SessionLoad& session : loads[index].sessions) {
      const bool is_light = session.has_host_io && session.work_rate < kLightShare * typical_work_rate_;
      if (is_light && !exclusion_end_times_.contains(session.link_id) && moves.size() < kMaxMovesPerInterval) {
        moves.push_back({session.link_id, index, kLightWorkerIndex});
      }
    }
  }
  return moves;
}

std::vector<SessionMove> LightSessionSelector::PlanReturns(TimePoint now, const WorkerLoad& light_load) const {
  const bool has_overload_ended = now - last_overload_time_ >= options_.shrink_delay;
  const auto busiest = std::ranges::max_element(light_load.sessions, {}, &SessionLoad::work_rate);
  std::vector<SessionMove> moves;
  for (const SessionLoad& session : light_load.sessions) {
    // When a failure stalls the heavy sessions, the light ones must not count as heavy.
    const bool is_heavy =
        light_load.utilization >= kOpenUtilization && session.work_rate > kHeavyShare * typical_work_rate_;
    if (has_overload_ended || is_heavy || (light_load.utilization > kMaxUtilization && &session == &*busiest)) {
      moves.push_back({session.link_id, kLightWorkerIndex, 0});
    }
  }
  return moves;
}

}  // namespace rowan
