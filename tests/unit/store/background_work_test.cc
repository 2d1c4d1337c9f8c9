// Repair and the orphan sweep cost in proportion to what has changed.
#include "unit/store/store_cluster.h"

namespace rowan {
namespace {

class BackgroundWorkTest : public StoreCluster {
 protected:
  BackgroundWorkTest() { are_all_objects_referenced_ = true; }

  // Each object is in a bucket of its own.
  void PutBuckets(size_t bucket_count) {
    for (; bucket_count > 0; --bucket_count, last_sequence_ += BucketId::kSequencesPerBucket) PutObjects(1, 10);
  }

  uint64_t SumMetric(const std::string& name) { return GetMetric(1, name) + GetMetric(2, name) + GetMetric(3, name); }

  ObjectId KillRandomObject() {
    const ObjectId object = sizes_.extract(std::next(sizes_.begin(), random_() % sizes_.size())).key();
    dead_objects_.insert(object);
    return object;
  }

  void ExpectExactlyLiveObjects() {
    for (const uint64_t store : {1, 2, 3}) {
      const StoreStatus status = *CallStore(store, GetStoreStatusRequest{});
      EXPECT_EQ(status.object_count, sizes_.size()) << store;
      EXPECT_EQ(status.under_replicated_group_count + status.incomplete_group_count, 0) << store;
    }
  }
};

TEST_P(BackgroundWorkTest, RestartComparesOnlyRecentBuckets) {
  StartCluster();
  PutBuckets(3000);
  simulator_.RunFor(1min);
  GetStore(3).CutPower();
  for (int count = 0; count < 10; ++count) {
    const DeleteObjectsRequest request{{KillRandomObject()}};
    for (const uint64_t store : {1, 2}) ASSERT_TRUE(CallStore(store, request).ok());
  }
  PutBuckets(100);
  StartStore(3);
  const uint64_t initial_count = SumMetric("store_compared_buckets_total");
  // These are in flight during the comparisons.
  PutBuckets(100);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountCopies(3), sizes_.size());
  ExpectExactlyLiveObjects();
  EXPECT_LT(SumMetric("store_compared_buckets_total") - initial_count, 3000);
}

TEST_P(BackgroundWorkTest, FindsDifferencesThatNoStoreRemembers) {
  StartCluster();
  PutBuckets(kGroupCount * (kMaxStoreListSize + 300));
  simulator_.RunFor(1s);
  for (uint64_t index = 0; const auto& [object, size] : sizes_) {
    if (++index % 100 == 0) ASSERT_TRUE(CallStore(1 + index % 3, DeleteObjectsRequest{{object}}).ok());
  }
  // A collection saves the deletions, so that the restart replays nothing.
  for (const uint64_t store : {1, 2, 3}) {
    ASSERT_TRUE(CallStore(store, CollectStoreGarbageRequest{}).ok());
    GetStore(store).Kill();
  }
  for (const uint64_t store : {1, 2, 3}) StartStore(store);
  simulator_.RunFor(10s);
  EXPECT_GT(SumMetric("store_repaired_objects_total"), 100);
  ExpectExactlyLiveObjects();
}

TEST_P(BackgroundWorkTest, SweepChecksNewObjectsAndPurgedVolumesOnly) {
  // A sweep of all objects then takes 2 minutes, like that of 250,000 with the default.
  store_options_.sweep_page_interval = 1min;
  StartCluster();
  PutObjects(3000, 10);
  simulator_.RunFor(20min);
  const uint64_t initial_count = SumMetric("store_sweep_checks_total");
  const auto old_sizes = sizes_;
  last_sequence_ += BucketId::kSequencesPerBucket;
  PutBuckets(10);
  while (sizes_.size() > old_sizes.size()) dead_objects_.insert(sizes_.extract(std::prev(sizes_.end())).key());
  simulator_.RunFor(20min);
  ExpectExactlyLiveObjects();
  is_volume_deleted_ = is_volume_purged_ = true;
  simulator_.RunFor(12min);
  EXPECT_EQ(CountStoredObjects(1), 0);
  EXPECT_LE(SumMetric("store_sweep_checks_total") - initial_count, 3 * 10);
}

TEST_P(BackgroundWorkTest, SweepFindsADeletionThatAllStoresMissed) {
  store_options_.sweep_page_interval = 1min;
  StartCluster();
  PutObjects(1500, 10);
  simulator_.RunFor(20min);
  KillRandomObject();
  simulator_.RunFor(45min);
  ExpectExactlyLiveObjects();
}

TEST_P(BackgroundWorkTest, FullStoreDoesNotSweepContinuously) {
  store_options_.capacity_bytes = 4 * kMiB;
  StartCluster();
  while (simulator_.Run(PutNext(1000)).ok()) {
  }
  ASSERT_GT(sizes_.size(), 2048);
  const auto repeat_failing_put = [this] {
    for (int count = 0; count < 60; ++count) {
      EXPECT_EQ(simulator_.Run(PutNext(500 * kKiB)).code, ErrorCode::kNoSpace);
      simulator_.RunFor(1s);
    }
  };
  repeat_failing_put();
  const uint64_t initial_count = GetMetric(1, "store_sweep_checks_total");
  repeat_failing_put();
  EXPECT_LE(GetMetric(1, "store_sweep_checks_total") - initial_count, 2 * CountStoredObjects(1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackgroundWorkTest, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace rowan
