// Named fault scenarios on whole members. Timeouts are in virtual time, so they do not depend on the machine.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "runtime/disk.h"
#include "unit/raft/test_group.h"

namespace rowan {
namespace {

using testing::HasSubstr;

constexpr RaftOptions kSmallLogOptions{.max_uncommitted_bytes = 8 * kKiB,
                                       .max_log_bytes = 64 * kKiB,
                                       .retained_log_bytes = 0,
                                       .segment_bytes = 8 * kKiB,
                                       .checkpoint_bytes = 4 * kKiB,
                                       .snapshot_chunk_bytes = 256,
                                       .reserve_bytes = 64 * kKiB};

class GroupScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    group_.StartAll();
    ASSERT_TRUE(group_.WaitUntil([&] { return group_.FindLeader() == 0; }, 400ms));
    RunFor(3s);
  }

  void RunFor(Duration duration) { group_.simulator().RunFor(duration); }
  bool WaitForLeaderOtherThan(size_t index, Duration timeout) {
    return group_.WaitUntil([&] { return group_.FindLeader().value_or(index) != index; }, timeout);
  }
  void ExpectRecovery() {
    EXPECT_TRUE(group_.WaitForProgress(10s)) << group_.DescribeMembers();
    EXPECT_TRUE(group_.WaitForConvergence(10s)) << group_.DescribeMembers();
  }
  std::vector<std::string> ListFiles(size_t index) {
    return *group_.simulator().Run(group_.GetHost(index).runtime().disk().ListDirectory("raft/7"));
  }
  // Damages many records, because a later write may hide a single one.
  void CorruptStore(size_t index) {
    group_.GetHost(index).Kill();
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(group_.GetHost(index).CorruptDisk("raft/7/store-"));
  }

  TestGroup group_{GetParam(), 3, 3, kSmallLogOptions};
};

TEST_P(GroupScenarioTest, ElectionCompletesWhenEveryWriteExceedsTheElectionTimeout) {
  for (size_t index = 0; index < group_.host_count(); ++index) group_.GetHost(index).SetDiskLatency(1s);
  group_.GetHost(0).Kill();
  EXPECT_TRUE(WaitForLeaderOtherThan(0, 14s)) << group_.DescribeMembers();
}

// An election needs about five disk operations in series, and a split vote as many again.
TEST_P(GroupScenarioTest, ElectionCompletesOnVerySlowDisks) {
  for (size_t index = 0; index < group_.host_count(); ++index) group_.GetHost(index).SetDiskLatency(8s);
  group_.GetHost(0).Kill();
  EXPECT_TRUE(WaitForLeaderOtherThan(0, 90s)) << group_.DescribeMembers();
}

// Expected failure, KB38. With disks of 8 s, only some seeds exceed the minute.
TEST_P(GroupScenarioTest, ElectionCompletesWithinAMinuteOnVerySlowDisks) {
  for (size_t index = 0; index < group_.host_count(); ++index) group_.GetHost(index).SetDiskLatency(16s);
  group_.GetHost(0).Kill();
  const bool has_leader = WaitForLeaderOtherThan(0, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

TEST_P(GroupScenarioTest, FailsOverAfterAKillAndReturnsToThePreferredLeader) {
  group_.GetHost(0).Kill();
  EXPECT_TRUE(WaitForLeaderOtherThan(0, 1s));
  group_.Start(0);
  EXPECT_TRUE(group_.WaitUntil([&] { return group_.FindLeader() == 0; }, 10s));
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, FailsOverAfterAPause) {
  group_.GetHost(0).Pause(/*freezes_clock=*/true);
  EXPECT_TRUE(WaitForLeaderOtherThan(0, 1s));
  ASSERT_TRUE(group_.WaitForProgress(1s));
  group_.GetHost(0).Resume();
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, PredecessorSilenceIsThatOfTheVoterThatHeardTheOldLeaderLast) {
  group_.SetLoadEnabled(false);
  RunFor(1s);
  // Either follower may win: the one that has been isolated for long, or the one that heard the leader until its end.
  group_.SetIsolated(1, true);
  RunFor(3s);
  group_.GetHost(0).Kill();
  const TimePoint kill_time = group_.GetHost(2).runtime().Now();
  group_.SetIsolated(1, false);
  ASSERT_TRUE(WaitForLeaderOtherThan(0, 3s));
  const Duration silence = group_.GetGroup(*group_.FindLeader())->GetPredecessorSilence();
  EXPECT_GE(silence, kSmallLogOptions.election_timeout / 2);
  EXPECT_LE(silence, group_.GetHost(2).runtime().Now() - kill_time + kSmallLogOptions.heartbeat_interval);
}

TEST_P(GroupScenarioTest, StallOfTheWholeMachineCausesNoElection) {
  const uint64_t election_count = group_.SumMetric("raft_elections_total");
  for (const size_t index : {0, 1, 2}) group_.GetHost(index).Pause(/*freezes_clock=*/false);
  RunFor(3s);
  for (const size_t index : {2, 1, 0}) {
    group_.GetHost(index).Resume();
    RunFor(50ms);
  }
  ExpectRecovery();
  EXPECT_EQ(group_.SumMetric("raft_elections_total"), election_count);
}

TEST_P(GroupScenarioTest, IdleGroupWritesNothing) {
  group_.SetLoadEnabled(false);
  RunFor(10s);
  const uint64_t write_count = group_.SumMetric("raft_log_writes_total") + group_.SumMetric("raft_checkpoints_total");
  RunFor(60s);
  EXPECT_EQ(group_.SumMetric("raft_log_writes_total") + group_.SumMetric("raft_checkpoints_total"), write_count);
}

TEST_P(GroupScenarioTest, RecoversFromAPowerLossOfAllWithoutWitnesses) {
  group_.SetStoresAvailable(false);
  for (const size_t index : {0, 1, 2}) group_.GetHost(index).CutPower();
  group_.StartAll();
  EXPECT_TRUE(group_.WaitUntil([&] { return group_.FindLeader().has_value(); }, 1200ms));
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, TwoOfThreeWithGoodDisksRecoverUnaided) {
  for (const size_t index : {0, 1, 2}) group_.GetHost(index).CutPower();
  group_.Start(1);
  group_.Start(2);
  EXPECT_TRUE(group_.WaitForProgress(3s)) << group_.DescribeMembers();
}

TEST_P(GroupScenarioTest, RolledBackMemberWithALaggingOneDoesNotAnswer) {
  group_.GetHost(1).Kill();
  group_.GetHost(1).SaveDiskImage();
  group_.Start(1);
  ExpectRecovery();
  group_.GetHost(2).Kill();
  ASSERT_TRUE(group_.WaitForProgress(5s));
  group_.GetHost(0).Kill();
  group_.GetHost(1).Kill();
  group_.GetHost(1).RestoreDiskImage();
  group_.Start(1);
  group_.Start(2);
  EXPECT_FALSE(group_.WaitUntil([&] { return group_.FindLeader().has_value(); }, 30s));
  EXPECT_THAT(group_.GetGroup(1)->GetStatus().blocked_reason, HasSubstr("waiting for a member that has it"));
  group_.Start(0);
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, EachDiskInTurnIsReplacedByAnEmptyOne) {
  for (const size_t index : {0, 1, 2}) {
    group_.GetHost(index).Kill();
    group_.GetHost(index).WipeDisk();
    group_.Start(index);
    ExpectRecovery();
  }
  EXPECT_GE(group_.SumMetric("raft_snapshots_installed_total"), 3);
}

TEST_P(GroupScenarioTest, SnapshotTransferOutlastsTheRetainedLog) {
  group_.GetHost(2).Kill();
  group_.GetHost(2).WipeDisk();
  group_.Start(2);
  const uint64_t& chunk_count =
      group_.GetHost(2).runtime().metrics().GetValue("rpc_requests_total{method=\"SnapshotChunk\"}");
  for (int step = 0; step < 50'000 && chunk_count < 2; ++step) RunFor(100us);
  ASSERT_EQ(chunk_count, 2);
  // Meanwhile the leader compacts its log beyond the start of the transfer, and the keys that were sent change.
  group_.GetHost(2).Pause(/*freezes_clock=*/false);
  RunFor(2500ms);
  ASSERT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 0);
  group_.GetHost(2).Resume();
  ExpectRecovery();
  EXPECT_EQ(group_.SumMetric("raft_snapshots_installed_total"), 1);
}

TEST_P(GroupScenarioTest, CorruptStoreIsKeptUntilItsReplacementIsInstalled) {
  CorruptStore(0);
  group_.SetIsolated(0, true);
  group_.Start(0);
  RunFor(10s);
  EXPECT_THAT(ListFiles(0), testing::Contains("store-1"));
  group_.SetIsolated(0, false);
  ExpectRecovery();
  RunFor(1s);
  EXPECT_THAT(ListFiles(0), testing::Not(testing::Contains("store-1")));
}

TEST_P(GroupScenarioTest, TwoCorruptStoresAreRebuiltFromTheThird) {
  CorruptStore(0);
  CorruptStore(1);
  group_.StartAll();
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, Pr321LeaderStepsDownAfterAFailedWrite) {
  group_.GetHost(0).SetDiskErrorProbability(1);
  EXPECT_TRUE(group_.WaitUntil([&] { return !group_.GetGroup(0)->GetLeaderTerm(); }, 200ms));
  EXPECT_FALSE(group_.GetGroup(0)->GetStorageStatus().ok());
  EXPECT_TRUE(group_.WaitForProgress(2s));
  group_.GetHost(0).SetDiskErrorProbability(0);
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, Pr466FollowerDoesNotAcknowledgeAFailedWrite) {
  group_.GetHost(1).SetDiskErrorProbability(1);
  group_.GetHost(2).Kill();
  RunFor(100ms);
  const uint64_t write_count = group_.history().write_count;
  RunFor(5s);
  EXPECT_EQ(group_.history().write_count, write_count);
  group_.GetHost(1).SetDiskErrorProbability(0);
  group_.Start(2);
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, CommitsContinueOnFullDisks) {
  for (const size_t index : {0, 1, 2}) {
    const DiskSpace space = *group_.simulator().Run(group_.GetHost(index).runtime().disk().GetSpace());
    group_.GetHost(index).SetDiskCapacity(space.total_bytes - space.available_bytes);
  }
  RunFor(20s);
  EXPECT_GT(group_.SumMetric("raft_full_disk_errors_total"), 0);
  const auto is_space_low = [&] {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](size_t index) { return group_.GetGroup(index)->IsSpaceLow(); });
  };
  EXPECT_TRUE(is_space_low());
  ExpectRecovery();
  group_.GetHost(0).SetDiskCapacity(kGiB);
  RunFor(5s);
  EXPECT_TRUE(is_space_low()) << "one member with space is not a quorum";
  group_.GetHost(1).SetDiskCapacity(kGiB);
  RunFor(5s);
  EXPECT_FALSE(is_space_low());
}

TEST_P(GroupScenarioTest, FullFollowerKeepsItsStoreWhileOnlyTheLeaderHasAnother) {
  group_.SetIsolated(2, true);
  const DiskSpace space = *group_.simulator().Run(group_.GetHost(2).runtime().disk().GetSpace());
  group_.GetHost(2).SetDiskCapacity(space.total_bytes - space.available_bytes + kSmallLogOptions.reserve_bytes / 2);
  RunFor(5s);
  CorruptStore(1);
  RunFor(1s);
  group_.SetIsolated(2, false);
  const auto lacks_store = [&] { return !group_.GetGroup(2)->GetStorageStatus().ok(); };
  EXPECT_FALSE(group_.WaitUntil(lacks_store, 10s));
  EXPECT_GT(group_.GetHost(2).runtime().metrics().GetValue("rpc_requests_total{method=\"SnapshotChunk\"}"), 0);
  group_.Start(1);
  ExpectRecovery();
}

TEST_P(GroupScenarioTest, TransfersLeadershipOnRequest) {
  EXPECT_TRUE(group_.simulator().Run(group_.GetGroup(0)->TransferLeadership(NodeId(3))).ok());
  EXPECT_TRUE(group_.WaitUntil([&] { return group_.FindLeader() == 2; }, 200ms));
  RunFor(200ms);
  EXPECT_EQ(group_.GetGroup(1)->MakeNotLeaderError(), MakeRedirectError("meta-2:1"));
  group_.GetHost(1).Kill();
  EXPECT_EQ(group_.simulator().Run(group_.GetGroup(2)->TransferLeadership(NodeId(2))).code, ErrorCode::kUnavailable);
  EXPECT_TRUE(group_.WaitForProgress(1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupScenarioTest, testing::Range<uint64_t>(1, 11), testing::PrintToStringParamName());

TEST(GroupMembershipTest, GrowsFromOneMemberAndMovesToOtherNodes) {
  TestGroup group(1, 1, 6, kSmallLogOptions);
  group.StartAll();
  ASSERT_TRUE(group.WaitForProgress(1s));
  group.GetHost(0).CutPower();
  group.Start(0);
  for (const std::vector<size_t>& hosts : {std::vector<size_t>{0}, {0, 1, 2}, {3, 4, 5}, {0, 1, 2, 3, 4}}) {
    group.SetDesiredHosts(hosts);
    ASSERT_TRUE(group.WaitForProgress(5s)) << group.DescribeMembers();
    ASSERT_TRUE(group.WaitForConvergence(20s)) << group.DescribeMembers();
  }
}

TEST(GroupMembershipTest, ReplacesADeadMember) {
  TestGroup group(1, 3, 4, kSmallLogOptions);
  group.StartAll();
  ASSERT_TRUE(group.WaitForProgress(2s));
  group.GetHost(0).Kill();
  group.SetDesiredHosts({3, 1, 2});
  EXPECT_TRUE(group.WaitForConvergence(10s)) << group.DescribeMembers();
}

}  // namespace
}  // namespace rowan
