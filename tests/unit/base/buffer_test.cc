#include "base/buffer.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "base/checksum.h"

namespace rowan {
namespace {

TEST(BufferTest, SliceSharesAndRetainsTheAllocation) {
  Buffer buffer = Buffer::Copy("abcdef");
  const Buffer slice = buffer.Slice(2, 3);
  EXPECT_EQ(slice.data(), buffer.data() + 2);
  buffer = {};
  EXPECT_EQ(slice.view(), "cde");
}

TEST(BufferTest, AllocatesZeroes) { EXPECT_EQ(Buffer::AllocateZeroed(100).view(), std::string(100, '\0')); }

TEST(BufferTest, MovedFromBuffersAreEmpty) {
  Buffer source = Buffer::Copy("abc");
  BufferList source_list(std::move(source));
  const BufferList target_list = std::move(source_list);
  EXPECT_EQ(target_list.size(), 3);
  EXPECT_TRUE(source.empty());       // NOLINT(bugprone-use-after-move)
  EXPECT_TRUE(source_list.empty());  // NOLINT(bugprone-use-after-move)
}

TEST(BufferDeathTest, SliceOutOfBoundsAborts) { EXPECT_DEATH(Buffer::Copy("abc").Slice(2, SIZE_MAX), "check failed"); }

TEST(BufferListTest, SliceMatchesSubstring) {
  EXPECT_TRUE(rc::check([](const std::vector<std::string>& parts) {
    BufferList list;
    std::string expected;
    for (const std::string& part : parts) {
      list.Append(Buffer::Copy(part));
      expected += part;
    }
    const size_t offset = *rc::gen::inRange<size_t>(0, expected.size() + 1);
    const size_t length = *rc::gen::inRange<size_t>(0, expected.size() - offset + 1);
    RC_ASSERT(list.size() == expected.size());
    RC_ASSERT(list.Slice(offset, length) == BufferList(Buffer::Copy(expected.substr(offset, length))));
  }));
}

// Stored checksums depend on this value, which is XXH3's for empty input.
TEST(ChecksumTest, IsStableAndDependsOnSeed) {
  EXPECT_EQ(ComputeChecksum(""), 0x2d06800538d394c2);
  EXPECT_NE(ComputeChecksum("abc", 1), ComputeChecksum("abc", 2));
}

}  // namespace
}  // namespace rowan
