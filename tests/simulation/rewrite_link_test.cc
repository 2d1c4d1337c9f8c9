// Compaction continues evenly and promptly beside one cut link.
#include "simulation/scenario.h"

namespace rowan {
namespace {

class RewriteLinkTest : public ScenarioTest {
 protected:
  void StartCopiedVolume(size_t store_count) {
    StartCluster({.store_count = store_count,
                  .configure = [](NodeConfig& config) { config.meta.shard.compaction_interval = 1h; }});
    for (int number = 0; cluster_->FindLeader(volume_.group) == cluster_->FindLeader(kCatalogGroup); ++number) {
      volume_ = cluster_->CreateVolume(fmt::format("shots-{}", number));
    }
    // Recoding would pack the results into a few objects.
    ASSERT_THAT(Run(cluster_->CallCatalog(SetRedundancyRequest{{}, volume_.name, Redundancy::kCopies})), IsOk());
    client_ = &MountVolume({}, volume_.name);
  }

  // Leaves a quarter of a new object live, and returns how long its compaction takes.
  Duration CompactNewFile() {
    const InodeId file = *Run(client_->CreateFile(std::to_string(file_count_++)));
    EXPECT_THAT(Run(client_->WritePattern(file, {0, 64 * kKiB}, 1)), IsOk());
    EXPECT_THAT(Run(client_->volume().Mutate(SetAttributes{.inode = file, .size = 16 * kKiB})), IsOk());
    cluster_->RunFor(2s);
    const TimePoint start_time = cluster_->runtime().Now();
    EXPECT_THAT(Run(cluster_->CallShard(CollectGarbageRequest{volume_.group})), IsOk());
    return cluster_->runtime().Now() - start_time;
  }

  SimulatedClient* client_ = nullptr;
  int file_count_ = 0;
};

TEST_F(RewriteLinkTest, StoreThatTheLeaderCannotReachKeepsItsShare) {
  StartCopiedVolume(/*store_count=*/5);
  cluster_->SetLinkCut(cluster_->FindLeader(volume_.group), "store-0", true);
  constexpr uint64_t kFileCount = 40;
  for (uint64_t count = 0; count < kFileCount; ++count) {
    CompactNewFile();
    // Its peers pass the deletions on. Until then store-0 is the fullest, and is avoided for that reason.
    ASSERT_THAT(WaitForCleanStorage(), IsOk());
  }
  // Its share is three fifths of the objects.
  EXPECT_GT(Run(cluster_->CallNode("store-0", GetStoreStatusRequest{}))->object_count, kFileCount / 4);
}

TEST_F(RewriteLinkTest, RewritesAvoidACutLinkBetweenTwoStores) {
  // Every group has both stores, so only store-2 can execute a rewrite.
  StartCopiedVolume(/*store_count=*/3);
  cluster_->SetLinkCut("store-0", "store-1", true);
  int slow_count = 0;
  for (int count = 0; count < 25; ++count) slow_count += CompactNewFile() >= 900ms ? 1 : 0;
  // Each of the two stores fails once a minute.
  EXPECT_LE(slow_count, 4);
}

}  // namespace
}  // namespace rowan
