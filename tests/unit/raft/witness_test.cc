// Invariant I15 in a group with witnesses, message by message. No observer knows of any commit.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

class WitnessTest : public testing::Test {
 protected:
  explicit WitnessTest(RaftOptions options = {}) : cluster_(3, options) {
    cluster_.SetDesiredWitnesses({11, 12, 13});
    cluster_.Tick({1, 2, 3}, 300ms);
    EXPECT_TRUE(leader().HasCommittedWitnesses());
  }

  RaftCore& leader() { return cluster_.GetCore(1); }
  GroupStatus GetStatus(size_t number) {
    GroupStatus status;
    cluster_.GetCore(number).FillWitnessStatus(status);
    return status;
  }
  void SetStoresDown(const std::vector<size_t>& numbers, bool is_down = true) {
    for (const size_t number : numbers) cluster_.GetStore(number).is_down = is_down;
  }
  size_t GetBatchCount(size_t number) { return cluster_.GetNode(number).disk.size(); }
  // A gateway is down, and so are most other observers.
  void Restart(size_t number, size_t batch_count) {
    cluster_.GetNode(number).disk.resize(batch_count);
    cluster_.Restart(number);
    cluster_.GetCore(number).RecordObservers({.observer_count = 9, .silent_gateway_name = "gateway-0"});
  }
  void Restart(size_t number) { Restart(number, GetBatchCount(number)); }
  // Returns whether node 1 commits the entry within 200 ms.
  bool Commit() {
    const LogIndex index = cluster_.Propose(1, "command");
    cluster_.Tick({1}, 200ms);
    return leader().commit_index() >= index;
  }
  bool ElectsLeader(const std::vector<size_t>& numbers) {
    cluster_.Connect(numbers);
    cluster_.Tick(numbers, 10s);
    return std::ranges::any_of(numbers, [&](size_t number) { return cluster_.GetCore(number).is_leader(); });
  }

  CoreCluster cluster_;
};

TEST_F(WitnessTest, AllVotersCommitAndElectWithoutWitnesses) {
  const size_t call_count = cluster_.GetStore(11).call_count;
  const LogIndex index = cluster_.Propose(1, "command");
  EXPECT_EQ(leader().commit_index(), index);
  EXPECT_EQ(cluster_.GetStore(11).call_count, call_count);

  SetStoresDown({11, 12, 13});
  for (const size_t number : {1, 2, 3}) Restart(number);
  ASSERT_TRUE(ElectsLeader({1, 2, 3}));
  EXPECT_GT(cluster_.GetCore(2).commit_index(), index);
}

TEST_F(WitnessTest, MajorityCommitsOnlyWithAMajorityOfTheWitnesses) {
  cluster_.Connect({1, 2});
  SetStoresDown({11});
  EXPECT_TRUE(Commit());
  EXPECT_EQ(cluster_.GetStore(12).record.position, leader().log().last());

  SetStoresDown({12});
  EXPECT_FALSE(Commit());
  cluster_.Tick({1, 2}, 1s);
  EXPECT_TRUE(GetStatus(1).is_waiting_for_witnesses);
  EXPECT_TRUE(GetStatus(1).lacks_witnesses);
  EXPECT_THAT(GetStatus(1).silent_witnesses, ElementsAre(NodeId(11), NodeId(12)));

  SetStoresDown({11}, false);
  cluster_.Tick({1, 2}, 200ms);
  EXPECT_EQ(leader().commit_index(), leader().log().last_index());
  EXPECT_FALSE(GetStatus(1).is_waiting_for_witnesses);
}

TEST_F(WitnessTest, OnlyTheFirstCommitWaitsForASlowVoter) {
  cluster_.GetNode(3).is_disk_stalled = true;
  const LogIndex index = cluster_.Propose(1, "first");
  EXPECT_LT(leader().commit_index(), index);
  leader().EndWaitForAllVoters(cluster_.GetNode(1).index_awaiting_all_voters);
  cluster_.Deliver();
  EXPECT_EQ(leader().commit_index(), index);
  cluster_.Propose(1, "second");
  EXPECT_EQ(leader().commit_index(), index + 1);

  cluster_.GetNode(3).is_disk_stalled = false;
  cluster_.Propose(1, "third");
  const size_t call_count = cluster_.GetStore(11).call_count;
  cluster_.Propose(1, "fourth");
  EXPECT_EQ(leader().commit_index(), index + 3);
  EXPECT_EQ(cluster_.GetStore(11).call_count, call_count);
}

TEST_F(WitnessTest, WitnessesGetNoPositionThatOnlyTheLeaderHas) {
  cluster_.Connect({1, 2});
  ASSERT_TRUE(Commit());
  cluster_.Connect({1});
  ASSERT_FALSE(Commit());
  EXPECT_TRUE(ElectsLeader({2, 3}));
}

TEST_F(WitnessTest, OldDiskAndLaggingMemberWaitForTheThird) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  SetStoresDown({11});
  ASSERT_TRUE(Commit());
  const LogPosition position = leader().log().last();
  SetStoresDown({11}, false);
  SetStoresDown({12});
  Restart(2, batch_count);
  EXPECT_FALSE(ElectsLeader({2, 3}));
  EXPECT_THAT(cluster_.GetCore(2).GetBlockedReason(), HasSubstr("waiting for a member that has it"));

  EXPECT_TRUE(ElectsLeader({1, 2, 3}));
  EXPECT_TRUE(cluster_.GetCore(2).log().Contains(position));
}

TEST_F(WitnessTest, IntactDisksRecoverWithAMajorityOfTheWitnesses) {
  cluster_.Connect({1, 2});
  ASSERT_TRUE(Commit());
  SetStoresDown({11, 12});
  for (const size_t number : {2, 3}) Restart(number);
  EXPECT_FALSE(ElectsLeader({2, 3}));
  EXPECT_THAT(cluster_.GetCore(2).GetBlockedReason(), HasSubstr("the stores at 11, 12, 13"));
  SetStoresDown({11}, false);
  EXPECT_TRUE(ElectsLeader({2, 3}));
  EXPECT_TRUE(cluster_.GetCore(3).log().Contains(leader().log().last()));
}

TEST_F(WitnessTest, PausedLeaderCannotCommitWithAnAcknowledgementFromBeforeTheRollback) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  cluster_.GetNode(1).are_witness_calls_delayed = true;
  ASSERT_FALSE(Commit());
  const LogPosition position = leader().log().last();
  Restart(2, batch_count);
  ASSERT_TRUE(ElectsLeader({2, 3}));
  ASSERT_FALSE(cluster_.GetCore(3).log().Contains(position));

  cluster_.GetNode(1).are_witness_calls_delayed = false;
  cluster_.Deliver();
  EXPECT_LT(leader().commit_index(), position.index);
  EXPECT_FALSE(leader().is_leader());
}

TEST_F(WitnessTest, WitnessRefusesACandidateThatLacksACommitFromAfterTheRecovery) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  cluster_.GetNode(1).are_witness_calls_delayed = true;
  ASSERT_FALSE(Commit());
  Restart(2, batch_count);
  cluster_.GetNode(3).is_disk_stalled = true;  // Delays the election.
  cluster_.Connect({2, 3});
  cluster_.Tick({2}, 1200ms);
  ASSERT_FALSE(cluster_.GetCore(2).is_recovering());

  cluster_.GetNode(1).are_witness_calls_delayed = false;
  cluster_.Deliver();
  ASSERT_EQ(leader().commit_index(), leader().log().last_index());
  cluster_.GetNode(3).is_disk_stalled = false;
  EXPECT_FALSE(ElectsLeader({2, 3}));
}

TEST_F(WitnessTest, OldDiskConfirmsNoReadOfADeposedLeader) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.GetNode(1).are_witness_calls_delayed = true;
  cluster_.Connect({2, 3});
  ASSERT_TRUE(cluster_.Elect(3, {2}));
  cluster_.Connect({1, 2});
  Restart(2, batch_count);
  cluster_.Tick({2}, 2s);
  const uint64_t round = leader().replicator().RequestRound();
  cluster_.Deliver();
  EXPECT_TRUE(!leader().is_leader() || leader().replicator().GetConfirmedRound() < round);
}

TEST_F(WitnessTest, EmptyWitnessCountsOnlyOnceTheGroupHasReplacedIt) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  SetStoresDown({11});
  ASSERT_TRUE(Commit());
  SetStoresDown({11}, false);
  SetStoresDown({12});
  cluster_.GetStore(13) = {.disk = DiskId(99)};
  Restart(2, batch_count);
  EXPECT_FALSE(ElectsLeader({2, 3}));

  ASSERT_TRUE(ElectsLeader({1, 2, 3}));
  cluster_.Tick({1, 2, 3}, 10s);
  ASSERT_TRUE(leader().is_leader());
  cluster_.Connect({1, 2});
  EXPECT_TRUE(Commit());
}

TEST_F(WitnessTest, FormerWitnessesExposeADiskFromBeforeTheirReplacement) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  cluster_.SetDesiredWitnesses({14, 15, 16});
  SetStoresDown({11, 12});
  cluster_.Tick({1, 2}, 300ms);
  EXPECT_FALSE(Commit());
  SetStoresDown({11}, false);
  cluster_.Tick({1, 2}, 500ms);
  ASSERT_THAT(GetStatus(1).witnesses, ElementsAre(NodeId(14), NodeId(15), NodeId(16)));
  SetStoresDown({11, 13});
  ASSERT_TRUE(Commit());

  SetStoresDown({11, 12, 13}, false);
  Restart(2, batch_count);
  EXPECT_FALSE(ElectsLeader({2, 3}));
}

TEST_F(WitnessTest, AllVotersReplaceWitnessesThatAreLost) {
  SetStoresDown({11, 12, 13});
  cluster_.SetDesiredWitnesses({14, 15, 16});
  cluster_.Tick({1, 2, 3}, 300ms);
  EXPECT_TRUE(ElectsLeader({2, 3}));
}

TEST_F(WitnessTest, WitnessThatAnswersIsNotGivenUpForOneThatDoesNot) {
  SetStoresDown({14});
  cluster_.SetDesiredWitnesses({11, 12, 14});
  cluster_.Tick({1, 2, 3}, 3s);
  EXPECT_THAT(GetStatus(1).witnesses, UnorderedElementsAre(NodeId(11), NodeId(12), NodeId(13)));
}

TEST_F(WitnessTest, RemovalOfAVoterNeedsTheWitnesses) {
  const size_t batch_count = GetBatchCount(2);
  cluster_.Connect({1, 2});
  SetStoresDown({11, 12, 13});
  leader().SetDesiredMembers({cluster_.members()[0], cluster_.members()[1]});
  cluster_.Tick({1, 2}, 300ms);
  ASSERT_EQ(leader().log().membership().size(), 2);
  EXPECT_FALSE(Commit());
  SetStoresDown({11, 12, 13}, false);
  EXPECT_TRUE(Commit());
  SetStoresDown({11, 12, 13});
  EXPECT_TRUE(Commit());

  SetStoresDown({11, 12, 13}, false);
  Restart(2, batch_count);
  EXPECT_FALSE(ElectsLeader({2, 3}));
}

TEST_F(WitnessTest, ElectionOutlastsSlowWitnesses) {
  for (const size_t number : {11, 12, 13}) cluster_.GetStore(number).is_stalled = true;
  cluster_.Connect({2, 3});
  cluster_.Tick({2, 3}, 1s);
  const Term term = cluster_.GetCore(2).term();
  ASSERT_GT(term, leader().term());
  cluster_.Tick({2, 3}, 3s);
  EXPECT_TRUE(GetStatus(2).is_waiting_for_witnesses || GetStatus(3).is_waiting_for_witnesses);
  for (const size_t number : {11, 12, 13}) cluster_.GetStore(number).is_stalled = false;
  cluster_.Deliver();
  EXPECT_TRUE(cluster_.GetCore(2).is_leader() || cluster_.GetCore(3).is_leader());
  EXPECT_EQ(cluster_.GetCore(2).term(), term);
}

TEST_F(WitnessTest, CheckpointKeepsTheWitnesses) {
  const LogBase checkpoint = leader().log().MakeBase(leader().commit_index());
  EXPECT_EQ(MemoryLog(checkpoint, {}).witnesses(), leader().log().witnesses());
}

TEST(FirstWitnessesTest, WaitForEveryVoter) {
  CoreCluster cluster(3);
  cluster.Connect({1, 2});
  cluster.Tick({1, 2}, 1s);
  cluster.SetDesiredWitnesses({11, 12, 13});
  cluster.Tick({1, 2}, 2s);
  GroupStatus status;
  cluster.GetCore(1).FillWitnessStatus(status);
  EXPECT_TRUE(status.lacks_witnesses);
  EXPECT_FALSE(cluster.GetCore(1).HasCommittedWitnesses());
  cluster.Connect({1, 2, 3});
  cluster.Tick({1, 2, 3}, 500ms);
  EXPECT_TRUE(cluster.GetCore(1).HasCommittedWitnesses());
}

class IgnoredWitnessTest : public WitnessTest {
 protected:
  IgnoredWitnessTest() : WitnessTest({.ignores_witnesses = true}) {}
};

TEST_F(IgnoredWitnessTest, MajorityRecoversAndReplacesThem) {
  SetStoresDown({11, 12, 13});
  for (const size_t number : {2, 3}) Restart(number);
  cluster_.SetDesiredWitnesses({14, 15, 16});
  ASSERT_TRUE(ElectsLeader({2, 3}));
  EXPECT_THAT(GetStatus(2).witnesses, ElementsAre(NodeId(14), NodeId(15), NodeId(16)));
}

}  // namespace
}  // namespace rowan
