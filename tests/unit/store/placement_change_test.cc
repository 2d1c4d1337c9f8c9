#include <algorithm>

#include "runtime/synchronization.h"
#include "unit/store/store_cluster.h"

namespace rowan {
namespace {

class PlacementChangeTest : public StoreCluster {
 protected:
  static PutObjectRequest MakePut(Epoch epoch) {
    const ObjectId object = MakeObjectId(1000);
    return {object, epoch, EncodeBlocks(object, MakeObjectData(object, 10))};
  }

  // Leaves objects that only stores 1 and 2 have, and store 3 stopped.
  void PutWithoutStore3() {
    StartCluster();
    GetStore(3).Kill();
    PutObjects(20);
  }

  void InjectRandomFault(uint64_t store) {
    SimulatedHost& host = GetStore(store);
    const Duration duration(random_() % 2'000'000'000);
    switch (random_() % 5) {
      case 0:
        host.CutPower();
        simulator_.RunFor(duration);
        return StartStore(store);
      case 1:
        host.Pause(random_() % 2 == 0);
        simulator_.RunFor(duration);
        return host.Resume();
      case 2:
        simulator_.SetLinkBlocked(random_() % 2 == 0 ? "catalog" : "client", host.name(), true);
        break;
      case 3:
        simulator_.SetLinkBlocked("catalog", "client", true);
        break;
      default:
        host.CorruptDisk("objects/index");
    }
    simulator_.RunFor(duration);
    simulator_.UnblockAllLinks();
  }
};

TEST_P(PlacementChangeTest, ReplacesADeadStore) {
  StartCluster();
  PutObjects(50);
  GetStore(1).CutPower();
  UpdateNode(1).is_live = false;
  // A restart must not make the survivors wait for the dead store.
  GetStore(2).CutPower();
  StartStore(2);
  ReplaceStore(1, 4);
  simulator_.RunFor(5s);
  EXPECT_FALSE(IsChanging());
  GetStore(2).Kill();
  GetStore(3).Kill();
  ExpectAllReadable();
}

TEST_P(PlacementChangeTest, LeavingStoreDropsItsGroupsOnlyAfterTheChange) {
  StartCluster();
  PutObjects(50);
  GetStore(4).Kill();
  ReplaceStore(1, 4);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountCopies(1), 50);
  StartStore(4);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountCopies(1), 0);
  EXPECT_EQ(CountCopies(4), 50);
}

TEST_P(PlacementChangeTest, RestartedStoreRefusesPutsUntilItReachesTheCatalog) {
  StartCluster();
  GetStore(1).Kill();
  ReplaceStore(3, 4);
  simulator_.SetLinkBlocked("catalog", "store1", true);
  StartStore(1);
  simulator_.RunFor(1s);
  EXPECT_EQ(CallStore(1, MakePut(Epoch(1))).code(), ErrorCode::kUnavailable);
  simulator_.UnblockAllLinks();
  simulator_.RunFor(5s);
  EXPECT_EQ(CallStore(1, MakePut(Epoch(1))).code(), ErrorCode::kStaleEpoch);
  EXPECT_EQ(CallStore(1, MakePut(Epoch(2))).code(), ErrorCode::kOk);
}

TEST_P(PlacementChangeTest, SealRejectsAPutInFlight) {
  StartCluster();
  GetStore(1).SetDiskLatency(1000s);
  RpcClient rpc_client(simulator_.runtime());
  std::optional<Result<Empty>> result;
  TaskGroup tasks;
  tasks.Spawn(internal::StoreResult(rpc_client.Call("store1:1", MakePut(Epoch(1)), 10h), result));
  simulator_.RunFor(100ms);
  ReplaceStore(3, 4);
  simulator_.RunFor(1s);
  ASSERT_FALSE(result.has_value());
  GetStore(1).SetDiskLatency(1ms);
  ASSERT_TRUE(simulator_.RunUntilComplete(tasks.Join(), 10h));
  EXPECT_EQ(result->code(), ErrorCode::kStaleEpoch);
}

TEST_P(PlacementChangeTest, WipedStoreIsNoSourceUntilItHasCaughtUp) {
  PutWithoutStore3();
  GetStore(1).Kill();
  UpdateNode(1).is_live = false;
  WipeStore(2);
  StartStore(3);
  ReplaceStore(1, 4);
  simulator_.RunFor(20s);
  GetStore(2).CutPower();
  StartStore(2);
  simulator_.RunFor(20s);
  EXPECT_TRUE(IsChanging());
  EXPECT_FALSE(reports_[NodeId(4)].problems.empty());
  if (GetParam() % 2 == 0) {
    UpdateNode(1).state = NodeState::kRemoved;
    sizes_.clear();
  } else {
    StartStore(1);
  }
  simulator_.RunFor(10s);
  EXPECT_FALSE(IsChanging());
  EXPECT_EQ(CountCopies(4), sizes_.size());
}

// Nobody can tell that store 2 is old while store 1 is down, so the change ends without the objects.
TEST_P(PlacementChangeTest, FormerMemberHandsOverWhatTheOthersLack) {
  StartCluster();
  GetStore(2).Kill();
  GetStore(2).SaveDiskImage();
  StartStore(2);
  GetStore(3).Kill();
  simulator_.RunFor(1s);
  PutObjects(20);
  GetStore(1).Kill();
  GetStore(2).Kill();
  GetStore(2).RestoreDiskImage();
  UpdateNode(1).is_live = false;
  StartStore(2);
  StartStore(3);
  ReplaceStore(1, 4);
  simulator_.RunFor(10s);
  ASSERT_FALSE(IsChanging());
  StartStore(1);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountCopies(1), 0);
  EXPECT_EQ(CountCopies(2) + CountCopies(3) + CountCopies(4), 60);
}

TEST_P(PlacementChangeTest, KeepsEveryAcknowledgedObjectThroughChangesAndFaults) {
  store_options_.log.checkpoint_interval = 1s;
  store_options_.log.index_cache_entries = 8;
  simulator_.SetNetworkLatency(Duration(random_() % 10'000'000));
  StartCluster();
  for (int count = 0; count < 3; ++count) client_tasks_->Spawn(PutForever());
  for (int change = 0; change < 4; ++change) {
    const std::vector<NodeId> stores = topology_.placement_groups.front().stores;
    uint64_t new_store = 0;
    while (new_store == 0 || std::ranges::count(stores, NodeId(new_store)) > 0) {
      new_store = random_() % (kStoreCount + 1);
    }
    ReplaceStore(stores[random_() % 3].value(), new_store);
    if (random_() % 2 == 0) WipeStore(stores[random_() % 3].value());
    for (int count = 0; count < 3; ++count) InjectRandomFault(1 + random_() % kStoreCount);
    for (int count = 0; count < 300 && IsChanging(); ++count) simulator_.RunFor(100ms);
    ASSERT_FALSE(IsChanging());
    ExpectAllReadable();
    simulator_.RunFor(7s);
  }
  client_tasks_->Cancel();
  simulator_.RunFor(15s);
  ASSERT_GT(sizes_.size(), 100);
  for (NodeId store(1); store.value() <= kStoreCount; ++store) {
    const bool is_member = std::ranges::count(topology_.placement_groups.front().stores, store) > 0;
    EXPECT_EQ(CountCopies(store.value()), is_member ? sizes_.size() : 0) << "store " << store.value();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlacementChangeTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace rowan
