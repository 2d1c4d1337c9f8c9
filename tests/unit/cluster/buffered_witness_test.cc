#include "cluster/buffered_witness.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

class BufferedWitnessTest : public testing::Test {
 protected:
  // The file then spans several sectors, so that a power loss can tear it.
  static constexpr uint64_t kGroupCount = 200;

  // Checks the points of the previous processes, and then records further ones.
  Task<> RecordForever(Runtime& runtime, size_t worker_index) {
    BufferedWitness::CommitPoints loaded = co_await BufferedWitness::LoadAll(runtime.disk());
    for (const auto& [group, point] : acknowledged_points_) EXPECT_TRUE(loaded[group] >= point);
    BufferedWitness witness(runtime, worker_index);
    while (true) {
      const GroupId group(1 + ++commit_count_ % kGroupCount);
      CommitPoint point;
      point.commit_index = LogIndex(commit_count_);
      co_await witness.Record(group, point);
      acknowledged_points_[group] = point;
      co_await runtime.Sleep(100us);
    }
  }

  void StartGateway(size_t worker_index) {
    host_.Start([this, worker_index](Runtime& runtime) { return RecordForever(runtime, worker_index); });
  }

  BufferedWitness::CommitPoints acknowledged_points_;
  uint64_t commit_count_ = 0;
  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("gateway");
};

TEST_F(BufferedWitnessTest, AcknowledgedPointsSurvivePowerLoss) {
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    StartGateway(round % 3);
    simulator_.RunFor(20ms + round * 7919 % 200 * 100us);
    host_.CutPower();
  }
  EXPECT_EQ(acknowledged_points_.size(), kGroupCount);
}

TEST_F(BufferedWitnessTest, StalledDiskDelaysCommitsOnlyOnceAndFlushesResumeAfterIt) {
  StartGateway(0);
  simulator_.RunFor(100ms);
  host_.SetDiskStalled(true);
  simulator_.RunFor(300ms);
  const uint64_t previous_commit_count = commit_count_;
  simulator_.RunFor(100ms);
  EXPECT_GT(commit_count_, previous_commit_count + 10);
  host_.SetDiskStalled(false);
  simulator_.RunFor(200ms);
  host_.CutPower();
  StartGateway(0);
  simulator_.RunFor(100ms);
}

}  // namespace
}  // namespace rowan
