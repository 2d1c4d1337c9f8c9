#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include "rpc/schema/extents_checksum.h"
#include "unit/volume/file_model.h"
#include "unit/volume/test_shard.h"
#include "volume/map/chunk.h"

namespace rowan {
namespace {

uint64_t DrawBelow(uint64_t limit) { return *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, limit)); }

uint64_t SumLengths(const std::vector<Extent>& extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) length += extent.source.length;
  return length;
}

class ExtentMapChecker {
 public:
  ExtentMapChecker(uint64_t unit_bytes, uint64_t max_unit_count)
      : shard_({.cache_bytes = DrawBelow(2) * kMiB}), model_{unit_bytes}, max_unit_count_(max_unit_count) {}

  void ApplyRandomChange() {
    const uint64_t unit = model_.unit_bytes;
    const uint64_t index = DrawBelow(max_unit_count_);
    const uint64_t count = DrawBelow(max_unit_count_);
    const uint64_t choice = DrawBelow(10);
    if (choice < 5) {
      const uint64_t write_count = 1 + count % (kMaxObjectBytes / unit);
      const StoredRange payload = shard_.MakePayload(write_count * unit);
      RC_ASSERT(shard_.Mutate(WriteData{file_, index * unit, false, payload}).ok());
      model_.Map(index, payload.range);
    } else if (choice == 5) {
      RC_ASSERT(shard_.Mutate(SetAttributes{.inode = file_, .size = index * unit}).ok());
      model_.units.resize(index);
    } else if (choice == 6) {
      RC_ASSERT(shard_.Mutate(AllocateRange{file_, {index * unit, count * unit}, true}).ok());
      model_.PunchHole(index, count);
    } else if (choice < 9) {
      const uint64_t source = DrawBelow(model_.units.size() + 1);
      const uint64_t length = std::min({count, 48 * kMiB / unit, source > index ? source - index : index - source});
      const auto result = shard_.Mutate(CopyRange{file_, {source * unit, length * unit}, file_, index * unit});
      RC_ASSERT(result->range.length == std::min(length, model_.units.size() - source) * unit);
      model_.Copy(model_.units, source, index, result->range.length / unit);
    } else {
      RC_ASSERT(shard_.Apply(ReclaimRecords()).ok());
    }
  }

  void CheckExtents() {
    const std::vector<Extent> extents = shard_.GetView().ListExtents(file_);
    RC_ASSERT(FileModel::FromExtents(model_.unit_bytes, shard_.GetAttributes(file_).size, extents).units ==
              model_.units);
    RC_ASSERT(SumLengths(extents) == model_.CountMappedBytes());
    CheckDataRanges(0);
    CheckDataRanges(DrawBelow(model_.units.size() * model_.unit_bytes + 1));
  }

  void CheckDataRanges(uint64_t start_offset) {
    const uint64_t size = model_.units.size() * model_.unit_bytes;
    const auto append_range = [](std::vector<ByteRange>& ranges, uint64_t begin, uint64_t end) {
      if (begin >= end) return;
      if (ranges.empty() || ranges.back().offset + ranges.back().length < begin) ranges.push_back({begin, 0});
      ranges.back().length = end - ranges.back().offset;
    };
    std::vector<ByteRange> expected;
    for (uint64_t index = 0; index < model_.units.size(); ++index) {
      if (model_.units[index] == UnitSource()) continue;
      const uint64_t first_block = index * model_.unit_bytes / kHoleBlockBytes;
      const uint64_t last_block = ((index + 1) * model_.unit_bytes - 1) / kHoleBlockBytes;
      append_range(expected, std::max(start_offset, first_block * kHoleBlockBytes),
                   std::min(size, (last_block + 1) * kHoleBlockBytes));
    }
    std::vector<ByteRange> actual;
    for (uint64_t offset = start_offset; offset < size;) {
      const DataRanges data = *shard_.RunQuery(FindDataQuery{file_, {offset, UINT64_MAX}});
      for (const ByteRange& range : data.ranges) append_range(actual, range.offset, range.offset + range.length);
      RC_ASSERT(data.end_offset > offset);
      offset = data.end_offset;
    }
    RC_ASSERT(actual == expected);
  }

  // As a gateway does: whatever is reported unchanged must equal what was cached.
  void ValidateCachedRanges() {
    for (auto& [query, extents] : cached_ranges_) {
      const ExtentMap current = *shard_.RunQuery(GetExtentsQuery{file_, query.range});
      if (shard_.RunQuery(query)->is_unchanged) RC_ASSERT(current.extents == extents);
    }
    const ByteRange range{DrawBelow(max_unit_count_ * model_.unit_bytes), 1 + DrawBelow(kMiB)};
    cached_ranges_.push_back(
        {{file_, range, shard_.GetVersion()}, shard_.RunQuery(GetExtentsQuery{file_, range})->extents});
    RC_ASSERT(shard_.RunQuery(cached_ranges_.back().first)->is_unchanged);
  }

  void CheckAccounting() {
    shard_.ReclaimAll();
    uint64_t referenced_bytes = 0;
    for (const ObjectUsage& usage : shard_.ListObjects()) referenced_bytes += usage.referenced_bytes;
    RC_ASSERT(referenced_bytes == model_.CountMappedBytes());
    RC_ASSERT(shard_.RunQuery(GetUsageQuery())->used_bytes == referenced_bytes);
  }

 private:
  TestShard shard_;
  InodeId file_ = shard_.Create("file");
  FileModel model_;
  uint64_t max_unit_count_;
  std::vector<std::pair<GetExtentsQuery, std::vector<Extent>>> cached_ranges_;
};

// Single bytes; unaligned ranges across a few chunks; and files large enough for deferred removal.
RC_GTEST_PROP(ExtentMapTest, MatchesByteArrayModel, ()) {
  ExtentMapChecker checker(*rc::gen::element<uint64_t>(1, 4099, 64 * kKiB, 100'003), 400);
  for (uint64_t step = DrawBelow(80); step > 0; --step) {
    checker.ApplyRandomChange();
    checker.CheckExtents();
    checker.ValidateCachedRanges();
  }
  checker.CheckAccounting();
}

TEST(ExtentMapTest, LargeTruncationIsDeferredAndOldDataNeverReappears) {
  TestShard shard;
  const InodeId file = shard.Create("file");
  constexpr uint64_t kSize = 4 * kGiB;
  for (uint64_t offset = 0; offset < kSize; offset += kMaxObjectBytes) shard.Write(file, offset, kMaxObjectBytes);
  shard.Reopen();
  shard.disk.read_count = 0;
  ASSERT_TRUE(shard.Mutate(SetAttributes{.inode = file, .size = 0}).ok());
  EXPECT_LT(shard.disk.read_count, 200u);
  EXPECT_EQ(shard.RunQuery(GetUsageQuery())->used_bytes, 0u);

  const ObjectId object = shard.Write(file, kSize - 10, 5);
  const std::vector<Extent> expected = {{kSize - 10, {object, 0, 5}}};
  EXPECT_EQ(shard.GetView().ListExtents(file), expected);
  EXPECT_GT(shard.ReclaimAll(), 4u);
  EXPECT_EQ(shard.GetView().ListExtents(file), expected);
  EXPECT_EQ(shard.ListObjects().size(), 1u);
  EXPECT_EQ(shard.GetAttributes(file).allocated_bytes, 5u);
}

TEST(ExtentMapTest, WriteToAnotherChunkLeavesRangeUnchanged) {
  TestShard shard;
  const InodeId file = shard.Create("file");
  shard.Write(file, 0, kMiB);
  const GetExtentsQuery query{file, {0, 4096}, shard.GetVersion()};
  shard.Write(file, volume::kChunkBytes, 4096);
  EXPECT_TRUE(shard.RunQuery(query)->is_unchanged);
  shard.Write(file, 4095, 1);
  EXPECT_FALSE(shard.RunQuery(query)->is_unchanged);
}

TEST(ExtentMapTest, OffsetsAtTheFileSizeLimitDoNotOverflow) {
  TestShard shard;
  const InodeId file = shard.Create("file");
  shard.Write(file, kMaxFileBytes - 10, 10);
  EXPECT_EQ(shard.Mutate(WriteData{file, 0, true, shard.MakePayload(1)}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(shard.Mutate(WriteData{file, UINT64_MAX, false, shard.MakePayload(2)}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(shard.Mutate(AllocateRange{file, {2, UINT64_MAX}, true}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(shard.RunQuery(GetExtentsQuery{file, {kMaxFileBytes - 5, 100}})->extents.at(0).source.length, 5u);
  EXPECT_TRUE(shard.RunQuery(GetExtentsQuery{file, {UINT64_MAX - 5, 100}, Version(1)})->extents.empty());
  const uint64_t last_block_offset = (kMaxFileBytes - 10) / kHoleBlockBytes * kHoleBlockBytes;
  EXPECT_EQ(shard.RunQuery(FindDataQuery{file, {0, UINT64_MAX}})->ranges,
            (std::vector<ByteRange>{{last_block_offset, kMaxFileBytes - last_block_offset}}));
  ASSERT_TRUE(shard.Mutate(SetAttributes{.inode = file, .size = 1}).ok());
  EXPECT_TRUE(shard.ListObjects().empty());
}

TEST(ExtentMapTest, ConditionalWriteConflictsOnlyWithChangesOfItsRange) {
  TestShard shard;
  const InodeId file = shard.Create("file");
  shard.Write(file, 0, 105);
  const auto prepare_write = [&] {
    return WriteData{
        .inode = file,
        .offset = 100,
        .expected_extents_checksum = ComputeExtentsChecksum(shard.RunQuery(GetExtentsQuery{file, {100, 10}})->extents)};
  };
  const auto commit_write = [&](WriteData write) {
    write.payload = shard.MakePayload(10);
    return shard.Mutate(write).code();
  };
  WriteData write = prepare_write();
  shard.Write(file, 99, 1);
  shard.Write(file, 110, 1);
  EXPECT_EQ(commit_write(write), ErrorCode::kOk);

  write = prepare_write();
  shard.Write(file, 109, 1);
  const std::vector<Extent> expected_extents = shard.GetView().ListExtents(file);
  EXPECT_EQ(commit_write(write), ErrorCode::kConflict);
  EXPECT_EQ(shard.GetView().ListExtents(file), expected_extents);
}

TEST(ExtentMapTest, InvalidPayloadIsRefused) {
  TestShard shard;
  WriteData write{shard.Create("file"), 0, false, shard.MakePayload(10)};
  write.payload.range.offset = UINT32_MAX;
  EXPECT_EQ(shard.Mutate(write).code(), ErrorCode::kInvalidArgument);
  write.payload = shard.MakePayload(10);
  write.payload.range.object.volume = kVolume + 1;
  EXPECT_EQ(shard.Mutate(write).code(), ErrorCode::kInvalidArgument);
}

TEST(ExtentMapTest, QuotaRefusesGrowthButNotOverwrites) {
  TestShard shard({}, {.quota_bytes = 1000});
  const InodeId file = shard.Create("file");
  shard.Write(file, 0, 1000);
  EXPECT_EQ(shard.Mutate(WriteData{file, 999, false, shard.MakePayload(2)}).code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(shard.Mutate(CopyRange{file, {0, 10}, file, 5000}).code(), ErrorCode::kQuotaExceeded);
  shard.Write(file, 500, 500);
  ASSERT_TRUE(shard.Mutate(AllocateRange{file, {0, 2}, true}).ok());
  shard.Write(file, 1000, 2);
}

TEST(ExtentMapTest, BlockVolumeIsOneFileOfFixedSize) {
  TestShard shard({}, {.block_size_bytes = kMiB});
  EXPECT_EQ(shard.Mutate(WriteData{kRootInode, kMiB - 1, false, shard.MakePayload(2)}).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(shard.Mutate(SetAttributes{.inode = kRootInode, .size = 0}).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(shard.Mutate(CreateInode{kRootInode, "file", S_IFREG}).code(), ErrorCode::kNotDirectory);
  EXPECT_EQ(shard.Apply(ResizeShardVolumeCommand{kGroup, kVolume, kKiB}).code(), ErrorCode::kInvalidArgument);
  ASSERT_TRUE(shard.Apply(ResizeShardVolumeCommand{kGroup, kVolume, 2 * kMiB}).ok());
  shard.Write(kRootInode, kMiB - 1, 2);
  EXPECT_TRUE(shard.Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).ok());
}

}  // namespace
}  // namespace rowan
