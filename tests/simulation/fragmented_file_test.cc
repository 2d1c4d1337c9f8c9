#include "simulation/scenario.h"

namespace rowan {
namespace {

class FragmentedFileTest : public ScenarioTest {
 protected:
  FragmentedFileTest() {
    StartCluster({.configure = [](NodeConfig& config) { config.meta.shard.compaction_interval = 1h; }});
  }

  // Every byte becomes an extent, because all refer to the same byte of one object.
  InodeId CreateFragmentedFile(SimulatedClient& client, uint64_t file_size) {
    constexpr uint64_t kCopyBytes = 4096;
    const InodeId file = *Run(client.CreateFile("fragmented"));
    EXPECT_THAT(Run(client.volume().Write({file, 0}, Buffer::Copy("x"))), IsOk());
    for (uint64_t size = 1; size < file_size; size += std::min(size, kCopyBytes)) {
      EXPECT_THAT(Run(client.volume().Mutate(CopyRange{file, {0, std::min(size, kCopyBytes)}, file, size})), IsOk());
    }
    return file;
  }
};

// The slow links stand for an overloaded machine.
TEST_F(FragmentedFileTest, ReadProgressesIfTheLargestAnswerWouldTimeOut) {
  constexpr uint64_t kFileBytes = 2 * kMaxExtentsPerAnswer;
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateFragmentedFile(client, kFileBytes);
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
    cluster_->simulator().SetHostLink(name, {.bits_per_second = 20'000'000});
  }
  const Result<BufferList> data = Run(client.reader().Read(file, {0, kFileBytes}));
  ASSERT_THAT(data, IsOk());
  EXPECT_TRUE(data->Flatten().view() == std::string(kFileBytes, 'x'));
}

TEST_F(FragmentedFileTest, ReadsARangeWhoseExtentsExceedOneMessage) {
  constexpr uint64_t kFileBytes = 2 * kMiB;
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateFragmentedFile(client, kFileBytes);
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
