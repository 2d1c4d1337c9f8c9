#include "client/read/read_cache.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

class ReadCacheTest : public testing::Test {
 protected:
  // Returns the number of fetches for one pass through the file, in calls that are not aligned to blocks.
  size_t StreamFile(uint64_t size) { return CountFetches(ReadPrefix(size, size)); }
  // Returns the number of fetches that the first call of a pass starts.
  size_t StartStream(uint64_t size) { return CountFetches(ReadPrefix(size, kCallBytes)); }
  size_t GetCachedBytes() const { return cache_.size_bytes(); }

  // A file's lease has the file's size as its serial number.
  uint64_t revoked_serial_ = 0;

 private:
  static constexpr uint64_t kCallBytes = 100'000;

  size_t CountFetches(Task<> reads) {
    fetch_count_ = 0;
    TaskGroup tasks;
    tasks.Spawn(std::move(reads));
    RunReadyTasks();
    EXPECT_EQ(tasks.size(), 0);
    return fetch_count_;
  }
  Task<> ReadPrefix(uint64_t size, uint64_t length) {
    for (uint64_t offset = 0; offset < length; offset += kCallBytes) {
      const auto data = co_await cache_.Read({.size = size}, {.subject_serial = size}, {offset, kCallBytes});
      EXPECT_EQ(data.value_or(BufferList()).size(), std::min(kCallBytes, size - offset));
    }
  }
  Task<std::optional<BufferList>> FetchZeros(InodeId /*inode*/, ByteRange range, LeaseTicket /*ticket*/) {
    ++fetch_count_;
    co_return BufferList(Buffer::AllocateZeroed(range.length));
  }

  size_t fetch_count_ = 0;
  ReadCache cache_{32 * kMiB, std::bind_front(&ReadCacheTest::FetchZeros, this),
                   [this](const LeaseTicket& ticket) { return ticket.subject_serial != revoked_serial_; }};
};

TEST_F(ReadCacheTest, StreamThroughALargeFileFetchesEachMebibyteOnceAndEvictsNothing) {
  EXPECT_EQ(StreamFile(4 * kMiB), 4);
  EXPECT_EQ(StreamFile(64 * kMiB), 64);
  EXPECT_EQ(StreamFile(4 * kMiB), 0);
}

TEST_F(ReadCacheTest, EachCompleteStreamLetsOneOtherStartWithFourMebibytesAhead) {
  EXPECT_EQ(StartStream(8 * kMiB), 1);
  EXPECT_EQ(StreamFile(2 * kMiB), 2);
  EXPECT_EQ(StartStream(7 * kMiB), 5);
  EXPECT_EQ(StartStream(6 * kMiB), 1);
}

TEST_F(ReadCacheTest, NewStreamFreesTheBlocksOfARevokedFile) {
  EXPECT_EQ(StreamFile(8 * kMiB), 8);
  EXPECT_EQ(StreamFile(2 * kMiB), 2);
  revoked_serial_ = 8 * kMiB;
  EXPECT_EQ(StreamFile(kMiB), 1);
  EXPECT_LT(GetCachedBytes(), 4 * kMiB);
  EXPECT_EQ(StreamFile(2 * kMiB), 0);
}

}  // namespace
}  // namespace rowan
