#include "meta/reclamation/compaction_pacer.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

StoreFill MakeFill(uint64_t percent) { return {NodeId(1), percent * kGiB, 100 * kGiB, 100 * kGiB}; }

TEST(CompactionPacerTest, SpeedsUpAsTheStoresFill) {
  CompactionPacer pacer;
  pacer.RecordFills(std::vector{MakeFill(50)});
  EXPECT_EQ(pacer.GetPause(1s), 1s);
  const size_t lazy_window_bytes = pacer.GetWindowBytes();
  pacer.RecordFills(std::vector{MakeFill(90)});
  EXPECT_EQ(pacer.GetPause(1s), 0s);
  EXPECT_GT(pacer.GetWindowBytes(), lazy_window_bytes);
}

TEST(CompactionPacerTest, DiscountsTheSpaceThatItsRelocationsAreAboutToFree) {
  CompactionPacer pacer;
  const TimePoint now;
  pacer.RecordFills(std::vector{MakeFill(95)});
  pacer.RecordRound(now, 3 * kGiB);
  EXPECT_TRUE(pacer.NeedsNewFills());
  EXPECT_TRUE(pacer.NeedsPromptDeletion(now));
  pacer.RecordFills(std::vector{MakeFill(99)});
  EXPECT_FALSE(pacer.NeedsNewFills());
  EXPECT_NEAR(pacer.GetSettledFill(now), 0.9, 0.001);
  EXPECT_NEAR(pacer.GetSettledFill(now + 1min), 0.99, 0.001);
  EXPECT_FALSE(pacer.NeedsPromptDeletion(now + 1min));
}

TEST(CompactionPacerTest, LeavesHalfOfEachStoresReserve) {
  CompactionPacer pacer;
  EXPECT_FALSE(pacer.MayUseReserve());
  pacer.RecordFills(std::vector{MakeFill(50), MakeFill(90)});
  EXPECT_TRUE(pacer.MayUseReserve());
  pacer.RecordFills(std::vector{MakeFill(50), MakeFill(103)});
  EXPECT_FALSE(pacer.MayUseReserve());
}

TEST(CompactionPacerTest, IsBehindOnlyAfterAMinuteOfWorkOnNearlyFullStores) {
  CompactionPacer pacer;
  TimePoint now;
  const auto run_rounds = [&](int round_count, uint64_t relocated_bytes) {
    for (; round_count > 0; --round_count) pacer.RecordRound(now += 1s, relocated_bytes);
    return pacer.IsBehind(now);
  };
  pacer.RecordFills(std::vector{MakeFill(90)});
  EXPECT_FALSE(run_rounds(100, 0));
  EXPECT_FALSE(run_rounds(50, kMiB));
  EXPECT_TRUE(run_rounds(20, kMiB));
  EXPECT_FALSE(run_rounds(20, 0));
  EXPECT_TRUE(run_rounds(70, kMiB));
  pacer.RecordFills(std::vector{MakeFill(80)});
  EXPECT_FALSE(run_rounds(70, kMiB));
}

}  // namespace
}  // namespace rowan
