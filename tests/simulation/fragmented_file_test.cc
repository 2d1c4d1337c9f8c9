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
  EXPECT_GT(cluster_->GetMetric("gateway_fragmented_reads_total"), 0U);
  EXPECT_THAT(Run(client.reader().RunQuery(GetExtentsQuery{file, {1, kMaxExtentsPerAnswer}})), IsOk());
  EXPECT_THAT(Run(client.reader().RunQuery(GetExtentsQuery{file, {0, kMaxExtentsPerAnswer + 1}})),
              HasCode(ErrorCode::kTooLarge));

  // Each of these has an answer, but together they exceed a batch.
  std::vector<Task<Result<BufferList>>> reads;
  for (uint64_t index = 0; index < 3; ++index) {
    reads.push_back(client.reader().Read(file, {index * kMaxExtentsPerAnswer, kMaxExtentsPerAnswer}));
  }
  for (const Result<BufferList>& page : Run(RunAll(std::move(reads)))) {
    ASSERT_THAT(page, IsOk());
    EXPECT_TRUE(page->Flatten().view() == std::string(kMaxExtentsPerAnswer, 'x'));
  }
}

}  // namespace
}  // namespace rowan
