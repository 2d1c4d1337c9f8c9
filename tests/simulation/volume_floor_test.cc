// No answer of a live volume is above the floor that its host has flushed (I7).
#include "simulation/scenario.h"

namespace rowan {
namespace {

class VolumeFloorTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  void SetDiskFault(SimulatedHost& host, bool has_fault) {
    GetParam() ? host.SetDiskStalled(has_fault) : host.SetDiskErrorProbability(has_fault ? 1 : 0);
  }
};

TEST_P(VolumeFloorTest, FaultyStateDiskStopsTheHostAtItsSavedFloor) {
  StartCluster();
  SimulatedClient& writer = MountVolume();
  SimulatedClient& client = MountVolume({.io_timeout = 5s});
  const InodeId file = CreateWrittenFile(writer, "frame", 1);
  ASSERT_THAT(Read(client, file), IsOkAndHolds(1));
  cluster_->RunFor(5s);
  ASSERT_THAT(Read(client, file), IsOkAndHolds(1));

  SetDiskFault(client.host(), true);
  EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  EXPECT_THAT(Read(client, file), HasCode(ErrorCode::kIoError));
  EXPECT_THAT(Run(client.reader().RunQuery(GetAttributesQuery{file})), HasCode(ErrorCode::kIoError));
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 3)), HasCode(ErrorCode::kOutcomeUnknown));

  SetDiskFault(client.host(), false);
  cluster_->RunFor(1s);
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 4)), IsOk());
  EXPECT_THAT(Read(client, file), IsOkAndHolds(4));
}

TEST_P(VolumeFloorTest, ChangeOfAnotherFileNeedsNoFlush) {
  StartCluster();
  SimulatedClient& writer = MountVolume();
  const InodeId file = CreateWrittenFile(writer, "texture", 1);
  const InodeId other_file = CreateWrittenFile(writer, "frame", 2);
  SimulatedClient& client = MountVolume({.io_timeout = 5s});

  SetDiskFault(client.host(), true);
  ASSERT_THAT(Run(writer.WritePattern(other_file, kRange, 3)), IsOk());
  // The later rounds are answered under leases.
  for (int count = 0; count < 3; ++count, cluster_->RunFor(300ms)) {
    EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
    EXPECT_THAT(Run(client.reader().RunQuery(LookupQuery{kRootInode, "texture"})), IsOk());
    EXPECT_THAT(Run(client.reader().RunQuery(LookupQuery{kRootInode, "absent"})), HasCode(ErrorCode::kNotFound));
  }
  EXPECT_THAT(Read(client, other_file), HasCode(ErrorCode::kIoError));
}

INSTANTIATE_TEST_SUITE_P(, VolumeFloorTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Stalled" : "Failed"; });

}  // namespace
}  // namespace rowan
