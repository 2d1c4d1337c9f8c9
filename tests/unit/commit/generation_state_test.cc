#include "commit/generation_state.h"

#include <gtest/gtest.h>

#include <thread>

namespace rowan {
namespace {

class GenerationStateTest : public testing::Test {
 protected:
  GenerationStateTest() { state_->BeginGeneration(Generation(1), /*first_sequence=*/1); }

  std::shared_ptr<const ObjectId> Reserve() { return state_->ReserveObject(VolumeId(1), {}); }

  const std::shared_ptr<GenerationState> state_ = std::make_shared<GenerationState>();
};

TEST_F(GenerationStateTest, WatermarkNeverPassesAnotherThreadsOpenObject) {
  constexpr uint64_t kObjectCount = 5000;
  const auto reserve_objects = [&] {
    for (uint64_t count = 0; count < kObjectCount; ++count) {
      const std::shared_ptr<const ObjectId> object = Reserve();
      ASSERT_LE(state_->GetWatermark(Generation(1)), object->sequence);
    }
  };
  std::thread other_worker(reserve_objects);
  reserve_objects();
  other_worker.join();
  EXPECT_EQ(state_->GetWatermark(Generation(1)), 2 * kObjectCount + 1);
}

TEST_F(GenerationStateTest, AnEndedGenerationHasNoEffectOnTheNext) {
  std::shared_ptr<const ObjectId> old_object = Reserve();
  EXPECT_TRUE(state_->EndGeneration(Generation(1)));
  EXPECT_EQ(Reserve(), nullptr);
  state_->BeginGeneration(Generation(2), /*first_sequence=*/1);
  std::shared_ptr<const ObjectId> new_object = Reserve();
  ASSERT_EQ(new_object->sequence, old_object->sequence);

  old_object.reset();
  EXPECT_FALSE(state_->EndGeneration(Generation(1)));
  EXPECT_EQ(state_->GetWatermark(Generation(1)), 0);
  EXPECT_EQ(state_->GetWatermark(Generation(2)), 1);
  new_object.reset();
  state_->RecordCommittedWatermark(Generation(1), 2);
  EXPECT_FALSE(state_->IsWatermarkCommitted());
  state_->RecordCommittedWatermark(Generation(2), 2);
  EXPECT_TRUE(state_->IsWatermarkCommitted());
}

TEST(FirstSequenceTest, DiffersWithEqualClocksAndIncreasesWithTime) {
  const WallTime time = 1'800'000'000s;
  EXPECT_NE(ChooseFirstSequence(time, 0), ChooseFirstSequence(time, UINT64_MAX));
  EXPECT_LT(ChooseFirstSequence(time, UINT64_MAX), ChooseFirstSequence(time + 1s, 0));
  // A site uses the top bit of a sequence for its sparse copies.
  for (const WallTime wrong_time : {WallTime::max(), WallTime(-1s)}) {
    EXPECT_LT(ChooseFirstSequence(wrong_time, UINT64_MAX), uint64_t{1} << 62);
  }
}

}  // namespace
}  // namespace rowan
