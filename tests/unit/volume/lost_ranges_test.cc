// The placeholder of a lost range counts as referenced while anything but the promotion's snapshot can read it.
#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"

namespace rowan {
namespace {

class LostRangesTest : public testing::Test {
 protected:
  // Leaves `file_` with `range_count` lost ranges of kMaxObjectBytes.
  void PromoteMirror(uint64_t range_count) {
    const CommonHistory history{VolumeId(1), Version(100), shard_.CreateSnapshot("common")};
    ASSERT_EQ(shard_.Apply(DemoteVolumeCommand{kGroup, kVolume}).status(), Status());
    FinishRevert(shard_);
    ASSERT_EQ(shard_.Apply(ResyncVolumeCommand{kGroup, kVolume, history, "before-resync"}).status(), Status());
    FinishRevert(shard_);
    std::vector<MirrorStep> steps{BeginMirrorRound{Version(101)}};
    for (uint64_t index = 0; index < range_count; ++index) {
      steps.emplace_back(MarkLostRange{{file_, {index * kMaxObjectBytes, kMaxObjectBytes}}, PlacementGroupId(1)});
    }
    steps.emplace_back(FinishMirrorRound{.is_last_round = true});
    for (const MirrorStep& step : steps) {
      ASSERT_EQ(shard_.Apply(UpdateMirrorCommand{kGroup, kVolume, 1, step}).status(), Status());
    }
    ASSERT_EQ(shard_.Apply(PromoteMirrorCommand{kGroup, kVolume}).status(), Status());
    shard_.ReclaimAll();
    for (const ObjectUsage& usage : shard_.ListObjects()) placeholders_.push_back(usage.object);
    ASSERT_EQ(placeholders_.size(), range_count);
  }
  void OverwriteRange(InodeId file, uint64_t index) { shard_.Write(file, index * kMaxObjectBytes, kMaxObjectBytes); }
  int64_t CountReportedPlaceholders() {
    std::set<ObjectId> reported(placeholders_.begin(), placeholders_.end());
    for (std::optional<size_t> cursor = 0; cursor;) {
      const volume::PlaceholderPage page = shard_.state->garbage().ListReplacedPlaceholders(kVolume, *cursor);
      for (const ObjectId& object : page.placeholders) reported.erase(object);
      cursor = page.next_range_index;
    }
    return std::ssize(reported);
  }

  TestShard shard_;
  const InodeId file_ = shard_.Create("scene");
  std::vector<ObjectId> placeholders_;
};

TEST_F(LostRangesTest, CopyOfTheFileKeepsItsPlaceholderReported) {
  ASSERT_NO_FATAL_FAILURE(PromoteMirror(2));
  const InodeId copy = shard_.Create("copy");
  ASSERT_EQ(shard_.Mutate(CopyRange{file_, {0, 100}, copy}).status(), Status());
  EXPECT_EQ(CountReportedPlaceholders(), 2);
  OverwriteRange(file_, 0);
  OverwriteRange(file_, 1);
  EXPECT_EQ(CountReportedPlaceholders(), 1);
  OverwriteRange(copy, 0);
  EXPECT_EQ(CountReportedPlaceholders(), 0);
}

TEST_F(LostRangesTest, NoneOfManyOverwrittenRangesIsReported) {
  constexpr uint64_t kRangeCount = kGiB / kMaxObjectBytes + 1;
  ASSERT_NO_FATAL_FAILURE(PromoteMirror(kRangeCount));
  for (uint64_t index = 0; index < kRangeCount; ++index) OverwriteRange(file_, index);
  EXPECT_EQ(CountReportedPlaceholders(), 0);
}

}  // namespace
}  // namespace rowan
