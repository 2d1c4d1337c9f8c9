#include "simulation/scenario.h"

namespace rowan {
namespace {

using FragmentedFileTest = ScenarioTest;

TEST_F(FragmentedFileTest, ReadsARangeWhoseExtentsExceedOneMessage) {
  constexpr uint64_t kFileBytes = 2 * kMiB;
  constexpr uint64_t kCopyBytes = 4096;
  StartCluster({.configure = [](NodeConfig& config) { config.meta.shard.compaction_interval = 1h; }});
  SimulatedClient& client = MountVolume();
  const InodeId file = *Run(client.CreateFile("fragmented"));
  ASSERT_THAT(Run(client.volume().Write({file, 0}, Buffer::Copy("x"))), IsOk());
  // Every byte becomes an extent, because all refer to the same byte of one object.
  for (uint64_t size = 1; size < kFileBytes; size += std::min(size, kCopyBytes)) {
    ASSERT_THAT(Run(client.volume().Mutate(CopyRange{file, {0, std::min(size, kCopyBytes)}, file, size})), IsOk());
  }
  const Result<BufferList> data = Run(client.reader().Read(file, {0, kFileBytes}));
  ASSERT_THAT(data, IsOk());
  EXPECT_TRUE(data->Flatten().view() == std::string(kFileBytes, 'x'));
  EXPECT_GT(cluster_->GetMetric("gateway_paged_maps_total"), 0U);
}

}  // namespace
}  // namespace rowan
