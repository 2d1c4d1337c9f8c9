#include "runtime/posix/poll_policy.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

constexpr int kCoreCount = 8;
constexpr Duration kCheckDuration = 10us;
constexpr Duration kShortWork = 20us;
constexpr Duration kShortWait = 100us;
constexpr Duration kLongWait = 5ms;

// Drives a PollPolicy as an event loop does, on a clock of its own.
class PollPolicyTest : public testing::Test {
 protected:
  // Works, and then waits for an event. Returns for how long the policy has polled.
  Duration RunTurn(Duration wait = kShortWait, Duration work = kShortWork, Duration check_duration = kCheckDuration) {
    now_ += work;
    const TimePoint start_time = now_;
    const bool has_event = policy_.Poll(start_time, [&](TimePoint time) {
      EXPECT_EQ(time, now_);
      if (now_ >= start_time + wait) return true;
      now_ += check_duration;
      return false;
    });
    const Duration poll_duration = now_ - start_time;
    EXPECT_TRUE(!has_event || poll_duration >= wait);
    if (!has_event) ++sleep_count_;
    now_ = std::max(now_, start_time + wait);
    policy_.RecordWait(start_time);
    return poll_duration;
  }

  // Runs short turns until one polls, and returns how many have slept before it; `max_count` at most.
  int CountTurnsUntilPolling(int max_count = 100'000) {
    int count = 0;
    while (count < max_count && RunTurn() == Duration::zero()) ++count;
    return count;
  }

  void StartPolling() {
    policy_.Enable(kCoreCount);
    for (int count = 0; count < 32; ++count) RunTurn();
    ASSERT_EQ(RunTurn(), kShortWait);
  }

  // Loses the core during a poll, and returns the time until the next poll.
  Duration MeasureSuspension() {
    EXPECT_EQ(RunTurn(kShortWait, kShortWork, /*check_duration=*/1ms), 1ms);
    const TimePoint preemption_time = now_;
    CountTurnsUntilPolling();
    return std::chrono::floor<std::chrono::milliseconds>(now_ - preemption_time);
  }

  TimePoint now_{1h};
  int sleep_count_ = 0;
  int runnable_thread_count_ = 6;
  PollPolicy policy_{[this] { return now_; }, [this] { return runnable_thread_count_; }};
};

TEST_F(PollPolicyTest, NeverPollsUnlessEnabledWithEnoughCores) {
  EXPECT_EQ(CountTurnsUntilPolling(1000), 1000);
  policy_.Enable(kCoreCount - 1);
  EXPECT_EQ(CountTurnsUntilPolling(1000), 1000);
}

TEST_F(PollPolicyTest, StopsSleepingAfterEightShortWaits) {
  policy_.Enable(kCoreCount);
  for (int count = 0; count < 1000; ++count) RunTurn();
  EXPECT_EQ(sleep_count_, 8);
}

TEST_F(PollPolicyTest, IdleLoopPollsThreeTimesForABoundedDuration) {
  StartPolling();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(RunTurn(kLongWait), 400us);
  for (int count = 0; count < 100; ++count) EXPECT_EQ(RunTurn(kLongWait), Duration::zero());
  EXPECT_EQ(CountTurnsUntilPolling(), 8);
}

TEST_F(PollPolicyTest, ShortBurstsDoNotStartPolling) {
  policy_.Enable(kCoreCount);
  for (int count = 1; count <= 1000; ++count) {
    ASSERT_EQ(RunTurn(count % 5 == 0 ? kLongWait : kShortWait), Duration::zero());
  }
}

TEST_F(PollPolicyTest, LoopThatWorksOnBatchesDoesNotPoll) {
  StartPolling();
  for (int count = 0; count < 16; ++count) RunTurn(kShortWait, /*work=*/200us);
  for (int count = 0; count < 100; ++count) EXPECT_EQ(RunTurn(kShortWait, /*work=*/200us), Duration::zero());
  EXPECT_LT(CountTurnsUntilPolling(), 32);
}

TEST_F(PollPolicyTest, RecoversSoonAfterOneLongPieceOfWork) {
  StartPolling();
  RunTurn(kShortWait, /*work=*/10s);
  EXPECT_LT(CountTurnsUntilPolling(), 8);
}

TEST_F(PollPolicyTest, RepeatedPreemptionsDoubleTheSuspensionUpToALimit) {
  StartPolling();
  for (const Duration expected : {10ms, 20ms, 40ms, 80ms, 160ms, 320ms, 640ms, 1000ms, 1000ms}) {
    EXPECT_EQ(MeasureSuspension(), expected);
  }
  for (const TimePoint end_time = now_ + 1s; now_ < end_time;) RunTurn();
  EXPECT_EQ(MeasureSuspension(), 10ms);
}

TEST_F(PollPolicyTest, PollsThroughFlushesOnlyWhileALargeMachineIsMostlyIdle) {
  const auto run_commits = [&] {
    for (int count = 0; count < 100; ++count) RunTurn(/*wait=*/1ms, /*work=*/100us);
    return RunTurn(/*wait=*/1ms, /*work=*/100us);
  };
  policy_.Enable(32);
  EXPECT_EQ(run_commits(), 1ms);
  runnable_thread_count_ = 16;
  EXPECT_EQ(run_commits(), Duration::zero());
  runnable_thread_count_ = 1;
  EXPECT_EQ(run_commits(), 1ms);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(RunTurn(kLongWait), 4ms);
  EXPECT_EQ(RunTurn(kLongWait), Duration::zero());
  policy_.Enable(kCoreCount);
  EXPECT_EQ(run_commits(), Duration::zero());
}

}  // namespace
}  // namespace rowan
