// Moves of data between two classes of stores, in a cluster of production nodes.
#include "payload/storage_classes.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/volume_space.h"
#include "simulation/class_moves.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

class StorageClassTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFileBytes = 2 * kMiB;
  static constexpr uint64_t kCallBytes = 128 * kKiB;

  void StartClasses(size_t default_store_count = 3, size_t cold_store_count = 3, size_t site_count = 0) {
    StartCluster({.store_count = default_store_count, .site_count = site_count, .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = config.site.payload.cache_bytes = 0;
                    config.gateway.payload.group_rotation_bytes = 1;
                  }});
    default_stores_ = cluster_->ListNodes(NodeKind::kStore);
    cold_stores_ = AddColdStores(*cluster_, cold_store_count);
    client_ = &MountVolume();
    file_ = *Run(client_->CreateFile("frame"));
  }

  // Each call has a write id of its own, which counts from `first_write_id`.
  void WriteFile(uint64_t first_write_id = 1) {
    for (uint64_t index = 0; index < kFileBytes / kCallBytes; ++index) {
      ASSERT_THAT(Run(client_->WritePattern(file_, {index * kCallBytes, kCallBytes}, first_write_id + index)), IsOk());
    }
    ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{file_})), IsOk());
  }
  // In the first `length` bytes of every `step`-th call.
  void ExpectContent(ViewReader& reader, uint64_t first_write_id = 1, uint64_t step = 1, uint64_t length = kCallBytes) {
    for (uint64_t index = 0; index < kFileBytes / kCallBytes; index += step) {
      ASSERT_THAT(Run(ReadWriteId(reader, file_, {index * kCallBytes, length})), IsOkAndHolds(first_write_id + index));
    }
  }
  void PunchHole(ByteRange range) {
    ASSERT_THAT(Run(client_->volume().Mutate(AllocateRange{.inode = file_, .range = range, .punches_hole = true})),
                IsOk());
  }

  Status SetPolicy(Duration min_age = {}, const std::string& storage_class = kColdClass) {
    return Run(cluster_->CallCatalog(SetColdPolicyRequest{{}, kVolumeName, storage_class, min_age})).status();
  }

  uint64_t SumLiveBytes(const std::vector<std::string>& stores) {
    uint64_t byte_count = 0;
    for (const std::string& name : stores) {
      byte_count += Run(cluster_->CallNode(name, GetStoreStatusRequest{}))->live_bytes;
    }
    return byte_count;
  }
  // Until `stores` have `factor` times kFileBytes, within 5%.
  bool WaitForLiveBytes(const std::vector<std::string>& stores, double factor) {
    const double expected = factor * kFileBytes;
    return cluster_->WaitUntil(
        [&] { return std::abs(static_cast<double>(SumLiveBytes(stores)) - expected) <= 0.05 * expected; }, 3min, 500ms);
  }
  uint64_t GetColdBytes() {
    const GroupId shard = Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group;
    const VolumeSpace space = Run(cluster_->CallShard(ListVolumeSpaceRequest{shard}))->at(volume_.id);
    return space.cold_bytes.empty() ? 0 : space.cold_bytes.begin()->second;
  }
  void WriteAndArchive() {
    WriteFile();
    ASSERT_THAT(SetPolicy(), IsOk());
    ASSERT_TRUE(WaitForLiveBytes(default_stores_, 0));
  }
  ClusterStatus GetStatus() { return *Run(cluster_->CallCatalog(GetClusterStatusRequest{.checks_volumes = true})); }
  void DrainAndRemove(const std::string& name) {
    ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{{}, name})), IsOk());
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      return std::ranges::none_of(GetStatus().nodes, [&](const NodeStatus& node) {
        return node.info.name == name && node.placement_group_count > 0;
      });
    }));
    ASSERT_THAT(Run(cluster_->RemoveNode(name)), IsOk());
  }

  std::vector<std::string> default_stores_;
  std::vector<std::string> cold_stores_;
  SimulatedClient* client_ = nullptr;
  InodeId file_;
};

TEST_F(StorageClassTest, ColdStoresTakeNoWritesRepairsOrWitnessDuty) {
  StartClasses(/*default_store_count=*/4, /*cold_store_count=*/9);
  WriteFile();
  GetHost("store-0").CutPower();
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return !GetStatus().nodes.at(cluster_->GetNode("store-0").id.value() - 1).info.is_live; }));
  ASSERT_THAT(Run(cluster_->RemoveNode("store-0")), IsOk());
  ASSERT_THAT(WaitForCleanStorage(), IsOk());
  WriteFile(/*first_write_id=*/100);
  EXPECT_EQ(SumLiveBytes(cold_stores_), 0);
  const ClusterStatus status = GetStatus();
  for (const GroupOverview& group : status.groups) {
    EXPECT_EQ(group.status.witnesses.size(), 3);
    for (const std::string& name : cold_stores_) {
      EXPECT_THAT(group.status.witnesses, Not(Contains(cluster_->GetNode(name).id)));
    }
  }
  ASSERT_EQ(status.storage_classes.size(), 2);
  EXPECT_EQ(status.storage_classes[0].data_fragment_count, 1);
  EXPECT_EQ(status.storage_classes[1].data_fragment_count, 6);
  EXPECT_EQ(status.capacity_bytes, status.storage_classes[0].capacity_bytes);
  // The stores of the other class do not count as its replacements.
  EXPECT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{{}, "store-1"})), HasCode(ErrorCode::kInvalidArgument));
}

TEST_F(StorageClassTest, LiveDataReleasesAndClonesAreReadFromTheColdClass) {
  StartClasses(/*default_store_count=*/5, /*cold_store_count=*/7, /*site_count=*/1);
  WriteFile();
  const ReleaseNumber number = *cluster_->Publish(kVolumeName);
  ASSERT_THAT(Run(cluster_->CallCatalog(CloneVolumeRequest{.name = "trial", .source_name = kVolumeName})), IsOk());
  WriteFile(/*first_write_id=*/100);
  ASSERT_THAT(SetPolicy(), IsOk());
  ASSERT_TRUE(WaitForLiveBytes(default_stores_, 0));
  EXPECT_TRUE(WaitForLiveBytes(cold_stores_, 2 * 1.5));
  EXPECT_EQ(GetColdBytes(), 2 * kFileBytes);

  GetHost("site-0").CutPower();
  GetHost("site-0").WipeDisk();
  cluster_->StartNode("site-0");
  ExpectContent(client_->reader(), /*first_write_id=*/100);
  ExpectContent(MountVolume({}, "trial").reader());
  SimulatedClient& host = AddClient();
  ASSERT_THAT(Run(host.OpenChannel(kVolumeName)), IsOk());
  ViewReader release(host.pool(), Run(host.channel().GetRelease(number))->volumes.front().view);
  ExpectContent(release);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(StorageClassTest, AgeSurvivesLeaderChangesAndAMoveOfTheVolume) {
  StartClasses();
  WriteFile();
  const TimePoint write_time = cluster_->runtime().Now();
  cluster_->RunFor(1min);
  ASSERT_THAT(SetPolicy(3min), IsOk());
  const GroupId target = cluster_->shard_ids()[cluster_->shard_ids().front() == volume_.group ? 1 : 0];
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{{}, kVolumeName, target})), IsOk());
  cluster_->RunFor(1min);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  cluster_->RunFor(20s);
  const InodeId new_file = CreateWrittenFile(*client_, "new");
  cluster_->RunFor(write_time + 170s - cluster_->runtime().Now());
  EXPECT_EQ(GetColdBytes(), 0);
  cluster_->RunFor(45s);
  EXPECT_EQ(GetColdBytes(), kFileBytes);
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 0));
  EXPECT_THAT(Read(*client_, new_file), IsOkAndHolds(1));
}

TEST_F(StorageClassTest, RecalledDataStaysUntilThePolicyIsSetAgain) {
  StartClasses();
  WriteAndArchive();
  ASSERT_THAT(Run(RecallVolume(*cluster_, kVolumeName)), IsOk());
  EXPECT_EQ(GetColdBytes(), 0);
  EXPECT_TRUE(WaitForLiveBytes(cold_stores_, 0));
  // Neither a new leader nor compaction's copies forget the recall.
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  for (uint64_t offset = 0; offset < kFileBytes; offset += kCallBytes) {
    PunchHole({offset + kCallBytes / 4, 3 * kCallBytes / 4});
  }
  ASSERT_TRUE(WaitForLiveBytes(default_stores_, 3.0 / 4));
  cluster_->RunFor(30s);
  EXPECT_EQ(GetColdBytes(), 0);
  ASSERT_THAT(SetPolicy(), IsOk());
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 0));
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/1, kCallBytes / 4);
}

TEST_F(StorageClassTest, SpaceOfDeletedColdDataReturns) {
  StartClasses();
  WriteAndArchive();
  const uint64_t put_count = cluster_->GetMetric("store_puts_total", "store-0");
  for (uint64_t offset = 0; offset < kFileBytes; offset += 4 * kCallBytes) {
    PunchHole({offset + kCallBytes, 3 * kCallBytes});
  }
  ASSERT_TRUE(WaitForLiveBytes(cold_stores_, 3.0 / 4));
  EXPECT_EQ(cluster_->GetMetric("store_puts_total", "store-0"), put_count);
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/4);
  PunchHole({0, kFileBytes});
  EXPECT_THAT(cluster_->WaitUntilOk([this] { return CheckStoresAreEmpty(*cluster_); }), IsOk());
  EXPECT_EQ(GetColdBytes(), 0);
}

TEST_F(StorageClassTest, OutageOfTheColdClassIsReportedAndSparesHotData) {
  StartClasses();
  WriteAndArchive();
  for (const std::string& name : cold_stores_) GetHost(name).CutPower();
  // The cold objects die first, and their deletion fails.
  WriteFile(/*first_write_id=*/100);
  WriteFile(/*first_write_id=*/200);
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 3));
  ExpectContent(client_->reader(), /*first_write_id=*/200);
  cluster_->RunFor(20s);
  EXPECT_THAT(GetStatus().findings,
              Contains(Field(&Problem::description, HasSubstr("volume shots cannot move to class cold"))));
  EXPECT_THAT(GetStatus().problems, Contains(HasSubstr("cannot be read from class cold")));
  for (const std::string& name : cold_stores_) cluster_->StartNode(name);
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 0));
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  ExpectContent(client_->reader(), /*first_write_id=*/200);
}

TEST_F(StorageClassTest, FullColdClassIsReportedAndTakesMoreAfterItHasGrown) {
  StartClasses();
  const uint64_t default_capacity = std::exchange(cluster_->config().store.capacity_bytes, 8 * kMiB);
  CutPowerAndRestart(cold_stores_);
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  cluster_->config().store.capacity_bytes = default_capacity;
  for (uint64_t index = 0; index < 6; ++index) {
    file_ = *Run(client_->CreateFile(std::to_string(index)));
    WriteFile();
  }
  ASSERT_THAT(SetPolicy(), IsOk());
  cluster_->RunFor(30s);
  EXPECT_LT(GetColdBytes(), 6 * kFileBytes);
  EXPECT_THAT(GetStatus().findings,
              Contains(Field(&Problem::description, ContainsRegex("class cold: .*(full|space)"))));
  ExpectContent(client_->reader());
  CutPowerAndRestart(cold_stores_);
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 0));
  ExpectContent(client_->reader());
}

TEST_F(StorageClassTest, HotDataIsCompactedWhileTheColdClassIsDown) {
  StartClasses();
  WriteAndArchive();
  ASSERT_THAT(Run(cluster_->CallCatalog(SetColdPolicyRequest{{}, kVolumeName, ""})), IsOk());
  const InodeId cold_file = std::exchange(file_, *Run(client_->CreateFile("hot")));
  WriteFile();
  for (const std::string& name : cold_stores_) GetHost(name).CutPower();
  for (const InodeId file : {file_, cold_file}) {
    file_ = file;
    for (uint64_t offset = 0; offset < kFileBytes; offset += kCallBytes) {
      PunchHole({offset + kCallBytes / 8, 7 * kCallBytes / 8});
    }
  }
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 3.0 / 8));
  for (const std::string& name : cold_stores_) cluster_->StartNode(name);
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  EXPECT_TRUE(WaitForLiveBytes(cold_stores_, 0));
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/1, kCallBytes / 8);
}

TEST_F(StorageClassTest, MovesArePacedWhileHostsAreBusy) {
  constexpr uint64_t kBytesPerSecond = 16 * kKiB;
  StartClasses();
  cluster_->config().meta.shard.busy_archive_bytes_per_second = kBytesPerSecond;
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  for (uint64_t index = 0; index < 6; ++index) {
    WriteFile();
    file_ = *Run(client_->CreateFile(std::to_string(index)));
  }
  cluster_->CreateVolume("busy");
  SimulatedClient& writer = MountVolume({}, "busy");
  const InodeId busy_file = CreateWrittenFile(writer, "log");
  bool is_writing = true;
  const auto write = [&]() -> Task<Empty> {
    while (is_writing) {
      const Result<MutationResult> result = co_await writer.WritePattern(busy_file, {0, 512}, 1);
      EXPECT_THAT(result, IsOk());
      co_await cluster_->runtime().Sleep(10ms);
    }
    co_return {};
  };
  const Future<Empty> writes = Start(write());
  cluster_->RunFor(2s);
  ASSERT_THAT(SetPolicy(), IsOk());
  // Three stores may move one batch in 85 s.
  cluster_->RunFor(20s);
  EXPECT_EQ(GetColdBytes(), kMaxObjectBytes);
  is_writing = false;
  cluster_->RunFor(5s);
  EXPECT_EQ(GetColdBytes(), 6 * kFileBytes);
  EXPECT_TRUE(writes.is_set());
}

TEST_F(StorageClassTest, SlowClassGetsNoMoreThanItCanTakeInTime) {
  constexpr uint64_t kBatchCount = 12;
  StartClasses();
  for (uint64_t index = 0; index < kBatchCount * kMaxObjectBytes / kFileBytes; ++index) {
    file_ = *Run(client_->CreateFile(std::to_string(index)));
    WriteFile();
  }
  for (const std::string& name : cold_stores_) cluster_->simulator().SetHostLink(name, {.bits_per_second = 60'000'000});
  ASSERT_THAT(SetPolicy(), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return GetColdBytes() == kBatchCount * kMaxObjectBytes; }));
  for (const std::string& name : cold_stores_) EXPECT_EQ(cluster_->GetMetric("store_puts_total", name), kBatchCount);
}

TEST_F(StorageClassTest, TargetIsReadBackAndCompared) {
  StartClasses();
  WriteAndArchive();
  uint64_t read_count = 0;
  for (const std::string& name : cold_stores_) read_count += cluster_->GetMetric("store_reads_total", name);
  EXPECT_GT(read_count, 0);

  // A store acknowledges the put of an id that it has, so the second request finds the bytes of the first.
  const auto objects = *Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}));
  ObjectId target = std::ranges::find(objects, true, &ObjectUsage::is_forward_target)->object;
  target.sequence += 1000;
  const auto rewrite = [&](const ObjectUsage& source) {
    const RewriteRangesRequest request{{*source.forward}, target, {.needs_all_fragments = true}, true};
    return Run(cluster_->CallNode(cold_stores_.front(), request))->status;
  };
  const auto first = std::ranges::find(objects, false, &ObjectUsage::is_forward_target);
  EXPECT_THAT(rewrite(first[0]), IsOk());
  EXPECT_THAT(rewrite(first[1]), HasCode(ErrorCode::kCorrupt));
}

TEST_F(StorageClassTest, LostObjectDoesNotKeepItsNeighboursInTheDefaultClass) {
  StartClasses();
  WriteFile();
  const ObjectId lost = Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}))->at(5).object;
  for (const std::string& name : default_stores_) {
    ASSERT_THAT(Run(cluster_->CallNode(name, DeleteObjectsRequest{{lost}})), IsOk());
  }
  ASSERT_THAT(SetPolicy(), IsOk());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return GetColdBytes() == kFileBytes - kCallBytes; }));
  ExpectContent(client_->reader(), /*first_write_id=*/1, /*step=*/2);
}

TEST_F(StorageClassTest, DrainsNarrowTheLayoutWithinTheClassAlsoForADeletedVolume) {
  StartClasses(/*default_store_count=*/3, /*cold_store_count=*/6);
  WriteAndArchive();
  ASSERT_THAT(Run(cluster_->CallCatalog(DeleteVolumeRequest{{}, kVolumeName})), IsOk());
  for (; cold_stores_.size() > 3; cold_stores_.pop_back()) DrainAndRemove(cold_stores_.back());
  EXPECT_TRUE(WaitForLiveBytes(cold_stores_, 3));
  EXPECT_EQ(SumLiveBytes(default_stores_), 0);
  ASSERT_THAT(Run(cluster_->CallCatalog(RestoreVolumeRequest{{}, kVolumeName})), IsOk());
  ExpectContent(MountVolume().reader());
}

TEST_F(StorageClassTest, DataFollowsAChangeOfTheColdClass) {
  StartClasses();
  WriteAndArchive();
  const std::vector<std::string> vault_stores = AddColdStores(*cluster_, 5, "vault");
  ASSERT_THAT(SetPolicy({}, "vault"), IsOk());
  EXPECT_TRUE(WaitForLiveBytes(cold_stores_, 0));
  EXPECT_TRUE(WaitForLiveBytes(vault_stores, 2));
  ExpectContent(client_->reader());
}

TEST_F(StorageClassTest, ClassEndsOnlyOnceItIsUnusedAndCanBeginAgain) {
  StartClasses();
  WriteAndArchive();
  const auto drain = [&] { return Run(cluster_->CallCatalog(DrainNodeRequest{{}, cold_stores_.front()})).status(); };
  EXPECT_THAT(drain().message, HasSubstr("volume \"shots\" uses it"));
  ASSERT_THAT(Run(cluster_->CallCatalog(SetColdPolicyRequest{{}, kVolumeName, ""})), IsOk());
  EXPECT_THAT(drain().message, HasSubstr("may have data"));
  ASSERT_THAT(Run(RecallVolume(*cluster_, kVolumeName)), IsOk());
  ASSERT_TRUE(WaitForLiveBytes(cold_stores_, 0));
  for (const std::string& name : cold_stores_) DrainAndRemove(name);
  EXPECT_EQ(GetStatus().storage_classes.size(), 1);
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());

  cold_stores_ = AddColdStores(*cluster_, 3);
  ASSERT_THAT(SetPolicy(), IsOk());
  EXPECT_TRUE(WaitForLiveBytes(default_stores_, 0));
  ExpectContent(client_->reader());
}

TEST_F(StorageClassTest, PolicyNeedsAClassWithThreeFailureDomains) {
  StartCluster();
  EXPECT_THAT(SetPolicy(), HasCode(ErrorCode::kNotFound));
  const std::string name = Run(cluster_->AddNode(NodeKind::kStore, /*cell=*/0, kColdClass));
  EXPECT_THAT(SetPolicy(), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_THAT(GetStatus().findings, Contains(Field(&Problem::description, HasSubstr("class cold has stores in 1"))));
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  DrainAndRemove(name);
  EXPECT_EQ(GetStatus().storage_classes.size(), 1);
}

}  // namespace
}  // namespace rowan
