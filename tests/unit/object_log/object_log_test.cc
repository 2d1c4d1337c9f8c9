#include "object_log/object_log.h"

#include <gtest/gtest.h>

#include "base/log.h"
#include "object_log/recent_puts.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"
#include "simulator/simulator.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

// An ObjectLog in a simulated process, with a model of what it has acknowledged.
class ObjectLogTest : public testing::TestWithParam<uint64_t> {
 protected:
  ObjectLogTest() { SetLogLevel(LogLevel::kError); }
  ~ObjectLogTest() override {
    if (host_.is_running()) host_.Kill();
  }

  Task<> RunProcess(Runtime& runtime, Future<Status> opened) {
    const auto log = co_await ObjectLog::Open(runtime, "log", options_);
    TaskGroup tasks;
    log_ = log.ok() ? log->get() : nullptr;
    tasks_ = &tasks;
    opened.Set(log.status());
    co_await Future<Empty>().Get();
  }

  Status Start() {
    const Future<Status> opened;
    host_.Start([this, opened](Runtime& runtime) { return RunProcess(runtime, opened); });
    return simulator_.Run(opened.Get());
  }

  Task<Status> PutNext(size_t size) {
    const ObjectId object = MakeObjectId(++last_sequence_, 1 + random_() % 3);
    const BufferList data = MakeObjectData(object, size);
    const bool is_standby = size > 0 && random_() % 2 == 0;
    const Status status = co_await (is_standby ? log_->PutBlocks(object, EncodeBlocks(object, data), PutKind::kStandby)
                                               : log_->Put(object, data));
    if (status.ok()) sizes_[object] = size;
    co_return status;
  }

  void PutObjects(size_t count, size_t size) {
    for (size_t index = 0; index < count; ++index) ASSERT_EQ(simulator_.Run(PutNext(size)), Status());
  }

  void DeleteRandomObject() {
    const auto victim = std::next(sizes_.begin(), random_() % sizes_.size());
    std::ignore = log_->Delete(victim->first);
    sizes_.erase(victim);
  }

  Task<> ChurnForever() {
    while (true) {
      if (!(co_await PutNext(1 + random_() % 20000)).ok()) co_await host_.runtime().Sleep(5ms);
      if (sizes_.size() > 60) DeleteRandomObject();
    }
  }

  Task<> ReadForever() {
    while (true) {
      co_await host_.runtime().Sleep(100us);
      if (sizes_.empty()) continue;
      const auto [object, size] = *std::next(sizes_.begin(), random_() % sizes_.size());
      const Result<BufferList> data = co_await log_->ReadRange({object, 0, size});
      if (!sizes_.contains(object)) continue;
      EXPECT_TRUE(data.ok() && *data == MakeObjectData(object, size)) << data.status().ToString();
    }
  }

  // Wrong bytes fail the test.
  size_t CountUnreadableObjects() {
    size_t count = 0;
    for (const auto& [object, size] : sizes_) {
      const Result<BufferList> data = simulator_.Run(log_->ReadRange({object, 0, size}));
      count += !data.ok();
      EXPECT_TRUE(!data.ok() || *data == MakeObjectData(object, size));
    }
    return count;
  }

  // A crash may undo deletions.
  void DeleteUnknownObjects() {
    const Result<std::vector<StoredObject>> listed = simulator_.Run(log_->ListObjects(std::nullopt, SIZE_MAX));
    for (const StoredObject& stored : *listed) {
      if (!sizes_.contains(stored.object)) ASSERT_EQ(log_->Delete(stored.object), Status());
    }
  }

  void ExpectDigestsMatchModel() {
    for (const PlacementGroupId group : {PlacementGroupId(1), PlacementGroupId(2), PlacementGroupId(3)}) {
      ObjectDigest expected;
      for (const auto& [object, size] : sizes_) {
        if (object.placement.group() == group) {
          expected = {expected.object_count + 1, expected.hash ^ HashObjectId(object)};
        }
      }
      EXPECT_EQ(log_->GetPartitionDigest(group), expected);
      ObjectDigest bucket_total;
      const Result<std::vector<BucketDigest>> buckets = simulator_.Run(log_->ListBuckets({group}, SIZE_MAX));
      for (const auto& [bucket, digest] : *buckets) {
        EXPECT_EQ(simulator_.Run(log_->ListBucketObjects(bucket))->size(), digest.object_count);
        bucket_total = {bucket_total.object_count + digest.object_count, bucket_total.hash ^ digest.hash};
      }
      EXPECT_EQ(bucket_total, expected);
    }
  }

  std::unique_ptr<File> OpenRandomSegment() {
    Disk& disk = host_.runtime().disk();
    const std::vector<std::string> names = *simulator_.Run(disk.ListDirectory("log/segments"));
    return *simulator_.Run(disk.OpenFile("log/segments/" + names[random_() % names.size()], Disk::OpenMode::kExisting));
  }

  uint64_t GetMetric(const std::string& name) { return host_.runtime().metrics().GetValue("object_log_" + name); }

  Simulator simulator_{GetParam()};
  SimulatedHost& host_ = simulator_.AddHost("store");
  std::mt19937_64 random_{GetParam()};
  ObjectLogOptions options_{.min_segment_bytes = 128 * kKiB,
                            .max_batch_bytes = 64 * kKiB,
                            .zero_fill_bytes = 32 * kKiB,
                            .checkpoint_bytes = 256 * kKiB,
                            .index_cache_entries = 16};
  ObjectLog* log_ = nullptr;
  TaskGroup* tasks_ = nullptr;
  std::map<ObjectId, uint32_t> sizes_;
  uint64_t last_sequence_ = 0;
};

TEST_P(ObjectLogTest, ReadsAnyRangeAndRejectsBadRequests) {
  ASSERT_EQ(Start(), Status());
  PutObjects(1, 20000);
  const ObjectId object = sizes_.begin()->first;
  for (int count = 0; count < 50; ++count) {
    const uint32_t offset = random_() % 20000;
    const uint32_t length = 1 + random_() % (20000 - offset);
    EXPECT_TRUE(*simulator_.Run(log_->ReadRange({object, offset, length})) ==
                MakeObjectData(object, 20000).Slice(offset, length));
  }
  EXPECT_EQ(simulator_.Run(log_->ReadRange({object, 19999, 2})).code(), ErrorCode::kOutOfRange);
  EXPECT_EQ(simulator_.Run(log_->ReadRange({object, 1 << 20, 2})).code(), ErrorCode::kOutOfRange);
  EXPECT_EQ(simulator_.Run(log_->ReadRange({object, UINT32_MAX, 2})).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(simulator_.Run(log_->ReadRange({MakeObjectId(9), 0, 1})).code(), ErrorCode::kNotFound);
  EXPECT_EQ(simulator_.Run(PutNext(0)).code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(simulator_.Run(PutNext(kMaxObjectBytes + 1)).code, ErrorCode::kInvalidArgument);
  const Buffer foreign_blocks = EncodeBlocks(object, MakeObjectData(object, 10));
  EXPECT_EQ(simulator_.Run(log_->PutBlocks(MakeObjectId(9), foreign_blocks, PutKind::kNew)).code, ErrorCode::kCorrupt);
}

TEST_P(ObjectLogTest, ConcurrentPutsShareOneFlushPerStream) {
  ASSERT_EQ(Start(), Status());
  std::vector<Task<Status>> puts;
  for (int count = 0; count < 50; ++count) puts.push_back(PutNext(1000));
  simulator_.Run(RunAll(std::move(puts)));
  EXPECT_EQ(sizes_.size(), 50);
  EXPECT_EQ(GetMetric("flushes_total"), 2);
}

TEST_P(ObjectLogTest, KeepsAcknowledgedObjectsThroughPowerLoss) {
  ASSERT_EQ(Start(), Status());
  const uint64_t index_id = log_->index_id();
  for (int round = 0; round < 12; ++round) {
    for (int count = 0; count < 4; ++count) tasks_->Spawn(ChurnForever());
    tasks_->Spawn(ReadForever());
    simulator_.RunFor(Duration(random_() % 100'000'000));
    random_() % 4 == 0 ? host_.Kill() : host_.CutPower();
    ASSERT_EQ(Start(), Status());
    ASSERT_EQ(CountUnreadableObjects(), 0);
    DeleteUnknownObjects();
    ExpectDigestsMatchModel();
  }
  EXPECT_EQ(log_->index_id(), index_id);
}

TEST_P(ObjectLogTest, KeepsAcknowledgedObjectsThroughIoErrors) {
  ASSERT_EQ(Start(), Status());
  for (int round = 0; round < 5; ++round) {
    host_.SetDiskErrorProbability(0.01);
    for (int count = 0; count < 4; ++count) tasks_->Spawn(ChurnForever());
    simulator_.RunFor(300ms);
    tasks_->Cancel();
    host_.SetDiskErrorProbability(0);
    simulator_.RunFor(3s);
    ASSERT_EQ(CountUnreadableObjects(), 0);
    PutObjects(1, 100);
    host_.CutPower();
    ASSERT_EQ(Start(), Status());
    ASSERT_EQ(CountUnreadableObjects(), 0);
  }
}

TEST_P(ObjectLogTest, RestartReplaysOnlyTheTail) {
  ASSERT_EQ(Start(), Status());
  PutObjects(100, 50000);
  simulator_.RunFor(15s);
  PutObjects(1, 1000);
  host_.CutPower();
  ASSERT_EQ(Start(), Status());
  EXPECT_LE(GetMetric("replayed_bytes_total"), GetEncodedSize(1000));
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, RebuildsACorruptIndex) {
  ASSERT_EQ(Start(), Status());
  PutObjects(100, 5000);
  ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
  const uint64_t index_id = log_->index_id();
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(host_.CorruptDisk("log/index"));
  if (GetParam() % 2 == 0) {
    host_.Kill();
    ASSERT_EQ(Start(), Status());
  }
  CountUnreadableObjects();
  simulator_.RunFor(3s);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_NE(log_->index_id(), index_id);
  ExpectDigestsMatchModel();
}

TEST_P(ObjectLogTest, GarbageInASegmentLosesOnlyTheRecordsThatItTouches) {
  ASSERT_EQ(Start(), Status());
  PutObjects(100, 5000);
  for (int count = 0; count < 10; ++count) {
    const std::unique_ptr<File> file = OpenRandomSegment();
    Buffer garbage = MakeObjectData(MakeObjectId(random_()), 4 + random_() % 4000);
    std::memcpy(garbage.mutable_span().data(), "ROBJ", 4);
    ASSERT_EQ(simulator_.Run(file->Write(random_() % file->GetSize(), garbage, Durability::kSynced)), Status());
  }
  host_.Kill();
  ASSERT_EQ(simulator_.Run(host_.runtime().disk().Remove("log/index")), Status());
  ASSERT_EQ(Start(), Status());
  const size_t lost_count = CountUnreadableObjects();
  EXPECT_GT(lost_count, 0);
  EXPECT_LE(lost_count, 20);
  EXPECT_EQ(log_->GetUsage().object_count, 100 - lost_count);
}

TEST_P(ObjectLogTest, CompactionKeepsAnObjectWhoseHeaderIsDamaged) {
  ASSERT_EQ(Start(), Status());
  PutObjects(1, 5000);
  const auto survivors = sizes_;
  PutObjects(10, 5000);
  ASSERT_EQ(simulator_.Run(OpenRandomSegment()->Write(0, Buffer::AllocateZeroed(48), Durability::kSynced)), Status());
  sizes_ = survivors;
  DeleteUnknownObjects();
  ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
  EXPECT_EQ(log_->GetUsage().disk_bytes, 8 * kKiB);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, RefusesAnUnknownFormatVersion) {
  ASSERT_TRUE(
      simulator_.Run(host_.runtime().disk().OpenFile("log/segments/1.5.v2", Disk::OpenMode::kCreateIfMissing)).ok());
  EXPECT_EQ(Start().code, ErrorCode::kNotSupported);
}

TEST_P(ObjectLogTest, ReturnsSpaceAfterDeletion) {
  ASSERT_EQ(Start(), Status());
  PutObjects(600, 30000);
  while (sizes_.size() > 250) DeleteRandomObject();
  simulator_.RunFor(60s);
  EXPECT_LE(log_->GetUsage().disk_bytes, 250 * 30000 * 13 / 10);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  while (!sizes_.empty()) DeleteRandomObject();
  ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
  EXPECT_EQ(log_->GetUsage().disk_bytes, 0);
}

TEST_P(ObjectLogTest, RecyclesSegmentsUnderLoad) {
  ASSERT_EQ(Start(), Status());
  for (int count = 0; count < 400; ++count) {
    PutObjects(1, 30000);
    if (sizes_.size() > 20) DeleteRandomObject();
    simulator_.RunFor(100ms);
  }
  EXPECT_GT(GetMetric("spare_segments_total"), 5);
  host_.CutPower();
  ASSERT_EQ(Start(), Status());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, RecyclesSegmentsThatOnlySmallObjectsPin) {
  // No amount of garbage starts an ordinary compaction.
  options_.max_garbage_ratio = 1e6;
  ASSERT_EQ(Start(), Status());
  for (int count = 0; count < 400; ++count) {
    PutObjects(1, 10);
    const ObjectId large_object = MakeObjectId(++last_sequence_);
    ASSERT_EQ(simulator_.Run(log_->Put(large_object, MakeObjectData(large_object, 100000))), Status());
    ASSERT_EQ(log_->Delete(large_object), Status());
    simulator_.RunFor(100ms);
    if (count % 40 != 39) continue;
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
  EXPECT_GT(GetMetric("spare_segments_total"), 20);
  EXPECT_LT(GetMetric("relocated_bytes_total"), 400 * 100000 / 50);
  host_.CutPower();
  ASSERT_EQ(Start(), Status());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, FullLogDeletesAndReachesASteadyState) {
  constexpr uint64_t kCapacity = 16 * kMiB;
  GetParam() % 2 == 0 ? host_.SetDiskCapacity(kCapacity) : void(options_.capacity_bytes = kCapacity);
  ASSERT_EQ(Start(), Status());
  Status status;
  while (status.ok()) status = simulator_.Run(PutNext(30000));
  EXPECT_EQ(status.code, ErrorCode::kNoSpace);
  // The index shares the file system with the segments, so the limit moves by a few KiB.
  for (int count = 0; count < 3; ++count) DeleteRandomObject();
  const size_t full_count = sizes_.size();
  EXPECT_GE(full_count * 30000, kCapacity * 3 / 4);
  for (size_t count = 0; count < 2 * full_count; ++count) {
    DeleteRandomObject();
    ASSERT_EQ(simulator_.Run(PutNext(30000)), Status());
    ASSERT_LE(log_->GetUsage().disk_bytes, kCapacity);
  }
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, FreesSpaceWhenOthersHaveFilledTheDisk) {
  ASSERT_EQ(Start(), Status());
  PutObjects(100, 30000);
  host_.SetDiskCapacity(log_->GetUsage().disk_bytes);
  EXPECT_EQ(simulator_.Run(PutNext(200000)).code, ErrorCode::kNoSpace);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  while (sizes_.size() > 10) DeleteRandomObject();
  simulator_.RunFor(10s);
  PutObjects(10, 30000);
  host_.CutPower();
  ASSERT_EQ(Start(), Status());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, IdleLogFreesDeadShortRecordsBesideBulkData) {
  options_.min_segment_bytes = options_.max_segment_bytes = 32 * kMiB;
  options_.max_garbage_ratio = 1;
  ASSERT_EQ(Start(), Status());
  PutObjects(60, 60000);
  const auto short_objects = std::exchange(sizes_, {});
  PutObjects(8, kMiB);
  for (const auto& [object, size] : short_objects) ASSERT_EQ(log_->Delete(object), Status());
  simulator_.RunFor(1min);
  EXPECT_LT(log_->GetUsage().disk_bytes, 9 * kMiB);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ObjectLogTest, RepeatedPutReplacesTheObjectAlsoAfterARestart) {
  ASSERT_EQ(Start(), Status());
  PutObjects(40, 100);
  const uint64_t live_bytes = log_->GetUsage().live_bytes;
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (const auto& [object, size] : sizes_) {
      ASSERT_EQ(simulator_.Run(log_->Put(object, MakeObjectData(object, size))), Status());
    }
    EXPECT_EQ(log_->GetUsage().live_bytes, live_bytes);
    ExpectDigestsMatchModel();
    ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
    host_.Kill();
    ASSERT_EQ(Start(), Status());
  }
}

TEST_P(ObjectLogTest, IndexReadsDoNotBlockTheLoop) {
  options_.index_cache_entries = 1024;
  ASSERT_EQ(Start(), Status());
  for (int count = 0; count < 100; ++count, last_sequence_ += BucketId::kSequencesPerBucket) PutObjects(2, 5000);
  ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
  const auto restart = [this] {
    EXPECT_EQ(GetMetric("blocking_index_reads_total"), 0);
    host_.Kill();
    ASSERT_EQ(Start(), Status());
  };
  restart();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_GT(GetMetric("background_index_reads_total"), 0);
  restart();
  std::vector<ObjectId> deleted_objects;
  while (sizes_.size() > 100) {
    deleted_objects.push_back(sizes_.extract(std::next(sizes_.begin(), random_() % sizes_.size())).key());
  }
  ASSERT_EQ(simulator_.Run(log_->DeleteObjects(deleted_objects)), Status());
  ASSERT_EQ(simulator_.Run(log_->Compact()), Status());
  EXPECT_GT(GetMetric("relocated_bytes_total"), 0);
  ExpectDigestsMatchModel();
  restart();
}

// Nine of ten overwrites go to a tenth of the objects.
class OverwrittenLogTest : public ObjectLogTest {
 protected:
  static constexpr size_t kObjectBytes = 16 * kKiB;
  static constexpr size_t kObjectCount = 1000;

  void Fill(double live_fraction) {
    options_.capacity_bytes = static_cast<uint64_t>(kObjectCount * kObjectBytes / live_fraction);
    ASSERT_EQ(Start(), Status());
    PutObjects(kObjectCount, kObjectBytes);
    for (const auto& [object, size] : sizes_) slots_.push_back(object);
  }

  Task<Status> Overwrite(size_t put_count, Duration interval) {
    for (; put_count > 0; --put_count) {
      const ObjectId object = MakeObjectId(++last_sequence_);
      ROWAN_CO_RETURN_IF_ERROR(co_await log_->Put(object, MakeObjectData(object, kObjectBytes)));
      sizes_[object] = kObjectBytes;
      const size_t slot_count = random_() % 10 == 0 ? kObjectCount : kObjectCount / 10;
      const ObjectId replaced = std::exchange(slots_[random_() % slot_count], object);
      sizes_.erase(replaced);
      ROWAN_CO_RETURN_IF_ERROR(co_await log_->DeleteObjects({replaced}));
      was_compaction_behind_ |= log_->IsCompactionBehind();
      co_await host_.runtime().Sleep(interval);
    }
    co_return Status();
  }

  double MeasureCopiedBytesPerPutByte() {
    constexpr size_t kPutCount = 5 * kObjectCount;
    EXPECT_EQ(simulator_.Run(Overwrite(kPutCount, 20ms)), Status());
    const uint64_t initial_bytes = GetMetric("relocated_bytes_total");
    EXPECT_EQ(simulator_.Run(Overwrite(kPutCount, 20ms)), Status());
    EXPECT_EQ(CountUnreadableObjects(), 0);
    EXPECT_FALSE(was_compaction_behind_);
    return static_cast<double>(GetMetric("relocated_bytes_total") - initial_bytes) / (kPutCount * kObjectBytes);
  }

  std::vector<ObjectId> slots_;
  bool was_compaction_behind_ = false;
};

TEST_P(OverwrittenLogTest, CopiesLittleWhileThereIsFreeSpaceAndReturnsItWhenIdle) {
  Fill(0.1);
  EXPECT_LT(MeasureCopiedBytesPerPutByte(), 0.15);
  simulator_.RunFor(90s);
  EXPECT_LT(log_->GetUsage().disk_bytes, log_->GetUsage().live_bytes * 13 / 10);
}

TEST_P(OverwrittenLogTest, FullLogKeepsSurvivorsApartFromNewRecords) {
  Fill(0.75);
  EXPECT_LT(MeasureCopiedBytesPerPutByte(), 2.0);
}

TEST_P(OverwrittenLogTest, DelaysPutsAndReportsItWhenCompactionCannotKeepUp) {
  Fill(0.75);
  std::vector<Task<Status>> writers;
  while (writers.size() < 32) writers.push_back(Overwrite(500, 0ms));
  EXPECT_EQ(simulator_.Run(RunAll(std::move(writers))), std::vector<Status>(32));
  EXPECT_GT(GetMetric("delayed_puts_total"), 1000);
  EXPECT_TRUE(was_compaction_behind_);
  simulator_.RunFor(10s);
  EXPECT_FALSE(log_->IsCompactionBehind());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(OverwrittenLogTest, SlowsPutsToTheRateOfDeletionsInsteadOfRefusingThem) {
  Fill(0.6);
  const auto delete_periodically = [this]() -> Task<> {
    while (true) {
      EXPECT_EQ(co_await log_->DeleteObjects({sizes_.extract(sizes_.begin()).key()}), Status());
      co_await host_.runtime().Sleep(50ms);
    }
  };
  TaskGroup deleter;
  deleter.Spawn(delete_periodically());
  PutObjects(2 * kObjectCount, kObjectBytes);
  EXPECT_TRUE(log_->IsCompactionBehind());
}

class RecentPutsTest : public ObjectLogTest {
 protected:
  static constexpr uint32_t kObjectBytes = 256 * kKiB;

  void SetUp() override {
    options_ = {.retains_recent_puts = true};
    ASSERT_EQ(Start(), Status());
  }

  Task<Status> PutObject(PutKind kind) {
    const ObjectId object = MakeObjectId(++last_sequence_, 1);
    sizes_[object] = kObjectBytes;
    return log_->PutBlocks(object, EncodeBlocks(object, MakeObjectData(object, kObjectBytes)), kind);
  }

  void PutNewObjects(size_t count, bool reads_each_object) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_EQ(simulator_.Run(PutObject(PutKind::kNew)), Status());
      if (reads_each_object) {
        const ObjectId object = sizes_.rbegin()->first;
        ASSERT_EQ(*simulator_.Run(log_->ReadRange({object, 5000, kObjectBytes - 6000})),
                  MakeObjectData(object, kObjectBytes).Slice(5000, kObjectBytes - 6000));
      }
    }
  }

  uint64_t CountFlushesOfNewAndStandbyPut() {
    const uint64_t initial_count = GetMetric("flushes_total");
    std::vector<Task<Status>> puts;
    puts.push_back(PutObject(PutKind::kNew));
    puts.push_back(PutObject(PutKind::kStandby));
    EXPECT_EQ(simulator_.Run(RunAll(std::move(puts))), std::vector<Status>(2));
    return GetMetric("flushes_total") - initial_count;
  }
};

TEST_P(RecentPutsTest, ObjectsBypassThePageCacheOnlyWhileTheyAreReadSoon) {
  PutNewObjects(16, /*reads_each_object=*/true);
  EXPECT_EQ(GetMetric("recent_put_hits_total"), 16);
  EXPECT_EQ(CountFlushesOfNewAndStandbyPut(), 1);
  PutNewObjects(20, /*reads_each_object=*/false);
  EXPECT_EQ(CountFlushesOfNewAndStandbyPut(), 2);
  host_.Kill();
  ASSERT_EQ(Start(), Status());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(RecentPutsTest, RetainedObjectHidesNeitherDeletionNorDiskDamage) {
  PutNewObjects(2, /*reads_each_object=*/true);
  const ObjectId damaged = sizes_.begin()->first;
  const ObjectId deleted = sizes_.rbegin()->first;
  ASSERT_EQ(log_->Delete(deleted), Status());
  EXPECT_EQ(simulator_.Run(log_->ReadRange({deleted, 0, 1})).code(), ErrorCode::kNotFound);

  ASSERT_EQ(simulator_.Run(OpenRandomSegment()->Write(100, Buffer::Copy("damage"), Durability::kSynced)), Status());
  EXPECT_TRUE(log_->FindRecentBlocks(damaged, 0, 1));
  EXPECT_EQ(simulator_.Run(log_->ReadBlocks(damaged, 0, 1)).code(), ErrorCode::kCorrupt);
  simulator_.RunFor(2 * RecentPuts::kLifetime);
  EXPECT_FALSE(log_->FindRecentBlocks(damaged, 0, 1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverwrittenLogTest, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, RecentPutsTest, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, ObjectLogTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace rowan
