// Invariant I15, message by message, in a group without witnesses. witness_test.cc has the groups with them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace rowan {
namespace {

using testing::HasSubstr;

void RollBack(CoreCluster& cluster, size_t number, size_t batch_count) {
  cluster.GetNode(number).disk.resize(batch_count);
  cluster.Restart(number);
}

// Nodes 1 and 2 commit an entry that node 3 lacks. Then node 1 is unreachable, and node 2 loses the entry.
LogPosition CommitAndRollBack(CoreCluster& cluster) {
  const size_t batch_count = cluster.GetNode(2).disk.size();
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "acknowledged");
  EXPECT_EQ(cluster.GetCore(1).commit_index(), index);
  cluster.Connect({2, 3});
  RollBack(cluster, 2, batch_count);
  return cluster.GetCore(1).log().last();
}

bool HasLeader(CoreCluster& cluster, const std::vector<size_t>& numbers) {
  return std::ranges::any_of(numbers, [&](size_t number) { return cluster.GetCore(number).is_leader(); });
}

TEST(RestartRecoveryTest, RolledBackAndLaggingMembersWaitForTheThird) {
  CoreCluster cluster(3);
  const LogPosition position = CommitAndRollBack(cluster);
  cluster.Tick({2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3}));
  EXPECT_THAT(cluster.GetCore(2).GetBlockedReason(), HasSubstr("1 of the 2 required peers"));

  ASSERT_TRUE(cluster.GetCore(2).TakeOutput().needs_observers);
  cluster.GetCore(2).RecordObservers({3, 2, {position.term, position.index}});
  cluster.Tick({2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3}));
  EXPECT_THAT(cluster.GetCore(2).GetBlockedReason(), HasSubstr("waiting for a member that has it"));

  cluster.Connect({1, 2, 3});
  cluster.Tick({1, 2, 3}, 3s);
  EXPECT_TRUE(cluster.GetCore(2).log().Contains(position));
  EXPECT_EQ(cluster.GetCore(2).GetBlockedReason(), "");
}

TEST(RestartRecoveryTest, RequiresAMajorityOfTheObservers) {
  CoreCluster cluster(3);
  cluster.Connect({2, 3});
  cluster.Restart(2);
  cluster.GetCore(2).RecordObservers({4, 2});
  cluster.Tick({2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3}));
  cluster.GetCore(2).RecordObservers({4, 3});
  cluster.Tick({2, 3}, 2s);
  EXPECT_TRUE(HasLeader(cluster, {2, 3}));
}

TEST(RestartRecoveryTest, ObserversRevealARollbackOfEveryDisk) {
  CoreCluster cluster(3);
  const size_t batch_count = cluster.GetNode(1).disk.size();
  const CommitPoint seen{cluster.GetCore(1).term(), cluster.Propose(1, "first")};
  for (const size_t number : {1, 2, 3}) {
    std::erase_if(cluster.GetNode(number).disk,
                  [&](const LogBatch& batch) { return batch.GetLastPosition().index == seen.commit_index; });
    cluster.Restart(number);
  }
  ASSERT_EQ(cluster.GetNode(1).disk.size(), batch_count);
  cluster.Deliver();
  for (const size_t number : {1, 2, 3}) cluster.GetCore(number).RecordObservers({3, 1, seen});
  cluster.Tick({1, 2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {1, 2, 3}));
}

TEST(RestartRecoveryTest, DetectedCorruptionOverridesStaleObservers) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  cluster.Propose(1, "corrupted");
  cluster.Propose(1, "intact");
  std::vector<LogBatch>& disk = cluster.GetNode(2).disk;
  disk.erase(disk.end() - 2);
  cluster.Connect({2, 3});
  cluster.Restart(2);
  cluster.GetCore(2).RecordObservers({3, 3});
  cluster.Tick({2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3}));
}

TEST(RestartRecoveryTest, RolledBackMemberDoesNotHelpADeposedLeader) {
  CoreCluster cluster(3);
  const size_t batch_count = cluster.GetNode(2).disk.size();
  cluster.Connect({2, 3});
  ASSERT_TRUE(cluster.Elect(3, {2}));
  RollBack(cluster, 2, batch_count);
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "of the old term");
  const uint64_t round = cluster.GetCore(1).replicator().RequestRound();
  cluster.Tick({1, 2}, 300ms);
  ASSERT_EQ(cluster.GetCore(2).log().durable_index(), index);
  EXPECT_LT(cluster.GetCore(1).commit_index(), index);
  EXPECT_LT(cluster.GetCore(1).replicator().GetConfirmedRound(), round);
}

TEST(RestartRecoveryTest, AcknowledgementFromBeforeARollbackIsNotCounted) {
  CoreCluster cluster(5);
  const size_t batch_count = cluster.GetNode(2).disk.size();
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "on two disks");
  // Node 2 loses the entry and recovers from three peers that never had it. The leader does not hear from node 2.
  cluster.Connect({2, 3, 4, 5});
  RollBack(cluster, 2, batch_count);
  cluster.Deliver();
  ASSERT_EQ(cluster.GetCore(2).GetBlockedReason(), "");

  cluster.Connect({1, 3});
  cluster.Tick({1}, 300ms);
  ASSERT_EQ(cluster.GetCore(3).log().durable_index(), index);
  EXPECT_LT(cluster.GetCore(1).commit_index(), index);
}

TEST(RestartRecoveryTest, VoteFromBeforeARollbackIsNotCounted) {
  CoreCluster cluster(5);
  const size_t batch_count = cluster.GetNode(2).disk.size();
  // Node 5 gets every pre-vote and the vote of node 2. Its other vote requests are delayed.
  cluster.SetFilter([](const RaftMessage& message) {
    const auto* request = std::get_if<VoteRequest>(&message.body);
    return request == nullptr || request->is_pre_vote || message.receiver == NodeId(2);
  });
  for (const size_t number : {1, 2, 3, 4}) cluster.GetCore(number).StepDown();
  while (cluster.dropped_messages().empty()) cluster.Tick({5}, 50ms);
  const std::vector<RaftMessage> delayed_requests = cluster.dropped_messages();

  cluster.Connect({1, 2, 3, 4});
  RollBack(cluster, 2, batch_count);
  cluster.Deliver();
  ASSERT_EQ(cluster.GetCore(2).GetBlockedReason(), "");
  ASSERT_LT(cluster.GetCore(2).term(), cluster.GetCore(5).term());

  cluster.Connect({1, 5});
  cluster.GetCore(1).Receive(delayed_requests.front());
  cluster.Deliver();
  ASSERT_EQ(cluster.GetNode(1).disk.back().state.vote, NodeId(5));
  EXPECT_FALSE(cluster.GetCore(5).is_leader());
}

TEST(RestartRecoveryTest, EmptyDiskHasNoVoteUntilItHasReplacedItsPredecessor) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "acknowledged");
  cluster.Connect({2, 3});
  RollBack(cluster, 2, 0);
  EXPECT_FALSE(cluster.Elect(3, {2}));

  cluster.Connect({1, 2, 3});
  cluster.Tick({1, 2, 3}, 1s);
  const Replica& replica = *FindReplica(cluster.GetCore(3).log().membership(), NodeId(2));
  EXPECT_TRUE(replica.is_voter);
  EXPECT_NE(replica.disk, kBootstrapDisk);
  EXPECT_GT(cluster.GetCore(2).commit_index(), index);
}

TEST(RestartRecoveryTest, TwoRolledBackMembersOfFiveDoNotVouchForEachOther) {
  CoreCluster cluster(5);
  const size_t batch_count = cluster.GetNode(2).disk.size();
  cluster.Connect({1, 2, 3});
  cluster.Propose(1, "acknowledged");
  cluster.Connect({2, 3, 4, 5});
  for (const size_t number : {2, 3}) RollBack(cluster, number, batch_count);
  for (const size_t number : {2, 3}) cluster.GetCore(number).RecordObservers({3, 0});
  cluster.Tick({2, 3, 4, 5}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3, 4, 5}));
}

TEST(RestartRecoveryTest, SecondFormattingGivesNoVoteWhateverTheObserversSay) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  cluster.Propose(1, "acknowledged");
  cluster.Connect({2, 3});
  cluster.GetNode(2).disk.clear();
  cluster.Restart(2, /*is_bootstrap=*/true);
  cluster.GetCore(2).RecordObservers({3, 3});
  cluster.Tick({2, 3}, 5s);
  EXPECT_FALSE(HasLeader(cluster, {2, 3}));
}

}  // namespace
}  // namespace rowan
