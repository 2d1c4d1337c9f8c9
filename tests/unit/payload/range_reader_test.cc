#include "payload/range_reader.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

constexpr size_t kObjectSize = 4096;

class ReadFileRangeTest : public testing::Test, public RangeReader {
 protected:
  Task<Result<BufferList>> ReadRange(ObjectRange range) override {
    ++read_count_;
    max_concurrency_ = std::max(max_concurrency_, ++concurrency_);
    co_await simulator_.runtime().Sleep(simulator_.runtime().GetRandomDuration(1ms));
    --concurrency_;
    if (range.object == missing_object_) co_return MakeError(ErrorCode::kNotFound);
    co_return BufferList(MakeObjectData(range.object, kObjectSize).Slice(range.offset, range.length));
  }

  Result<BufferList> Read(const ExtentMap& map, ByteRange range) {
    return simulator_.Run(ReadFileRange(*this, ExtentMap(map), range));
  }

  Simulator simulator_{1};
  ObjectId missing_object_;
  size_t read_count_ = 0;
  size_t concurrency_ = 0;
  size_t max_concurrency_ = 0;
};

TEST_F(ReadFileRangeTest, MatchesAByteArray) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    ExtentMap map;
    std::string expected;
    for (size_t count = random() % 8; count > 0; --count) {
      expected.append(random() % 2 * (random() % 30), '\0');
      const ObjectRange source{MakeObjectId(1 + random() % 2), static_cast<uint32_t>(random() % 3 * 10), 10};
      map.extents.push_back({expected.size(), source});
      expected += MakeObjectData(source.object, kObjectSize).view().substr(source.offset, source.length);
    }
    expected.append(random() % 2 * 20, '\0');
    map.file_size = expected.size();
    const ByteRange range{random() % (expected.size() + 5), round % 9 == 0 ? UINT64_MAX : random() % 100};
    EXPECT_EQ(Read(map, range)->Flatten().view(), expected.substr(std::min(range.offset, map.file_size), range.length));
  }
}

TEST_F(ReadFileRangeTest, MergesAdjacentRanges) {
  ExtentMap map{.file_size = 100};
  for (uint32_t offset = 0; offset < 100; offset += 10) map.extents.push_back({offset, {MakeObjectId(1), offset, 10}});
  EXPECT_EQ(Read(map, {0, 100})->size(), 100);
  EXPECT_EQ(read_count_, 1);
}

TEST_F(ReadFileRangeTest, BoundsConcurrencyAndFailsAsAWhole) {
  ExtentMap map{.file_size = 1000};
  for (uint32_t offset = 0; offset < 1000; ++offset) map.extents.push_back({offset, {MakeObjectId(offset + 1), 0, 1}});
  EXPECT_EQ(Read(map, {0, 1000})->size(), 1000);
  EXPECT_EQ(max_concurrency_, 64);
  missing_object_ = MakeObjectId(900);
  EXPECT_EQ(Read(map, {0, 1000}).code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace rowan
