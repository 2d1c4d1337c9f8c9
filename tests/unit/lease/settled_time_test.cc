// Grants on answers that a query loop has read earlier (specs/read_leases.pml).
#include <gtest/gtest.h>

#include "lease/lease_authority.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr VolumeId kVolume{5};
constexpr LeaseKeys kKeys{LeaseKey(11)};
constexpr Duration kLongerThanQuietPeriod = 3 * LeaseOptions().quiet_period;

class SettledTimeTest : public testing::Test {
 protected:
  SettledTimeTest() { simulator_.RunFor(kLongerThanQuietPeriod); }

  Task<Status> Apply(Duration duration) {
    co_await simulator_.runtime().Sleep(duration);
    co_return Status();
  }

  Task<> ChangeKey(Duration duration) {
    std::ignore = co_await authority_.RunChange([] { return std::vector{kKeys.subject}; }, Apply(duration));
  }

  // Long after the change, an answer from before it must get no lease, and a present one must.
  void ExpectOnlyNewAnswersAreLeased(TimePoint old_settled_time) {
    simulator_.RunFor(kLongerThanQuietPeriod);
    EXPECT_FALSE(authority_.Grant({}, kKeys, kVolume, old_settled_time));
    EXPECT_FALSE(authority_.GrantAfterChange({}, kKeys, kVolume, old_settled_time));
    EXPECT_TRUE(authority_.Grant({}, kKeys, kVolume, authority_.GetSettledTime()));
    EXPECT_TRUE(authority_.GrantAfterChange({}, kKeys, kVolume, authority_.GetSettledTime()));
  }

  Simulator simulator_{1};
  LeaseAuthority authority_{simulator_.runtime(), LeaseOptions()};
  TaskGroup changes_;
};

TEST_F(SettledTimeTest, AnswerFromBeforeAChangeIsNotLeased) {
  const TimePoint settled_time = authority_.GetSettledTime();
  changes_.Spawn(ChangeKey(1ms));
  ExpectOnlyNewAnswersAreLeased(settled_time);
}

TEST_F(SettledTimeTest, AnswerFromDuringAChangeIsNotLeased) {
  changes_.Spawn(ChangeKey(1s));
  simulator_.RunFor(900ms);
  ExpectOnlyNewAnswersAreLeased(authority_.GetSettledTime());
}

TEST_F(SettledTimeTest, AnswerFromBeforeAChangeOfItsVolumeIsNotLeased) {
  const TimePoint settled_time = authority_.GetSettledTime();
  ASSERT_TRUE(simulator_.Run(authority_.RunVolumeChange(kVolume, Apply(1ms))).ok());
  ExpectOnlyNewAnswersAreLeased(settled_time);
}

}  // namespace
}  // namespace rowan
