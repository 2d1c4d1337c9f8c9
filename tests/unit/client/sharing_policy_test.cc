#include "client/cache_group/sharing_policy.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

int CountSharedBlocks(const SharingPolicy& policy) {
  int count = 0;
  for (uint64_t hash = 0; hash < 160; ++hash) count += policy.ShouldShare(hash, TimePoint()) ? 1 : 0;
  return count;
}

TEST(SharingPolicyTest, SharesOnlyASampleWhileTheGroupSavesNothing) {
  SharingPolicy policy;
  EXPECT_EQ(CountSharedBlocks(policy), 0);
  policy.SetSiteMemberCount(160);
  for (int count = 0; count < 16; ++count) policy.RecordSharedRead(kMiB, kMiB);
  EXPECT_EQ(CountSharedBlocks(policy), 160);
  for (int count = 0; count < 1000; ++count) policy.RecordSharedRead(kMiB, kMiB);
  EXPECT_EQ(CountSharedBlocks(policy), 10);
  for (int count = 0; count < 2; ++count) policy.RecordSharedRead(kMiB, 0);
  EXPECT_EQ(CountSharedBlocks(policy), 160);
}

TEST(SharingPolicyTest, BusyHostsGuessOnlyAfterRepeatedMisses) {
  SharingPolicy policy;
  for (int count = 0; count < 2; ++count) policy.RecordMiss(1);
  EXPECT_TRUE(policy.ShouldGuess(1, /*is_small_file=*/true));
  EXPECT_FALSE(policy.ShouldGuess(1, /*is_small_file=*/false));
  for (int count = 0; count < 4; ++count) policy.RecordMiss(1);
  EXPECT_TRUE(policy.ShouldGuess(1, /*is_small_file=*/false));

  for (int count = 0; count < 64; ++count) policy.RecordPeerRead(1ms, 1ms);
  EXPECT_TRUE(policy.ShouldGuess(2, /*is_small_file=*/false));
  policy.RecordPeerRead(5ms, 1ms);
  EXPECT_FALSE(policy.ShouldGuess(2, /*is_small_file=*/false));
}

}  // namespace
}  // namespace rowan
