#include "fuse/write_back_queue.h"

#include <gtest/gtest.h>

#include <random>

namespace rowan {
namespace {

void ApplyWrite(std::string& content, const WriteData& write, std::string_view data) {
  const size_t offset = write.is_append ? content.size() : write.offset;
  content.resize(std::max(content.size(), offset + data.size()));
  content.replace(offset, data.size(), data);
}

// The test decides when each commit ends, and so in which order concurrent commits apply.
class WriteBackQueueTest : public testing::Test {
 protected:
  static constexpr size_t kMemoryBytes = 256 * kKiB;

  void Add(WriteData write, std::string_view data) {
    tasks_.Spawn(AddAndRecord(write, Buffer::Copy(data)));
    RunReadyTasks();
  }
  void EndCommit(size_t index, Status status = {}) {
    commits_.at(index).Set(std::move(status));
    commits_.erase(commits_.begin() + static_cast<ptrdiff_t>(index));
    RunReadyTasks();
  }
  Task<> AddAndRecord(WriteData write, Buffer data) { results_.push_back(co_await queue_.Add(write, data)); }
  Task<> DrainAndRecord() {
    co_await queue_.Drain();
    is_drained_ = true;
  }
  Task<Status> Commit(WriteData write, BufferList data) {
    const Status status = co_await commits_.emplace_back().Get();
    if (status.ok()) ApplyWrite(content_, write, data.Flatten().view());
    co_return status;
  }

  std::string content_;
  std::vector<Future<Status>> commits_;
  std::vector<Status> results_;
  bool is_drained_ = false;
  Semaphore memory_{kMemoryBytes};
  WriteBackQueue queue_{memory_, [this](WriteData write, BufferList data) { return Commit(write, std::move(data)); }};
  TaskGroup tasks_;
};

TEST_F(WriteBackQueueTest, AnyCommitOrderGivesTheSequentialResult) {
  std::mt19937 random(1);
  std::string expected;
  size_t max_concurrency = 0;
  for (int index = 0; index < 20'000; ++index) {
    const WriteData write{.offset = random() % 400, .is_append = random() % 50 == 0};
    const std::string data(1 + random() % 16, static_cast<char>(random()));
    Add(write, data);
    ApplyWrite(expected, write, data);
    max_concurrency = std::max(max_concurrency, commits_.size());
    const bool should_drain = index % 40 == 39;
    while (!commits_.empty() && (should_drain || random() % 3 == 0)) EndCommit(random() % commits_.size());
    if (should_drain) ASSERT_EQ(std::exchange(content_, ""), std::exchange(expected, "")) << index;
  }
  EXPECT_GT(max_concurrency, 4);
}

TEST_F(WriteBackQueueTest, SmallSequentialWritesMergeAndLeaveNoHole) {
  for (uint64_t offset = 0; offset < 10; ++offset) Add({.offset = offset}, std::to_string(offset));
  ASSERT_EQ(commits_.size(), 1);
  EndCommit(0);
  EXPECT_EQ(content_, "0");
  EndCommit(0);
  EXPECT_EQ(content_, "0123456789");
}

TEST_F(WriteBackQueueTest, WriterWaitsForMemory) {
  Add({.offset = 0}, std::string(kMemoryBytes, 'a'));
  Add({.offset = kMiB}, "b");
  EXPECT_EQ(results_.size(), 1);
  EndCommit(0);
  EXPECT_EQ(results_.size(), 2);
}

TEST_F(WriteBackQueueTest, FailureDropsQueuedWritesAndRefusesNewOnes) {
  Add({.offset = 0}, "a");
  Add({.offset = 1}, "b");
  EndCommit(0, MakeError(ErrorCode::kQuotaExceeded));
  Add({.offset = 2}, "c");
  EXPECT_TRUE(commits_.empty());
  EXPECT_EQ(queue_.error().code, ErrorCode::kQuotaExceeded);
  EXPECT_EQ(results_.back().code, ErrorCode::kQuotaExceeded);
}

TEST_F(WriteBackQueueTest, DrainWaitsOnlyForEarlierWrites) {
  Add({.offset = 0}, "a");
  tasks_.Spawn(DrainAndRecord());
  Add({.offset = 100}, "b");
  EXPECT_FALSE(is_drained_);
  EndCommit(0);
  EXPECT_TRUE(is_drained_);
}

}  // namespace
}  // namespace rowan
