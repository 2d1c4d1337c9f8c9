#include "client/state/state_file.h"

#include <gmock/gmock.h>

#include "runtime/record_file.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::UnorderedElementsAre;

class StateFileTest : public testing::Test {
 protected:
  StateFileTest() { RestartHost(); }

  void RestartHost() {
    file_.reset();
    host_.CutPower();
    file_.emplace(host_.runtime(), "floor").SetPadded(true);
    file_->SetRankFunction<uint64_t>(std::identity());
  }
  Status SaveOneCopy(uint64_t value) { return simulator_.Run(file_->SaveOneCopy(value, 5s)); }
  std::vector<uint64_t> LoadAfterPowerLoss() {
    RestartHost();
    return *simulator_.Run(file_->LoadCopies<uint64_t>());
  }
  std::unique_ptr<File> OpenCopy(std::string path) {
    return *simulator_.Run(host_.runtime().disk().OpenFile(std::move(path), Disk::OpenMode::kCreateIfMissing));
  }

  Simulator simulator_{/*seed=*/1};
  SimulatedHost& host_ = simulator_.AddHost("host");
  std::optional<StateFile> file_;
};

TEST_F(StateFileTest, PauseDuringASaveIsNoStallOfTheDisk) {
  ASSERT_TRUE(SaveOneCopy(1).ok());
  for (const Duration delay : {0ms, 4500ms}) {
    std::optional<Status> status;
    TaskGroup save;
    host_.SetDiskStalled(true);
    save.Spawn(internal::StoreResult(file_->SaveOneCopy(delay, 5s), status));
    simulator_.RunFor(delay);
    host_.Pause(/*freezes_clock=*/false);
    simulator_.RunFor(10s);
    host_.Resume();
    simulator_.RunFor(10ms);
    host_.SetDiskStalled(false);
    simulator_.RunFor(1s);
    EXPECT_EQ(status, Status());
  }

  host_.SetDiskStalled(true);
  EXPECT_EQ(SaveOneCopy(3).code, ErrorCode::kIoError);
}

TEST_F(StateFileTest, PaddedCopiesKeepTheLastTwoValues) {
  for (const uint64_t value : {1UL, 2UL, 300UL, 4UL, UINT64_MAX}) ASSERT_EQ(SaveOneCopy(value), Status());
  EXPECT_THAT(LoadAfterPowerLoss(), UnorderedElementsAre(4, UINT64_MAX));
}

// A crash can tear the copy that is being written. A successor of a mount's process saves without loading.
TEST_F(StateFileTest, FirstSaveOfAProcessKeepsTheNewestCopy) {
  ASSERT_EQ(SaveOneCopy(1), Status());
  for (uint64_t value = 2; value < 10; ++value) {
    RestartHost();
    if (value >= 6) ASSERT_TRUE(simulator_.Run(file_->LoadCopies<uint64_t>()).ok());
    ASSERT_EQ(SaveOneCopy(value), Status());
    EXPECT_THAT(LoadAfterPowerLoss(), UnorderedElementsAre(value - 1, value));
  }
}

TEST_F(StateFileTest, UnpaddedSaveRestoresTheFormatOfRelease04) {
  ASSERT_EQ(simulator_.Run(file_->Save(uint64_t{1}, 5s)), Status());
  file_->SetPadded(false);
  ASSERT_EQ(simulator_.Run(file_->Save(uint64_t{2}, 5s)), Status());
  RestartHost();
  EXPECT_EQ(simulator_.Run(OpenCopy("floor")->Read(0, kPageBytes))->view(),
            EncodeRecordFile(EncodeToString(uint64_t{2})));
}

TEST_F(StateFileTest, PaddedSaveReplacesALongerFile) {
  ASSERT_EQ(simulator_.Run(OpenCopy("floor")->Write(0, Buffer::AllocateZeroed(2 * kPageBytes), Durability::kSynced)),
            Status());
  ASSERT_EQ(SaveOneCopy(7), Status());
  EXPECT_THAT(LoadAfterPowerLoss(), UnorderedElementsAre(7));
}

TEST_F(StateFileTest, RemovedCopyIsCreatedAgain) {
  ASSERT_EQ(simulator_.Run(file_->Save(uint64_t{0}, 5s)), Status());
  ASSERT_EQ(simulator_.Run(host_.runtime().disk().Remove("floor")), Status());
  for (uint64_t value = 1; value <= 100; ++value) {
    ASSERT_EQ(SaveOneCopy(value), Status());
    simulator_.RunFor(100ms);
  }
  EXPECT_THAT(LoadAfterPowerLoss(), UnorderedElementsAre(99, 100));
}

}  // namespace
}  // namespace rowan
