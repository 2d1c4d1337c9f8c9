#include "meta/shard/step_pacer.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

TEST(StepPacerTest, PauseGrowsWithTheLoopsLoad) {
  EXPECT_EQ(StepPacer::ComputePause(3ms, 1ms), 0ms);
  EXPECT_EQ(StepPacer::ComputePause(3ms, 2ms), 1ms);
  EXPECT_EQ(StepPacer::ComputePause(3ms, 3ms), 3ms);
  EXPECT_EQ(StepPacer::ComputePause(1s, 1s), 10ms);
}

TEST(StepPacerTest, StepsGrowOnlyWhereTheLoopWaitsLongForCommits) {
  EXPECT_EQ(StepPacer::ComputeWorkUnits(0ms), 1);
  EXPECT_EQ(StepPacer::ComputeWorkUnits(7ms), 1);
  EXPECT_EQ(StepPacer::ComputeWorkUnits(13ms), 3);
  EXPECT_EQ(StepPacer::ComputeWorkUnits(1s), 4);
}

}  // namespace
}  // namespace rowan
