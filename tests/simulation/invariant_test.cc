#include "simulation/scenario.h"

namespace rowan {
namespace {

using InvariantTest = ScenarioTest;

TEST_F(InvariantTest, I5ReadThroughAnotherGatewayReturnsTheAcknowledgedWrite) {
  StartCluster();
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-0"});
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
  const InodeId file = *Run(writer.CreateFile("texture"));
  for (uint64_t write_id = 1; write_id <= 10; ++write_id) {
    ASSERT_THAT(Run(writer.WritePattern(file, kRange, write_id)), IsOk());
    EXPECT_THAT(Run(ReadWriteId(reader.reader(), file, kRange)), IsOkAndHolds(write_id));
  }
}

}  // namespace
}  // namespace rowan
