#include "cluster/witness_service.h"

#include <gtest/gtest.h>

#include "rpc/rpc_client.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr GroupId kShard{2};
constexpr NodeId kStore{5};
constexpr LogPosition kPosition{Term(3), LogIndex(10)};

class WitnessServiceTest : public testing::Test {
 protected:
  WitnessServiceTest() { StartStore(); }

  void StartStore() {
    host_.Start([this](Runtime& runtime) { return RunStore(runtime); });
    simulator_.RunFor(100ms);
  }
  Task<> RunStore(Runtime& runtime) {
    RpcServer server(runtime);
    WitnessService service(runtime, kStore, [this](GroupId, CommitPoint point) { observed_point_ = point; });
    EXPECT_TRUE((co_await service.Start(server)).ok());
    EXPECT_TRUE(server.Listen("store:1").ok());
    co_await Future<Empty>().Get();
  }
  Result<WitnessResponse> Call(Term term, LogPosition position = {}, NodeId receiver = kStore, Duration timeout = 1s) {
    RpcClient client(simulator_.runtime());
    return simulator_.Run(client.Call("store:1", WitnessRequest{kShard, receiver, term, position}, timeout));
  }

  CommitPoint observed_point_;
  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("store");
};

TEST_F(WitnessServiceTest, EveryResponseSurvivesAPowerLoss) {
  const DiskId disk = Call(Term())->disk;
  for (uint64_t term = 1; term < 20; ++term) {
    const LogPosition position{Term(term), LogIndex(term)};
    ASSERT_TRUE(Call(Term(term)).ok());
    ASSERT_TRUE(Call(Term(term), position).ok());
    host_.CutPower();
    StartStore();
    const WitnessResponse response = *Call(Term());
    EXPECT_EQ(response.disk, disk);
    EXPECT_EQ(response.term, Term(term));
    EXPECT_EQ(response.position, position);
  }
}

TEST_F(WitnessServiceTest, ADamagedRecordGivesNoOlderPositionUnderTheSameDiskId) {
  uint64_t index = 0;
  // An odd and an even number of saves, so that the damaged copy is the newer one in at least one round.
  for (const int save_count : {3, 4, 3}) {
    WitnessResponse last;
    for (int count = 0; count < save_count; ++count) last = *Call(Term(1), {Term(1), LogIndex(++index)});
    host_.CutPower();
    ASSERT_TRUE(host_.CorruptDisk("witness-state.0"));
    StartStore();
    const WitnessResponse response = *Call(Term());
    EXPECT_EQ(response.disk, last.disk);
    EXPECT_EQ(response.position, last.position);
  }
}

TEST_F(WitnessServiceTest, APositionFromAnInterruptedSaveSurvivesDamageOnceItHasBeenReported) {
  const DiskId disk = Call(Term())->disk;
  for (uint64_t index = 1; index < 200; ++index) {
    // The request arrives, and the power fails at a varying point of its save.
    std::ignore = Call(Term(1), {Term(1), LogIndex(index)}, kStore, /*timeout=*/index * 20us);
    host_.CutPower();
    StartStore();
    const LogPosition position = Call(Term())->position;
    host_.CutPower();
    ASSERT_TRUE(host_.CorruptDisk(fmt::format("witness-state.{}", index % 2)));
    StartStore();
    const WitnessResponse response = *Call(Term());
    ASSERT_EQ(response.disk, disk);
    ASSERT_EQ(response.position, position);
  }
}

TEST_F(WitnessServiceTest, RecordWithTwoDamagedCopiesGetsAnotherDiskId) {
  const DiskId disk = Call(Term(3), kPosition)->disk;
  host_.CutPower();
  ASSERT_TRUE(host_.CorruptDisk("witness-state.0") && host_.CorruptDisk("witness-state.1"));
  StartStore();
  EXPECT_NE(Call(Term())->disk, disk);
}

TEST_F(WitnessServiceTest, VotesOncePerTermAndRefusesLowerTerms) {
  EXPECT_EQ(Call(Term(3), kPosition)->position, kPosition);
  EXPECT_EQ(Call(Term(4))->term, Term(3));
  EXPECT_EQ(Call(Term(4))->term, Term(4));
  const WitnessResponse refusal = *Call(Term(3), {Term(3), LogIndex(11)});
  EXPECT_EQ(refusal.term, Term(4));
  EXPECT_EQ(refusal.position, kPosition);
  EXPECT_EQ(observed_point_, (CommitPoint{kPosition.term, kPosition.index}));
}

TEST_F(WitnessServiceTest, RepeatedRequestFailsForAsLongAsTheDiskDoes) {
  host_.SetDiskErrorProbability(1);
  EXPECT_FALSE(Call(Term(3), kPosition).ok());
  EXPECT_FALSE(Call(Term(3), kPosition).ok());
  host_.SetDiskErrorProbability(0);
  EXPECT_TRUE(Call(Term(3), kPosition).ok());
}

TEST_F(WitnessServiceTest, LostRecordGetsAnotherDiskId) {
  const DiskId disk = Call(Term(3), kPosition)->disk;
  host_.Kill();
  host_.WipeDisk();
  StartStore();
  EXPECT_NE(Call(Term())->disk, disk);
}

TEST_F(WitnessServiceTest, RefusesARequestForAnotherStore) {
  EXPECT_EQ(Call(Term(3), kPosition, NodeId(6)).code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rowan
