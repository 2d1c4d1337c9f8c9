// Every loss of records must show in a shard's summary, and in a site's staging.
#include <gmock/gmock.h>

#include "unit/volume/test_shard.h"
#include "volume/map/keys.h"

namespace rowan::volume {
namespace {

using testing::ElementsAre;

class MapCheckerTest : public testing::Test {
 protected:
  MapCheckerTest() {
    shard_.Write(file_, 0, 600'000);
    EXPECT_TRUE(shard_.Mutate(SetXattr{.inode = file_, .name = "user.color", .value = "brown"}).ok());
    shard_.Write(shard_.Create("other"), 0, 1000);
    first_ = shard_.CreateSnapshot("first");
    shard_.Write(file_, 100, 100);
    shard_.Write(shard_.Create("added"), 0, 1000);
    second_ = shard_.CreateSnapshot("second");
    shard_.Reopen();
    shard_.expects_whole_map = false;
  }

  // A source that omits the record with the index `omitted_index`, counted over all pages.
  DifferenceFunction MakeLossySource(size_t omitted_index) {
    return [=, this, index = size_t{0}](const ReadDifferenceRequest& request) mutable {
      Result<DifferencePage> page = shard_.GetDifferenceSource()(request);
      std::erase_if(page->changes, [&](const RecordChange&) { return index++ == omitted_index; });
      return page;
    };
  }

  Status Stage(SnapshotReplica& replica, const DifferenceFunction& source, Version base, Version target) {
    while (!*replica.BeginSnapshot(kVolume, base, target)) {
    }
    ReadDifferenceRequest request{kGroup, kVolume, base, target};
    do {
      const DifferencePage page = *source(request);
      EXPECT_TRUE(replica.ApplyPage(kVolume, page).ok());
      request.cursor = page.next_cursor;
    } while (!request.cursor.empty());
    return replica.FinishSnapshot(kVolume);
  }

  TestShard shard_{{.page_record_count = 3}};
  const InodeId directory_ = shard_.Create("textures", S_IFDIR | 0755);
  const InodeId file_ = shard_.Create("wood", S_IFREG | 0644, directory_);
  Version first_;
  Version second_;
};

TEST_F(MapCheckerTest, FindsTheLossOfAnyCountedRecord) {
  const MapSummary whole = shard_.CheckMap();
  EXPECT_EQ(whole.defect_count, 0);
  const auto values = shard_.disk.values;
  size_t loss_count = 0;
  for (const auto& [key, value] : values) {
    shard_.disk.values.erase(key);
    const MapSummary damaged = shard_.CheckMap();
    EXPECT_NE(damaged.digest, whole.digest);
    if (key[0] == 'v' && (key[9] == 'D' || key[9] == 'E')) {
      EXPECT_TRUE(shard_.CheckMap(kVolume).has_wrong_directory_totals) << fmt::format("{:?}", key);
      shard_.disk.values = values;
      continue;
    }
    // Nothing counts the shard's own records, the index of creations, or the marks of unfinished files.
    const bool is_counted = key[0] == 'l' || (key[0] == 'v' && key[9] != 'c' && key[9] != 'u' &&
                                              !(std::string_view("rh").find(key[9]) < 2 && key[10] == 'w'));
    if (is_counted) {
      EXPECT_GT(damaged.defect_count, 0) << fmt::format("{:?}", key);
      ++loss_count;
    }
    shard_.disk.values = values;
  }
  EXPECT_GT(loss_count, 25);
}

TEST_F(MapCheckerTest, NamesTheFileThatLacksAChunk) {
  ASSERT_EQ(shard_.disk.values.erase(std::string(
                MakeVolumeKey(kVolume, VolumeTable::kLive, RecordKey{RecordKind::kChunk, file_, 1}).view())),
            1);
  EXPECT_THAT(shard_.CheckMap(kVolume).damaged_files, ElementsAre("\"/textures/wood\" lacks map records"));
}

TEST_F(MapCheckerTest, NamesTheFileThatLacksAChunkOnlyInASnapshot) {
  const Key prefix = MakeVolumeKey(kVolume, VolumeTable::kHistory, RecordKind::kChunk);
  ASSERT_EQ(std::erase_if(shard_.disk.values, [&](const auto& pair) { return pair.first.starts_with(prefix.view()); }),
            1);
  EXPECT_THAT(shard_.CheckMap(kVolume).damaged_files,
              ElementsAre("\"/textures/wood\" lacks map records in a snapshot"));
}

TEST_F(MapCheckerTest, NamesTheFilesWhoseObjectsAreNotCounted) {
  const Key prefix = MakeVolumeKey(kVolume, VolumeTable::kObjects);
  shard_.disk.values.erase(shard_.disk.values.lower_bound(prefix.view()));
  EXPECT_THAT(shard_.CheckMap(kVolume).damaged_files, ElementsAre(testing::StartsWith("\"/textures/wood\", or a")));
}

TEST_F(MapCheckerTest, SiteRefusesASnapshotThatLacksAnyRecord) {
  const std::vector<RecordChange> changes = ReadAllChanges(shard_.GetDifferenceSource(), Version(), first_);
  ASSERT_GT(changes.size(), 10);
  for (size_t index = 0; index < changes.size(); ++index) {
    if (changes[index].key[0] == static_cast<char>(RecordKind::kUnfinishedList)) continue;
    TestReplica site;
    EXPECT_EQ(Stage(*site.replica, MakeLossySource(index), Version(), first_).code, ErrorCode::kCorrupt) << index;
    EXPECT_FALSE(site.replica->HasSnapshot({kVolume, first_}));
    EXPECT_EQ(Stage(*site.replica, shard_.GetDifferenceSource(), Version(), first_), Status());
  }
}

TEST_F(MapCheckerTest, SiteRefusesADifferenceThatLacksANewChunk) {
  const std::vector<RecordChange> changes = ReadAllChanges(shard_.GetDifferenceSource(), first_, second_);
  ASSERT_EQ(changes[1].key[0], static_cast<char>(RecordKind::kChunk));
  TestReplica site;
  site.Stage(shard_.GetDifferenceSource(), Version(), first_);
  EXPECT_EQ(Stage(*site.replica, MakeLossySource(1), first_, second_).code, ErrorCode::kCorrupt);
  EXPECT_EQ(Stage(*site.replica, shard_.GetDifferenceSource(), first_, second_), Status());
}

}  // namespace
}  // namespace rowan::volume
