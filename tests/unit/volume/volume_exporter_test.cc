// The export of a volume that changes, while its replicas take turns as the leader and restart.
#include "volume/shard/volume_exporter.h"

#include <array>
#include <random>

#include "unit/volume/test_shard.h"

namespace rowan::volume {
namespace {

constexpr LogIndex kMoveId{5};
constexpr uint64_t kKeyCount = 2000;

class VolumeExporterTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Replica {
    MemoryStore disk;
    std::optional<VolumeExporter> exporter{std::in_place, *disk.store, kVolume};
  };

  void UpdateRandomKey() {
    const Key key = MakeVolumeKey(kVolume, VolumeTable::kLive, random_() % kKeyCount);
    const uint64_t value = random_();
    for (Replica& replica : replicas_) {
      value % 3 == 0 ? replica.disk.store->Delete(key) : replica.disk.store->Put(key, std::to_string(value));
    }
  }
  void RecordProgress(const std::string& cursor) {
    for (Replica& replica : replicas_) replica.exporter->RecordProgress(kMoveId, cursor);
  }
  void SendPage(VolumeExporter& leader) {
    for (const auto& [key, value] : leader.ReadPage(16)) {
      ++sent_count_;
      value ? static_cast<void>(target_[key] = *value) : static_cast<void>(target_.erase(key));
    }
  }

  std::mt19937_64 random_{GetParam()};
  std::array<Replica, 2> replicas_;
  std::map<std::string, std::string> target_;
  size_t sent_count_ = 0;
};

TEST_P(VolumeExporterTest, CopyIsExactAndDoesNotRestartAfterFailovers) {
  for (uint64_t count = 0; count < 2 * kKeyCount; ++count) UpdateRandomKey();
  RecordProgress("");
  VolumeExporter* leader = nullptr;
  size_t term = 0;
  for (; leader == nullptr || leader->is_scanning(); ++term) {
    ASSERT_LT(term, 100);
    // The previous leader restarts, and forgets what it has tracked.
    Replica& follower = replicas_[(term + 1) % 2];
    follower.exporter.emplace(*follower.disk.store, kVolume);
    ASSERT_FALSE(follower.exporter->CanResume(kMoveId));
    leader = &*replicas_[term % 2].exporter;
    ASSERT_TRUE(leader->CanResume(kMoveId));
    leader->BeginReading();
    for (size_t page_count = 1, record_count = 0; record_count < 2 || page_count % 4 != 0; ++page_count) {
      for (int count = 0; count < 3; ++count) UpdateRandomKey();
      SendPage(*leader);
      if (const auto cursor = leader->GetProgress(); cursor && page_count % 4 == 0) {
        RecordProgress(*cursor);
        ++record_count;
      }
    }
  }
  while (leader->GetBacklogCount() > 0) SendPage(*leader);
  std::map<std::string, std::string> expected;
  replicas_[0].disk.store->Scan(
      {}, {}, [&](std::string_view key, std::string_view value) { return expected.emplace(key, value).second; });
  EXPECT_EQ(target_, expected);
  EXPECT_GT(term, 5);
  EXPECT_LT(sent_count_, 3 * expected.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, VolumeExporterTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace rowan::volume
