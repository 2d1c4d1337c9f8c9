#include "runtime/synchronization.h"
#include "unit/store/store_cluster.h"

namespace rowan {
namespace {

class PayloadClientTest : public StoreCluster {
 protected:
  uint64_t CountStoreReads() {
    return GetMetric(1, "store_reads_total") + GetMetric(2, "store_reads_total") + GetMetric(3, "store_reads_total");
  }
};

TEST_P(PayloadClientTest, ReadsAnyRangeThroughASmallCache) {
  payload_options_.cache_bytes = 600 * kKiB;
  StartCluster();
  constexpr uint32_t kSize = kMiB + 123;
  PutObjects(3, kSize);
  for (int count = 0; count < 100; ++count) {
    const ObjectId object = std::next(sizes_.begin(), random_() % 3)->first;
    const uint32_t offset = random_() % kSize;
    const uint32_t length = 1 + random_() % std::min<uint32_t>(kSize - offset, count % 4 == 0 ? kSize : 9000);
    ASSERT_TRUE(*simulator_.Run(client_->ReadRange({object, offset, length})) ==
                MakeObjectData(object, kSize).Slice(offset, length));
  }
  const ObjectId object = sizes_.begin()->first;
  EXPECT_EQ(simulator_.Run(client_->ReadRange({object, kSize - 1, 2})).code(), ErrorCode::kOutOfRange);
  EXPECT_EQ(simulator_.Run(client_->ReadRange({object, 3 * kMiB, 2})).code(), ErrorCode::kOutOfRange);
  EXPECT_EQ(simulator_.Run(client_->ReadRange({MakeObjectId(99), 0, 1})).code(), ErrorCode::kNotFound);
}

TEST_P(PayloadClientTest, ReadsCachedObjectsWithoutAStore) {
  payload_options_.cache_bytes = 8 * kMiB;
  StartCluster();
  PutObjects(3, 700000);
  for (const auto& [object, size] : sizes_) client_->CacheObject(object, MakeObjectData(object, size));
  ExpectAllReadable();
  EXPECT_EQ(CountStoreReads(), 0);
}

TEST_P(PayloadClientTest, ConcurrentMissesShareOneFetch) {
  StartCluster();
  PutObjects(1, kMiB);
  simulator_.RunFor(1s);  // A store that lacks its third copy would be a second fetch.
  std::vector<Task<Result<BufferList>>> reads;
  for (uint32_t index = 0; index < 10; ++index) {
    reads.push_back(client_->ReadRange({sizes_.begin()->first, index, 900000}));
  }
  for (const Result<BufferList>& data : simulator_.Run(RunAll(std::move(reads)))) EXPECT_EQ(data->size(), 900000);
  EXPECT_EQ(CountStoreReads(), 1);
}

TEST_P(PayloadClientTest, StoreAnswersReadsOfAnObjectThatItIsStillWriting) {
  StartCluster();
  PutObjects(1);
  simulator_.RunFor(1s);
  GetStore(3).SetDiskStalled(true);
  PutObjects(30);
  simulator_.RunFor(10ms);
  ExpectAllReadable();
  EXPECT_EQ(GetMetric(3, "store_puts_total"), 1);
  EXPECT_GT(GetMetric(3, "store_reads_total"), 1);
  EXPECT_EQ(GetMetric(3, R"(rpc_errors_total{method="ReadBlocks"})"), 0);
}

// The clock is virtual, so the bound is exact.
TEST_P(PayloadClientTest, OneFailedStoreStallsNobody) {
  StartCluster();
  PutObjects(20);
  const uint64_t store = 1 + GetParam() % 3;
  GetParam() % 2 == 0 ? GetStore(store).Pause(false) : GetStore(store).CutPower();
  for (const auto& [object, size] : std::map(sizes_)) {
    const TimePoint start_time = simulator_.runtime().Now();
    EXPECT_TRUE(simulator_.Run(client_->ReadRange({object, 0, size})).ok());
    PutObjects(1);
    EXPECT_LT(simulator_.runtime().Now() - start_time, 250ms);
  }
  ExpectAllReadable();
}

TEST_P(PayloadClientTest, ASlowStoreGetsABoundedBacklogUnlessItIsNeeded) {
  payload_options_.max_backlog_bytes = 30000;
  StartCluster();
  PutObjects(1);
  simulator_.RunFor(1s);
  GetStore(3).Pause(false);
  PutObjects(20);
  GetStore(3).Resume();
  GetStore(2).Kill();
  PutObjects(1);
  simulator_.RunFor(100ms);
  EXPECT_LE(GetMetric(3, "store_puts_total"), 1 + 30000 / 6000 + 1);
  simulator_.RunFor(5s);
  EXPECT_EQ(CountCopies(3), 22);
}

TEST_P(PayloadClientTest, HedgesFewReadsWhileEveryStoreIsSlow) {
  constexpr size_t kObjectCount = 300;
  payload_options_.min_hedge_delay = 1ms;
  StartCluster();
  PutObjects(kObjectCount);
  simulator_.SetNetworkLatency(20ms);
  ExpectAllReadable();
  const uint64_t hedge_count = simulator_.GetHost("client").runtime().metrics().GetValue("payload_hedged_reads_total");
  EXPECT_GT(hedge_count, 0);
  EXPECT_LT(hedge_count, kObjectCount / 6);
}

TEST_P(PayloadClientTest, PutFailsWithOneStore) {
  StartCluster();
  GetStore(1).Kill();
  GetStore(2).Pause(false);
  const TimePoint start_time = simulator_.runtime().Now();
  EXPECT_EQ(simulator_.Run(PutNext(100)).code, ErrorCode::kUnavailable);
  EXPECT_EQ(simulator_.Run(client_->ReadRange({MakeObjectId(99), 0, 1})).code(), ErrorCode::kUnavailable);
  EXPECT_LT(simulator_.runtime().Now() - start_time, 4s);
  GetStore(2).Resume();
  simulator_.RunFor(RpcClientOptions::kMaxReconnectDelay);
  PutObjects(1);
}

TEST_P(PayloadClientTest, PrefersAGroupWithoutTheDeadStore) {
  topology_.placement_groups[2].stores = {NodeId(2), NodeId(3), NodeId(4)};
  StartCluster();
  GetStore(1).Kill();
  PutObjects(3);
  for (int count = 0; count < 20; ++count) {
    PutObjects(1);
    simulator_.RunFor(300ms);
    if (count >= 10) EXPECT_EQ(client_->ChoosePlacement(1, Coding::kNever)->placement.group(), PlacementGroupId(3));
  }
}

TEST_P(PayloadClientTest, PrefersGroupsWithEmptierStores) {
  topology_.placement_groups[2].stores = {NodeId(3), NodeId(4), NodeId(5)};
  store_options_.capacity_bytes = 16 * kMiB;
  payload_options_.group_rotation_bytes = 1;
  StartCluster();
  PutObjects(100);
  EXPECT_NEAR(CountCopies(5), 50, 5);
}

TEST_P(PayloadClientTest, FullStoresRefusePutsUntilObjectsAreDeleted) {
  store_options_.capacity_bytes = 4 * kMiB;
  StartCluster();
  Status status;
  while (status.ok()) status = simulator_.Run(PutNext(50000));
  EXPECT_EQ(status.code, ErrorCode::kNoSpace);
  EXPECT_EQ(client_->ChoosePlacement(1, Coding::kNever).code(), ErrorCode::kNoSpace);
  ExpectAllReadable();
  simulator_.RunFor(1s);
  EXPECT_FALSE(reports_[NodeId(1)].problems.empty());

  for (const auto& [object, size] : sizes_) dead_objects_.insert(object);
  EXPECT_EQ(simulator_.Run(client_->DeleteObjects({dead_objects_.begin(), dead_objects_.end()})), Status());
  EXPECT_EQ(CountCopies(1) + CountCopies(2) + CountCopies(3), 0);
  PutObjects(40, 50000);
}

TEST_P(PayloadClientTest, DeletionFailsUnlessAStoreOfEachGroupConfirmsIt) {
  store_options_.sweep_interval = 24h;
  StartCluster();
  PutObjects(20);
  simulator_.RunFor(1s);
  for (const auto& [object, size] : sizes_) dead_objects_.insert(object);
  const std::vector<ObjectId> objects(dead_objects_.begin(), dead_objects_.end());
  for (const uint64_t store : {1, 2, 3}) SetLinkToClientBlocked(store, true);
  EXPECT_EQ(simulator_.Run(client_->DeleteObjects(objects)).code, ErrorCode::kUnavailable);
  // The stores are now suspected, and get no request.
  EXPECT_EQ(simulator_.Run(client_->DeleteObjects(objects)).code, ErrorCode::kUnavailable);

  SetLinkToClientBlocked(1, false);
  simulator_.RunFor(5s);
  EXPECT_EQ(simulator_.Run(client_->DeleteObjects(objects)), Status());
  simulator_.RunFor(90s);
  EXPECT_EQ(CountCopies(1) + CountCopies(2) + CountCopies(3), 0);
}

TEST_P(PayloadClientTest, ReadsLeaveAStalledDiskWithoutWaitingForALateHedge) {
  payload_options_.timeout = 30s;
  payload_options_.min_hedge_delay = 5s;
  payload_options_.max_hedge_delay = 10s;
  StartCluster();
  PutObjects(30);
  simulator_.RunFor(2s);
  GetStore(1).SetDiskStalled(true);
  ExpectAllReadable();
  // After one failed read, the store refuses the probes and so stays suspected.
  EXPECT_EQ(GetMetric(1, "store_reads_total"), 1);
}

TEST_P(PayloadClientTest, StoreThatRefusesAPutSweepsItsOrphans) {
  store_options_.capacity_bytes = 4 * kMiB;
  store_options_.sweep_interval = 24h;
  StartCluster();
  Status status;
  while (status.ok()) {
    status = simulator_.Run(PutNext(50000));
  }
  simulator_.RunFor(2s);
  for (const auto& [object, size] : sizes_) {
    dead_objects_.insert(object);
  }
  EXPECT_EQ(simulator_.Run(PutNext(50000)).code, ErrorCode::kNoSpace);
  simulator_.RunFor(2s);
  EXPECT_EQ(CountCopies(1) + CountCopies(2) + CountCopies(3), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PayloadClientTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rowan
