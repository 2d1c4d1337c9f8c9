#include "client/write_back/write_buffer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "runtime/synchronization.h"

namespace rowan {
namespace {

void ApplyWrite(std::string& content, const WriteData& write, std::string_view data) {
  const size_t offset = write.is_append ? content.size() : write.offset;
  content.resize(std::max(content.size(), offset + data.size()));
  content.replace(offset, data.size(), data);
}

// The test decides in which order concurrent commits arrive. As on a shard, an early one waits for its predecessors.
class WriteBufferTest : public testing::Test {
 protected:
  void AddWrite(const WriteData& write, std::string_view data) {
    buffer_.AddWrite(write, Buffer::Copy(data), WallTime(), upload_capacity_);
    buffer_.SendPieces();
    RunReadyTasks();
  }
  void AppendBytes(size_t byte_count, size_t write_bytes) {
    for (size_t index = 0; index < byte_count / write_bytes; ++index) {
      AddWrite({.is_append = true}, std::string(write_bytes, 'a'));
    }
  }
  void StartFlush() {
    tasks_.Spawn(FlushAndCount());
    RunReadyTasks();
  }
  void CompleteCommit(size_t index, Status status = {}) {
    commits_.at(index).Set(std::move(status));
    commits_.erase(commits_.begin() + static_cast<ptrdiff_t>(index));
    RunReadyTasks();
  }
  Task<> FlushAndCount() {
    co_await buffer_.Flush();
    ++completed_flush_count_;
  }
  Task<Result<MutationResult>> Commit(Operation operation, BufferList data) {
    commit_user_ids_.push_back(current_task_user_id);
    commit_sizes_.push_back(data.size());
    ROWAN_CO_RETURN_IF_ERROR(co_await commits_.emplace_back().Get());
    const WriteData& write = std::get<WriteData>(operation);
    queued_writes_[write.buffered.value().index] = {write, data.Flatten()};
    for (; const auto next = queued_writes_.extract(applied_count_); ++applied_count_) {
      ApplyWrite(content_, next.mapped().first, next.mapped().second.view());
    }
    co_return MutationResult();
  }

  size_t upload_capacity_ = kGiB;
  std::string content_;
  std::map<uint64_t, std::pair<WriteData, Buffer>> queued_writes_;
  uint64_t applied_count_ = 0;
  std::vector<Future<Status>> commits_;
  std::vector<uint32_t> commit_user_ids_;
  std::vector<size_t> commit_sizes_;
  size_t completed_flush_count_ = 0;
  WriteMemory memory_;
  WriteBuffer buffer_{Attributes(), Version(1), memory_, nullptr, std::bind_front(&WriteBufferTest::Commit, this)};
  TaskGroup tasks_;
};

TEST_F(WriteBufferTest, AnyCommitOrderGivesTheSequentialResult) {
  std::mt19937 random(1);
  std::string expected;
  size_t max_concurrency = 0;
  for (int index = 0; index < 20'000; ++index) {
    const WriteData write{.offset = random() % (400 + index), .is_append = random() % 50 == 0};
    const std::string data(1 + random() % 16, static_cast<char>(random()));
    AddWrite(write, data);
    ApplyWrite(expected, write, data);
    const bool should_drain = index % 40 == 39;
    if (should_drain || random() % 8 == 0) StartFlush();
    max_concurrency = std::max(max_concurrency, commits_.size());
    while (!commits_.empty() && (should_drain || random() % 3 == 0)) CompleteCommit(random() % commits_.size());

    const ByteRange range{random() % expected.size(), 1 + random() % 32};
    BufferList committed_data;
    if (!buffer_.CoversRange(range)) committed_data = Buffer::Copy(content_.substr(range.offset, range.length));
    ASSERT_EQ(buffer_.ReadRange(range, committed_data).view(), expected.substr(range.offset, range.length)) << index;
    if (should_drain) ASSERT_EQ(content_, expected) << index;
  }
  EXPECT_GT(max_concurrency, 4);
  EXPECT_EQ(memory_.dirty_bytes, 0);
}

TEST_F(WriteBufferTest, LargeAppendsAndOverwritesGiveTheSequentialResult) {
  std::mt19937 random(1);
  std::string expected;
  for (int index = 0; index < 200; ++index) {
    const size_t overlap = random() % 4 == 0 ? std::min<size_t>(random() % (200 * kKiB), expected.size()) : 0;
    const WriteData write{.offset = expected.size() - overlap};
    const std::string data(1 + random() % (200 * kKiB), static_cast<char>(index));
    AddWrite(write, data);
    ApplyWrite(expected, write, data);
    const ByteRange range{expected.size() - std::min<size_t>(expected.size(), 500 * kKiB), 500 * kKiB};
    ASSERT_TRUE(buffer_.ReadRange(range, {}).view() == expected.substr(range.offset)) << index;
    while (!commits_.empty()) CompleteCommit(0);
  }
  StartFlush();
  while (!commits_.empty()) CompleteCommit(0);
  EXPECT_TRUE(content_ == expected);
  EXPECT_EQ(memory_.dirty_bytes, 0);
}

TEST_F(WriteBufferTest, SmallSequentialWritesMergeAndLeaveNoHole) {
  for (uint64_t offset = 0; offset < 10; ++offset) AddWrite({.offset = offset}, std::to_string(offset));
  StartFlush();
  ASSERT_EQ(commits_.size(), 1);
  CompleteCommit(0);
  EXPECT_EQ(content_, "0123456789");
}

TEST_F(WriteBufferTest, PiecesOfLargeSequentialWritesFollowTheUploadCapacity) {
  for (const size_t capacity : {kGiB, 8 * kMiB, 256 * kKiB}) {
    upload_capacity_ = capacity;
    AppendBytes(4 * kMiB, 256 * kKiB);
  }
  EXPECT_EQ(commit_sizes_, (std::vector{4 * kMiB, 2 * kMiB, 2 * kMiB, kMiB, kMiB, kMiB, kMiB}));
}

TEST_F(WriteBufferTest, CopiedWritesFormPiecesOfOneMebibyte) {
  AppendBytes(2 * kMiB, 8 * kKiB);
  EXPECT_EQ(commit_sizes_, (std::vector{kMiB, kMiB}));
}

TEST_F(WriteBufferTest, HeaderUpdateFollowsALargePieceWithoutCopyingIt) {
  AppendBytes(3 * kMiB, 256 * kKiB);
  AddWrite({.offset = 0}, "header");
  StartFlush();
  EXPECT_EQ(commit_sizes_, (std::vector<size_t>{3 * kMiB, 6}));
  while (!commits_.empty()) CompleteCommit(0);
  EXPECT_TRUE(content_ == "header" + std::string(3 * kMiB - 6, 'a'));
}

TEST_F(WriteBufferTest, BackgroundFlushCommitsForTheUserWhoWrote) {
  current_task_user_id = 1001;
  AddWrite({}, "pixels");
  current_task_user_id = kUnknownUserId;
  StartFlush();
  EXPECT_EQ(commit_user_ids_, std::vector<uint32_t>{1001});
}

TEST_F(WriteBufferTest, StaysFullUntilItsOldestPieceCommits) {
  const std::string data(kMiB, 'a');
  for (int count = 0; count < 64 && !buffer_.IsFull(); ++count) AddWrite({.is_append = true}, data);
  CompleteCommit(1);
  EXPECT_TRUE(buffer_.IsFull());
  CompleteCommit(0);
  EXPECT_FALSE(buffer_.IsFull());
}

TEST_F(WriteBufferTest, SendsNothingAfterAFailure) {
  AddWrite({.offset = 0}, "a");
  StartFlush();
  AddWrite({.offset = 1}, "b");
  CompleteCommit(0, MakeError(ErrorCode::kQuotaExceeded));
  StartFlush();
  EXPECT_TRUE(commits_.empty());
  EXPECT_EQ(completed_flush_count_, 2);
  EXPECT_EQ(buffer_.error().code, ErrorCode::kQuotaExceeded);
}

TEST_F(WriteBufferTest, FlushWaitsOnlyForEarlierWrites) {
  for (const uint64_t offset : {0, 100, 200}) {
    AddWrite({.offset = offset}, "a");
    StartFlush();
  }
  CompleteCommit(1);
  EXPECT_EQ(completed_flush_count_, 0);
  CompleteCommit(0);
  EXPECT_EQ(completed_flush_count_, 2);
}

}  // namespace
}  // namespace rowan
