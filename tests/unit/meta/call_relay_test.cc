#include "meta/server/call_relay.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

TEST(CallRelayTest, LeaderOfRelease2IsNotSentTheFlagThatItRefuses) {
  const PeerIdentity caller{.uses_wire_version_2 = true};
  const PeerIdentity relayed = MakeRelayedIdentity(caller, kFeatureVersion2);
  EXPECT_FALSE(relayed.uses_wire_version_2);
  EXPECT_TRUE(relayed.RunsEarlierRelease());
  EXPECT_TRUE(MakeRelayedIdentity(caller, kFeatureVersion3).uses_wire_version_2);
}

TEST(CallRelayTest, LeaderOfRelease3DoesNotTakeItsOwnReleaseForAnEarlierOne) {
  EXPECT_FALSE(MakeRelayedIdentity({.uses_wire_version_3 = true}, kFeatureVersion3).uses_wire_version_2);
}

TEST(CallRelayTest, CallerOfAnEarlierRelayCountsAsEarlier) {
  EXPECT_TRUE(ResolveRelayedIdentity({}, {.uses_wire_version_3 = true}).uses_wire_version_3);
  EXPECT_TRUE(ResolveRelayedIdentity({.uses_wire_version_2 = true}, {.uses_wire_version_3 = true}).uses_wire_version_2);
  EXPECT_FALSE(ResolveRelayedIdentity({}, {}).RunsEarlierRelease());
}

}  // namespace
}  // namespace rowan
