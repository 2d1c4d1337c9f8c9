// CachedReaders on two threads that share one cache.
#include "store_client/cached_reader.h"

#include <atomic>

#include "payload/block_checksums.h"
#include "runtime/cross_loop.h"
#include "unit/payload/test_objects.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

constexpr uint32_t kObjectSize = 16 * kChecksumBlockBytes;

struct TestReader {
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
    ++fetch_count;
    co_await runtime.Sleep(fetch_delay);
    co_return EncodeBlocks(object, MakeObjectData(object, kObjectSize))
        .Slice(first_block * kEncodedBlockBytes, block_count * kEncodedBlockBytes);
  }

  Task<Status> ReadAndCheck(ObjectRange range) {
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.ReadRange(range));
    const bool is_correct = data == MakeObjectData(range.object, kObjectSize).Slice(range.offset, range.length);
    co_return is_correct ? Status() : MakeError(ErrorCode::kCorrupt);
  }

  Task<Status> ReadRandomRanges() {
    for (int count = 0; count < 1000; ++count) {
      const auto offset = static_cast<uint32_t>(runtime.GetRandomBelow(kObjectSize));
      const auto length = static_cast<uint32_t>(runtime.GetRandomBelow(kObjectSize - offset));
      ROWAN_CO_RETURN_IF_ERROR(co_await ReadAndCheck({MakeObjectId(1 + runtime.GetRandomBelow(32)), offset, length}));
    }
    co_return Status();
  }

  Runtime& runtime;
  std::shared_ptr<SharedBlockCache> cache;
  std::atomic<int>& fetch_count;
  Duration fetch_delay{};
  bool joins_short_fetches = true;
  CachedReader reader{runtime, cache, std::bind_front(&TestReader::ReadBlocks, this), joins_short_fetches};
};

class SharedCacheTest : public PosixFixture {
 protected:
  // Returns once the other thread's read waits for the fetch of this thread's.
  void StartTwoReads(TaskGroup& reads) {
    const ObjectRange range{MakeObjectId(1), 0, kObjectSize};
    reads.Spawn(DiscardResult(local_->ReadAndCheck(range)));
    remote_read_.Spawn(internal::StoreResult(
        other_->remote().Call(*runtime_, [range](TestReader& reader) { return reader.ReadAndCheck(range); }),
        remote_status_));
    ASSERT_TRUE(
        RunTask(other_->remote().Call(*runtime_, [](TestReader&) -> Task<Status> { co_return Status(); })).ok());
  }

  std::atomic<int> fetch_count_ = 0;
  std::shared_ptr<SharedBlockCache> cache_ = std::make_shared<SharedBlockCache>(kMiB);
  std::unique_ptr<TestReader> local_ = std::make_unique<TestReader>(*runtime_, cache_, fetch_count_);
  std::unique_ptr<LoopOwner<TestReader>> other_ = *LoopOwner<TestReader>::Start(
      *runtime_, "reader", [this](Runtime& loop) { return std::make_unique<TestReader>(loop, cache_, fetch_count_); });
  std::optional<Status> remote_status_;
  TaskGroup remote_read_;
};

TEST_F(SharedCacheTest, ConcurrentMissesOfTwoLoopsShareOneFetch) {
  local_->fetch_delay = 20ms;
  TaskGroup local_read;
  StartTwoReads(local_read);
  RunTask(remote_read_.Join());
  EXPECT_EQ(remote_status_, Status());
  EXPECT_EQ(fetch_count_, 1);
}

TEST_F(SharedCacheTest, ReadsStayCorrectWhileBothLoopsInsertAndEvict) {
  std::vector<Task<Status>> reads;
  reads.push_back(other_->remote().Call(*runtime_, std::mem_fn(&TestReader::ReadRandomRanges)));
  reads.push_back(local_->ReadRandomRanges());
  EXPECT_THAT(RunTask(RunAll(std::move(reads))), testing::Each(Status()));
}

TEST_F(SharedCacheTest, DestroyingTheFetchingReaderFailsTheWaitersOfOtherLoops) {
  local_->fetch_delay = Duration::max();
  StartAndCancel(local_->ReadAndCheck({MakeObjectId(1), 0, kObjectSize}));
  TaskGroup local_read;
  StartTwoReads(local_read);
  local_read.Cancel();
  local_.reset();
  RunTask(remote_read_.Join());
  EXPECT_EQ(remote_status_.value_or(Status()).code, ErrorCode::kUnavailable);
}

TEST_F(SharedCacheTest, ReaderThatJoinsNoShortFetchDoesNotWaitForOne) {
  local_->fetch_delay = 1h;
  const ObjectRange range{MakeObjectId(1), 0, kObjectSize};
  TaskGroup slow_read;
  slow_read.Spawn(DiscardResult(local_->ReadAndCheck(range)));
  TestReader light{.runtime = *runtime_, .cache = cache_, .fetch_count = fetch_count_, .joins_short_fetches = false};
  EXPECT_EQ(RunTask(light.ReadAndCheck(range)), Status());
  EXPECT_EQ(fetch_count_, 2);
}

}  // namespace
}  // namespace rowan
