// Publishing, activation and retirement, on a simulated cluster.
#include "catalog/releases/snapshot_cut.h"
#include "rpc/schema/shard_admin.h"
#include "unit/catalog/test_cluster.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kChannel[] = "nightly";

// Two volumes on different shards. Their roots' user ids serve as counters.
class ReleaseFixture {
 public:
  explicit ReleaseFixture(TestClusterOptions options = {}) : cluster(options) {}

  PublishReleaseRequest MakePublishRequest() { return {cluster.MakeRequestId(), kChannel, {{"models"}, {"textures"}}}; }

  template <typename Request>
  RequestId StartPublish(Request request) {
    EXPECT_THAT(cluster.Call(request), IsOk());
    return request.request_id;
  }
  PublishStatus GetPublishStatus(RequestId id, Duration max_wait = {}) {
    return *cluster.Call(GetPublishStatusRequest{id, max_wait});
  }
  PublishStatus WaitForPublish(RequestId id) {
    for (int round = 0; round < 10; ++round) {
      if (GetPublishStatus(id, 10s).phase >= PublishPhase::kActivated) break;
    }
    return GetPublishStatus(id);
  }
  uint64_t Publish() {
    const PublishStatus status = WaitForPublish(StartPublish(MakePublishRequest()));
    EXPECT_EQ(status.phase, PublishPhase::kActivated) << status.error.ToString();
    return status.number.value();
  }

  ChannelState ReadChannel(std::vector<HostReport> reports = {}) {
    return cluster.Call(ReadChannelsRequest{{kChannel}, std::move(reports)})->at(0);
  }
  std::vector<ReleaseOverview> ListReleases() { return cluster.Call(ListChannelsRequest{kChannel})->at(0).releases; }
  std::vector<uint64_t> ListNumbers() {
    std::vector<uint64_t> numbers;
    for (const ReleaseNumber number : ReadChannel().active_releases) numbers.push_back(number.value());
    return numbers;
  }
  // The counters of models and textures in `release`.
  std::pair<uint32_t, uint32_t> ReadCounters(const Release& release) {
    const auto read_counter = [&](const VolumeInfo& volume, const ReleasedVolume& released) {
      return std::get<Attributes>(*cluster.Query(volume, released.view.snapshot, GetAttributesQuery{kRootInode}))
          .user_id;
    };
    return {read_counter(models, release.volumes.at(0)), read_counter(textures, release.volumes.at(1))};
  }
  // Increments models, then textures, so that at any instant models leads by 0 or 1.
  Task<> IncrementCounters() {
    for (uint32_t value = 1;; ++value) {
      for (TestWriter* writer : {&model_writer, &texture_writer}) {
        EXPECT_THAT(co_await writer->Mutate(SetAttributes{.inode = kRootInode, .user_id = value}), IsOk());
      }
    }
  }
  void ExpectConsistentCuts() {
    uint32_t previous_counter = 0;
    for (const ReleaseOverview& overview : ListReleases()) {
      const auto [model_counter, texture_counter] = ReadCounters(overview.release);
      EXPECT_LE(model_counter - texture_counter, 1) << "release " << overview.release.number.value();
      EXPECT_GE(model_counter, std::exchange(previous_counter, model_counter));
    }
  }
  void ExpectSnapshotCount(size_t count) {
    EXPECT_EQ(cluster.ListSnapshots(models).size(), count);
    EXPECT_EQ(cluster.ListSnapshots(textures).size(), count);
  }

  TestCluster cluster;
  VolumeInfo models = cluster.CreateVolume("models");
  VolumeInfo textures = cluster.CreateVolume("textures");
  TestWriter model_writer{cluster, models};
  TestWriter texture_writer{cluster, textures};
  TaskGroup background_tasks;
};

class ReleaseTest : public testing::Test, public ReleaseFixture {
 protected:
  // Leaves release 1 retiring and release 2 current.
  void StartRetirement(const std::function<void()>& between_publishes) {
    Publish();
    ASSERT_THAT(cluster.Call(SetRetentionRequest{.channel = kChannel, .retention_count = 1}), IsOk());
    between_publishes();
    Publish();
  }
  // One host reports every 5 s for `duration`. A host that `learns` adopts each answer's version.
  void ReportFor(Duration duration, std::vector<ReleaseNumber> used_releases, bool learns = true) {
    do {
      const ChannelState state = ReadChannel({{SessionId(7), kChannel, "render-1", known_version_, used_releases}});
      if (learns) known_version_ = state.version;
      cluster.simulator().RunFor(5s);
    } while ((duration -= 5s) > 0s);
  }

 private:
  LogIndex known_version_;
};

TEST_F(ReleaseTest, CutsAreConsistentUnderWrites) {
  background_tasks.Spawn(IncrementCounters());
  Publish();
  ASSERT_THAT(cluster.Call(SetRetentionRequest{.channel = kChannel, .retention_count = 100}), IsOk());
  for (uint64_t number = 2; number <= 50; ++number) {
    cluster.simulator().RunFor(cluster.runtime().GetRandomDuration(20ms));
    ASSERT_EQ(Publish(), number);
    ASSERT_EQ(ReadChannel().current.value(), number);
  }
  ExpectConsistentCuts();
  EXPECT_GT(ReadCounters(ListReleases().back().release).first, 10);
}

TEST_F(ReleaseTest, CutIsConsistentWhenOneShardIsReachedLate) {
  background_tasks.Spawn(IncrementCounters());
  cluster.simulator().RunFor(100ms);
  const ClusterStatus status = cluster.GetStatus();
  const NodeId shard_leader = status.groups.at(textures.group - kCatalogGroup).status.leader;
  ASSERT_NE(shard_leader, status.groups.front().status.leader);
  cluster.simulator().SetLinkBlocked(cluster.FindLeader(kCatalogGroup),
                                     cluster.GetTopology().nodes.at(shard_leader).name, true);
  const RequestId id = StartPublish(MakePublishRequest());
  cluster.simulator().RunFor(200ms);
  cluster.simulator().UnblockAllLinks();
  ASSERT_EQ(WaitForPublish(id).phase, PublishPhase::kActivated);
  ExpectConsistentCuts();
}

TEST_F(ReleaseTest, RacingPublishersGetDistinctNumbers) {
  background_tasks.Spawn(IncrementCounters());
  std::vector<PublishReleaseRequest> requests(6);
  std::vector<Task<Result<Empty>>> calls;
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index] = MakePublishRequest();
    if (index % 2 == 1) requests[index].channel = "other";
    calls.push_back(cluster.GetGroupClient(kCatalogGroup).Call(requests[index], 10s));
  }
  EXPECT_THAT(cluster.simulator().Run(RunAll(std::move(calls))), testing::Each(IsOk()));
  std::vector<uint64_t> numbers;
  for (const PublishReleaseRequest& request : requests) {
    numbers.push_back(WaitForPublish(request.request_id).number.value());
  }
  EXPECT_THAT(numbers, ElementsAre(1, 1, 2, 2, 3, 3));
  ExpectConsistentCuts();
}

TEST_F(ReleaseTest, WaitsForAnUnfinishedFileWithoutHoldingOtherVolumes) {
  const InodeId inode =
      texture_writer
          .Apply(CreateInode{.directory = kRootInode, .name = "wood.exr", .mode = 0100644, .is_open_for_writing = true})
          .attributes->inode;
  const RequestId id = StartPublish(MakePublishRequest());
  EXPECT_THAT(GetPublishStatus(id, 1s).waiting_reason, HasSubstr("wood.exr"));
  const uint64_t resume_count = cluster.GetMetric("rpc_requests_total{method=\"ResumeVolume\"}");
  model_writer.Apply(SetAttributes{.inode = kRootInode, .user_id = 9});
  EXPECT_EQ(GetPublishStatus(id, 10s).phase, PublishPhase::kSnapshotting);
  EXPECT_EQ(cluster.GetMetric("rpc_requests_total{method=\"ResumeVolume\"}"), resume_count);
  EXPECT_EQ(cluster.GetMetric("shard_expired_holds_total"), 0);

  texture_writer.Apply(CloseFile{inode});
  EXPECT_EQ(WaitForPublish(id).phase, PublishPhase::kActivated);
  EXPECT_EQ(ReadCounters(ListReleases().back().release).first, 9);
}

TEST_F(ReleaseTest, UnfinishedFileFailsThePublishAndConsumesNoNumber) {
  const InodeId inode =
      texture_writer
          .Apply(CreateInode{.directory = kRootInode, .name = "wood.exr", .mode = 0100644, .is_open_for_writing = true})
          .attributes->inode;
  const PublishStatus status = WaitForPublish(StartPublish(MakePublishRequest()));
  EXPECT_THAT(status.error, IsError(ErrorCode::kBusy, "wood.exr"));
  EXPECT_THAT(status.error.message, HasSubstr("workstation-7"));
  ExpectSnapshotCount(0);
  texture_writer.Apply(CloseFile{inode});
  EXPECT_EQ(Publish(), 1);
}

TEST_F(ReleaseTest, SnapshotThatArrivesAfterItsAttemptWasAbandonedIsRefused) {
  texture_writer.Apply(MarkImport{"/"});
  PublishReleaseRequest request = MakePublishRequest();
  request.unfinished_file_timeout = 1s;
  StartPublish(request);
  const AttemptId attempt = cluster.GetStatus().groups.front().status.applied_index;
  ASSERT_EQ(WaitForPublish(request.request_id).phase, PublishPhase::kFailed);
  cluster.simulator().RunFor(10min);
  const CreateSnapshotRequest delayed{
      .group = models.group, .volume = models.id, .name = MakeSnapshotName(kChannel, attempt), .attempt = attempt};
  EXPECT_EQ(cluster.simulator().Run(cluster.GetGroupClient(models.group).Call(delayed, 5s)).code(),
            ErrorCode::kConflict);
  ExpectSnapshotCount(0);
}

TEST_F(ReleaseTest, NamedSnapshotIsPublishedAndAMissingOneLeavesNothingBehind) {
  PublishReleaseRequest request = MakePublishRequest();
  request.sources[1].snapshot_name = "approved";
  EXPECT_THAT(WaitForPublish(StartPublish(request)).error, IsError(ErrorCode::kNotFound, "approved"));
  cluster.simulator().RunFor(1s);
  ExpectSnapshotCount(0);

  texture_writer.Apply(SetAttributes{.inode = kRootInode, .user_id = 1});
  GroupClient& shard = cluster.GetGroupClient(textures.group);
  ASSERT_THAT(cluster.simulator().Run(shard.Call(
                  CreateSnapshotRequest{textures.group, textures.id, "approved", cluster.MakeRequestId()}, 5s)),
              IsOk());
  texture_writer.Apply(SetAttributes{.inode = kRootInode, .user_id = 2});
  request.request_id = cluster.MakeRequestId();
  ASSERT_EQ(WaitForPublish(StartPublish(request)).phase, PublishPhase::kActivated);
  ASSERT_THAT(cluster.simulator().Run(shard.Call(
                  DeleteSnapshotRequest{textures.group, textures.id, "approved", cluster.MakeRequestId()}, 5s)),
              IsOk());
  EXPECT_EQ(ReadCounters(ListReleases().back().release).second, 1);
}

TEST_F(ReleaseTest, RollbackPublishesOldContentUnderANewNumber) {
  model_writer.Apply(SetAttributes{.inode = kRootInode, .user_id = 1});
  Publish();
  model_writer.Apply(SetAttributes{.inode = kRootInode, .user_id = 2});
  Publish();
  EXPECT_EQ(WaitForPublish(StartPublish(RollBackReleaseRequest{cluster.MakeRequestId(), kChannel})).number.value(), 3);
  ASSERT_THAT(cluster.Call(SetRetentionRequest{.channel = kChannel, .retention_count = 1}), IsOk());
  cluster.simulator().RunFor(5s);
  EXPECT_THAT(ListNumbers(), ElementsAre(3));
  EXPECT_EQ(ReadCounters(ListReleases().back().release).first, 1);
  ExpectSnapshotCount(1);
  EXPECT_THAT(cluster.Call(RollBackReleaseRequest{.channel = kChannel, .number = ReleaseNumber(2)}),
              IsError(ErrorCode::kNotFound, "retired"));
}

TEST_F(ReleaseTest, ActivationWaitsForAMajorityAndThenForTheStragglerTimeout) {
  Publish();
  cluster.simulator().RunFor(1s);
  cluster.stalled_nodes = {"site-1", "site-2"};
  const RequestId id = StartPublish(MakePublishRequest());
  cluster.simulator().RunFor(1min);
  EXPECT_EQ(ReadChannel().current.value(), 1);
  cluster.stalled_nodes = {"site-2"};
  const PublishStatus status = GetPublishStatus(id, 5s);
  EXPECT_EQ(status.phase, PublishPhase::kStaging);
  EXPECT_EQ(std::ranges::count(status.sites, true, &SiteReleaseStatus::is_staged), 2);
  EXPECT_EQ(GetPublishStatus(id, 10s).phase, PublishPhase::kActivated);
}

TEST_F(ReleaseTest, SitesWithUnwritableDisksDoNotCountTowardsTheMajority) {
  Publish();
  cluster.simulator().RunFor(1s);
  cluster.stalled_nodes = {"site-1", "site-2"};
  const RequestId id = StartPublish(MakePublishRequest());
  for (const auto& [site, node] : cluster.GetTopology().nodes) {
    if (!cluster.stalled_nodes.contains(node.name)) continue;
    EXPECT_EQ(GetPublishStatus(id, 10s).phase, PublishPhase::kStaging);
    ASSERT_THAT(cluster.Call(SyncSiteRequest{.site = site, .is_disk_unwritable = true}), IsOk());
  }
  EXPECT_EQ(GetPublishStatus(id, 5s).phase, PublishPhase::kActivated);
}

TEST_F(ReleaseTest, DeadSiteIsNotWaitedForButOneSiteIsNeeded) {
  for (const char* name : {"site-0", "site-1", "site-2"}) cluster.GetHost(name).CutPower();
  const RequestId id = StartPublish(MakePublishRequest());
  cluster.simulator().RunFor(1min);
  EXPECT_EQ(GetPublishStatus(id).phase, PublishPhase::kStaging);
  cluster.StartNode("site-1");
  EXPECT_EQ(GetPublishStatus(id, 5s).phase, PublishPhase::kActivated);
}

TEST_F(ReleaseTest, DeposedLeaderAnswersNoResolution) {
  Publish();
  const std::string leader = cluster.FindLeader(kCatalogGroup);
  for (const char* name : {"meta-0", "meta-1", "meta-2"}) {
    cluster.simulator().SetLinkBlocked(name, leader, name != leader);
  }
  RpcClient client(cluster.runtime());
  EXPECT_FALSE(cluster.simulator().Run(client.Call(leader + ":1", ReadChannelsRequest{{kChannel}}, 10s)).ok());
}

TEST_F(ReleaseTest, HistoryKeepsTheFirstReleaseOfManyLeaders) {
  constexpr size_t kLeaderCount = 70;
  for (size_t count = 0; count < kLeaderCount; ++count) {
    Publish();
    const std::string leader = cluster.FindLeader(kCatalogGroup);
    cluster.GetHost(leader).Kill();
    cluster.StartNode(leader);
    ASSERT_THAT(cluster.WaitUntilHealthy(), IsOk());
  }
  EXPECT_EQ(ReadChannel().history.size(), kLeaderCount);
}

TEST_F(ReleaseTest, UsedReleaseOutlivesRetention) {
  StartRetirement([&] { ReportFor(5s, {ReleaseNumber(1)}); });
  ReportFor(3min, {ReleaseNumber(1)});
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  EXPECT_THAT(ListReleases().front().host_names, ElementsAre("render-1"));
  ReportFor(5s, {});
  EXPECT_THAT(ListNumbers(), ElementsAre(2));
  ExpectSnapshotCount(1);
}

TEST_F(ReleaseTest, ReportMadeBeforeLearningOfTheRetirementDoesNotCount) {
  StartRetirement([&] { ReportFor(5s, {}); });
  ReportFor(2min, {}, /*learns=*/false);
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  ReportFor(10s, {});
  EXPECT_THAT(ListNumbers(), ElementsAre(2));
}

TEST_F(ReleaseTest, NewLeaderWaitsUntilUnknownSessionsHaveExpired) {
  StartRetirement([&] { ReportFor(5s, {ReleaseNumber(1)}); });
  cluster.GetHost(cluster.FindLeader(kCatalogGroup)).CutPower();
  cluster.simulator().RunFor(50s);
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  cluster.simulator().RunFor(20s);
  EXPECT_THAT(ListNumbers(), ElementsAre(2));
}

TEST_F(ReleaseTest, SessionDoesNotExpireWhileNoSiteCanRelayItsReports) {
  StartRetirement([&] { ReportFor(5s, {ReleaseNumber(1)}); });
  for (const char* name : {"site-0", "site-1", "site-2"}) cluster.GetHost(name).Kill();
  cluster.simulator().RunFor(3min);
  cluster.StartNode("site-0");
  cluster.simulator().RunFor(50s);
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  cluster.simulator().RunFor(20s);
  EXPECT_THAT(ListNumbers(), ElementsAre(2));
}

TEST_F(ReleaseTest, HoldKeepsAReleaseAndItsVolume) {
  SetReleaseHoldRequest hold{.channel = kChannel, .number = ReleaseNumber(1), .hold_name = "trailer"};
  StartRetirement([&] { ASSERT_THAT(cluster.Call(hold), IsOk()); });
  cluster.simulator().RunFor(2min);
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  EXPECT_THAT(cluster.Call(DeleteVolumeRequest{.name = "models"}), IsError(ErrorCode::kBusy, "release 1"));
  EXPECT_THAT(cluster.Call(DeleteChannelRequest{.channel = kChannel}), IsError(ErrorCode::kBusy, "trailer"));
  hold.is_held = false;
  ASSERT_THAT(cluster.Call(hold), IsOk());
  cluster.simulator().RunFor(5s);
  EXPECT_THAT(ListNumbers(), ElementsAre(2));
}

TEST_F(ReleaseTest, DeletedChannelFreesItsSnapshotsAndKeepsItsNumbering) {
  Publish();
  ASSERT_THAT(cluster.Call(DeleteChannelRequest{.channel = kChannel}), IsOk());
  EXPECT_FALSE(ReadChannel().current);
  cluster.simulator().RunFor(5s);
  ExpectSnapshotCount(0);
  EXPECT_EQ(Publish(), 2);
}

// Sweeps the fault over the duration of a publish, so that it falls between every two steps.
TEST(ReleaseFaults, PublishSurvivesALeaderFaultAtEveryStep) {
  constexpr uint64_t kStepCount = 120;
  uint64_t abandoned_count = 0;
  for (uint64_t step = 0; step < kStepCount; ++step) {
    SCOPED_TRACE(fmt::format("seed {}", step));
    ReleaseFixture fixture({.seed = step});
    TestCluster& cluster = fixture.cluster;
    fixture.background_tasks.Spawn(fixture.IncrementCounters());
    const TimePoint start_time = cluster.runtime().Now();
    fixture.Publish();
    const Duration publish_duration = cluster.runtime().Now() - start_time;

    // Every fourth fault hits a server that leads only shards.
    const std::string name = step % 4 == 3 ? "meta-1" : cluster.FindLeader(kCatalogGroup);
    const PublishReleaseRequest request = fixture.MakePublishRequest();
    std::optional<Result<Empty>> first_result;
    fixture.background_tasks.Spawn(
        internal::StoreResult(cluster.GetGroupClient(kCatalogGroup).Call(request, 10s), first_result));
    cluster.simulator().RunFor(publish_duration * step / kStepCount);
    const bool is_pause = step % 3 == 0;
    is_pause ? cluster.GetHost(name).Pause(/*freezes_clock=*/step % 2 == 0) : cluster.GetHost(name).CutPower();
    cluster.simulator().RunFor(3s);
    is_pause ? cluster.GetHost(name).Resume() : cluster.StartNode(name);

    const PublishStatus status = fixture.WaitForPublish(fixture.StartPublish(request));
    ASSERT_EQ(status.phase, PublishPhase::kActivated) << status.error.ToString();
    fixture.background_tasks.Cancel();
    cluster.simulator().RunFor(20s);
    EXPECT_THAT(fixture.ListNumbers(), ElementsAre(1, 2));
    fixture.ExpectConsistentCuts();
    fixture.ExpectSnapshotCount(2);
    abandoned_count += cluster.GetMetric("catalog_abandoned_publish_attempts_total");
  }
  EXPECT_GT(abandoned_count, 0);
}

}  // namespace
}  // namespace rowan
