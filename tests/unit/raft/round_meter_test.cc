#include "raft/round_meter.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

class RoundMeterTest : public testing::Test {
 protected:
  // Returns the queueing delay in milliseconds.
  double RunRounds(int count, Duration duration, Duration pause = {}) {
    for (; count > 0; --count, now_ += pause) {
      meter_.RecordRounds(round_ + 1, round_, now_);
      ++round_;
      meter_.RecordRounds(round_, round_, now_ += duration);
    }
    return 1000 * ConvertToSeconds(meter_.queueing_delay());
  }

  RoundMeter meter_;
  uint64_t round_ = 0;
  TimePoint now_{1s};
};

TEST_F(RoundMeterTest, OnlyTheExcessOverTheShortestRoundIsAQueue) {
  EXPECT_EQ(RunRounds(100, 30ms), 0);
  EXPECT_NEAR(RunRounds(100, 40ms), 10, 0.1);
  EXPECT_NEAR(RunRounds(100, 30ms), 0, 0.1);
}

TEST_F(RoundMeterTest, OnePauseIsAShortQueue) {
  RunRounds(100, 2ms);
  EXPECT_LT(RunRounds(1, 900ms), 7);
}

TEST_F(RoundMeterTest, LastingChangeOfTheNetworkIsNoQueue) {
  RunRounds(100, 2ms);
  EXPECT_NEAR(RunRounds(700, 20ms, 1s), 0, 0.1);
}

}  // namespace
}  // namespace rowan
