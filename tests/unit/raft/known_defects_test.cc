// Defects that canonical/raft had in version 0.15, named by the pull request that fixed each. Those that need a disk
// are in group_scenario_test.cc (321, 466) and segmented_log_test.cc (371).
#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace rowan {
namespace {

template <typename Body>
size_t CountMessages(const std::vector<RaftMessage>& messages, const std::function<bool(const Body&)>& predicate) {
  return std::ranges::count_if(messages, [&](const RaftMessage& message) {
    return std::holds_alternative<Body>(message.body) && predicate(std::get<Body>(message.body));
  });
}

bool IsNotFinalVote(const RaftMessage& message) {
  const auto* request = std::get_if<VoteRequest>(&message.body);
  return request == nullptr || request->is_pre_vote;
}

TEST(KnownDefectsTest, Pr336EntryOfAnEarlierTermDoesNotCommitByReplicaCount) {
  CoreCluster cluster(3, {.max_batch_bytes = 1});
  cluster.Connect({1});
  const LogIndex old_index = cluster.Propose(1, "earlier term");
  // Node 1 wins a later term and replicates the old entry to everybody, but not its no-op.
  cluster.SetFilter([](const RaftMessage& message) {
    const auto* request = std::get_if<AppendRequest>(&message.body);
    return request == nullptr || request->entries.empty() || request->entries[0].term < message.term;
  });
  ASSERT_TRUE(cluster.Elect(1, {1, 2, 3}));
  cluster.Tick({1}, 200ms);
  ASSERT_EQ(cluster.GetCore(1).replicator().GetQuorumIndex(), old_index);
  EXPECT_LT(cluster.GetCore(1).commit_index(), old_index);
}

TEST(KnownDefectsTest, Pr336NoOpCommitsEarlierEntriesWithoutAProposal) {
  CoreCluster cluster(3);
  const LogIndex index = cluster.Propose(1, "command");
  ASSERT_LT(cluster.GetCore(2).commit_index(), index);
  cluster.Connect({2, 3});
  ASSERT_TRUE(cluster.Elect(2, {3}));
  EXPECT_EQ(cluster.GetCore(2).commit_index(), index + 1);
}

TEST(KnownDefectsTest, Pr336CommitAdvancesWhileFollowersAlwaysLag) {
  CoreCluster cluster(3);
  RaftCore& leader = cluster.GetCore(1);
  for (int count = 0; count < 10; ++count) {
    const LogIndex index = *leader.Propose(Buffer::Copy("sent"));
    for (OutgoingMessage& outgoing : leader.TakeOutput().messages) {
      cluster.GetCore(outgoing.message.receiver.value()).Receive(outgoing.message);
    }
    ASSERT_TRUE(leader.Propose(Buffer::Copy("not sent yet")).ok());
    for (const size_t number : {2, 3}) {
      cluster.GetCore(number).BeginWrite();
      cluster.GetCore(number).CompleteWrite();
      for (OutgoingMessage& outgoing : cluster.GetCore(number).TakeOutput().messages) leader.Receive(outgoing.message);
    }
    EXPECT_EQ(leader.commit_index(), index);
  }
}

TEST(KnownDefectsTest, Pr429VoteLeavesOnlyAfterItIsDurable) {
  CoreCluster cluster(3);
  cluster.Connect({2, 3});
  cluster.GetNode(3).is_disk_stalled = true;
  EXPECT_FALSE(cluster.Elect(2, {3}));
  cluster.GetNode(3).is_disk_stalled = false;
  EXPECT_TRUE(cluster.Elect(2, {}));
}

TEST(KnownDefectsTest, Pr429And467CampaignWaitsForThePendingAppend) {
  CoreCluster cluster(3);
  cluster.GetNode(2).is_disk_stalled = true;
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "in memory only");
  cluster.SetFilter(IsNotFinalVote);
  cluster.GetCore(3).StepDown();
  cluster.GetCore(2).Receive(
      {GroupId(1), NodeId(2), cluster.members()[0], kBootstrapDisk, cluster.GetCore(1).term(), TransferRequest{}});
  cluster.Deliver();
  const auto count_requests = [&] {
    return CountMessages<VoteRequest>(cluster.dropped_messages(), [&](const VoteRequest& request) {
      return !request.is_pre_vote && request.last.index == index;
    });
  };
  EXPECT_EQ(count_requests(), 0);
  cluster.GetNode(2).is_disk_stalled = false;
  cluster.Deliver();
  EXPECT_EQ(count_requests(), 2);
}

TEST(KnownDefectsTest, Pr353InstalledSnapshotEndsACampaign) {
  CoreCluster cluster(3);
  cluster.SetFilter(
      [](const RaftMessage& message) { return message.sender.node != NodeId(1) && IsNotFinalVote(message); });
  ASSERT_FALSE(cluster.Elect(2, {1, 3}));
  RaftCore& core = cluster.GetCore(2);
  core.RecordCheckpoint({{Term(2), LogIndex(50)}, core.log().membership()});
  cluster.Connect({2, 3});
  for (RaftMessage& message : std::exchange(cluster.dropped_messages(), {})) {
    if (message.receiver == NodeId(3)) cluster.GetCore(3).Receive(message);
  }
  cluster.Deliver();
  EXPECT_FALSE(core.is_leader());
}

TEST(KnownDefectsTest, Pr367WriteOfAnEarlierTermAcknowledgesNothingToTheNewLeader) {
  CoreCluster cluster(5);
  cluster.GetNode(2).is_disk_stalled = true;
  cluster.Connect({1, 2});
  const LogIndex index = cluster.Propose(1, "replaced");
  cluster.Connect({2, 3, 4, 5});
  ASSERT_TRUE(cluster.Elect(3, {4, 5}));
  ASSERT_EQ(cluster.GetCore(2).log().GetPosition(index).term, cluster.GetCore(3).term());

  // The write of the replaced entry completes, and that of its replacement stalls.
  cluster.GetNode(2).pending_write.reset();
  cluster.GetCore(2).CompleteWrite();
  cluster.Tick({3}, 100ms);
  EXPECT_EQ(cluster.GetCore(3).replicator().GetDurableIndex(NodeId(2)), index - 1);
}

TEST(KnownDefectsTest, Pr357SnapshotNeitherLowersTheTermNorClearsTheVote) {
  CoreCluster cluster(3);
  cluster.Connect({2, 3});
  ASSERT_TRUE(cluster.Elect(2, {3}));
  const HardState state = cluster.GetNode(3).disk.back().state;
  RaftCore& core = cluster.GetCore(3);
  core.RecordCheckpoint({{Term(2), LogIndex(50)}, core.log().membership()});
  EXPECT_EQ(core.BeginWrite().state, state);
}

TEST(KnownDefectsTest, Pr354MembershipRollsBackAfterCompaction) {
  CoreCluster cluster(3, {.retained_log_bytes = 0});
  RaftCore& core = cluster.GetCore(1);
  const Membership original = core.log().membership();
  cluster.Connect({1});
  std::vector<GroupMember> desired = cluster.members();
  desired.push_back({NodeId(4), "4"});
  core.SetDesiredMembers(desired);
  cluster.Tick({1}, 50ms);
  ASSERT_EQ(core.log().membership().size(), 4);
  core.RecordCheckpoint(core.log().MakeBase(core.commit_index()));
  ASSERT_EQ(core.log().base_index(), core.commit_index());

  cluster.Connect({2, 3});
  ASSERT_TRUE(cluster.Elect(2, {3}));
  cluster.Connect({1, 2, 3});
  cluster.Tick({2}, 200ms);
  EXPECT_EQ(core.log().membership(), original);
}

TEST(KnownDefectsTest, Pr423CommitAndCheckpointMayOutrunTheLocalLog) {
  CoreCluster cluster(3);
  RaftCore& leader = cluster.GetCore(1);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.Propose(1, "being written");
  const LogIndex index = cluster.Propose(1, "never written");
  ASSERT_EQ(leader.commit_index(), index);
  leader.RecordCheckpoint(leader.log().MakeBase(index));
  cluster.GetNode(1).is_disk_stalled = false;
  cluster.Propose(1, "after the checkpoint");

  const LogBatch recovered = MergeBatches(cluster.GetNode(1).disk, {});
  EXPECT_EQ(recovered.GetLastPosition(), leader.log().last());
  EXPECT_EQ(recovered.state.lost_position, LogPosition());
}

TEST(KnownDefectsTest, Pr483TruncatedEntryThatArrivesAgainIsWrittenAgain) {
  MemoryLog log({}, {});
  const LogEntry entry{Term(2), Buffer::Copy("entry")};
  log.Append(entry);
  ASSERT_EQ(log.BeginWrite(kMiB).size(), 1);
  log.TruncateAfter(LogIndex());
  log.Append({Term(3), Empty{}});
  log.TruncateAfter(LogIndex());
  log.Append(entry);
  log.CompleteWrite();
  EXPECT_EQ(log.durable_index(), LogIndex());
  EXPECT_EQ(log.BeginWrite(kMiB), std::vector{entry});
  log.CompleteWrite();
  EXPECT_EQ(log.durable_index(), LogIndex(1));
}

}  // namespace
}  // namespace rowan
