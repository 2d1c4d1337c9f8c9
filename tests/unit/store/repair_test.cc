#include "runtime/disk.h"
#include "store/scrubber.h"
#include "unit/store/store_cluster.h"

namespace rowan {
namespace {

using RepairTest = StoreCluster;

TEST_P(RepairTest, FillsMissedCopiesButNotDeadObjects) {
  StartCluster();
  GetStore(3).Kill();
  PutObjects(30);
  const ObjectId dead_object = sizes_.extract(sizes_.begin()).key();
  dead_objects_.insert(dead_object);
  EXPECT_EQ(CallStore(1, GetStoreStatusRequest{})->under_replicated_object_count, 30);
  StartStore(3);
  simulator_.RunFor(4s);
  EXPECT_EQ(CountCopies(3), 29);
  EXPECT_EQ(GetMetric(3, "store_repaired_objects_total"), 29);
  for (uint64_t store = 1; store <= 3; ++store) {
    const StoreStatus status = *CallStore(store, GetStoreStatusRequest{});
    EXPECT_EQ(status.object_count, 29);
    EXPECT_EQ(status.under_replicated_group_count + status.incomplete_group_count, 0);
  }
}

TEST_P(RepairTest, FillsAStoreThatOnlyTheClientCannotReach) {
  StartCluster();
  is_shard_available_ = false;
  SetLinkToClientBlocked(3, true);
  PutObjects(30);
  simulator_.RunFor(12s);
  EXPECT_EQ(CountCopies(3), 30);
}

TEST_P(RepairTest, RefillsAWipedAndARolledBackStore) {
  StartCluster();
  GetStore(2).Kill();
  GetStore(2).SaveDiskImage();
  StartStore(2);
  PutObjects(1500, 100);
  WipeStore(1);
  simulator_.RunFor(3s);
  EXPECT_EQ(CountCopies(1), 1500);
  GetStore(2).Kill();
  GetStore(2).RestoreDiskImage();
  StartStore(2);
  ExpectAllReadable();
  simulator_.RunFor(3s);
  EXPECT_EQ(CountCopies(2), 1500);
}

TEST_P(RepairTest, ReadsAndTheScrubberRepairCorruptCopies) {
  StartCluster();
  PutObjects(30, 20000);
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(GetStore(1).CorruptDisk("objects/segments"));
  ExpectAllReadable();
  EXPECT_GT(GetMetric(1, "store_corrupt_objects_total"), 0);
  simulator_.RunFor(7min);
  EXPECT_EQ(CountCopies(1, CopyState::kCorrupt), 0);
  GetStore(2).Kill();
  GetStore(3).Kill();
  ExpectAllReadable();
}

TEST_P(RepairTest, RepairsAnObjectWithADifferentBadBlockOnEachOfThreeStores) {
  StartCluster();
  PutObjects(1, kMaxObjectBytes - 10000);
  simulator_.RunFor(1s);
  for (const uint64_t store : {1, 2, 3}) {
    ASSERT_TRUE(GetStore(store).CorruptDisk("objects/segments"));
  }
  simulator_.RunFor(7min);
  for (const uint64_t store : {1, 2, 3}) {
    EXPECT_GT(GetMetric(store, "store_corrupt_objects_total"), 0);
    EXPECT_EQ(CountCopies(store), 1);
  }
  ExpectAllReadable();
}

TEST_P(RepairTest, NeverReturnsTheLastCopyIfItIsCorrupt) {
  StartCluster();
  PutObjects(1, 200000);
  simulator_.RunFor(1s);
  GetStore(2).Kill();
  GetStore(3).Kill();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(GetStore(1).CorruptDisk("objects/segments"));
  EXPECT_EQ(simulator_.Run(client_->ReadRange({sizes_.begin()->first, 0, 200000})).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(CountCopies(1, CopyState::kCorrupt), 1);
  StartStore(2);
  simulator_.RunFor(15s);
  EXPECT_EQ(CountCopies(1, CopyState::kCorrupt), 0);
}

TEST_P(RepairTest, SweepDeletesOnlyWhatIsProvenDead) {
  // One dead object of this size is worth a compaction, whichever stream's segment has it.
  constexpr size_t kObjectBytes = 20000;
  StartCluster();
  PutObjects(30, kObjectBytes);
  simulator_.RunFor(1s);
  for (int count = 0; count < 10; ++count) dead_objects_.insert(sizes_.extract(sizes_.begin()).key());
  is_shard_available_ = false;
  EXPECT_FALSE(CallStore(1, CollectStoreGarbageRequest{}).ok());
  EXPECT_EQ(CallStore(1, GetStoreStatusRequest{})->object_count, 30);
  is_shard_available_ = true;
  const StoreGarbageReport report = *CallStore(1, CollectStoreGarbageRequest{});
  EXPECT_EQ(report.deleted_object_count, 10);
  // The segment of each stream ends on a page boundary.
  EXPECT_GT(report.reclaimed_bytes, 10 * kObjectBytes - 2 * kPageBytes);
  EXPECT_EQ(CountCopies(1), 20);

  // A deleted volume can be restored.
  is_volume_deleted_ = true;
  simulator_.RunFor(6min);
  EXPECT_EQ(CountCopies(1) + CountCopies(2) + CountCopies(3), 60);

  is_volume_purged_ = true;
  simulator_.RunFor(6min);
  for (uint64_t store = 1; store <= 3; ++store) EXPECT_EQ(CallStore(store, GetStoreStatusRequest{})->object_count, 0);
}

TEST_P(RepairTest, IdleStoresSendLittleBesidesHeartbeats) {
  topology_.placement_groups.resize(2000, topology_.placement_groups.front());
  StartCluster();
  PutObjects(10);
  simulator_.RunFor(5s);
  const uint64_t initial_bytes = GetMetric(1, "rpc_bytes_sent_total");
  ASSERT_GT(initial_bytes, 0);
  simulator_.RunFor(60s);
  EXPECT_LT(GetMetric(1, "rpc_bytes_sent_total") - initial_bytes, 16 * kKiB);
}

TEST(ScrubRateTest, PassTakesAWeekUnlessTheDiskIsTooSlow) {
  constexpr uint64_t kObjectCount = 60'000'000;
  const auto get_pass_duration = [&](Duration read_duration) {
    return (ComputeScrubDelay({}, kObjectCount * kMiB, kMiB, read_duration) + read_duration) * kObjectCount;
  };
  EXPECT_NEAR(get_pass_duration(1ms) / 1.0h, 7 * 24, 1);
  EXPECT_EQ(get_pass_duration(5ms), 4 * 5ms * kObjectCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace rowan
