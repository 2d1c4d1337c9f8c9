#include "client/cache_group/sharing_policy.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

int CountSharedBlocks(const SharingPolicy& policy) {
  int count = 0;
  for (uint64_t hash = 0; hash < 512; ++hash) count += policy.ShouldShare(hash, TimePoint()) ? 1 : 0;
  return count;
}

// Of four reads from the group, `hit_count` cause no fetch.
void RecordReads(SharingPolicy& policy, Duration peer_time, Duration site_time, int hit_count) {
  for (int index = 0; index < 1000; ++index) {
    policy.RecordPeerRead(peer_time, 1ms, /*is_hit=*/index % 4 < hit_count);
    policy.RecordServerRead(site_time, 1ms, TimePoint());
  }
}

TEST(SharingPolicyTest, GroupWithFewHitsIsUsedOnlyWhileItIsFasterThanTheSite) {
  SharingPolicy policy;
  EXPECT_EQ(CountSharedBlocks(policy), 0);
  policy.SetSiteMemberCount(160);
  EXPECT_EQ(CountSharedBlocks(policy), 512);
  RecordReads(policy, 3ms, 2ms, /*hit_count=*/1);
  EXPECT_EQ(CountSharedBlocks(policy), 16);
  RecordReads(policy, 3ms, 4ms, /*hit_count=*/1);
  EXPECT_THAT(CountSharedBlocks(policy), testing::AnyOf(495, 496));
}

TEST(SharingPolicyTest, GroupWithManyHitsIsUsedEvenIfItIsSlower) {
  SharingPolicy policy;
  policy.SetSiteMemberCount(160);
  RecordReads(policy, 3ms, 2ms, /*hit_count=*/0);
  EXPECT_EQ(CountSharedBlocks(policy), 16);
  RecordReads(policy, 3ms, 2ms, /*hit_count=*/2);
  EXPECT_EQ(CountSharedBlocks(policy), 512);
}

TEST(SharingPolicyTest, GatewaysRaiseTheMemberCountOfACrowdedSite) {
  SharingPolicy policy;
  policy.SetSiteMemberCount(SharingPolicy::kCrowdedSiteMemberCount);
  EXPECT_TRUE(policy.AreServersSaturated(TimePoint()));
  policy.SetHasGateways(true);
  EXPECT_EQ(CountSharedBlocks(policy), 0);
  EXPECT_FALSE(policy.AreServersSaturated(TimePoint()));
  policy.SetSiteMemberCount(160);
  EXPECT_EQ(CountSharedBlocks(policy), 512);
}

TEST(SharingPolicyTest, HostsGuessOnlyWhileTheGroupAnswersAtOnce) {
  SharingPolicy policy;
  EXPECT_FALSE(policy.ShouldGuess());
  for (int count = 0; count < 64; ++count) policy.RecordPeerRead(1ms, 1ms, /*is_hit=*/true);
  EXPECT_TRUE(policy.ShouldGuess());
  policy.RecordPeerRead(5ms, 1ms, /*is_hit=*/true);
  EXPECT_FALSE(policy.ShouldGuess());
}

}  // namespace
}  // namespace rowan
