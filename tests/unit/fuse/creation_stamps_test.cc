#include "fuse/live/creation_stamps.h"

#include <gtest/gtest.h>

#include <random>

namespace rowan {
namespace {

TEST(CreationStampsTest, EachRecordedInodeKeepsItsStampInAnyOrder) {
  // Every third run of 20 inodes has no stamp, like those from a mirror round.
  const auto get_stamp = [](uint64_t inode) { return static_cast<uint32_t>(inode / 20 % 3 == 0 ? 0 : inode / 20); };
  std::mt19937_64 generator(1);
  CreationStamps stamps;
  std::vector<uint64_t> recorded_inodes;
  while (recorded_inodes.size() < 600) {
    const uint64_t inode = recorded_inodes.emplace_back(generator() % 300);
    stamps.RecordStamp(InodeId(inode), get_stamp(inode));
    for (const uint64_t recorded : recorded_inodes) ASSERT_EQ(stamps.GetStamp(InodeId(recorded)), get_stamp(recorded));
  }
  EXPECT_EQ(stamps.ranges.size(), 10);
}

}  // namespace
}  // namespace rowan
