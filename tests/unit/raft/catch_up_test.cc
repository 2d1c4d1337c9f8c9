// How a member that is behind the leader's MemoryLog catches up, while clients write.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/disk.h"
#include "unit/raft/test_group.h"

namespace rowan {
namespace {

// Clients write about 40 KiB of log per second.
constexpr RaftOptions kOptions{.max_batch_bytes = 4 * kKiB,
                               .max_in_flight_bytes = 16 * kKiB,
                               .max_uncommitted_bytes = 8 * kKiB,
                               .max_log_bytes = 64 * kKiB,
                               .retained_log_bytes = 0,
                               .segment_bytes = 8 * kKiB,
                               .checkpoint_bytes = 4 * kKiB,
                               .snapshot_chunk_bytes = 256,
                               .min_file_snapshot_bytes = 0,
                               .reserve_bytes = 64 * kKiB};
constexpr size_t kStoreBytes = 400 * kKiB;

class CatchUpTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    group_.StartAll();
    ASSERT_TRUE(group_.WaitUntil([&] { return group_.FindLeader() == 0; }, 1s));
    RunFor(1s);
    for (size_t index = 0; index < 3; ++index) group_.GetStore(index).Put("padding", std::string(kStoreBytes, 'x'));
    RunFor(1s);
  }

  void RunFor(Duration duration) { group_.simulator().RunFor(duration); }
  void RestartAndConverge(size_t index) {
    group_.Start(index);
    ASSERT_TRUE(group_.WaitForConvergence(60s)) << group_.DescribeMembers();
    EXPECT_EQ(group_.GetStore(index).Get("padding").value_or("").size(), kStoreBytes);
  }
  size_t CountArchiveFiles(size_t index) {
    return group_.simulator().Run(group_.GetHost(index).runtime().disk().ListDirectory("raft/7/archive"))->size();
  }

  TestGroup group_{GetParam(), 3, 3, kOptions};
};

TEST_P(CatchUpTest, RestartedFollowerGetsArchivedEntriesAndNoSnapshot) {
  group_.GetHost(2).Kill();
  RunFor(5s);
  EXPECT_GT(CountArchiveFiles(0), kOptions.max_log_bytes / kOptions.segment_bytes);
  RestartAndConverge(2);
  EXPECT_GT(group_.SumMetric("raft_archived_entries_sent_total"), 300);
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 0);
  RunFor(2s);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(CountArchiveFiles(index), 0);
}

TEST_P(CatchUpTest, RestartedLeaderGetsArchivedEntriesFromItsSuccessor) {
  group_.SetDesiredWitnesses({0, 1, 2});
  RunFor(1s);
  group_.GetHost(0).Kill();
  RunFor(6s);
  RestartAndConverge(0);
  EXPECT_GT(group_.SumMetric("raft_archived_entries_sent_total"), 300);
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 0);
}

TEST_P(CatchUpTest, ArchiveEndsOnceItExceedsTheStore) {
  group_.GetHost(2).Kill();
  RunFor(30s);
  EXPECT_EQ(CountArchiveFiles(0), 0);
  EXPECT_LT(group_.SumMetric("raft_archived_bytes_total"), 2 * kStoreBytes);
  RestartAndConverge(2);
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 1);
}

TEST_P(CatchUpTest, DamagedArchiveIsReplacedByASnapshot) {
  group_.GetHost(2).Kill();
  RunFor(5s);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(group_.GetHost(0).CorruptDisk("raft/7/archive/"));
  RestartAndConverge(2);
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 1);
}

TEST_P(CatchUpTest, RebuildCopiesFilesOnceAlthoughTheLogOutgrowsTheStoreMeanwhile) {
  group_.GetHost(2).Kill();
  RunFor(30s);
  group_.GetHost(2).SetDiskLatency(20ms);
  const uint64_t archived_bytes = group_.SumMetric("raft_archived_bytes_total");
  RestartAndConverge(2);
  EXPECT_GT(group_.SumMetric("raft_archived_bytes_total") - archived_bytes, kStoreBytes);
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 1);
  EXPECT_THAT(group_.SumMetric("raft_snapshot_file_bytes_total"),
              testing::AllOf(testing::Gt(kStoreBytes), testing::Lt(2 * kStoreBytes)));
  group_.GetHost(2).CutPower();
  RestartAndConverge(2);
  EXPECT_EQ(group_.SumMetric("raft_store_rebuilds_total"), 0);
}

TEST_P(CatchUpTest, PowerLossDuringACopyLeavesTheOldStore) {
  group_.GetHost(2).Kill();
  RunFor(30s);
  group_.Start(2);
  ASSERT_TRUE(
      group_.WaitUntil([&] { return group_.SumMetric("raft_snapshot_file_bytes_total") > 3 * kStoreBytes / 4; }, 10s));
  group_.GetHost(2).CutPower();
  RestartAndConverge(2);
  EXPECT_EQ(group_.SumMetric("raft_store_rebuilds_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatchUpTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace rowan
