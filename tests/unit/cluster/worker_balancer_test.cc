#include "cluster/worker_balancer.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace rowan {
namespace {

using testing::Each;
using testing::Lt;

// Links with fixed demands, in cores. A worker gives its links at most one core.
class WorkerBalancerTest : public testing::Test {
 protected:
  struct Link {
    double demand;
    size_t worker_index;
  };

  void AddLinks(size_t count, double demand) {
    while (count-- > 0) links_.push_back({demand, balancer_.AssignLink()});
  }

  std::vector<double> GetDemands() const {
    std::vector<double> demands(balancer_.max_count());
    for (const Link& link : links_) demands[link.worker_index] += link.demand;
    return demands;
  }

  // Returns the number of moves.
  size_t RunFor(Duration duration) {
    size_t move_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 250ms) {
      const std::vector<double> demands = GetDemands();
      std::vector<WorkerLoad> loads;
      for (const double demand : demands) loads.push_back({std::min(demand, 1.0)});
      for (size_t index = 0; index < links_.size(); ++index) {
        const auto [demand, worker_index] = links_[index];
        loads[worker_index].links.push_back(
            {index, demand / std::max(demands[worker_index], 1.0), demand * requests_per_core_second_});
      }
      for (const LinkMove& move : balancer_.Update(now_, loads)) {
        EXPECT_EQ(std::exchange(links_[move.link_id].worker_index, move.target_index), move.source_index);
        ++move_count;
      }
    }
    return move_count;
  }

  WorkerBalancer balancer_{{}, /*core_count=*/32};
  std::vector<Link> links_;
  double requests_per_core_second_ = 0;
  TimePoint now_{1h};
};

TEST_F(WorkerBalancerTest, LoadThatFitsStaysOnOneWorker) {
  AddLinks(100, 0.008);
  EXPECT_EQ(RunFor(1min), 0);
  EXPECT_EQ(balancer_.active_count(), 1);
}

TEST_F(WorkerBalancerTest, CrowdLeavesTheMainLoopUntilTheOtherWorkersAreBusy) {
  std::destroy_at(&balancer_);
  std::construct_at(&balancer_, WorkerOptions{.crowded_link_count = 32}, /*core_count=*/8);
  AddLinks(30, 0);
  EXPECT_EQ(RunFor(1min), 0);
  AddLinks(60, 0);
  EXPECT_EQ(RunFor(1min), 90);
  AddLinks(30, 0);
  EXPECT_EQ(RunFor(1min), 0);
  for (Link& link : links_) link.demand = 1.0 / 32;
  EXPECT_THAT(GetDemands(), testing::ElementsAre(0, 1.25, 1.25, 1.25));
  RunFor(10s);
  EXPECT_THAT(GetDemands(), Each(Lt(1.1)));
}

TEST_F(WorkerBalancerTest, CrowdUsesAllOfThreeCores) {
  std::destroy_at(&balancer_);
  std::construct_at(&balancer_, WorkerOptions{.crowded_link_count = 32}, /*core_count=*/3);
  AddLinks(128, 1.0 / 256);
  RunFor(1min);
  EXPECT_THAT(GetDemands(), testing::ElementsAre(0, 0.25, 0.25));
}

TEST_F(WorkerBalancerTest, CrowdWithAMinimumUtilizationLeavesTheMainLoopOnlyWhileItsRequestsKeepThatBusy) {
  std::destroy_at(&balancer_);
  std::construct_at(&balancer_, WorkerOptions{.crowded_link_count = 32, .crowded_utilization = 0.5}, /*core_count=*/8);
  AddLinks(60, 0.4 / 60);
  requests_per_core_second_ = 20'000;
  EXPECT_EQ(RunFor(1min), 0);
  for (Link& link : links_) link.demand = 0.6 / 60;
  requests_per_core_second_ = 100;
  EXPECT_EQ(RunFor(1min), 0);
  requests_per_core_second_ = 20'000;
  EXPECT_EQ(RunFor(1s), 60);
  EXPECT_EQ(RunFor(1min), 0);
  EXPECT_EQ(GetDemands().front(), 0);
  for (Link& link : links_) link.demand = 0.1 / 60;
  RunFor(1min);
  EXPECT_EQ(balancer_.active_count(), 1);
}

TEST_F(WorkerBalancerTest, OneBusyLinkStartsNoWorker) {
  AddLinks(1, 3);
  AddLinks(50, 0.0001);
  EXPECT_EQ(RunFor(1min), 0);
  EXPECT_EQ(balancer_.active_count(), 1);
}

TEST_F(WorkerBalancerTest, GrowsUntilNoWorkerIsSaturatedAndThenMovesNothing) {
  AddLinks(4, 0.3);
  AddLinks(100, 0.014);
  RunFor(3s);
  EXPECT_EQ(balancer_.active_count(), 4);
  EXPECT_THAT(GetDemands(), Each(Lt(0.9)));
  EXPECT_EQ(RunFor(1min), 0);
}

TEST_F(WorkerBalancerTest, SeparatesTwoBusyLinksAndLeavesIdleOnes) {
  AddLinks(2, 1);
  AddLinks(50, 0);
  EXPECT_EQ(RunFor(1min), 1);
  EXPECT_EQ(balancer_.active_count(), 2);
}

TEST_F(WorkerBalancerTest, StopsAtTheMaximumAndShrinksOnlyAfterTheDelay) {
  AddLinks(64, 0.5);
  RunFor(5s);
  EXPECT_EQ(balancer_.active_count(), 8);
  EXPECT_EQ(RunFor(1min), 0);
  for (Link& link : links_) link.demand = 0.001;
  EXPECT_EQ(RunFor(9s), 0);
  RunFor(2s);
  EXPECT_EQ(balancer_.active_count(), 1);
  EXPECT_THAT(links_, Each(testing::Field(&Link::worker_index, 0)));
}

TEST(WorkerCountTest, ShortRequestsSpreadOnlyWithSeveralCoresPerNode) {
  EXPECT_TRUE(ShouldSpreadShortRequests({.machine_node_count = 2}, 8));
  EXPECT_FALSE(ShouldSpreadShortRequests({.machine_node_count = 16}, 32));
  EXPECT_TRUE(ShouldSpreadShortRequests({.max_count = 4, .machine_node_count = 16}, 32));
}

TEST(WorkerCountTest, FollowsTheCoresUnlessItIsSet) {
  EXPECT_EQ(WorkerBalancer({}, 2).max_count(), 1);
  EXPECT_EQ(WorkerBalancer({}, 8).max_count(), 4);
  EXPECT_EQ(WorkerBalancer({.crowded_link_count = 32, .crowded_utilization = 0.5}, 8).max_count(), 6);
  EXPECT_EQ(WorkerBalancer({.max_count = 12}, 8).max_count(), 12);
  WorkerBalancer balancer({.min_count = 3}, 2);
  for (size_t index = 0; index < 6; ++index) EXPECT_EQ(balancer.AssignLink(), index % 3);
}

}  // namespace
}  // namespace rowan
