// Coded writes, recoding and conversion in a cluster of production nodes.
#include "simulation/scenario.h"

namespace rowan {
namespace {

class ErasureCodingTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFileBytes = 2 * kMiB;

  void StartCodedCluster(size_t store_count = 7, size_t site_count = 0) {
    StartCluster({.store_count = store_count, .site_count = site_count, .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = config.site.payload.cache_bytes = 0;
                    config.gateway.payload.group_rotation_bytes = 1;
                  }});
    client_ = &MountVolume();
    file_ = *Run(client_->CreateFile("frame"));
  }

  // Each call has a write id of its own, which counts from `first_write_id`.
  void WriteFile(uint64_t call_bytes, uint64_t first_write_id = 1) {
    call_bytes_ = call_bytes;
    for (uint64_t index = 0; index < kFileBytes / call_bytes; ++index) {
      ASSERT_THAT(Run(client_->WritePattern(file_, {index * call_bytes, call_bytes}, first_write_id + index)), IsOk());
    }
    ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{file_})), IsOk());
  }

  void ExpectContent(ViewReader& reader, uint64_t first_write_id = 1, uint64_t step = 1) {
    for (uint64_t index = 0; index < kFileBytes / call_bytes_; index += step) {
      ASSERT_THAT(Run(ReadWriteId(reader, file_, {index * call_bytes_, call_bytes_})),
                  IsOkAndHolds(first_write_id + index));
    }
  }

  Task<Status> CheckOverhead(double expected, uint64_t live_bytes) {
    uint64_t stored_bytes = 0;
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
      ROWAN_CO_ASSIGN_OR_RETURN(const StoreStatus status, co_await cluster_->CallNode(name, GetStoreStatusRequest{}));
      stored_bytes += status.live_bytes;
    }
    const double overhead = static_cast<double>(stored_bytes) / static_cast<double>(live_bytes);
    co_return std::abs(overhead / expected - 1) < 0.05 ? Status()
                                                       : MakeError(ErrorCode::kBusy, "overhead is {}", overhead);
  }
  Status WaitForOverhead(double expected, uint64_t live_bytes = kFileBytes) {
    return cluster_->WaitUntilOk([=, this] { return CheckOverhead(expected, live_bytes); });
  }

  void SetRedundancy(Redundancy redundancy) {
    ASSERT_THAT(Run(cluster_->CallCatalog(SetRedundancyRequest{{}, kVolumeName, redundancy})), IsOk());
  }

  bool WaitUntilWithoutGroups(const std::string& store_name) {
    return cluster_->WaitUntil([&] {
      const std::vector<NodeStatus> nodes = Run(cluster_->CallCatalog(GetClusterStatusRequest{}))->nodes;
      return std::ranges::none_of(nodes, [&](const NodeStatus& node) {
        return node.info.name == store_name && node.placement_group_count > 0;
      });
    });
  }

  SimulatedClient* client_ = nullptr;
  InodeId file_;
  uint64_t call_bytes_ = 0;
};

TEST_F(ErasureCodingTest, WriteBesideTwoSlowStoresSurvivesTheLossOfAThird) {
  StartCodedCluster();
  for (const char* name : {"store-0", "store-1"}) GetHost(name).Pause(/*freezes_clock=*/false);
  WriteFile(256 * kKiB);
  GetHost("store-2").CutPower();
  GetHost("store-2").WipeDisk();
  cluster_->StartNode("store-2");
  CutPowerAndRestart({"store-0", "store-1", "gateway-0", "gateway-1"});
  ExpectContent(client_->reader());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(ErasureCodingTest, ReplacedStoreReturnsToItsGroupsWithOtherIndexes) {
  StartCodedCluster();
  WriteFile(128 * kKiB);
  ASSERT_THAT(WaitForCleanStorage(), IsOk());
  GetHost("store-0").CutPower();
  ASSERT_TRUE(WaitUntilWithoutGroups("store-0"));
  GetHost("store-1").CutPower();
  cluster_->StartNode("store-0");
  ASSERT_TRUE(WaitUntilWithoutGroups("store-1"));
  for (const char* name : {"store-2", "store-3"}) GetHost(name).CutPower();
  ExpectContent(client_->reader());
}

TEST_F(ErasureCodingTest, SmallWritesUnderAReleaseAreRecodedAndStagedThroughTheirForwards) {
  StartCodedCluster(/*store_count=*/7, /*site_count=*/1);
  WriteFile(/*call_bytes=*/8000);
  const ReleaseNumber number = *cluster_->Publish(kVolumeName);
  WriteFile(/*call_bytes=*/8000, /*first_write_id=*/1000);
  EXPECT_THAT(Run(CheckOverhead(3, 2 * kFileBytes)), IsOk());
  ASSERT_THAT(WaitForOverhead(1.5, 2 * kFileBytes), IsOk());

  GetHost("site-0").CutPower();
  GetHost("site-0").WipeDisk();
  cluster_->StartNode("site-0");
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  ExpectContent(client_->reader(), /*first_write_id=*/1000);
  SimulatedClient& host = AddClient();
  ASSERT_THAT(Run(host.OpenChannel(kVolumeName)), IsOk());
  ViewReader release(host.pool(), Run(host.channel().GetRelease(number))->volumes.front().view);
  ExpectContent(release);
  EXPECT_GT(cluster_->GetMetric("payload_forwarded_reads_total", "site-0"), 0);
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
    EXPECT_EQ(cluster_->GetMetric("payload_sent_bytes_total", name), 0);
  }
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(ErasureCodingTest, ForwardsMoveWithTheirVolumeAndSparseTargetsAreCompacted) {
  StartCodedCluster();
  WriteFile(16 * kKiB);
  ASSERT_THAT(WaitForOverhead(1.5), IsOk());
  ExpectContent(client_->reader());
  const GroupId target = cluster_->shard_ids()[cluster_->shard_ids().front() == volume_.group ? 1 : 0];
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{{}, kVolumeName, target})), IsOk());
  cluster_->RunFor(5s);
  const auto punch_hole = [&](ByteRange range) {
    return Run(client_->volume().Mutate(AllocateRange{.inode = file_, .range = range, .punches_hole = true}));
  };
  for (uint64_t offset = 0; offset < kFileBytes; offset += 4 * call_bytes_) {
    ASSERT_THAT(punch_hole({offset + call_bytes_, 3 * call_bytes_}), IsOk());
  }
  ASSERT_THAT(WaitForOverhead(1.5, kFileBytes / 4), IsOk());
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/4);
  ASSERT_THAT(punch_hole({0, kFileBytes}), IsOk());
  EXPECT_THAT(cluster_->WaitUntilOk([this] { return CheckStoresAreEmpty(*cluster_); }), IsOk());
}

TEST_F(ErasureCodingTest, RecodingWaitsForAllFragments) {
  StartCodedCluster();
  WriteFile(16 * kKiB);
  // The catalog still hears these two, and every coded group has one of them.
  for (const char* name : {"store-0", "store-1"}) SetLinksBlocked(name, NodeKind::kStore, true);
  cluster_->RunFor(2min);
  EXPECT_EQ(cluster_->GetMetric("shard_recoded_bytes_total"), 0);
  cluster_->simulator().UnblockAllLinks();
  EXPECT_THAT(WaitForOverhead(1.5), IsOk());
  ExpectContent(client_->reader());
}

TEST_F(ErasureCodingTest, LostObjectDoesNotBlockTheRecodingOfItsBatch) {
  StartCodedCluster();
  WriteFile(16 * kKiB);
  const ObjectId lost = Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}))->at(41).object;
  for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
    ASSERT_THAT(Run(cluster_->CallNode(name, DeleteObjectsRequest{{lost}})), IsOk());
  }
  EXPECT_TRUE(cluster_->WaitUntil(
      [&] { return cluster_->GetMetric("shard_recoded_bytes_total") >= kFileBytes - call_bytes_; }));
  CollectGarbage();
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/2);
}

TEST_F(ErasureCodingTest, DrainMovesTheDataOfADeletedVolumeOutOfClosedGroups) {
  StartCodedCluster();
  WriteFile(256 * kKiB);
  ASSERT_THAT(Run(cluster_->CallCatalog(DeleteVolumeRequest{{}, kVolumeName})), IsOk());
  for (const char* name : {"store-0", "store-1", "store-2", "store-3"}) {
    ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{{}, name})), IsOk());
    ASSERT_TRUE(WaitUntilWithoutGroups(name)) << name;
    ASSERT_THAT(Run(cluster_->RemoveNode(name)), IsOk());
  }
  ASSERT_THAT(Run(cluster_->CallCatalog(RestoreVolumeRequest{{}, kVolumeName})), IsOk());
  ExpectContent(MountVolume().reader());
}

TEST_F(ErasureCodingTest, VolumeIsConvertedInBothDirections) {
  StartCodedCluster();
  WriteFile(256 * kKiB);
  for (const auto [redundancy, overhead] : {std::pair(Redundancy::kCopies, 3.0), {Redundancy::kAuto, 1.5}}) {
    SetRedundancy(redundancy);
    ASSERT_THAT(WaitForOverhead(overhead), IsOk());
    ExpectContent(client_->reader());
  }
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(ErasureCodingTest, ObjectsOfOneGroupSpreadOverAddedStores) {
  // All objects go to one group, so no move of a group can spread them.
  StartCluster({.store_count = 3, .site_count = 0, .configure = [](NodeConfig& config) {
                  config.gateway.payload.cache_bytes = 0;
                  config.gateway.payload.group_rotation_interval = 1h;
                }});
  client_ = &MountVolume();
  file_ = *Run(client_->CreateFile("frame"));
  SetRedundancy(Redundancy::kCopies);
  WriteFile(256 * kKiB);
  for (int count = 3; count < 13; ++count) {
    Run(cluster_->AddNode(NodeKind::kStore));
  }
  EXPECT_TRUE(cluster_->WaitUntil([&] {
    const std::vector<NodeStatus> nodes = Run(cluster_->CallCatalog(GetClusterStatusRequest{}))->nodes;
    return cluster_->GetMetric("shard_recoded_bytes_total") > 0 &&
           std::ranges::all_of(nodes, [](const NodeStatus& node) {
             return node.info.kind != NodeKind::kStore || node.report.used_bytes < kFileBytes / 2;
           });
  }));
  EXPECT_THAT(WaitForOverhead(3), IsOk());
  ExpectContent(client_->reader());
}

TEST_F(ErasureCodingTest, DataFollowsAClusterThatGrowsAndShrinks) {
  StartCodedCluster(/*store_count=*/3);
  WriteFile(256 * kKiB);
  std::vector<std::string> added_names;
  for (const auto [store_count, overhead] : {std::pair(7U, 1.5), {11, 1.25}}) {
    while (3 + added_names.size() < store_count) added_names.push_back(Run(cluster_->AddNode(NodeKind::kStore)));
    ASSERT_THAT(WaitForOverhead(overhead), IsOk());
    ExpectContent(client_->reader());
  }
  for (const std::string& name : added_names) {
    ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{{}, name})), IsOk());
    ASSERT_TRUE(WaitUntilWithoutGroups(name));
    ASSERT_THAT(Run(cluster_->RemoveNode(name)), IsOk());
    ExpectContent(client_->reader());
  }
  EXPECT_THAT(WaitForOverhead(3), IsOk());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
}

}  // namespace
}  // namespace rowan
