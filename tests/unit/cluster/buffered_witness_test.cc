#include "cluster/buffered_witness.h"

#include <gtest/gtest.h>

#include "cluster/record_saver.h"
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

  // Fills the disk before the first commit. `saver` has the role of ClusterView's.
  Task<> RecordOnFullDisk(Runtime& runtime, bool saves_witness_record) {
    const GroupId group(1);
    BufferedWitness::CommitPoints points{{group, CommitPoint()}};
    RecordSaver saver(
        runtime, kWitnessRecordPath, 50ms, [&] { return EncodeToString(points); }, RecordSaver::Method::kAlternate);
    // The encoded size of the index stays constant from here on.
    constexpr uint64_t kFirstIndex = 1 << 24;
    points[group].commit_index = LogIndex(kFirstIndex);
    for (int file_index = 0; file_index < 2; ++file_index) {
      saver.ScheduleSave();
      co_await runtime.Sleep(100ms);
    }
    host_.SetDiskCapacity(0);
    BufferedWitness witness(runtime, 0);
    while (true) {
      points[group].commit_index = LogIndex(kFirstIndex + ++commit_count_);
      if (saves_witness_record) saver.ScheduleSave();
      co_await witness.Record(group, points[group]);
      acknowledged_points_ = points;
      co_await runtime.Sleep(100us);
    }
  }

  Task<> CheckWitnessRecord(Runtime& runtime) {
    RecordSaver saver(runtime, kWitnessRecordPath, 50ms, nullptr, RecordSaver::Method::kAlternate);
    Result<BufferedWitness::CommitPoints> loaded = co_await saver.Load<BufferedWitness::CommitPoints>();
    for (const auto& [group, point] : std::exchange(acknowledged_points_, {})) {
      EXPECT_TRUE(loaded.ok() && (*loaded)[group] >= point);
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

TEST_F(BufferedWitnessTest, AcknowledgedPointsSurvivePowerLossOnAFullDisk) {
  host_.Start([this](Runtime& runtime) { return RecordOnFullDisk(runtime, /*saves_witness_record=*/true); });
  simulator_.RunFor(1225ms);
  host_.CutPower();
  EXPECT_GT(commit_count_, 10U);
  host_.Start([this](Runtime& runtime) { return CheckWitnessRecord(runtime); });
  simulator_.RunFor(100ms);
  EXPECT_TRUE(acknowledged_points_.empty());
}

TEST_F(BufferedWitnessTest, CommitsContinueOnAFullDiskWithoutTheWitnessRecord) {
  host_.Start([this](Runtime& runtime) { return RecordOnFullDisk(runtime, /*saves_witness_record=*/false); });
  simulator_.RunFor(1225ms);
  EXPECT_GE(commit_count_, 5U);
}

}  // namespace
}  // namespace rowan
