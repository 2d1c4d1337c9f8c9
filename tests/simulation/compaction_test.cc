#include <random>

#include "simulation/scenario.h"

namespace rowan {
namespace {

class PeriodicCompactionTest : public ScenarioTest {
 protected:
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

}  // namespace
}  // namespace rowan
