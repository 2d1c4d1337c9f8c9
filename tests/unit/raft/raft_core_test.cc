#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace rowan {
namespace {

TEST(RaftCoreTest, PreferredLeaderWinsAtBootstrapWithoutATimeout) {
  CoreCluster cluster(3);
  EXPECT_TRUE(cluster.GetCore(1).is_leader());
  for (size_t number = 1; number <= 3; ++number) {
    EXPECT_EQ(cluster.GetCore(number).commit_index(), LogIndex(2));
    EXPECT_EQ(cluster.GetCore(number).GetBlockedReason(), "");
  }
}

TEST(RaftCoreTest, IsolatedFollowerDoesNotRaiseItsTerm) {
  CoreCluster cluster(3);
  const Term term = cluster.GetCore(1).term();
  cluster.Connect({1, 2});
  cluster.Tick({1, 2, 3}, 10s);
  cluster.Connect({1, 2, 3});
  cluster.Tick({1, 2, 3}, 1s);
  EXPECT_EQ(cluster.GetCore(3).term(), term);
  EXPECT_TRUE(cluster.GetCore(1).is_leader());
}

TEST(RaftCoreTest, FollowerThatHearsTheLeaderRefusesPreVotes) {
  CoreCluster cluster(3);
  const Term term = cluster.GetCore(1).term();
  cluster.SetFilter(
      [](const RaftMessage& message) { return message.sender.node != NodeId(1) || message.receiver != NodeId(3); });
  cluster.Tick({1, 2, 3}, 10s);
  EXPECT_EQ(cluster.GetCore(2).term(), term);
  EXPECT_TRUE(cluster.GetCore(1).is_leader());
}

TEST(RaftCoreTest, LeaderWithoutAQuorumStepsDown) {
  CoreCluster cluster(3);
  cluster.Connect({1});
  cluster.Tick({1}, 1100ms);
  EXPECT_FALSE(cluster.GetCore(1).is_leader());
}

TEST(RaftCoreTest, ReadsShareTheRoundAfterTheOneInFlight) {
  CoreCluster cluster(3);
  Replicator& replicator = cluster.GetCore(1).replicator();
  const uint64_t first_round = replicator.RequestRound();
  const std::vector<OutgoingMessage> first_requests = cluster.GetCore(1).TakeOutput().messages;
  ASSERT_EQ(first_requests.size(), 2);

  const uint64_t second_round = replicator.RequestRound();
  EXPECT_GT(second_round, first_round);
  EXPECT_EQ(replicator.RequestRound(), second_round);
  EXPECT_TRUE(cluster.GetCore(1).TakeOutput().messages.empty());

  cluster.GetCore(2).Receive(first_requests[0].message);
  cluster.GetCore(1).Receive(cluster.GetCore(2).TakeOutput().messages.at(0).message);
  EXPECT_EQ(replicator.GetConfirmedRound(), first_round);
  cluster.Deliver();
  EXPECT_EQ(replicator.GetConfirmedRound(), second_round);
}

TEST(RaftCoreTest, DeposedLeaderConfirmsNoRound) {
  CoreCluster cluster(3);
  cluster.Connect({2, 3});
  ASSERT_TRUE(cluster.Elect(2, {3}));
  const uint64_t round = cluster.GetCore(1).replicator().RequestRound();
  cluster.Deliver();
  EXPECT_LT(cluster.GetCore(1).replicator().GetConfirmedRound(), round);
  cluster.Connect({1, 3});
  cluster.Tick({1}, 100ms);
  EXPECT_FALSE(cluster.GetCore(1).is_leader());
}

TEST(RaftCoreTest, BoundsEntriesInFlightAndUncommitted) {
  CoreCluster cluster(
      3, {.max_batch_bytes = 2 * kKiB, .max_in_flight_bytes = 4 * kKiB, .max_uncommitted_bytes = 16 * kKiB});
  cluster.GetNode(2).is_disk_stalled = cluster.GetNode(3).is_disk_stalled = true;
  size_t accepted_count = 0;
  while (cluster.GetCore(1).Propose(Buffer::AllocateZeroed(kKiB)).ok()) ASSERT_LE(++accepted_count, 16);
  cluster.Deliver();
  EXPECT_EQ(cluster.GetCore(2).log().last_index(), LogIndex(2 + 4));

  cluster.GetNode(2).is_disk_stalled = false;
  cluster.Deliver();
  EXPECT_EQ(cluster.GetCore(1).commit_index(), LogIndex(2 + accepted_count));
}

TEST(RaftCoreTest, TransferCommitsPendingEntriesFirst) {
  CoreCluster cluster(3);
  const LogIndex index = *cluster.GetCore(1).Propose(Buffer::Copy("pending"));
  EXPECT_EQ(cluster.GetCore(1).BeginTransfer(NodeId(9)).code, ErrorCode::kInvalidArgument);
  ASSERT_TRUE(cluster.GetCore(1).BeginTransfer(NodeId(3)).ok());
  EXPECT_EQ(cluster.GetCore(1).Propose(Buffer()).code(), ErrorCode::kUnavailable);
  cluster.Deliver();
  EXPECT_TRUE(cluster.GetCore(3).is_leader());
  EXPECT_GE(cluster.GetCore(1).commit_index(), index);
}

TEST(RaftCoreTest, LeaderWithAStalledDiskTransfersLeadership) {
  CoreCluster cluster(3);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.Propose(1, "command");
  cluster.Tick({1, 2, 3}, 2s);
  EXPECT_TRUE(cluster.GetCore(2).is_leader() || cluster.GetCore(3).is_leader());
}

TEST(RaftCoreTest, SuccessorOfAStalledLeaderCountsTheVoteOfAMemberWhosePreVoteIsLate) {
  CoreCluster cluster(3);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.SetFilter([](const RaftMessage& message) {
    const auto* response = std::get_if<VoteResponse>(&message.body);
    return response == nullptr || !response->is_pre_vote || message.sender.node != NodeId(3);
  });
  ASSERT_TRUE(cluster.GetCore(1).BeginTransfer(NodeId(2)).ok());
  cluster.Deliver();
  EXPECT_TRUE(cluster.GetCore(2).is_leader());
}

// Ticks all three nodes, those of `unfit_numbers` with a nearly full disk.
void TickWithFullDisks(CoreCluster& cluster, const std::set<size_t>& unfit_numbers, Duration duration,
                       const std::set<size_t>& damaged_numbers = {}) {
  for (Duration elapsed{}; elapsed < duration; elapsed += GetTickInterval({})) {
    for (const size_t number : {1, 2, 3}) {
      cluster.GetCore(number).Tick(
          {.is_space_low = unfit_numbers.contains(number), .lacks_records = damaged_numbers.contains(number)});
    }
    cluster.Deliver();
  }
}

TEST(RaftCoreTest, UnfitPreferredLeaderHandsOverAndWaitsLongerAfterEachRelapse) {
  CoreCluster cluster(3);
  for (const Duration recovery_duration : {5s, 10s, 20s}) {
    TickWithFullDisks(cluster, {1}, 300ms);
    EXPECT_FALSE(cluster.GetCore(1).is_leader());
    const Term term = cluster.GetCore(1).term();
    TickWithFullDisks(cluster, {1}, 30s);
    TickWithFullDisks(cluster, {}, recovery_duration - 500ms);
    EXPECT_EQ(cluster.GetCore(1).term(), term);
    TickWithFullDisks(cluster, {}, 1s);
    EXPECT_TRUE(cluster.GetCore(1).is_leader());
  }
}

TEST(RaftCoreTest, StoreIsRedundantOnlyWhileAQuorumOfOthersHasStores) {
  CoreCluster cluster(3);
  cluster.Tick({1, 2, 3}, 1s);
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
  cluster.GetCore(2).SetNeedsSnapshot(true);
  cluster.Tick({1, 2, 3}, 1s);
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(2)));
  cluster.GetCore(2).SetNeedsSnapshot(false);
  cluster.Tick({1, 2, 3}, 1s);
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3))) << "the transfer to node 2 has not ended";
  cluster.GetCore(1).replicator().FinishSnapshot(NodeId(2));
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
  cluster.Connect({1, 3});
  cluster.Tick({1, 3}, 1s);
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
}

TEST(RaftCoreTest, StoreThatLacksRecordsMakesNoOtherRedundant) {
  CoreCluster cluster(3);
  TickWithFullDisks(cluster, {3}, 1s, /*damaged_numbers=*/{2});
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
}

TEST(RaftCoreTest, StoreThatLacksRecordsOnAFullDiskMakesNoOtherRedundant) {
  CoreCluster cluster(3);
  TickWithFullDisks(cluster, {2, 3}, 1s, /*damaged_numbers=*/{2});
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
}

TEST(RaftCoreTest, LeaderThatLacksRecordsSendsNoSnapshotToAFullDisk) {
  CoreCluster cluster(3);
  cluster.GetNode(2).is_disk_stalled = true;
  ASSERT_TRUE(cluster.GetCore(1).Propose(Buffer::Copy("command")).ok());
  TickWithFullDisks(cluster, {2}, 10s, /*damaged_numbers=*/{1, 3});
  ASSERT_TRUE(cluster.GetCore(1).is_leader());
  cluster.GetNode(2).is_disk_stalled = false;
  cluster.Deliver();
  cluster.Tick({1, 2, 3}, 1s);
  // The receiver of a snapshot would not count.
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsStoreRedundant(NodeId(3)));
}

TEST(RaftCoreTest, SilentMemberCountsAsHavingNoSpace) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  TickWithFullDisks(cluster, {2}, 6s);
  ASSERT_TRUE(cluster.GetCore(1).is_leader());
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsQuorumSpaceLow(/*is_own_space_low=*/false));
}

TEST(RaftCoreTest, UnfitLeaderStaysIfAllMembersAreUnfit) {
  CoreCluster cluster(3);
  const Term term = cluster.GetCore(1).term();
  TickWithFullDisks(cluster, {2}, 1s);
  EXPECT_FALSE(cluster.GetCore(1).replicator().IsQuorumSpaceLow(/*is_own_space_low=*/false));
  TickWithFullDisks(cluster, {2, 3}, 1s);
  EXPECT_TRUE(cluster.GetCore(1).replicator().IsQuorumSpaceLow(/*is_own_space_low=*/false));
  TickWithFullDisks(cluster, {1, 2, 3}, 30s);
  EXPECT_EQ(cluster.GetCore(1).term(), term);
}

TEST(SlownessDetectorTest, IgnoresOneLongPauseAndDetectsRepeatedOnes) {
  SlownessDetector detector;
  detector.RecordTick(50ms, 1min);
  EXPECT_FALSE(detector.IsSlow());
  detector.RecordTick(50ms, 370ms);
  EXPECT_TRUE(detector.IsSlow());
  for (int count = 0; count < 20; ++count) detector.RecordTick(50ms, 1ms);
  EXPECT_FALSE(detector.IsSlow());
}

TEST(RaftCoreTest, LeaderWithoutAStoreTransfersEvenToAVoterThatIsBeingRemoved) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  cluster.Tick({1, 2}, 1s);
  cluster.GetCore(1).SetDesiredMembers({cluster.members()[0], cluster.members()[2]});
  cluster.GetCore(1).SetNeedsSnapshot(true);
  cluster.Tick({1, 2}, 200ms);
  EXPECT_TRUE(cluster.GetCore(2).is_leader());
}

TEST(RaftCoreTest, IgnoresMalformedMessages) {
  CoreCluster cluster(3);
  const Term term = cluster.GetCore(1).term();
  const auto send = [&](size_t sender, size_t receiver, RaftMessage::Body body) {
    cluster.GetCore(receiver).Receive(
        {GroupId(1), NodeId(receiver), cluster.members()[sender - 1], kBootstrapDisk, term, std::move(body)});
    cluster.Deliver();
  };
  const LogPosition last = cluster.GetCore(2).log().last();
  send(1, 2, AppendRequest{.previous = last, .entries = {{term + 1, Empty{}}}});
  send(1, 2, AppendRequest{.previous = last, .entries = {{Term(), Empty{}}}});
  send(1, 2, AppendRequest{.previous = {term, LogIndex(UINT64_MAX)}, .entries = {{term, Empty{}}}});
  send(2, 1,
       AppendResponse{.round = 1, .matched_index = LogIndex(99), .durable_index = LogIndex(99), .is_counted = true});
  EXPECT_EQ(cluster.GetCore(2).log().last(), last);
  EXPECT_EQ(cluster.GetCore(1).commit_index(), last.index);
}

TEST(RaftCoreTest, FollowerKeepsCommittedEntriesThatALeaderContradicts) {
  CoreCluster cluster(3);
  const LogPosition last = cluster.GetCore(2).log().last();
  cluster.GetCore(2).Receive({GroupId(1), NodeId(2), cluster.members()[2], kBootstrapDisk, Term(9),
                              AppendRequest{.previous = kBootstrapPosition, .entries = {{Term(9), Empty{}}}}});
  EXPECT_EQ(cluster.GetCore(2).log().last(), last);
  EXPECT_NE(cluster.GetCore(2).GetBlockedReason().find("contradicts"), std::string::npos);
  EXPECT_TRUE(cluster.GetCore(2).TakeOutput().messages.empty());
}

}  // namespace
}  // namespace rowan
