#include "client/release/gap_filler.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

constexpr uint64_t kTileBytes = 32 * kKiB;

class GapFillerTest : public testing::Test {
 protected:
  ByteRange ExtendMiss(ByteRange range) { return filler_.ExtendMiss(content_, file_size_, range); }
  void MissEveryOtherTile(uint64_t tile_count) {
    for (uint64_t index = 0; index < tile_count; ++index) {
      const ByteRange tile{2 * index * kTileBytes, kTileBytes};
      EXPECT_EQ(ExtendMiss(tile), tile);
    }
  }

  GapFiller filler_;
  ContentKey content_{VolumeId(1), InodeId(2), Version(3)};
  uint64_t file_size_ = 64 * kMiB;
};

TEST_F(GapFillerTest, ExtendsAMissInADenseRegionUpToTheFetchedPages) {
  MissEveryOtherTile(25);
  EXPECT_EQ(ExtendMiss({kTileBytes + kPageBytes, 5 * kPageBytes}), (ByteRange{kTileBytes, kTileBytes}));
  filler_.RecordFetch(content_, {56 * kTileBytes, kTileBytes});
  EXPECT_EQ(ExtendMiss({52 * kTileBytes, kPageBytes}), (ByteRange{49 * kTileBytes, 7 * kTileBytes}));

  const ByteRange next_region{3 * kMiB, kTileBytes};
  EXPECT_EQ(ExtendMiss(next_region), next_region);
  content_.content_version = Version(4);
  MissEveryOtherTile(25);
}

TEST_F(GapFillerTest, StopsAtTheEndOfTheFile) {
  file_size_ = 20 * kTileBytes - 5;
  MissEveryOtherTile(7);
  EXPECT_EQ(ExtendMiss({16 * kTileBytes, kTileBytes}), (ByteRange{13 * kTileBytes, 7 * kTileBytes - 5}));
}

TEST_F(GapFillerTest, KeepsAllOfAMissThatCrossesTheEndOfItsRegion) {
  MissEveryOtherTile(25);
  EXPECT_EQ(ExtendMiss({63 * kTileBytes, 2 * kTileBytes}), (ByteRange{57 * kTileBytes, 8 * kTileBytes}));
}

TEST_F(GapFillerTest, DoesNotExtendAStream) {
  for (ByteRange range{0, 16 * kKiB}; range.offset < 8 * kMiB;
       range = {range.offset + range.length, std::min<uint64_t>(2 * range.length, 128 * kKiB)}) {
    EXPECT_EQ(ExtendMiss(range), range);
  }
}

}  // namespace
}  // namespace rowan
