#include "client/read/read_cache.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

class ReadCacheTest : public testing::Test {
 protected:
  // Returns the number of fetches for one pass through the file, in calls that are not aligned to blocks.
  size_t StreamFile(uint64_t size) {
    fetch_count_ = 0;
    TaskGroup tasks;
    tasks.Spawn(ReadAll(size));
    RunReadyTasks();
    EXPECT_EQ(tasks.size(), 0);
    return fetch_count_;
  }

 private:
  static constexpr uint64_t kCallBytes = 100'000;

  Task<> ReadAll(uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kCallBytes) {
      const auto data = co_await cache_.Read({.size = size}, {.subject_serial = size}, {offset, kCallBytes});
      EXPECT_EQ(data.value_or(BufferList()).size(), std::min(kCallBytes, size - offset));
    }
  }
  Task<std::optional<BufferList>> FetchZeros(InodeId /*inode*/, ByteRange range, LeaseTicket /*ticket*/) {
    ++fetch_count_;
    co_return BufferList(Buffer::AllocateZeroed(range.length));
  }

  size_t fetch_count_ = 0;
  ReadCache cache_{32 * kMiB, std::bind_front(&ReadCacheTest::FetchZeros, this)};
};

TEST_F(ReadCacheTest, StreamThroughALargeFileFetchesEachMebibyteOnceAndEvictsNothing) {
  EXPECT_EQ(StreamFile(4 * kMiB), 4);
  EXPECT_EQ(StreamFile(64 * kMiB), 64);
  EXPECT_EQ(StreamFile(4 * kMiB), 0);
}

}  // namespace
}  // namespace rowan
