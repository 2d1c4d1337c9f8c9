// Groups whose entries are prepared in advance. TestGroup compares what each member has applied, and read meanwhile.
#include <gtest/gtest.h>

#include "unit/raft/test_group.h"

namespace rowan {
namespace {

class EntryLookaheadTest : public testing::TestWithParam<uint64_t> {};

// Checkpoints outdate the records that were read in advance, and new leaders replace entries that are prepared.
TEST_P(EntryLookaheadTest, MembersAgreeAcrossCheckpointsAndReplacedEntries) {
  TestGroup group(GetParam(), 3, 3, {.checkpoint_interval = 100ms, .checkpoint_bytes = 8 * kKiB});
  group.SetBusy();
  group.StartAll();
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(group.WaitForProgress(30s)) << group.DescribeMembers();
    group.simulator().RunFor(1s);
    ASSERT_TRUE(group.WaitUntil([&] { return group.FindLeader().has_value(); }, 30s));
    const size_t leader = *group.FindLeader();
    group.SetIsolated(leader, true);
    group.simulator().RunFor(3s);
    group.SetIsolated(leader, false);
  }
  group.SetLoadEnabled(false);
  EXPECT_TRUE(group.WaitForConvergence(30s)) << group.DescribeMembers();
  EXPECT_GT(group.SumMetric("raft_prepared_entries_total"), group.history().write_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EntryLookaheadTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace rowan
