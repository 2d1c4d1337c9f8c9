// Inode numbers and directory offsets that fit into 32 bits stay unique when hashes collide.
#include <gmock/gmock.h>

#include "fuse/device/directory_offsets.h"
#include "fuse/immutable/node_id_table.h"

namespace rowan {
namespace {

uint64_t MakeHash(uint64_t high_half, uint32_t low_half) { return high_half << 32 | low_half; }

TEST(NodeIdTableTest, CollidingKeysGetDistinctAndStableIds) {
  NodeIdTable table(/*capacity=*/3);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(table.AssignId(MakeHash(7, UINT32_MAX)), UINT32_MAX);
    EXPECT_EQ(table.AssignId(MakeHash(8, UINT32_MAX)), 2);
    EXPECT_EQ(table.AssignId(MakeHash(9, 2)), 3);
    EXPECT_GT(table.AssignId(MakeHash(10, 2)), UINT32_MAX);
  }
}

TEST(NodeIdTableTest, InheritedIdsAreKeptAndNotAssignedAgain) {
  constexpr uint64_t kLongId = uint64_t{1} << 62;
  NodeIdTable table;
  table.InheritId(MakeHash(1, 100), 101);
  table.InheritId(MakeHash(2, 200), kLongId);
  EXPECT_EQ(table.AssignId(MakeHash(3, 101)), 102);
  EXPECT_EQ(table.AssignId(MakeHash(1, 100)), 101);
  EXPECT_EQ(table.AssignId(MakeHash(2, 200)), kLongId);
}

TEST(DirectoryOffsetsTest, EveryOffsetContinuesWithTheNextEntry) {
  constexpr uint64_t kPair = uint64_t{1} << 50;
  constexpr uint64_t kTriple = uint64_t{1} << 60;
  std::vector<DirectoryEntry> page;
  for (const uint64_t cookie :
       {uint64_t{3}, kPair, kPair + 1, kTriple, kTriple + 1, kTriple + 2, uint64_t{INT64_MAX}}) {
    page.push_back({.cookie = cookie});
  }
  DirectoryOffsets offsets(nullptr);
  for (size_t index = 0; index < page.size(); ++index) {
    const uint64_t offset = offsets.AssignOffset(page, index, /*is_last_page=*/true).value_or(0);
    EXPECT_EQ(offset > INT32_MAX, page[index].cookie == kTriple + 1);
    EXPECT_EQ(std::ranges::upper_bound(page, offsets.GetCookie(offset), {}, &DirectoryEntry::cookie) - page.begin(),
              index + 1);
  }
}

TEST(DirectoryOffsetsTest, OffsetOfAnotherMountSkipsNothing) {
  const std::vector<DirectoryEntry> page{{.cookie = uint64_t{1} << 50}, {.cookie = (uint64_t{1} << 50) + 1}};
  const auto offset = DirectoryOffsets(nullptr).AssignOffset(page, 0, /*is_last_page=*/true);
  EXPECT_LT(DirectoryOffsets(nullptr).GetCookie(offset.value_or(INT64_MAX)), page[1].cookie);
}

TEST(DirectoryOffsetsTest, EndOfAPageSkipsNothingOfTheNextPage) {
  const std::vector<DirectoryEntry> page{{.cookie = uint64_t{1} << 40}, {.cookie = uint64_t{1} << 50}};
  DirectoryOffsets offsets(nullptr);
  EXPECT_EQ(offsets.AssignOffset(page, 1, /*is_last_page=*/false), std::nullopt);
  const auto offset = offsets.AssignOffset(std::span(page).last(1), 0, /*is_last_page=*/false);
  EXPECT_EQ(offsets.GetCookie(offset.value_or(0)), page[1].cookie);
}

}  // namespace
}  // namespace rowan
