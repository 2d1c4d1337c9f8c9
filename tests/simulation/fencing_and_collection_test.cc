// Paused gateways, long reads and garbage collection (I3, I13, I14).
#include "simulation/scenario.h"

namespace rowan {
namespace {

using FencingTest = ScenarioTest;
using CollectionTest = ScenarioTest;

enum class WriteStage : uint8_t { kInSocket, kStored, kCommitInFlight };

TEST_F(FencingTest, GatewayPausedForThirtySecondsAtEveryStageOfAWrite) {
  std::set<WriteStage> stages;
  for (Duration delay = 0us; delay < 3ms; delay += 200us) {
    SCOPED_TRACE(fmt::format("delay of {} ns", delay.count()));
    StartCluster();
    SimulatedClient& fixed_client = MountVolume({.preferred_server = "gateway-0", .allows_failover = false});
    SimulatedClient& mobile_client = MountVolume({.preferred_server = "gateway-0"});
    SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
    const InodeId file = CreateWrittenFile(fixed_client, "frame");
    const InodeId log = *Run(mobile_client.CreateFile("log"));
    cluster_->RunFor(10ms);
    const uint64_t put_count = cluster_->GetMetric("store_puts_total");

    const auto write = Start(fixed_client.WritePattern(file, kRange, 2));
    const auto append = Start(mobile_client.volume().Write({.inode = log, .is_append = true}, Buffer::Copy("record")));
    cluster_->RunFor(delay);
    GetHost("gateway-0").Pause(/*freezes_clock=*/delay % 400us == 0us);
    cluster_->RunFor(100ms);
    const bool is_stored = cluster_->GetMetric("store_puts_total") > put_count;
    const uint64_t visible_id = *Read(reader, file);
    stages.insert(visible_id == 2 ? WriteStage::kCommitInFlight
                  : is_stored     ? WriteStage::kStored
                                  : WriteStage::kInSocket);

    cluster_->RunFor(30s);
    ASSERT_TRUE(append.is_set());
    EXPECT_THAT(Run(append.Get()), IsOk());
    GetHost("gateway-0").Resume();
    EXPECT_THAT(Run(write.Get()), HasCode(visible_id == 2 ? ErrorCode::kOk : ErrorCode::kFenced));
    ASSERT_THAT(WaitForCleanStorage(), IsOk());
    EXPECT_THAT(Read(reader, file), IsOkAndHolds(visible_id));
    EXPECT_EQ(Run(reader.reader().Read(log, {0, 100}))->Flatten().view(), "record");
    EXPECT_THAT(Run(fixed_client.WritePattern(file, kRange, 3)), IsOk());
  }
  EXPECT_EQ(stages.size(), 3U);
}

TEST_F(FencingTest, GatewayPausedTooBrieflyForAFenceDoesNotReplayAWrite) {
  for (Duration delay = 0us; delay < 2ms; delay += 200us) {
    StartCluster();
    SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
    SimulatedClient& other_client = MountVolume({.preferred_server = "gateway-1"});
    const InodeId file = CreateWrittenFile(client, "frame");
    const auto write = Start(client.WritePattern(file, kRange, 2));
    cluster_->RunFor(delay);
    GetHost("gateway-0").Pause(/*freezes_clock=*/false);
    ASSERT_THAT(Run(write.Get()), IsOk());
    SimulatedClient& later_writer = delay % 400us == 0us ? client : other_client;
    ASSERT_THAT(Run(later_writer.WritePattern(file, kRange, 3)), IsOk());
    GetHost("gateway-0").Resume();
    cluster_->RunFor(1s);
    EXPECT_THAT(Read(other_client, file), IsOkAndHolds(3));
    EXPECT_EQ(cluster_->GetMetric("shard_expired_attachments_total"), 0U);
  }
}

// An attempt that waited behind a partition arrives after its retry has succeeded.
TEST_F(FencingTest, DelayedAttemptOfAnUnfenceDoesNotLiftALaterFence) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0", .allows_failover = false});
  const InodeId file = CreateWrittenFile(client, "frame");
  const SetFenceRequest unfence{volume_.group, cluster_->GetNode("gateway-0").id, false, cluster_->MakeRequestId()};
  ASSERT_THAT(Run(cluster_->CallShard(unfence)), IsOk());
  ASSERT_THAT(Run(cluster_->SetFence("gateway-0", true)), IsOk());
  ASSERT_THAT(Run(cluster_->CallShard(unfence)), IsOk());
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), HasCode(ErrorCode::kFenced));
}

TEST_F(CollectionTest, KeepsAnObjectWhoseCommitIsStillOnItsWay) {
  StartCluster();
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-0", .allows_failover = false});
  const InodeId file = CreateWrittenFile(writer, "frame");
  SetLinksBlocked("gateway-0", NodeKind::kMeta, true);
  const auto write = Start(writer.WritePattern(file, kRange, 2));
  cluster_->RunFor(20ms);
  CollectGarbage();
  ASSERT_FALSE(write.is_set());
  SetLinksBlocked("gateway-0", NodeKind::kMeta, false);
  ASSERT_THAT(Run(write.Get()), IsOk());
  EXPECT_THAT(Read(MountVolume({.preferred_server = "gateway-1", .allows_failover = false}), file), IsOkAndHolds(2));
}

TEST_F(CollectionTest, LeasedMapThatCompactionHasOutdatedIsDroppedWhileAStoreIsDead) {
  constexpr ByteRange kKeptRange{0, 8 * kKiB};
  StartCluster({.store_count = 3, .configure = [](NodeConfig& config) { config.meta.shard.compaction_interval = 1h; }});
  SimulatedClient& writer = MountVolume({.preferred_server = "gateway-1", .allows_failover = false});
  const InodeId file = *Run(writer.CreateFile("cache"));
  ASSERT_THAT(Run(writer.WritePattern(file, {0, kMiB}, 1)), IsOk());
  ASSERT_THAT(Run(writer.WritePattern(file, {kKeptRange.length, kMiB}, 2)), IsOk());
  cluster_->RunFor(10s);

  // A client without a cache, which holds a lease at gateway-0.
  LeaseHolderId holder;
  const auto renew_lease = [&] {
    const SyncClientLeasesRequest request{.volume = volume_.id, .sync = {LeaseSyncKind::kRenew, holder}};
    holder = Run(cluster_->CallNode("gateway-0", request))->holder;
  };
  const auto read_block = [&](uint64_t offset) {
    renew_lease();
    const ReadRequest request{
        {volume_.id}, Version(), file, {offset, 4 * kKiB}, {.holder = holder, .is_unexpired = true}};
    return Run(cluster_->CallNode("gateway-0", request));
  };
  for (int count = 0; count < 3; ++count) ASSERT_THAT(read_block(0), IsOk());
  ASSERT_GT(cluster_->GetMetric("gateway_leased_maps_total"), 0U);

  for (int count = 0; count < 30 && cluster_->GetMetric("shard_deleted_objects_total") == 0; ++count) {
    ASSERT_THAT(Run(cluster_->CallShard(CollectGarbageRequest{volume_.group})), IsOk());
    cluster_->RunFor(100ms);
    renew_lease();
  }
  ASSERT_GT(cluster_->GetMetric("shard_deleted_objects_total"), 0U);
  GetHost("store-0").Kill();
  EXPECT_THAT(read_block(4 * kKiB), IsOk());
  EXPECT_EQ(cluster_->GetMetric("gateway_read_restarts_total"), 1U);
}

TEST_F(CollectionTest, SlowReadersOfAPinAndOfAReplacedFileGetExactlyTheirVersion) {
  constexpr uint64_t kChunkBytes = 64 * kKiB;
  constexpr uint64_t kChunkCount = 6;
  StartCluster({.gateway_count = 3});
  SimulatedClient& writer = MountVolume();
  SimulatedClient& reader = MountVolume({.preferred_server = "gateway-0"});
  const auto create_file = [&](const std::string& name, uint64_t write_id) {
    const InodeId file = *Run(writer.CreateFile(name));
    EXPECT_THAT(Run(writer.WritePattern(file, {0, kChunkCount * kChunkBytes}, write_id)), IsOk());
    return file;
  };
  const InodeId replaced_file = create_file("texture", 1);
  reader.held_inodes.insert(replaced_file);
  create_file("texture.new", 2);
  ASSERT_THAT(Run(writer.volume().Mutate(RenameEntry{kRootInode, "texture.new", kRootInode, "texture"})), IsOk());
  // Only the pin keeps this file's bytes. The pin also covers the replaced file, so it ends halfway.
  const InodeId pinned_file = create_file("scene", 3);
  const Version pin = Run(reader.volume().Mutate(CreatePin{}))->version;
  ViewReader pin_reader(reader.pool(), {volume_.id, pin});

  for (uint64_t index = 0; index < kChunkCount; ++index) {
    ASSERT_THAT(Run(writer.WritePattern(pinned_file, {0, kChunkCount * kChunkBytes}, 10 + index)), IsOk());
    ASSERT_THAT(Run(writer.WritePattern(pinned_file, {0, kChunkCount * kChunkBytes - 8000}, 20 + index)), IsOk());
    for (const std::string& name : {cluster_->FindLeader(volume_.group), fmt::format("gateway-{}", index % 3)}) {
      GetHost(name).CutPower();
      cluster_->RunFor(20s);
      cluster_->StartNode(name);
      cluster_->RunFor(20s);
    }
    CollectGarbage();
    const ByteRange range{index * kChunkBytes, kChunkBytes};
    EXPECT_THAT(Read(reader, replaced_file, range), IsOkAndHolds(1));
    if (index <= kChunkCount / 2) EXPECT_THAT(Run(ReadWriteId(pin_reader, pinned_file, range)), IsOkAndHolds(3));
    if (index == kChunkCount / 2) ASSERT_THAT(Run(reader.volume().Mutate(DeletePin{pin})), IsOk());
  }
  EXPECT_GT(cluster_->GetMetric("shard_relocated_bytes_total"), 0U);
  EXPECT_GT(cluster_->GetMetric("shard_deleted_objects_total"), 0U);
  reader.held_inodes.clear();
  // Asks the shard, because a lease may keep the unchanged bytes of a reclaimed file in a cache.
  const ValidateRequest request{volume_.group, {{.view = {volume_.id}, .query = GetAttributesQuery{replaced_file}}}};
  EXPECT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallShard(request))->answers.at(0).answer.code() == ErrorCode::kStale; }));
}

TEST_F(CollectionTest, LeaderThatDiesAtAnyStepOfACollectionDeletesNothingLive) {
  constexpr size_t kFileCount = 10;
  constexpr ByteRange kOverwrittenRange{kRange.offset, kRange.length - 800};
  constexpr ByteRange kSurvivingRange{kRange.offset + kOverwrittenRange.length, 800};
  std::set<bool> completions;
  for (Duration delay = 0ms; delay < (completions.contains(true) ? 16ms : 100ms); delay += 1ms) {
    StartCluster();
    SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
    std::vector<InodeId> files;
    while (files.size() < kFileCount) {
      files.push_back(CreateWrittenFile(client, std::to_string(files.size())));
      for (const uint64_t id : {2, 3}) {
        ASSERT_THAT(Run(client.WritePattern(files.back(), kOverwrittenRange, id)), IsOk());
      }
    }
    const std::string leader = cluster_->FindLeader(volume_.group);
    // Connects to the leader, so that `delay` counts only the steps of the collection.
    ASSERT_THAT(Run(cluster_->CallShard(CheckObjectsRequest{volume_.group})), IsOk());
    const auto collection = Start(cluster_->CallShard(CollectGarbageRequest{volume_.group}));
    cluster_->RunFor(delay);
    completions.insert(collection.is_set());
    CutPowerAndRestart({leader});

    ASSERT_THAT(WaitForCleanStorage(), IsOk());
    SimulatedClient& reader = MountVolume({.preferred_server = "gateway-1"});
    for (const InodeId file : files) {
      EXPECT_THAT(Read(reader, file, kOverwrittenRange), IsOkAndHolds(3));
      EXPECT_THAT(Read(reader, file, kSurvivingRange), IsOkAndHolds(1));
    }
  }
  EXPECT_EQ(completions.size(), 2U);
}

}  // namespace
}  // namespace rowan
