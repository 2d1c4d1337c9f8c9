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
  void CheckContent() { CheckContent(client_->reader(), content_); }
  void CheckContent(ViewReader& reader, const std::string& expected) {
    for (uint64_t offset = 0; offset < expected.size(); offset += kMiB) {
      const Result<BufferList> data = Run(reader.Read(file_, {offset, kMiB}));
      ASSERT_THAT(data, IsOk());
      ASSERT_TRUE(data->Flatten().view() == expected.substr(offset, kMiB)) << offset;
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

TEST_F(PeriodicCompactionTest, RotatingSnapshotsKeepTheirContentButNoGarbage) {
  StartCluster({.store_count = 3, .configure = [](NodeConfig& config) { config.store.capacity_bytes = 48 * kMiB; }});
  CreateFile(8 * kMiB);
  std::map<Version, std::string> contents;
  for (int round = 0; round < 8; ++round) {
    contents[Run(client_->volume().Mutate(CreatePin()))->version] = content_;
    if (contents.size() > 2) {
      ASSERT_THAT(Run(client_->volume().Mutate(DeletePin{contents.extract(contents.begin()).key()})), IsOk());
    }
    // Each write leaves a sixteenth of the previous object alive.
    for (uint64_t offset = 0; offset < 2 * kMiB; offset += 16 * kKiB) {
      Write(round % 3 * 2 * kMiB + offset, 256 * kKiB);
      cluster_->RunFor(50ms);
    }
    // The gateway has cached these maps in the previous round.
    for (const auto& [pin, expected] : contents) {
      ViewReader reader(client_->pool(), {volume_.id, pin});
      CheckContent(reader, expected);
    }
  }
  cluster_->RunFor(60s);
  CheckContent();
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  auto objects = Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}));
  ASSERT_THAT(objects, IsOk());
  uint64_t referenced_bytes = 0;
  uint64_t stored_bytes = 0;
  for (const ObjectUsage& object : *objects) {
    referenced_bytes += object.referenced_bytes;
    stored_bytes += object.size;
  }
  EXPECT_GE(referenced_bytes, stored_bytes * 0.85);

  // Passes skip a volume whose totals prove kMinVolumeUtilization, whichever sparse objects remain at that time. After
  // a CopyRange the totals prove nothing, so every object must reach kMinObjectUtilization.
  ASSERT_THAT(Run(client_->volume().Mutate(CopyRange{file_, {0, kBlockBytes}, file_, content_.size()})), IsOk());
  content_ += content_.substr(0, kBlockBytes);
  cluster_->RunFor(60s);
  CheckContent();
  for (const auto& [pin, expected] : contents) {
    ViewReader reader(client_->pool(), {volume_.id, pin});
    CheckContent(reader, expected);
  }
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  objects = Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}));
  ASSERT_THAT(objects, IsOk());
  for (const ObjectUsage& object : *objects) EXPECT_GE(object.referenced_bytes, object.size * 0.8);
}

TEST_F(PeriodicCompactionTest, CachedMapOfACompactedSnapshotIsReplacedWhileAStoreIsDown) {
  StartCluster({.gateway_count = 1, .configure = [](NodeConfig& config) { config.gateway.payload.cache_bytes = 0; }});
  CreateFile(kMiB);
  Write(0, kMiB / 2);
  ViewReader reader(client_->pool(), {volume_.id, Run(client_->volume().Mutate(CreatePin()))->version});
  const std::string expected = content_;
  CheckContent(reader, expected);
  Write(0, kMiB);
  cluster_->RunFor(35s);
  GetHost(cluster_->ListNodes(NodeKind::kStore).front()).CutPower();
  ViewReader uncached_reader(client_->pool(), reader.view());
  CheckContent(uncached_reader, expected);
  EXPECT_GT(cluster_->GetMetric("gateway_read_restarts_total"), 0U);
}

}  // namespace
}  // namespace rowan
