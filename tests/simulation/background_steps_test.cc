// A leader divides the work on many files into small log entries, between which it serves the other volumes.
#include "rpc/schema/backup.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr size_t kFileCount = 2000;

class BackgroundStepsTest : public ScenarioTest {
 protected:
  BackgroundStepsTest() {
    StartCluster();
    client_ = &MountVolume();
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_THAT(Run(client_->volume().Mutate(CreateInode{kRootInode, std::to_string(index), S_IFREG | 0644})),
                  IsOk());
    }
  }

  void RemoveFiles() {
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_THAT(Run(client_->volume().Mutate(RemoveEntry{kRootInode, std::to_string(index)})), IsOk());
    }
  }
  void WaitForInodeCount(uint64_t count) {
    for (int poll_count = 0; Run(client_->reader().RunQuery(GetUsageQuery()))->inode_count != count; ++poll_count) {
      ASSERT_LT(poll_count, 120);
      cluster_->RunFor(1s);
    }
  }
  uint64_t CountSteps() { return cluster_->GetMetric("shard_background_steps_total"); }

  SimulatedClient* client_ = nullptr;
};

TEST_F(BackgroundStepsTest, RevertAndReclamationHandleFewRecordsPerEntry) {
  ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "full"})), IsOk());
  RemoveFiles();
  WaitForInodeCount(1);
  EXPECT_GT(CountSteps(), kFileCount / 256);

  const uint64_t step_count = CountSteps();
  ASSERT_THAT(Run(cluster_->CallVolume(RevertVolumeRequest{volume_.group, volume_.id, "full", "backup"})), IsOk());
  WaitForInodeCount(kFileCount + 1);
  // Each file has an inode and an entry.
  EXPECT_GT(CountSteps() - step_count, 2 * kFileCount / 256);
}

}  // namespace
}  // namespace rowan
