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
  std::optional<Result<PutObjectResponse>> result;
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
  RunChangesWithFaults(/*max_object_bytes=*/5000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlacementChangeTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace rowan
