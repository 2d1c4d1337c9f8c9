#include <random>

#include "simulation/scenario.h"

namespace rowan {
namespace {

class PeriodicCompactionTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kBlockBytes = 4096;

  void CreateFile(uint64_t size) {
    client_ = &MountVolume();
    file_ = *Run(client_->CreateFile("cache"));
    content_.resize(size);
    for (uint64_t offset = 0; offset < size; offset += kMiB) Write(offset, kMiB);
  }
  void Write(uint64_t offset, uint64_t length) {
    std::generate_n(content_.data() + offset, length, [this] { return static_cast<char>(random_()); });
    ASSERT_THAT(Run(client_->volume().Write({file_, offset}, Buffer::Copy(content_.substr(offset, length)))), IsOk());
  }
  void OverwriteAtRandom(uint64_t length) { Write(random_() % (content_.size() / length) * length, length); }
  void CheckContent() {
    for (uint64_t offset = 0; offset < content_.size(); offset += kMiB) {
      const Result<BufferList> data = Run(client_->reader().Read(file_, {offset, kMiB}));
      ASSERT_THAT(data, IsOk());
      ASSERT_TRUE(data->Flatten().view() == content_.substr(offset, kMiB)) << offset;
    }
  }

  std::mt19937_64 random_;
  SimulatedClient* client_ = nullptr;
  InodeId file_;
  std::string content_;
};

TEST_F(PeriodicCompactionTest, OverwritesNeverFindHalfFullStoresFull) {
  StartCluster({.store_count = 3, .configure = [](NodeConfig& config) { config.store.capacity_bytes = 64 * kMiB; }});
  CreateFile(24 * kMiB);
  for (int index = 0; index < 1000; ++index) {
    OverwriteAtRandom(64 * kKiB);
    cluster_->RunFor(20ms);
  }
  CheckContent();
  EXPECT_EQ(cluster_->GetMetric("shard_space_reclamations_total"), 0U);
}

TEST_F(PeriodicCompactionTest, DefragmentsAStreamedFileThatAPinHolds) {
  StartCluster();
  CreateFile(2 * kMiB);
  for (int index = 0; index < 60; ++index) OverwriteAtRandom(kBlockBytes);
  const Version pin = Run(client_->volume().Mutate(CreatePin()))->version;
  const auto count_extents = [&] {
    return Run(MountVolume().reader().RunQuery(GetExtentsQuery{file_, {0, 2 * kMiB}}))->extents.size();
  };
  EXPECT_GT(count_extents(), 60U);
  CheckContent();
  cluster_->RunFor(35s);
  EXPECT_EQ(count_extents(), 2U);
  CheckContent();
  ASSERT_THAT(Run(client_->volume().Mutate(DeletePin{pin})), IsOk());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  CheckContent();
}

}  // namespace
}  // namespace rowan
