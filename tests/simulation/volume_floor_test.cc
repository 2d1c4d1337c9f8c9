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

INSTANTIATE_TEST_SUITE_P(, VolumeFloorTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Stalled" : "Failed"; });

}  // namespace
}  // namespace rowan
