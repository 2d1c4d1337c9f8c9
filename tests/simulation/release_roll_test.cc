// Releases while sites, publishers and the catalog fail (I10 to I12, I14). site_test.cc covers a single site.
#include "simulation/release_workload.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class ReleaseRollTest : public ScenarioTest {
 protected:
  static constexpr auto& kChannel = ReleaseWorkload::kChannel;

  // Publishes release 1. From then on every error that a job gets is a failure.
  void StartReleases(const SimulatedClusterOptions& options) {
    hosts_.Cancel();
    releases_.reset();
    context_.reset();
    StartCluster(options);
    context_.emplace(*cluster_, RandomSource(options.seed));
    context_->expects_success = true;
    releases_.emplace(*context_);
  }
  void Complete(Task<> task) { ASSERT_TRUE(cluster_->simulator().RunUntilComplete(std::move(task))); }
  SimulatedClient& MountChannel(SimulatedClientOptions options = {}) {
    SimulatedClient& client = AddClient(std::move(options));
    EXPECT_THAT(Run(client.OpenChannel(kChannel)), IsOk());
    return client;
  }

  // Restarts on a random site after every few jobs.
  Task<> RunHost(SimulatedHost& host) {
    while (!context_->is_stopping) {
      SimulatedClient client(*cluster_, host,
                             {.preferred_server = context_->random().Choose(cluster_->ListNodes(NodeKind::kSite))});
      if (!context_->CheckStatus(client, "mount", co_await client.OpenChannel(kChannel))) co_return;
      for (int count = 0; count < 3; ++count) co_await releases_->RunJob(client, 2s);
    }
  }

  std::optional<WorkloadContext> context_;
  std::optional<ReleaseWorkload> releases_;
  TaskGroup hosts_;
};

TEST_F(ReleaseRollTest, HostLeavesASlowSite) {
  StartReleases({.site_count = 3});
  SimulatedClient& client = MountChannel({.preferred_server = "site-0"});
  const Address slow_address = client.pool().current_address();
  TaskGroup throttle;
  throttle.Spawn(ThrottleHost("site-0"));
  for (const TimePoint end_time = cluster_->runtime().Now() + 5s; cluster_->runtime().Now() < end_time;) {
    Complete(releases_->RunJob(client, 100ms));
  }
  EXPECT_NE(client.pool().current_address(), slow_address);
  EXPECT_EQ(cluster_->GetMetric("client_slow_servers_total", client.host().name()), 1);
}

TEST_F(ReleaseRollTest, HostsThatFailOverDuringASlowRollAcrossFortySitesNeverGoBackOrSeeAMix) {
  StartReleases({.site_count = 40, .configure = [](NodeConfig& config) {
                   config.site.staging_bytes_per_second = kKiB;
                   config.meta.catalog.straggler_timeout = 5s;
                 }});
  for (int index = 0; index < 8; ++index) hosts_.Spawn(RunHost(cluster_->AddClientHost(fmt::format("host-{}", index))));
  // These sites still hear the catalog, but cannot stage, so they are held at release 1.
  const std::vector<std::string> sites = cluster_->ListNodes(NodeKind::kSite);
  const std::vector<std::string> held_sites(sites.end() - 8, sites.end());
  for (const std::string& name : held_sites) {
    SetLinksBlocked(name, NodeKind::kSite, true);
    SetLinksBlocked(name, NodeKind::kStore, true);
  }
  for (int count = 0; count < 3; ++count) Complete(releases_->EditNextRevision());

  const TimePoint start_time = cluster_->runtime().Now();
  const auto publish = Start(releases_->Publish());
  for (int step_count = 0; !publish.is_set() || ++step_count < 10;) {
    ASSERT_LT(cluster_->runtime().Now() - start_time, 20min);
    const std::string name = context_->random().Choose(sites);
    GetHost(name).CutPower();
    cluster_->RunFor(3s);
    cluster_->StartNode(name);
  }
  EXPECT_THAT(Run(publish.Get()), IsOk());
  EXPECT_GT(cluster_->runtime().Now() - start_time, 2min);

  // A new host has no floor, so only the site can keep it from release 1.
  EXPECT_THAT(Run(MountChannel({.preferred_server = held_sites[0]}).channel().ResolveCurrent()), IsOkAndHolds(2));
  SimulatedClient& fixed_host =
      MountChannel({.preferred_server = held_sites[1], .allows_failover = false, .io_timeout = 5s});
  EXPECT_FALSE(Run(fixed_host.channel().ResolveCurrent()).ok());
  context_->is_stopping = true;
  Complete(hosts_.Join());
  Complete(releases_->Verify());
  EXPECT_GT(cluster_->GetMetric("workload_release_reads_total"), 100U);
  EXPECT_GT(cluster_->GetMetric("client_failovers_total"), 10U);
}

TEST_F(ReleaseRollTest, PublishCompletesWhicheverLeaderOrSourceSiteDiesAtAnyStep) {
  StartReleases({.site_count = 4});
  SimulatedClient& host = MountChannel();
  std::set<PublishPhase> phases;
  ReleaseNumber current(1);
  // A publish takes about 20 ms, and the faults must also reach its last phase.
  for (Duration delay = 0ms; delay < (phases.contains(PublishPhase::kActivated) ? 20ms : 25ms); delay += 1ms) {
    for (const bool kills_catalog_leader : {true, false}) {
      Complete(releases_->EditNextRevision());
      const std::string victim =
          kills_catalog_leader ? cluster_->FindLeader(kCatalogGroup) : fmt::format("site-{}", delay / 1ms % 4);
      // The publisher dies too: nobody follows the request.
      const RequestId id = cluster_->MakeRequestId();
      ASSERT_THAT(Run(cluster_->CallCatalog(PublishReleaseRequest{id, kChannel})), IsOk());
      const auto status = Start(cluster_->CallCatalog(GetPublishStatusRequest{id, delay}));
      phases.insert(Run(status.Get())->phase);
      GetHost(victim).CutPower();

      ++current;
      ASSERT_TRUE(cluster_->WaitUntil([&] {
        Complete(releases_->RunJob(host, 1ms));
        return *Run(host.channel().ResolveCurrent()) == current;
      }));
      Complete(releases_->RunJob(host, 1ms));
      cluster_->StartNode(victim);
      cluster_->RunFor(8s);
    }
  }
  EXPECT_THAT(phases,
              testing::ElementsAre(PublishPhase::kSnapshotting, PublishPhase::kStaging, PublishPhase::kActivated));
}

TEST_F(ReleaseRollTest, RacingPublishersGetDistinctConsistentReleasesWithinASecond) {
  StartReleases({.site_count = 3});
  for (int index = 0; index < 3; ++index) hosts_.Spawn(RunHost(cluster_->AddClientHost(fmt::format("host-{}", index))));
  hosts_.Spawn(releases_->RunEditor());
  for (int round = 0; round < 20; ++round) {
    const auto first = Start(releases_->Publish());
    const auto second = Start(releases_->Publish());
    EXPECT_THAT(Run(first.Get()), IsOk());
    EXPECT_THAT(Run(second.Get()), IsOk());
    cluster_->RunFor(300ms);
  }
  EXPECT_THAT(Run(MountChannel().channel().ResolveCurrent()), IsOkAndHolds(41));
  context_->is_stopping = true;
  Complete(hosts_.Join());
  Complete(releases_->Verify());
}

TEST_F(ReleaseRollTest, PinnedJobOutlivesRetentionCollectionAndTheRemovalOfItsSite) {
  StartReleases({.site_count = 2});
  ASSERT_THAT(Run(cluster_->CallCatalog(SetRetentionRequest{.channel = kChannel, .retention_count = 1})), IsOk());
  SimulatedClient& host = MountChannel({.preferred_server = "site-1"});
  hosts_.Spawn(releases_->RunJob(host, 5min));
  cluster_->RunFor(1s);
  for (int round = 0; hosts_.size() > 0; ++round) {
    Complete(releases_->EditNextRevision());
    ASSERT_THAT(Run(releases_->Publish()), IsOk());
    if (round == 4) {
      ASSERT_THAT(Run(cluster_->RemoveNode("site-1")), IsOk());
      // The other site must then fetch release 1 from the shards and stores again.
      GetHost("site-0").Kill();
      GetHost("site-0").WipeDisk();
      cluster_->StartNode("site-0");
    }
    cluster_->RunFor(20s);
    CollectGarbage();
  }
  EXPECT_EQ(cluster_->GetMetric("workload_release_reads_total"), 1U);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return Run(host.channel().ListReleases())->size() == 1; }));
}

// Padding fills the log before its live bytes reach the limit. How far depends on the size of the objects.
TEST_F(ReleaseRollTest, SiteThatIsFilledWithSmallObjectsKeepsStaging) {
  for (const uint64_t object_size : {304, 2400, 5000, 12000, 24000}) {
    StartCluster({.site_count = 1, .configure = [](NodeConfig& config) {
                    config.site.capacity_bytes = 128 * kKiB;
                    config.site.staging_window_bytes = 4 * kKiB;
                  }});
    SimulatedClient& writer = MountVolume();
    for (uint64_t index = 0; index * object_size < 128 * kKiB; ++index) {
      const InodeId file = *Run(writer.CreateFile(std::to_string(index)));
      ASSERT_THAT(Run(writer.WritePattern(file, {0, object_size}, 1)), IsOk());
      ASSERT_THAT(Run(writer.volume().Mutate(CloseFile{file})), IsOk());
    }
    EXPECT_THAT(cluster_->Publish(kVolumeName), IsOkAndHolds(1)) << object_size;
  }
}

TEST_F(ReleaseRollTest, SiteDoesNotWaitForAnObjectThatOnlyARetiredReleaseNames) {
  StartReleases(
      {.site_count = 3, .configure = [](NodeConfig& config) { config.meta.catalog.straggler_timeout = 100ms; }});
  ASSERT_THAT(Run(cluster_->CallCatalog(SetRetentionRequest{.channel = kChannel, .retention_count = 1})), IsOk());
  // It gets the map of release 2, but none of its objects, and then misses their deletion.
  SetLinksBlocked("site-0", NodeKind::kStore, true);
  SetLinksBlocked("site-0", NodeKind::kSite, true);
  for (int number = 2; number <= 3; ++number) {
    for (int count = 0; count < 3; ++count) Complete(releases_->EditNextRevision());
    ASSERT_THAT(Run(releases_->Publish()), IsOk());
    cluster_->RunFor(20s);
    if (number == 2) GetHost("site-0").Pause(/*freezes_clock=*/false);
  }
  CollectGarbage();
  cluster_->simulator().UnblockAllLinks();
  GetHost("site-0").Resume();
  SimulatedClient& host = MountChannel({.preferred_server = "site-0", .allows_failover = false});
  EXPECT_THAT(Run(host.channel().ResolveCurrent()), IsOkAndHolds(3));
}

}  // namespace
}  // namespace rowan
