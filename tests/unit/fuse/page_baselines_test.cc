#include "fuse/page_cache/page_baselines.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr size_t kPageBytes = 4;
constexpr InodeId kFile{5};

// The capacity is 4 pages, and the test decides when an invalidation completes.
class PageBaselinesTest : public testing::Test {
 protected:
  void Read(uint64_t offset, std::string_view data) {
    baselines_.RecordRead(kFile, {offset, kPageBytes}, Buffer::Copy(data));
    simulator_.RunFor(1ms);
  }
  // `data` with '_' for each byte that need not be stored.
  std::string FindChanges(uint64_t offset, std::string data) {
    const std::string mask = baselines_.ComputeChangeMask(kFile, offset, data);
    for (size_t index = 0; index < data.size(); ++index) data[index] = mask[index] != 0 ? data[index] : '_';
    return data;
  }
  void CompleteInvalidation() {
    invalidation_completed_.NotifyAll();
    simulator_.RunFor(1ms);
  }
  Task<> Invalidate(InodeId /*inode*/, ByteRange range) {
    invalidated_offsets_.push_back(range.offset);
    co_await invalidation_completed_.Wait();
  }

  Simulator simulator_{1};
  std::vector<uint64_t> invalidated_offsets_;
  WaitQueue invalidation_completed_;
  const FileDescriptor memory_file_ = *SharedMemory::CreateFile("test");
  RetainedMemory memory_{memory_file_.get()};
  PageBaselines baselines_{simulator_.runtime(), memory_, kPageBytes, 4 * kPageBytes,
                           [this](InodeId inode, ByteRange range) { return Invalidate(inode, range); }};
};

TEST_F(PageBaselinesTest, ComparesWithTheLastReadOrWrite) {
  Read(0, "abcd");
  Read(4, "ef");
  EXPECT_EQ(FindChanges(0, std::string("aXcdeY\0Z", 8)), "_X___Y_Z");
  baselines_.RecordWrite(kFile, 0, "aXcd");
  EXPECT_EQ(FindChanges(0, "abcd"), "_b__");
  baselines_.ForgetFile(kFile);
  EXPECT_EQ(FindChanges(0, "aXcd"), "aXcd");
}

TEST_F(PageBaselinesTest, BytesOfAFailedWriteAreStoredAgainEvenIfRestored) {
  Read(0, "abcd");
  baselines_.RecordFailedWrite(kFile, 0, baselines_.ComputeChangeMask(kFile, 0, "XYcd"));
  EXPECT_EQ(FindChanges(0, "aYcd"), "aY__");
  baselines_.RecordWrite(kFile, 0, "aYcd");
  EXPECT_EQ(FindChanges(0, "aYcd"), "____");
}

TEST_F(PageBaselinesTest, BaselineIsFreedOnlyAfterTheKernelHasDroppedItsPage) {
  for (uint64_t index = 0; index < 5; ++index) Read(index * kPageBytes, "abcd");
  EXPECT_EQ(invalidated_offsets_, std::vector<uint64_t>({0}));
  EXPECT_EQ(FindChanges(0, "aXcd"), "_X__");
  Read(0, "efgh");
  CompleteInvalidation();
  EXPECT_EQ(FindChanges(0, "eXgh"), "_X__");
  CompleteInvalidation();
  EXPECT_EQ(invalidated_offsets_, std::vector<uint64_t>({0, kPageBytes}));
  EXPECT_EQ(FindChanges(kPageBytes, "abcd"), "abcd");
}

TEST_F(PageBaselinesTest, ReadWaitsForAnEvictionUnlessThatIncludesItsPages) {
  for (uint64_t index = 0; index < 5; ++index) Read(index * kPageBytes, "abcd");
  TaskGroup reads;
  reads.Spawn(baselines_.PrepareRead(kFile, {0, kPageBytes}));
  reads.Spawn(baselines_.PrepareRead(kFile, {9 * kPageBytes, kPageBytes}));
  simulator_.RunFor(1ms);
  EXPECT_EQ(reads.size(), 1);
  CompleteInvalidation();
  EXPECT_EQ(reads.size(), 0);
}

}  // namespace
}  // namespace rowan
