#include "reader/file_reader.h"

#include <gtest/gtest.h>

#include <map>

#include "simulator/simulator.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

constexpr View kLiveView{VolumeId(1)};
constexpr View kSnapshotView{VolumeId(1), Version(1)};
constexpr uint64_t kPageSize = FragmentedReader::kMapPageBytes;
constexpr size_t kPageCount = 4;
constexpr uint64_t kLongReadBytes = 256 * kKiB;

// One file, each of whose pages is one extent. Every byte of object N has the value N.
class FileReaderTest : public testing::Test, public MapSource, public RangeReader {
 protected:
  struct Page {
    uint64_t object = 1;
    Version version{1};
  };

  Task<Result<VersionedAnswer>> RunQuery(ViewQuery view_query) override {
    ++query_count_;
    co_await simulator_.runtime().Sleep(1ms);
    const auto& query = std::get<GetExtentsQuery>(view_query.query);
    ExtentMap map{.file_size = file_size_, .is_unchanged = static_cast<bool>(query.cached_version)};
    const uint64_t end_offset = std::min(query.range.offset + query.range.length, kPageCount * kPageSize);
    for (size_t index = query.range.offset / kPageSize; index * kPageSize < end_offset; ++index) {
      map.is_unchanged &= pages_[index].version <= query.cached_version;
      map.extents.push_back({index * kPageSize, {MakeObjectId(pages_[index].object), 0, kPageSize}});
    }
    if (map.is_unchanged) map.extents.clear();
    if (map.extents.size() > max_extent_count_) co_return MakeError(ErrorCode::kTooLarge);
    co_return VersionedAnswer{version_, Answer(map)};
  }

  Task<Result<BufferList>> ReadRange(ObjectRange range) override {
    ++fetch_count_;
    co_await simulator_.runtime().Sleep(1ms);
    if (object_errors_.contains(range.object.sequence)) co_return MakeError(object_errors_[range.object.sequence]);
    co_return BufferList(Buffer::Copy(std::string(range.length, static_cast<char>(range.object.sequence))));
  }

  // Overwrites the whole file.
  void Write(uint64_t object) {
    version_ = version_ + 1;
    pages_.fill({object, version_});
  }

  Task<> WriteRepeatedly() {
    for (uint64_t object = 2;; ++object) {
      co_await simulator_.runtime().Sleep(2500us);
      Write(object);
    }
  }

  Result<std::string> Read(View view, ByteRange range) {
    ROWAN_ASSIGN_OR_RETURN(const ReadResponse response,
                           simulator_.Run(reader_.Read(*this, {.view = view, .range = range})));
    return std::string(response.data.Flatten().view());
  }

  std::array<Page, kPageCount> pages_;
  uint64_t file_size_ = kPageCount * kPageSize;
  Version version_{1};
  size_t max_extent_count_ = kPageCount;
  std::map<uint64_t, ErrorCode> object_errors_;
  size_t query_count_ = 0;
  size_t fetch_count_ = 0;
  Simulator simulator_{1};
  FileReader reader_{simulator_.runtime(), *this, kMiB, "test"};
};

TEST_F(FileReaderTest, EveryLiveReadSeesTheLastWrite) {
  for (const uint64_t length : {uint64_t{10}, 3 * kPageSize}) {
    for (const char object : {2, 3}) {
      Write(object);
      EXPECT_TRUE(*Read(kLiveView, {5, length}) == std::string(length, object));
    }
  }
}

TEST_F(FileReaderTest, LongReadFetchesWhileItsMapIsValidated) {
  ASSERT_TRUE(Read(kLiveView, {0, file_size_}).ok());
  const TimePoint start_time = simulator_.runtime().Now();
  ASSERT_TRUE(Read(kLiveView, {0, file_size_}).ok());
  EXPECT_LT(simulator_.runtime().Now() - start_time, 2ms);  // Virtual time.
  EXPECT_EQ(query_count_, 2);
  EXPECT_EQ(fetch_count_, 2 * kPageCount);
}

TEST_F(FileReaderTest, UnchangedExtentsTakeTheNewFileSize) {
  ASSERT_TRUE(Read(kLiveView, {file_size_ - 2, kLongReadBytes}).ok());
  file_size_ += 1;
  EXPECT_EQ(*Read(kLiveView, {file_size_ - 3, kLongReadBytes}), std::string("\1\1\0", 3));
}

TEST_F(FileReaderTest, NeighbouringReadsOfASnapshotShareOneQuery) {
  for (uint64_t offset = 0; offset < file_size_; offset += 100'000) EXPECT_EQ(*Read(kSnapshotView, {offset, 1}), "\1");
  EXPECT_EQ(query_count_, 1);
}

TEST_F(FileReaderTest, AnyPayloadErrorDropsACachedMap) {
  char object = 1;
  for (const ErrorCode code : {ErrorCode::kNotFound, ErrorCode::kUnavailable}) {
    ASSERT_TRUE(Read(kSnapshotView, {0, 1}).ok());
    object_errors_[object] = code;
    Write(++object);
    EXPECT_EQ(*Read(kSnapshotView, {0, 1}), std::string(1, object));
  }
}

TEST_F(FileReaderTest, LostPayloadIsUnavailableAfterAFewAttempts) {
  object_errors_[1] = ErrorCode::kNotFound;
  EXPECT_EQ(Read(kLiveView, {0, 1}).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(query_count_, 3);
  max_extent_count_ = 1;
  EXPECT_EQ(Read(kLiveView, {0, file_size_}).code(), ErrorCode::kUnavailable);
}

TEST_F(FileReaderTest, RefusesRangesBeyondTheLimits) {
  EXPECT_EQ(Read(kLiveView, {0, kMaxIoBytes + 1}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Read(kLiveView, {kMaxFileBytes + 1, 1}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(*Read(kLiveView, {kMaxFileBytes - 1, kMaxIoBytes}), "");
}

TEST_F(FileReaderTest, FragmentedReadIsClippedAndItsRetryFetchesNothing) {
  max_extent_count_ = 1;
  file_size_ -= 7;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(*Read(kLiveView, {3, kMaxIoBytes}) == std::string(file_size_ - 3, 1));
    EXPECT_EQ(fetch_count_, kPageCount);
  }
}

TEST_F(FileReaderTest, EmptyReadOfAFragmentedSnapshotReturnsNothing) {
  max_extent_count_ = 1;
  EXPECT_EQ(*Read(kSnapshotView, {kPageSize, 0}), "");
}

TEST_F(FileReaderTest, FragmentedReadHasOneVersionDespiteAFasterWriter) {
  max_extent_count_ = 1;
  TaskGroup writer;
  writer.Spawn(WriteRepeatedly());
  for (int round = 0; round < 10; ++round) {
    const auto oldest_object = static_cast<char>(pages_[0].object);
    const std::string data = *Read(kLiveView, {0, file_size_});
    EXPECT_GE(data.front(), oldest_object);
    EXPECT_TRUE(data == std::string(file_size_, data.front()));
  }
}

}  // namespace
}  // namespace rowan
