// The invariants I1 to I8 of docs/architecture.md, each on a whole cluster.
#include "simulation/cluster_load.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class InvariantTest : public ScenarioTest {
 protected:
  SimulatedClient& MountThrough(const std::string& gateway_name, Duration io_timeout = 60s) {
    return MountVolume({.preferred_server = gateway_name, .allows_failover = false, .io_timeout = io_timeout});
  }
  uint64_t GetSize(SimulatedClient& client, InodeId file) {
    return Run(client.reader().RunQuery(GetAttributesQuery{file}))->size;
  }
  // Reads `file` until `reader` answers from its own cache, under a lease.
  void AcquireLease(SimulatedClient& reader, InodeId file) {
    const auto get_hit_count = [&] { return cluster_->GetMetric("client_leased_answers_total", reader.host().name()); };
    const uint64_t hit_count = get_hit_count();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return Read(reader, file).ok() && get_hit_count() > hit_count + 3; }));
  }
};

TEST_F(InvariantTest, I1IdsDoNotRepeatAfterPowerLosses) {
  StartCluster();
  SimulatedClient& client = MountThrough("gateway-0");
  std::set<InodeId> inodes;
  std::set<Generation> generations;
  for (int round = 0; round < 5; ++round) {
    const InodeId file = CreateWrittenFile(client, "frame");
    const ObjectId object = Run(client.reader().RunQuery(GetExtentsQuery{file, kRange}))->extents.at(0).source.object;
    EXPECT_TRUE(inodes.insert(file).second);
    EXPECT_TRUE(generations.insert(object.generation).second);
    ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{kRootInode, "frame"})), IsOk());
    CutPowerAndRestart(cluster_->ListNodes());
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    cluster_->RunFor(2s);
  }
}

TEST_F(InvariantTest, I2WriteIsNotAcknowledgedWithOneCopy) {
  StartCluster({.store_count = 3});
  SimulatedClient& client = MountVolume({.io_timeout = 5s});
  const InodeId file = CreateWrittenFile(client, "frame");
  GetHost("store-1").Kill();
  GetHost("store-2").Kill();
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), HasCode(ErrorCode::kUnavailable));
  cluster_->StartNode("store-1");
  EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
}

TEST_F(InvariantTest, I2AcknowledgedWriteSurvivesAPowerLossOfEveryNode) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  for (uint64_t write_id = 2; write_id < 12; ++write_id) {
    ASSERT_THAT(Run(client.WritePattern(file, kRange, write_id)), IsOk());
    CutPowerAndRestart(cluster_->ListNodes());
    ASSERT_THAT(Read(client, file), IsOkAndHolds(write_id));
  }
}

TEST_F(InvariantTest, I2LargeWriteIsAllOrNothingWheneverItsGatewayDies) {
  constexpr ByteRange kLargeRange{kMiB - 4000, kMiB};
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0", 1ms);
  SimulatedClient& reader = MountThrough("gateway-1");
  const InodeId file = *Run(reader.CreateFile("cache"));
  std::set<bool> outcomes;
  uint64_t write_id = 0;
  for (Duration delay = 0ms; delay < 20ms; delay += 1ms) {
    ASSERT_TRUE(cluster_->WaitUntil([&] { return Run(writer.WritePattern(file, kLargeRange, ++write_id)).ok(); }));
    const auto write = Start(writer.WritePattern(file, kLargeRange, ++write_id));
    cluster_->RunFor(delay);
    GetHost("gateway-0").Kill();
    cluster_->RunFor(100ms);
    const Result<uint64_t> visible_id = Read(reader, file, kLargeRange);
    ASSERT_THAT(visible_id, testing::AnyOf(IsOkAndHolds(write_id - 1), IsOkAndHolds(write_id)));
    EXPECT_TRUE(*visible_id == write_id || !Run(write.Get()).ok());
    outcomes.insert(*visible_id == write_id);
    cluster_->StartNode("gateway-0");
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST_F(InvariantTest, I3FencedGatewayChangesNothing) {
  StartCluster();
  SimulatedClient& client = MountThrough("gateway-0");
  SimulatedClient& mobile_client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "frame");
  ASSERT_THAT(Run(cluster_->SetFence("gateway-0", true)), IsOk());
  EXPECT_THAT(Run(client.volume().Mutate(SetAttributes{.inode = file, .size = 0})), HasCode(ErrorCode::kFenced));
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), HasCode(ErrorCode::kFenced));
  EXPECT_THAT(Read(mobile_client, file), IsOkAndHolds(1));

  EXPECT_THAT(Run(mobile_client.WritePattern(file, kRange, 3)), IsOk());
  ASSERT_THAT(Run(cluster_->SetFence("gateway-0", false)), IsOk());
  EXPECT_THAT(Read(client, file), IsOkAndHolds(3));
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 4)), IsOk());
}

// The generation of the previous process is still current when the first write arrives.
TEST_F(InvariantTest, I3RestartedGatewayStoresTheFirstWrite) {
  StartCluster();
  SimulatedClient& client = MountThrough("gateway-0");
  const InodeId file = CreateWrittenFile(client, "frame");
  GetHost("gateway-0").Kill();
  cluster_->StartNode("gateway-0");
  cluster_->RunFor(200ms);
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
  EXPECT_THAT(Read(client, file), IsOkAndHolds(2));
}

TEST_F(InvariantTest, I4AppendWithALostReplyAppliesOnce) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = *Run(client.CreateFile("log"));
  cluster_->simulator().SetLinkBlocked("gateway-0", client.host().name(), true);
  const auto append = Start(client.volume().Write({.inode = file, .is_append = true}, Buffer::Copy("record")));
  cluster_->RunFor(100ms);
  ASSERT_EQ(cluster_->GetMetric("gateway_writes_total", "gateway-0"), 1U);
  GetHost(cluster_->FindLeader(volume_.group)).Kill();
  EXPECT_EQ(Run(append.Get())->range, (ByteRange{0, 6}));
  EXPECT_EQ(GetSize(client, file), 6U);
}

TEST_F(InvariantTest, I4AbandonedWriteDoesNotFollowALaterOneWhileAnEarlierOneIsUnfinished) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "frame");
  GetHost("gateway-0").Pause(/*freezes_clock=*/false);
  // The earlier write fails over, and then waits for the stores.
  SetLinksBlocked("gateway-1", NodeKind::kStore, true);
  const auto earlier_write = Start(client.WritePattern(file, kRange, 2));
  const auto set_user = [&](uint32_t id) {
    return client.volume().Mutate(SetAttributes{.inode = file, .user_id = id});
  };
  ASSERT_THAT(Run(RunWithTimeout(client.runtime(), 400ms, set_user(1))), HasCode(ErrorCode::kOutcomeUnknown));
  cluster_->RunFor(500ms);
  ASSERT_THAT(Run(set_user(2)), IsOk());
  ASSERT_FALSE(earlier_write.is_set());
  GetHost("gateway-0").Resume();
  cluster_->RunFor(100ms);
  EXPECT_EQ(Run(client.reader().RunQuery(GetAttributesQuery{file}))->user_id, 2U);
}

TEST_F(InvariantTest, I4WriteOfACrashedClientDoesNotFollowThoseOfItsSuccessor) {
  StartCluster();
  SimulatedHost& host = cluster_->AddClientHost("workstation");
  std::optional<SimulatedClient> client(std::in_place, *cluster_, host, SimulatedClientOptions{"gateway-0"});
  ASSERT_THAT(Run(client->OpenVolume(kVolumeName)), IsOk());
  const InodeId file = CreateWrittenFile(*client, "frame");
  GetHost("gateway-0").Pause(/*freezes_clock=*/false);
  ASSERT_FALSE(Run(RunWithTimeout(host.runtime(), 100ms, client->WritePattern(file, kRange, 2))).ok());
  host.CutPower();

  client.emplace(*cluster_, host, SimulatedClientOptions{"gateway-1"});
  ASSERT_THAT(Run(client->OpenVolume(kVolumeName)), IsOk());
  ASSERT_THAT(Run(client->WritePattern(file, kRange, 3)), IsOk());
  GetHost("gateway-0").Resume();
  cluster_->RunFor(1s);
  EXPECT_THAT(Read(*client, file), IsOkAndHolds(3));
}

TEST_F(InvariantTest, I5ReadThroughAnotherGatewayReturnsTheAcknowledgedWrite) {
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1");
  for (uint64_t write_id = 1; write_id <= 10; ++write_id) {
    const std::string name = std::to_string(write_id);
    EXPECT_THAT(Run(reader.reader().RunQuery(LookupQuery{kRootInode, name})), HasCode(ErrorCode::kNotFound));
    const InodeId file = CreateWrittenFile(writer, name, write_id);
    EXPECT_THAT(Run(reader.reader().RunQuery(LookupQuery{kRootInode, name})), IsOk());
    EXPECT_THAT(Read(reader, file), IsOkAndHolds(write_id));
    ASSERT_THAT(Run(writer.WritePattern(file, kRange, 100)), IsOk());
    EXPECT_THAT(Read(reader, file), IsOkAndHolds(100));
  }
}

TEST_F(InvariantTest, I5DeposedLeaderWithAFrozenClockAnswersNoRead) {
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1", 3s);
  const InodeId file = CreateWrittenFile(writer, "texture");
  ASSERT_THAT(Read(reader, file), IsOkAndHolds(1));
  const std::string leader = cluster_->FindLeader(volume_.group);
  cluster_->SetPartitioned({leader, "gateway-1", reader.host().name()}, true);
  for (const std::string& name : {leader, std::string("gateway-1")}) GetHost(name).Pause(/*freezes_clock=*/true);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  for (const std::string& name : {leader, std::string("gateway-1")}) GetHost(name).Resume();
  EXPECT_FALSE(Run(reader.reader().RunQuery(GetAttributesQuery{file})).ok());
  EXPECT_FALSE(Read(reader, file).ok());
}

TEST_F(InvariantTest, I5TermPollRejectsTheAnswerOfADeposedLeader) {
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1", 3s);
  // The usage is never leased, so the leader skips its own quorum round.
  for (int count = 0; count < 2; ++count) ASSERT_THAT(Run(reader.reader().RunQuery(GetUsageQuery{})), IsOk());
  ASSERT_GT(cluster_->GetMetric("gateway_term_polls_total", "gateway-1"), 0);

  // The gateway still reaches all members, but the old leader hears nothing of the new one.
  const std::string leader = cluster_->FindLeader(volume_.group);
  for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
    cluster_->SetLinkCut(leader, name, name != leader);
  }
  GetHost(leader).Pause(/*freezes_clock=*/true);
  // With a frozen clock, the followers would refuse its poll as expired.
  GetHost("gateway-1").Pause(/*freezes_clock=*/false);
  CreateWrittenFile(writer, "texture");
  for (const std::string& name : {leader, std::string("gateway-1")}) GetHost(name).Resume();
  const Result<VolumeUsage> usage = Run(reader.reader().RunQuery(GetUsageQuery{}));
  ASSERT_THAT(usage, IsOk());
  EXPECT_GT(usage->used_bytes, 0);
}

TEST_F(InvariantTest, I5WriteRevokesTheLeasesOfRunningPausedAndIsolatedHolders) {
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1", 1s);
  const InodeId file = CreateWrittenFile(writer, "texture");
  AcquireLease(reader, file);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));

  AcquireLease(reader, file);
  reader.host().Pause(/*freezes_clock=*/false);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 3)), IsOk());
  reader.host().Resume();
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(3));

  AcquireLease(reader, file);
  GetHost("gateway-1").Pause(/*freezes_clock=*/true);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 4)), IsOk());
  SetLinksBlocked("gateway-1", NodeKind::kMeta, true);
  GetHost("gateway-1").Resume();
  EXPECT_FALSE(Read(reader, file).ok());
}

TEST_F(InvariantTest, I5LeaseEndsWhileTheClockOfAPausedClientStandsStill) {
  StartCluster();
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1");
  const InodeId file = CreateWrittenFile(writer, "texture");
  AcquireLease(reader, file);
  reader.host().Pause(/*freezes_clock=*/true);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  reader.host().Resume();
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));
}

TEST_F(InvariantTest, I5NewLeaderWaitsOutTheLeasesOfItsPredecessor) {
  StartCluster({.configure = [](NodeConfig& config) {
    config.meta.raft.heartbeat_interval = 20ms;
    config.meta.raft.election_timeout = 100ms;
  }});
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1");
  const InodeId file = CreateWrittenFile(writer, "texture");
  const std::string leader = cluster_->FindLeader(volume_.group);
  AcquireLease(reader, file);
  GetHost(leader).Kill();
  // The reader cannot learn of the new leader, so only the end of its term ends its lease.
  cluster_->SetPartitioned({reader.host().name()}, true);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 2)), IsOk());
  cluster_->SetPartitioned({reader.host().name()}, false);
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));
}

TEST_F(InvariantTest, I6ReadRestartsWhenItsObjectIsCollected) {
  StartCluster({.configure = [](NodeConfig& config) { config.gateway.attachment.renewal_interval = 50ms; }});
  SimulatedClient& writer = MountThrough("gateway-0");
  SimulatedClient& reader = MountThrough("gateway-1");
  const InodeId file = CreateWrittenFile(writer, "texture");
  ASSERT_THAT(Run(writer.WritePattern(file, {kRange.offset, 1000}, 2)), IsOk());
  ASSERT_THAT(Read(reader, file, {kRange.offset, 1000}), IsOkAndHolds(2));  // Caches one of the two objects.

  SetLinksBlocked("gateway-1", NodeKind::kStore, true);
  const auto read = Start(ReadWriteId(reader.reader(), file, kRange));
  cluster_->RunFor(10ms);
  ASSERT_THAT(Run(writer.WritePattern(file, kRange, 3)), IsOk());
  cluster_->RunFor(100ms);
  CollectGarbage();
  SetLinksBlocked("gateway-1", NodeKind::kStore, false);
  EXPECT_THAT(Run(read.Get()), IsOkAndHolds(3));
  EXPECT_GT(cluster_->GetMetric("gateway_read_restarts_total"), 0U);
}

// Beyond the promises: every disk returns to an earlier state, so the client's floor is the only evidence left.
TEST_F(InvariantTest, I7ClientRefusesAClusterThatHasGoneBackInTime) {
  StartCluster({.site_count = 1});
  SimulatedClient& client = MountVolume({.io_timeout = 5s});
  SimulatedClient& host = AddClient({.io_timeout = 5s});
  const InodeId file = CreateWrittenFile(client, "texture");
  ASSERT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
  ASSERT_THAT(cluster_->Publish(kVolumeName), IsOkAndHolds(1));
  const auto restart_all = [&](void (SimulatedHost::*change_disk)()) {
    for (const std::string& name : cluster_->ListNodes()) GetHost(name).Kill();
    for (const std::string& name : cluster_->ListNodes()) (GetHost(name).*change_disk)();
    for (const std::string& name : cluster_->ListNodes()) cluster_->StartNode(name);
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  };
  restart_all(&SimulatedHost::SaveDiskImage);
  for (int count = 0; count < 20; ++count) ASSERT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
  ASSERT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
  ASSERT_THAT(cluster_->Publish(kVolumeName), IsOkAndHolds(2));
  ASSERT_THAT(Run(host.OpenChannel(kVolumeName)), IsOk());
  ASSERT_THAT(Run(host.channel().ResolveCurrent()), IsOkAndHolds(2));

  restart_all(&SimulatedHost::RestoreDiskImage);
  EXPECT_THAT(Read(client, file), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 3)), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(Read(MountVolume(), file), IsOkAndHolds(1));
  EXPECT_FALSE(Run(host.channel().ResolveCurrent()).ok());

  SimulatedClient restarted_host(*cluster_, host.host(), {.io_timeout = 5s});
  ASSERT_THAT(Run(restarted_host.OpenChannel(kVolumeName)), IsOk());
  EXPECT_FALSE(Run(restarted_host.channel().ResolveCurrent()).ok());
}

TEST_F(InvariantTest, I8GatewayWithoutAQuorumOrStoresRefusesWithinTwoSeconds) {
  for (const NodeKind kind : {NodeKind::kMeta, NodeKind::kStore}) {
    StartCluster();
    const InodeId file = CreateWrittenFile(MountThrough("gateway-0"), "texture");
    SimulatedClient& client = MountThrough("gateway-1", 1ms);
    SetLinksBlocked("gateway-1", kind, true);
    TimePoint start_time = cluster_->runtime().Now();
    EXPECT_THAT(Read(client, file), HasCode(ErrorCode::kUnavailable));
    EXPECT_LE(cluster_->runtime().Now() - start_time, 2s);
    start_time = cluster_->runtime().Now();
    EXPECT_TRUE(IsRetryable(Run(client.WritePattern(file, kRange, 2)).code()));
    EXPECT_LE(cluster_->runtime().Now() - start_time, 2s);
  }
}

TEST_F(InvariantTest, I8NoSingleFailureReachesAnApplication) {
  StartCluster({.site_count = 2});
  ClusterLoad load(*cluster_, {.uses_default_clients = true});
  load.context().expects_success = true;
  for (const std::string& name : cluster_->ListNodes()) {
    SCOPED_TRACE(name);
    GetHost(name).Pause(/*freezes_clock=*/false);
    cluster_->RunFor(4s);
    GetHost(name).Resume();
    cluster_->RunFor(1s);
    GetHost(name).CutPower();
    cluster_->RunFor(2s);
    cluster_->StartNode(name);
    cluster_->RunFor(2s);
  }
  load.Finish();
}

}  // namespace
}  // namespace rowan
