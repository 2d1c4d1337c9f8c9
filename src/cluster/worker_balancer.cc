#include "cluster/worker_balancer.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace rowan {
namespace {

constexpr size_t kMaxDefaultWorkerCount = 8;
// For a meta server's network and RocksDB.
constexpr size_t kReservedCoreCount = 2;
constexpr size_t kMinCoreCountToSpreadShortRequests = 4;
// With fewer, an empty main loop would only move the bottleneck to the one other worker.
constexpr size_t kMinCrowdedWorkerCount = 3;
constexpr size_t kMinSaturatedIntervalCount = 2;
// With fewer requests per second, the main loop is busy with work of its own.
constexpr double kMinCrowdedWorkRate = 500;
// These are relative to WorkerOptions::saturated_utilization. Above the first mean utilization, saturation adds
// workers. Workers are removed as long as the mean stays below the second.
constexpr double kGrowthUtilization = 0.8;
constexpr double kShrinkUtilization = 0.55;
constexpr double kMinImbalance = 0.15;
// A move must reduce the difference between two workers' utilizations by this share.
constexpr double kMinGain = 1e-4;

size_t GetMaxCount(const WorkerOptions& options, size_t core_count) {
  size_t default_count = std::clamp<size_t>(core_count / 2, 1, kMaxDefaultWorkerCount);
  // A crowd would saturate one loop while the other cores of a small machine are idle.
  if (options.crowded_link_count > 0) {
    default_count = std::max(default_count, std::min(core_count / options.machine_node_count, kMinCrowdedWorkerCount));
  }
  // A shard's first loop serves no link of a crowd, and one loop answers only a fifth of the farm's queries.
  if (const size_t own_count = core_count / options.machine_node_count;
      options.crowded_utilization > 0 && own_count > kReservedCoreCount) {
    default_count = std::clamp(own_count - kReservedCoreCount, default_count, kMaxDefaultWorkerCount);
  }
  return std::max<size_t>(options.max_count > 0 ? options.max_count : default_count, options.min_count);
}

// False if one link causes nearly all of the load.
bool IsDivisible(const WorkerLoad& load) {
  double sum = 0;
  double largest = 0;
  for (const LinkLoad& link : load.links) {
    sum += link.utilization;
    largest = std::max(largest, link.utilization);
  }
  return std::min(sum, load.utilization - largest) > kMinImbalance * load.utilization;
}

// Applies moves to a copy of the loads, and lists them.
class MovePlanner {
 public:
  MovePlanner(std::vector<WorkerLoad>& loads, size_t active_count)
      : loads_(loads), active_loads_(std::span(loads).first(active_count)) {
    for (WorkerLoad& load : loads_) std::ranges::sort(load.links, {}, &LinkLoad::utilization);
  }

  void EmptyInactiveWorkers() {
    for (WorkerLoad& load : loads_.subspan(active_loads_.size())) {
      while (!load.links.empty()) MoveToLeastBusy(load, load.links.end() - 1);
    }
  }

  // Links may be idle, so this evens out their counts.
  void EmptyMainLoop() {
    std::vector<size_t> arrival_counts(active_loads_.size());
    for (const LinkLoad& link : std::exchange(loads_.front().links, {})) {
      const auto target = std::ranges::min_element(active_loads_.subspan(1), {}, [&](const WorkerLoad& load) {
        return load.links.size() + arrival_counts[&load - loads_.data()];
      });
      ++arrival_counts[&*target - loads_.data()];
      moves_.emplace_back(link.link_id, 0, &*target - loads_.data());
    }
  }

  // Moves the largest links that do not reverse the order of two workers, so that few links move.
  void EqualizeLoads(double min_difference) {
    while (true) {
      const auto [least_busy, busiest] = std::ranges::minmax_element(active_loads_, {}, &WorkerLoad::utilization);
      const double difference = busiest->utilization - least_busy->utilization;
      std::vector<LinkLoad>& links = busiest->links;
      const auto too_large =
          std::ranges::upper_bound(links, (difference + min_difference) / 2, {}, &LinkLoad::utilization);
      if (difference <= min_difference || too_large == links.begin()) return;
      if (too_large[-1].utilization < kMinGain * difference) return;
      MoveToLeastBusy(*busiest, too_large - 1);
    }
  }

  std::vector<LinkMove> TakeMoves() { return std::move(moves_); }

 private:
  void MoveToLeastBusy(WorkerLoad& source, std::vector<LinkLoad>::iterator link) {
    WorkerLoad& target = *std::ranges::min_element(active_loads_, {}, &WorkerLoad::utilization);
    moves_.emplace_back(link->link_id, &source - loads_.data(), &target - loads_.data());
    source.utilization -= link->utilization;
    target.utilization += link->utilization;
    source.links.erase(link);
  }

  std::span<WorkerLoad> loads_;
  std::span<WorkerLoad> active_loads_;
  std::vector<LinkMove> moves_;
};

}  // namespace

bool ShouldSpreadShortRequests(const WorkerOptions& options, size_t core_count) {
  return options.max_count > 0 || core_count / options.machine_node_count >= kMinCoreCountToSpreadShortRequests;
}

WorkerBalancer::WorkerBalancer(const WorkerOptions& options, size_t core_count)
    : options_(options), max_count_(GetMaxCount(options, core_count)), link_counts_(options.min_count) {}

size_t WorkerBalancer::AssignLink() {
  const auto fewest =
      std::ranges::min_element(std::span(link_counts_).subspan(is_crowded_ && active_count() > 1 ? 1 : 0));
  ++*fewest;
  return &*fewest - link_counts_.data();
}

std::vector<LinkMove> WorkerBalancer::Update(TimePoint now, std::vector<WorkerLoad> loads) {
  const bool should_equalize = UpdateActiveCount(now, loads);
  loads.resize(std::max(loads.size(), active_count()));
  MovePlanner planner(loads, active_count());
  planner.EmptyInactiveWorkers();
  const auto has_spare_capacity = [&](const WorkerLoad& load) {
    return load.utilization < kShrinkUtilization * options_.saturated_utilization;
  };
  if (is_crowded_ && std::all_of(loads.begin() + 1, loads.end(), has_spare_capacity)) {
    planner.EmptyMainLoop();
  } else if (should_equalize) {
    planner.EqualizeLoads(kMinImbalance * options_.saturated_utilization);
  }
  std::vector<LinkMove> moves = planner.TakeMoves();
  for (size_t index = 0; index < active_count(); ++index) link_counts_[index] = loads[index].links.size();
  for (const LinkMove& move : moves) ++link_counts_[move.target_index];
  return moves;
}

void WorkerBalancer::LimitActiveCount(size_t count) { link_counts_.resize(std::min(count, active_count())); }

bool WorkerBalancer::UpdateIsCrowded(const std::vector<WorkerLoad>& loads) {
  if (options_.crowded_link_count == 0 || max_count_ < kMinCrowdedWorkerCount) return false;
  size_t link_count = 0;
  double utilization = 0;
  double work_rate = 0;
  for (const WorkerLoad& load : loads) {
    link_count += load.links.size();
    utilization += load.utilization;
    for (const LinkLoad& link : load.links) work_rate += link.work_rate;
  }
  const bool has_crowd = link_count >= options_.crowded_link_count;
  if (options_.crowded_utilization == 0) return has_crowd;
  const bool is_busy = has_crowd && utilization >= options_.crowded_utilization && work_rate >= kMinCrowdedWorkRate &&
                       std::ranges::any_of(loads, IsDivisible);
  crowded_interval_count_ = is_busy ? crowded_interval_count_ + 1 : 0;
  return crowded_interval_count_ >= kMinSaturatedIntervalCount;
}

bool WorkerBalancer::UpdateActiveCount(TimePoint now, const std::vector<WorkerLoad>& loads) {
  double total_utilization = 0;
  bool is_saturated = false;
  for (const WorkerLoad& load : loads) {
    total_utilization += load.utilization / options_.saturated_utilization;
    is_saturated |= load.utilization >= options_.saturated_utilization && IsDivisible(load);
  }
  const size_t needed_count =
      std::max<size_t>(std::lround(std::ceil(total_utilization / kShrinkUtilization)), options_.min_count);
  is_crowded_ = UpdateIsCrowded(loads);
  if (is_crowded_) link_counts_.resize(max_count_);
  if (is_crowded_ || is_saturated || needed_count >= active_count()) last_needed_time_ = now;
  if (now - last_needed_time_ >= options_.shrink_delay) LimitActiveCount(needed_count);

  saturated_interval_count_ = is_saturated ? saturated_interval_count_ + 1 : 0;
  if (saturated_interval_count_ < kMinSaturatedIntervalCount) return false;
  saturated_interval_count_ = 0;
  // A saturated worker does not show how much more its clients would send, so the count doubles.
  if (total_utilization > kGrowthUtilization * static_cast<double>(active_count())) {
    link_counts_.resize(std::min(2 * active_count(), max_count_));
  }
  return true;
}

}  // namespace rowan
