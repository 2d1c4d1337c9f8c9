// Answers about the most fragmented maps fit into a message.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

TEST(FragmentedMapTest, FindDataStopsEarlyAmongManyRanges) {
  constexpr uint64_t kRangeCount = 40'000;
  constexpr uint64_t kStride = 2 * kHoleBlockBytes;
  TestShard shard;
  const InodeId file = shard.Create("sparse");
  for (uint64_t index = 0; index < kRangeCount; ++index) shard.Write(file, index * kStride, 1);
  uint64_t range_count = 0;
  for (uint64_t offset = 0; offset < (kRangeCount - 1) * kStride;) {
    const DataRanges page = *shard.RunQuery(FindDataQuery{file, {offset, kGiB}});
    EXPECT_LT(page.ranges.size(), kRangeCount);
    range_count += page.ranges.size();
    offset = page.end_offset;
  }
  EXPECT_EQ(range_count, kRangeCount);
}

TEST(FragmentedMapTest, FindDataStopsEarlyAmongManyExtentsOfOneRange) {
  constexpr uint64_t kExtentCount = 40'000;
  constexpr uint64_t kStride = 64;
  TestShard shard;
  const InodeId file = shard.Create("fragmented");
  for (uint64_t index = 0; index < kExtentCount; ++index) shard.Write(file, index * kStride, 1);
  const DataRanges page = *shard.RunQuery(FindDataQuery{file, {0, kGiB}});
  EXPECT_LT(page.end_offset, page.file_size);
  EXPECT_EQ(page.ranges, (std::vector<ByteRange>{{0, page.end_offset}}));
}

}  // namespace
}  // namespace rowan
