// Staging, serving and recovery of sites, in a cluster of production nodes.
#include "rpc/schema/site.h"

#include <deque>

#include "rpc/schema/job_trace.h"
#include "rpc/schema/prefetch.h"
#include "rpc/schema/read_advice.h"
#include "rpc/schema/release_listing.h"
#include "simulation/simulated_client.h"

namespace rowan {
namespace {

using testing::ElementsAre;

constexpr char kChannel[] = "assets";
constexpr uint64_t kFileBytes = 64 * kKiB;

// The write id of each file.
using Content = std::map<std::string, uint64_t>;

class SiteTest : public testing::Test {
 protected:
  void StartCluster(size_t site_count, const std::function<void(SiteOptions&)>& configure_site = {}) {
    cluster_.emplace(
        SimulatedClusterOptions{.gateway_count = 1, .site_count = site_count, .configure = [&](auto& node) {
                                  node.site.object_log = node.store.log;
                                  node.site.payload.cache_bytes = 4 * kKiB;
                                  node.site.map.page_record_count = 16;
                                  node.site.checkpoint_bytes = kKiB;
                                  node.site.staging_window_bytes = 4 * kFileBytes;
                                  node.meta.shard_state.page_record_count = 16;
                                  if (configure_site) configure_site(node.site);
                                }});
    cluster().CreateVolume(kChannel);
    writer_.emplace(cluster(), cluster().AddClientHost("writer"));
    ASSERT_THAT(Run(writer_->OpenVolume(kChannel)), IsOk());
  }

  SimulatedCluster& cluster() { return *cluster_; }
  SimulatedClient& writer() { return *writer_; }
  template <typename T>
  T Run(Task<T> task) {
    return cluster().Run(std::move(task));
  }

  // Creates or overwrites the first `file_count` files, each as one object.
  void WriteFiles(size_t file_count) {
    for (size_t index = 0; index < file_count; ++index) {
      const std::string name = fmt::format("file-{}", index);
      if (!inodes_.contains(name)) inodes_[name] = *Run(writer_->CreateFile(name));
      content_[name] = ++last_write_id_;
      ASSERT_THAT(Run(writer_->WritePattern(inodes_[name], {0, kFileBytes}, last_write_id_)), IsOk());
      ASSERT_THAT(Run(writer_->volume().Mutate(CloseFile{inodes_[name]})), IsOk());
    }
  }

  ReleaseNumber Publish() { return *cluster().Publish(kChannel); }
  RequestId StartPublish() {
    const PublishReleaseRequest request{cluster().MakeRequestId(), kChannel};
    EXPECT_THAT(Run(cluster().CallCatalog(request)), IsOk());
    return request.request_id;
  }

  SimulatedClient& AddReader(const std::string& site, bool allows_failover) {
    SimulatedClient& reader =
        readers_.emplace_back(cluster(), cluster().AddClientHost(fmt::format("reader-{}", readers_.size())),
                              SimulatedClientOptions{site, allows_failover});
    EXPECT_THAT(Run(reader.OpenChannel(kChannel)), IsOk());
    return reader;
  }

  View GetView(SimulatedClient& reader, ReleaseNumber number) {
    return Run(reader.channel().GetRelease(number))->volumes.front().view;
  }

  void ExpectContent(SimulatedClient& client, View view, const Content& expected_content) {
    ViewReader reader(client.pool(), view);
    for (const auto& [name, write_id] : expected_content) {
      const Result<Attributes> file = Run(reader.ResolvePath(name));
      ASSERT_THAT(file, IsOk()) << name;
      const Result<uint64_t> actual_id = Run(ReadWriteId(reader, file->inode, {0, kFileBytes}));
      ASSERT_THAT(actual_id, IsOk()) << name;
      EXPECT_EQ(*actual_id, write_id) << name;
    }
  }

  // `site` alone resolves `number` and serves the latest content. Returns how often it asked the stores.
  uint64_t ExpectCurrentRelease(const std::string& site, ReleaseNumber number) {
    SCOPED_TRACE(site);
    const uint64_t store_read_count = cluster().GetMetric("site_store_reads_total", site);
    SimulatedClient& reader = AddReader(site, /*allows_failover=*/false);
    EXPECT_EQ(*Run(reader.channel().ResolveCurrent()), number);
    ExpectContent(reader, GetView(reader, number), content_);
    EXPECT_THAT(Run(reader.channel().Close()), IsOk());
    return cluster().GetMetric("site_store_reads_total", site) - store_read_count;
  }

  Result<ChannelState> ResolveAt(const std::string& site) {
    return Run(cluster().CallNode(site, ReadChannelRequest{.channel = kChannel, .requires_staged_release = true}));
  }
  Result<VersionedAnswer> QueryAt(const std::string& site, View view) {
    return Run(cluster().CallNode(site, QueryRequest{{.view = view, .query = GetAttributesQuery{kRootInode}}}));
  }

  uint64_t GetStagedBytes(const std::string& site) {
    return cluster().GetMetric("site_staged_store_bytes_total", site) +
           cluster().GetMetric("site_staged_peer_bytes_total", site);
  }
  uint64_t GetUsedBytes(const std::string& site) {
    for (const NodeStatus& node : ClusterStatus(*Run(cluster().CallCatalog(GetClusterStatusRequest{}))).nodes) {
      if (node.info.name == site) return node.report.used_bytes;
    }
    return 0;
  }
  // For each release, oldest first: how many sites report that they lack some of its payload.
  std::vector<size_t> CountIncompleteSites() {
    cluster().RunFor(3s);
    const auto channels = Run(cluster().CallCatalog(ListChannelsRequest{.includes_sites = true}));
    std::vector<size_t> counts;
    for (const ReleaseOverview& release : channels->front().releases) {
      counts.push_back(std::ranges::count(release.sites, true, &SiteReleaseStatus::lacks_payload));
    }
    return counts;
  }
  void RetainOneRelease() {
    ASSERT_THAT(Run(cluster().CallCatalog(SetRetentionRequest{.channel = kChannel, .retention_count = 1})), IsOk());
  }

  Content content_;

 private:
  std::optional<SimulatedCluster> cluster_;
  std::optional<SimulatedClient> writer_;
  std::deque<SimulatedClient> readers_;
  std::map<std::string, InodeId> inodes_;
  uint64_t last_write_id_ = 0;
};

void ThrottleStaging(SiteOptions& options) { options.staging_bytes_per_second = 2 * kFileBytes; }

TEST_F(SiteTest, DifferenceIsComputedOnceForAllSites) {
  constexpr size_t kFileCount = 100;
  StartCluster(12);
  WriteFiles(1);
  Publish();
  WriteFiles(kFileCount);
  const uint64_t shard_page_count = cluster().GetMetric("shard_difference_pages_total");
  const uint64_t site_page_count = cluster().GetMetric("site_difference_pages_total");
  const ReleaseNumber number = Publish();
  // The three records of each file fill 20 pages. The leader reads the first on its loop.
  EXPECT_EQ(cluster().GetMetric("shard_difference_pages_total") - shard_page_count, 19);
  EXPECT_EQ(cluster().GetMetric("site_difference_pages_total"), site_page_count);
  EXPECT_EQ(cluster().GetMetric("site_source_failovers_total"), 0);
  EXPECT_EQ(ExpectCurrentRelease("site-11", number), 0);
}

TEST_F(SiteTest, FortySitesTransferOnlyTheChangeAndTheStoresSendItTwice) {
  StartCluster(40);
  WriteFiles(50);
  Publish();
  EXPECT_EQ(cluster().GetMetric("site_staged_store_bytes_total"), 2 * 50 * kFileBytes);
  const uint64_t first_record_count = cluster().GetMetric("site_staged_records_total");

  WriteFiles(2);
  const ReleaseNumber number = Publish();
  EXPECT_EQ(cluster().GetMetric("site_staged_store_bytes_total"), 2 * 52 * kFileBytes);
  EXPECT_EQ(cluster().GetMetric("site_staged_peer_bytes_total"), 38 * 52 * kFileBytes);
  EXPECT_LT(cluster().GetMetric("site_staged_records_total") - first_record_count, first_record_count / 10);
  EXPECT_EQ(ExpectCurrentRelease("site-39", number), 0);
}

TEST_F(SiteTest, MostlyOverwrittenObjectIsStagedWithoutItsDeadBlocks) {
  StartCluster(3);
  const InodeId inode = *Run(writer().CreateFile("sparse"));
  // Only the last of the first object's 16 parts stays in the file.
  ASSERT_THAT(Run(writer().WritePattern(inode, {0, 16 * kFileBytes}, 1)), IsOk());
  ASSERT_THAT(Run(writer().WritePattern(inode, {0, 15 * kFileBytes}, 2)), IsOk());
  ASSERT_THAT(Run(writer().volume().Mutate(CloseFile{inode})), IsOk());
  const ReleaseNumber number = Publish();
  EXPECT_EQ(cluster().GetMetric("site_staged_store_bytes_total"), 2 * 16 * kFileBytes);
  SimulatedClient& client = AddReader("site-2", /*allows_failover=*/false);
  ViewReader reader(client.pool(), GetView(client, number));
  EXPECT_EQ(*Run(ReadWriteId(reader, inode, {15 * kFileBytes, kFileBytes})), 1);
  EXPECT_EQ(cluster().GetMetric("site_store_reads_total"), 0);
}

TEST_F(SiteTest, FileThatIsUnlinkedJustBeforeThePublishIsNotStaged) {
  StartCluster(2);
  WriteFiles(3);
  ASSERT_THAT(Run(writer().volume().Mutate(RemoveEntry{kRootInode, "file-1"})), IsOk());
  content_.erase("file-1");
  EXPECT_EQ(ExpectCurrentRelease("site-0", Publish()), 0);
  EXPECT_EQ(GetStagedBytes("site-0"), 2 * kFileBytes);
}

TEST_F(SiteTest, FirstMapReachesAChildBeforeItsParentHasAllOfIt) {
  StartCluster(3);
  WriteFiles(200);
  cluster().simulator().SetNetworkLatency(50ms);
  StartPublish();
  const auto count_records = [&](const char* site) { return cluster().GetMetric("site_staged_records_total", site); };
  ASSERT_TRUE(cluster().WaitUntil([&] { return count_records("site-2") > 0; }));
  EXPECT_LT(count_records("site-0"), 3 * 200);
  EXPECT_EQ(ExpectCurrentRelease("site-2", Publish()), 0);
  EXPECT_EQ(cluster().GetMetric("site_source_failovers_total"), 0);
}

TEST_F(SiteTest, StagingDoesNotHedgeReadsFromSlowStores) {
  StartCluster(3);
  WriteFiles(20);
  cluster().RunFor(5s);
  cluster().simulator().SetNetworkLatency(100ms);
  const uint64_t read_count = cluster().GetMetric("store_reads_total");
  Publish();
  EXPECT_EQ(cluster().GetMetric("store_reads_total") - read_count, 2 * 20);
}

TEST_F(SiteTest, ServesTheOldReleaseAndReportsProgressDuringAThrottledRoll) {
  StartCluster(3, ThrottleStaging);
  WriteFiles(20);
  const ReleaseNumber old_number = Publish();
  const Content old_content = content_;
  SimulatedClient& reader = AddReader("site-2", /*allows_failover=*/false);
  WriteFiles(20);
  const RequestId publish = StartPublish();
  cluster().RunFor(5s);

  const PublishStatus status = *Run(cluster().CallCatalog(GetPublishStatusRequest{publish}));
  ASSERT_EQ(status.phase, PublishPhase::kStaging);
  for (const SiteReleaseStatus& site : status.sites) {
    EXPECT_EQ(site.progress.total_bytes, 20 * kFileBytes);
    EXPECT_GT(site.progress.staged_bytes, 0);
    EXPECT_LT(site.progress.staged_bytes, 20 * kFileBytes);
  }
  EXPECT_EQ(*Run(reader.channel().ResolveCurrent()), old_number);
  EXPECT_THAT(Run(reader.channel().GetRelease(status.number)), HasCode(ErrorCode::kNotFound));
  const ReleaseNumber new_number = *Run(cluster().WaitForPublish(publish));
  EXPECT_EQ(*Run(reader.channel().ResolveCurrent()), new_number);
  ExpectContent(reader, GetView(reader, old_number), old_content);
  ExpectContent(reader, GetView(reader, new_number), content_);
}

TEST_F(SiteTest, PayloadThatIsLeftAfterTheStagingTimeoutIsCopiedInTheBackground) {
  StartCluster(3, [](SiteOptions& options) {
    ThrottleStaging(options);
    options.staging_timeout = 2s;
  });
  const auto count_copying_sites = [&] {
    const auto channels = Run(cluster().CallCatalog(ListChannelsRequest{.includes_sites = true}));
    return std::ranges::count_if(channels->front().releases.back().sites, [](const SiteReleaseStatus& site) {
      return site.is_staged && site.progress.staged_bytes < site.progress.total_bytes;
    });
  };
  WriteFiles(80);
  Publish();
  WriteFiles(2);
  const ReleaseNumber number = Publish();
  EXPECT_LT(GetStagedBytes("site-2"), 40 * kFileBytes);
  cluster().RunFor(2s);
  EXPECT_EQ(count_copying_sites(), 3);
  EXPECT_GT(ExpectCurrentRelease("site-0", number), 0);
  EXPECT_EQ(cluster().GetMetric("site_staged_store_bytes_total", "site-2"), 0);

  cluster().GetHost("site-1").CutPower();
  cluster().StartNode("site-1");
  cluster().RunFor(60s);
  EXPECT_EQ(count_copying_sites(), 0);
  EXPECT_EQ(ExpectCurrentRelease("site-1", number), 0);
  EXPECT_EQ(ExpectCurrentRelease("site-2", number), 0);
}

TEST_F(SiteTest, AReleaseWaitsForItsOwnPayloadButNotForTheBacklog) {
  StartCluster(2, [](SiteOptions& options) {
    ThrottleStaging(options);
    options.staging_timeout = 20s;
  });
  WriteFiles(200);
  Publish();
  const uint64_t staged_bytes = GetStagedBytes("site-0");
  content_.clear();
  WriteFiles(3);
  const ReleaseNumber number = Publish();
  EXPECT_LT(GetStagedBytes("site-0") - staged_bytes, 12 * kFileBytes);
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
}

TEST_F(SiteTest, StagesTheFilesThatHostsReadFirst) {
  StartCluster(3, [](SiteOptions& options) {
    ThrottleStaging(options);
    options.staging_timeout = 4s;
  });
  WriteFiles(1);
  const ReleaseNumber first_number = Publish();
  const VolumeId volume = GetView(AddReader("site-2", /*allows_failover=*/false), first_number).volume;
  const AdviseReadsRequest request{
      kChannel, SessionId(1), {{volume, kRootInode, "file-70"}, {volume, kRootInode, "file-79"}}};
  ASSERT_THAT(Run(cluster().CallNode("site-2", request)), IsOk());
  WriteFiles(80);
  const ReleaseNumber number = Publish();
  std::erase_if(content_, [](const auto& file) { return file.first != "file-70" && file.first != "file-79"; });
  EXPECT_EQ(ExpectCurrentRelease("site-2", number), 0);
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 2);
  EXPECT_EQ(cluster().GetMetric("site_source_failovers_total"), 0);
}

TEST_F(SiteTest, FallsBackToTheStoresWhenAllSourcesDie) {
  StartCluster(5, ThrottleStaging);
  WriteFiles(20);
  const RequestId publish = StartPublish();
  ASSERT_TRUE(cluster().WaitUntil([&] { return GetStagedBytes("site-2") > 0; }));
  cluster().GetHost("site-0").Kill();
  cluster().GetHost("site-1").Pause(/*freezes_clock=*/false);
  EXPECT_EQ(ExpectCurrentRelease("site-2", *Run(cluster().WaitForPublish(publish))), 0);
  EXPECT_GT(cluster().GetMetric("site_staged_store_bytes_total", "site-2"), 0);
}

TEST_F(SiteTest, ResumesAfterPowerLossesAtEveryStepWithoutAnnouncingAPartialRelease) {
  StartCluster(1, [](SiteOptions& options) { options.staging_bytes_per_second = 20 * kFileBytes; });
  WriteFiles(60);
  const RequestId publish = StartPublish();
  size_t restart_count = 0;
  while (Run(cluster().CallCatalog(GetPublishStatusRequest{publish}))->phase != PublishPhase::kActivated) {
    cluster().RunFor(++restart_count * 5ms);
    cluster().GetHost("site-0").CutPower();
    cluster().StartNode("site-0");
  }
  EXPECT_GT(restart_count, 20);
  EXPECT_EQ(ExpectCurrentRelease("site-0", ReleaseNumber(1)), 0);
  EXPECT_LT(GetStagedBytes("site-0"), 90 * kFileBytes);
}

TEST_F(SiteTest, LateSiteRefusesTheNewReleaseUntilItHasCaughtUp) {
  StartCluster(3, ThrottleStaging);
  WriteFiles(20);
  Publish();
  SimulatedClient& reader = AddReader("site-2", /*allows_failover=*/true);
  const View old_view = GetView(reader, ReleaseNumber(1));
  cluster().GetHost("site-2").Kill();
  WriteFiles(20);
  const ReleaseNumber number = Publish();
  const View new_view = GetView(reader, number);
  cluster().StartNode("site-2");
  cluster().RunFor(2s);

  EXPECT_THAT(ResolveAt("site-2"), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(QueryAt("site-2", new_view), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(QueryAt("site-2", old_view), IsOk());
  EXPECT_EQ(*Run(AddReader("site-2", /*allows_failover=*/true).channel().ResolveCurrent()), number);
  EXPECT_EQ(ExpectCurrentRelease("site-2", number), 0);
  EXPECT_EQ(cluster().GetMetric("site_staged_store_bytes_total", "site-2"), 0);
}

TEST_F(SiteTest, SiteWithoutTheCatalogServesItsReleasesButResolvesNothing) {
  StartCluster(3);
  WriteFiles(3);
  const ReleaseNumber old_number = Publish();
  const Content old_content = content_;
  SimulatedClient& pinned_reader = AddReader("site-2", /*allows_failover=*/false);
  SimulatedClient& other_reader = AddReader("site-2", /*allows_failover=*/true);
  const View old_view = GetView(pinned_reader, old_number);
  for (const std::string& meta : cluster().ListNodes(NodeKind::kMeta)) {
    cluster().simulator().SetLinkBlocked("site-2", meta, true);
    cluster().simulator().SetLinkBlocked(meta, "site-2", true);
  }
  WriteFiles(3);
  const ReleaseNumber number = Publish();

  EXPECT_THAT(ResolveAt("site-2"), HasCode(ErrorCode::kUnavailable));
  EXPECT_EQ(*Run(other_reader.channel().ResolveCurrent()), number);
  // The site has not heard of the grant of a new host either.
  EXPECT_EQ(*Run(AddReader("site-2", /*allows_failover=*/true).channel().ResolveCurrent()), number);
  // Its plan omits the new release, which must not be mistaken for a retirement.
  EXPECT_THAT(QueryAt("site-2", GetView(other_reader, number)), HasCode(ErrorCode::kUnavailable));
  ExpectContent(pinned_reader, old_view, old_content);
  cluster().simulator().UnblockAllLinks();
  EXPECT_EQ(ExpectCurrentRelease("site-2", number), 0);
}

TEST_F(SiteTest, SitesThatAreWipedTogetherDoNotWaitForEachOther) {
  StartCluster(3, [](SiteOptions& options) { options.peer_map_timeout = 24h; });
  WriteFiles(2);
  const ReleaseNumber number = Publish();
  // The catalog may name a wiped site as a source until that site has reported, which depends on the order of events.
  for (int round = 0; round < 10; ++round) {
    for (const std::string& site : cluster().ListNodes(NodeKind::kSite)) {
      cluster().GetHost(site).Kill();
      cluster().GetHost(site).WipeDisk();
      cluster().StartNode(site);
    }
    for (const std::string& site : cluster().ListNodes(NodeKind::kSite)) {
      ASSERT_TRUE(cluster().WaitUntil([&] { return ResolveAt(site).ok(); })) << site << " in round " << round;
    }
    cluster().RunFor(2s);
  }
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
}

TEST_F(SiteTest, WipedRolledBackAndNewSitesCatchUpUnaided) {
  StartCluster(3);
  WriteFiles(10);
  Publish();
  cluster().GetHost("site-1").Kill();
  cluster().GetHost("site-1").SaveDiskImage();
  cluster().StartNode("site-1");
  WriteFiles(5);
  const ReleaseNumber number = Publish();

  cluster().GetHost("site-0").Kill();
  cluster().GetHost("site-0").WipeDisk();
  cluster().StartNode("site-0");
  cluster().GetHost("site-1").Kill();
  cluster().GetHost("site-1").RestoreDiskImage();
  cluster().StartNode("site-1");
  const std::string new_site = Run(cluster().AddNode(NodeKind::kSite));
  ASSERT_THAT(cluster().WaitUntilHealthy(), IsOk());
  for (const std::string site : {"site-0", "site-1", new_site.c_str()}) {
    EXPECT_EQ(ExpectCurrentRelease(site, number), 0);
  }
}

TEST_F(SiteTest, DamagedMapsAreStagedAgainWithoutFetchingThePayload) {
  StartCluster(1);
  WriteFiles(10);
  const ReleaseNumber number = Publish();
  SimulatedHost& site = cluster().GetHost("site-0");
  site.Kill();
  for (size_t count = 0; count < 40; ++count) ASSERT_TRUE(site.CorruptDisk("maps"));
  cluster().StartNode("site-0");
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
  EXPECT_EQ(cluster().GetMetric("site_map_resets_total"), 1);
  EXPECT_EQ(GetStagedBytes("site-0"), 10 * kFileBytes);
}

TEST_F(SiteTest, DamagedPayloadIsReadFromTheStoresAndRepaired) {
  StartCluster(1);
  WriteFiles(10);
  const ReleaseNumber number = Publish();
  cluster().RunFor(30s);
  for (size_t count = 0; count < 20; ++count) ASSERT_TRUE(cluster().GetHost("site-0").CorruptDisk("objects/segments"));
  EXPECT_GT(ExpectCurrentRelease("site-0", number), 0);
  cluster().RunFor(1s);
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
}

TEST_F(SiteTest, SiteThatIsSmallerThanTheReleaseReadsThrough) {
  StartCluster(3, [](SiteOptions& options) { options.capacity_bytes = 32 * kMiB; });
  WriteFiles(600);
  const uint64_t store_read_count = ExpectCurrentRelease("site-2", Publish());
  EXPECT_GT(store_read_count, 0);
  EXPECT_LT(store_read_count, 600);
  EXPECT_LE(GetUsedBytes("site-2"), 32 * kMiB);
}

TEST_F(SiteTest, ReportsPayloadThatDidNotFitUntilNoReleaseNamesIt) {
  StartCluster(1, [](SiteOptions& options) { options.capacity_bytes = 32 * kMiB; });
  WriteFiles(600);
  Publish();
  EXPECT_THAT(CountIncompleteSites(), testing::ElementsAre(1));
  cluster().GetHost("site-0").CutPower();
  cluster().StartNode("site-0");
  EXPECT_THAT(CountIncompleteSites(), testing::ElementsAre(1));

  for (const auto& [name, write_id] : content_) {
    ASSERT_THAT(Run(writer().volume().Mutate(RemoveEntry{kRootInode, name})), IsOk());
  }
  cluster().RunFor(60s);  // A snapshot also has the unlinked files that await reclamation.
  RetainOneRelease();
  Publish();
  cluster().RunFor(90s);
  EXPECT_THAT(CountIncompleteSites(), testing::ElementsAre(0));
}

TEST_F(SiteTest, FullSiteReplacesUnreadPayloadWithWhatHostsRead) {
  StartCluster(1, [](SiteOptions& options) { options.capacity_bytes = 32 * kMiB; });
  WriteFiles(600);
  const ReleaseNumber number = Publish();
  // The working set has both staged and unstaged files.
  std::erase_if(content_, [](const auto& entry) { return entry.second % 4 != 0; });
  EXPECT_GT(ExpectCurrentRelease("site-0", number), 20);
  EXPECT_EQ(cluster().GetMetric("site_evicted_bytes_total"), 0) << "one short read must not cause an eviction";
  ExpectCurrentRelease("site-0", number);
  cluster().RunFor(5s);
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
  EXPECT_LE(GetUsedBytes("site-0"), 32 * kMiB);
}

TEST_F(SiteTest, FullSiteFetchesAMissingObjectOnce) {
  StartCluster(1, [](SiteOptions& options) { options.capacity_bytes = 32 * kMiB; });
  WriteFiles(600);
  const InodeId inode = *Run(writer().CreateFile("large"));
  ASSERT_THAT(Run(writer().WritePattern(inode, {0, kMiB}, 1000)), IsOk());
  ASSERT_THAT(Run(writer().volume().Mutate(CloseFile{inode})), IsOk());
  const ReleaseNumber number = Publish();
  SimulatedClient& client = AddReader("site-0", /*allows_failover=*/false);
  ViewReader reader(client.pool(), GetView(client, number));
  const uint64_t read_count = cluster().GetMetric("store_reads_total");
  for (uint64_t offset = 0; offset < kMiB; offset += 128 * kKiB) {
    EXPECT_EQ(*Run(ReadWriteId(reader, inode, {offset, 128 * kKiB})), 1000);
  }
  EXPECT_EQ(cluster().GetMetric("store_reads_total") - read_count, 1);
}

TEST_F(SiteTest, FullSiteEvictsOnlySupersededPayloadForTheNewestRelease) {
  StartCluster(3, [](SiteOptions& options) { options.capacity_bytes = 32 * kMiB; });
  WriteFiles(150);
  const ReleaseNumber first_number = Publish();
  const Content first_content = content_;
  for (int round = 0; round < 6; ++round) {
    WriteFiles(80);
    EXPECT_EQ(ExpectCurrentRelease("site-2", Publish()), 0) << round;
    if (round != 3) continue;
    SimulatedClient& reader = AddReader("site-2", /*allows_failover=*/false);
    ExpectContent(reader, GetView(reader, first_number), first_content);
    reader.used_releases.insert(first_number);
  }
  EXPECT_GT(cluster().GetMetric("site_evicted_bytes_total", "site-2"), 0);
  const std::vector<size_t> incomplete_counts = CountIncompleteSites();
  EXPECT_EQ(incomplete_counts.front(), 3);
  EXPECT_EQ(incomplete_counts.back(), 0);
}

TEST_F(SiteTest, DropsARetiredReleaseAndItsPayloadOnlyAfterItsLastUse) {
  StartCluster(2);
  WriteFiles(10);
  const ReleaseNumber old_number = Publish();
  const Content old_content = content_;
  RetainOneRelease();
  SimulatedClient& reader = AddReader("site-0", /*allows_failover=*/true);
  const View old_view = GetView(reader, old_number);
  reader.used_releases.insert(old_number);
  WriteFiles(8);
  const ReleaseNumber number = Publish();
  cluster().RunFor(3min);
  ExpectContent(reader, old_view, old_content);
  EXPECT_THAT(*Run(reader.channel().ListReleases()), ElementsAre(old_number, number));
  EXPECT_GT(GetUsedBytes("site-0"), 18 * kFileBytes);

  reader.used_releases.clear();
  ASSERT_TRUE(cluster().WaitUntil([&] { return GetUsedBytes("site-0") < 11 * kFileBytes; }));
  EXPECT_THAT(QueryAt("site-0", old_view), HasCode(ErrorCode::kStale));
  EXPECT_THAT(Run(reader.channel().GetRelease(old_number)), HasCode(ErrorCode::kNotFound));
  EXPECT_EQ(ExpectCurrentRelease("site-0", number), 0);
}

TEST_F(SiteTest, SiteThatMissedAllRetainedReleasesKeepsItsUnchangedPayload) {
  StartCluster(3);
  WriteFiles(10);
  Publish();
  RetainOneRelease();
  cluster().GetHost("site-2").Kill();
  WriteFiles(2);
  const ReleaseNumber number = Publish();
  cluster().RunFor(10s);
  ASSERT_EQ(Run(cluster().CallCatalog(ListChannelsRequest{}))->front().releases.size(), 1);
  cluster().StartNode("site-2");
  EXPECT_EQ(ExpectCurrentRelease("site-2", number), 0);
  EXPECT_EQ(GetStagedBytes("site-2"), 12 * kFileBytes);
  EXPECT_TRUE(cluster().WaitUntil([&] { return GetUsedBytes("site-2") < 11 * kFileBytes; }));
}

TEST_F(SiteTest, RollbackAndASecondChannelReuseStagedData) {
  StartCluster(3);
  WriteFiles(5);
  Publish();
  const Content old_content = content_;
  WriteFiles(5);
  const RequestId publish = StartPublish();
  ASSERT_THAT(cluster().Publish("preview", {kChannel}), IsOk());
  ASSERT_THAT(Run(cluster().WaitForPublish(publish)), IsOk());

  const RollBackReleaseRequest rollback{cluster().MakeRequestId(), kChannel};
  ASSERT_THAT(Run(cluster().CallCatalog(rollback)), IsOk());
  ASSERT_THAT(Run(cluster().WaitForPublish(rollback.request_id)), IsOk());
  content_ = old_content;
  EXPECT_EQ(ExpectCurrentRelease("site-2", ReleaseNumber(3)), 0);
  EXPECT_EQ(GetStagedBytes("site-2"), 10 * kFileBytes);
}

TEST_F(SiteTest, EveryRequestNeedsAChannelGrant) {
  StartCluster(1);
  WriteFiles(1);
  const ReleaseNumber number = Publish();
  SimulatedClient& client = AddReader("site-0", /*allows_failover=*/false);
  ViewReader reader(client.pool(), GetView(client, number));
  const InodeId file = Run(reader.ResolvePath("file-0"))->inode;
  ASSERT_THAT(Run(cluster().CallCatalog(RemoveGrantRequest{{}, "reader-0", GrantScope::kChannel, "*"})), IsOk());
  cluster().RunFor(2s);
  EXPECT_THAT(Run(client.channel().ResolveCurrent()), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(Run(client.channel().GetRelease(number)), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(Run(reader.RunQuery(GetAttributesQuery{file})), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(Run(reader.Read(file, {0, 1})), HasCode(ErrorCode::kPermissionDenied));
  const auto call = [&](const auto& request) { return Run(client.pool().Call(request)).code(); };
  EXPECT_EQ(call(ListReleasedDirectoryRequest{reader.view(), {kRootInode}}), ErrorCode::kPermissionDenied);
  EXPECT_EQ(call(TraceJobRequest{.channel = kChannel, .job = "shot"}), ErrorCode::kPermissionDenied);
  EXPECT_THAT(Run(client.channel().Close()), HasCode(ErrorCode::kPermissionDenied));
}

TEST_F(SiteTest, PrefetchReturnsItsRangesInOrderAndRefusesTooMany) {
  StartCluster(1);
  WriteFiles(2);
  const ReleaseNumber number = Publish();
  SimulatedClient& client = AddReader("site-0", /*allows_failover=*/false);
  ViewReader reader(client.pool(), GetView(client, number));
  const InodeRange first{Run(reader.ResolvePath("file-1"))->inode, {100, 5000}};
  const InodeRange second{Run(reader.ResolvePath("file-0"))->inode, {7, 30}};
  PrefetchRequest request{reader.view(), first.inode, first.range, {second}};
  BufferList expected_data = *Run(reader.Read(first.inode, first.range));
  expected_data.Append(*Run(reader.Read(second.inode, second.range)));
  EXPECT_EQ(Run(client.pool().Call(request))->data.Flatten().view(), expected_data.Flatten().view());
  request.further_ranges.assign(kMaxPrefetchRangeCount, second);
  EXPECT_THAT(Run(client.pool().Call(request)), HasCode(ErrorCode::kInvalidArgument));
  request.further_ranges = {{second.inode, {0, UINT64_MAX}}};
  EXPECT_THAT(Run(client.pool().Call(request)), HasCode(ErrorCode::kInvalidArgument));
}

TEST_F(SiteTest, CompactionKeepsTheExtentsOfARelease) {
  StartCluster(/*site_count=*/1);
  WriteFiles(1);
  const GetExtentsQuery query{Run(writer().reader().ResolvePath("file-0"))->inode, {0, kFileBytes}};
  ASSERT_THAT(Run(writer().WritePattern(query.inode, {0, kFileBytes / 2}, /*write_id=*/1)), IsOk());
  ASSERT_THAT(Run(writer().volume().Mutate(CloseFile{query.inode})), IsOk());
  const ReleaseNumber number = Publish();
  SimulatedClient& host = AddReader(cluster().ListNodes(NodeKind::kSite).front(), /*allows_failover=*/false);
  ViewReader site_reader(host.pool(), GetView(host, number));
  ViewReader gateway_reader(writer().pool(), GetView(host, number));
  cluster().RunFor(35s);
  EXPECT_EQ(Run(gateway_reader.RunQuery(query))->extents, Run(site_reader.RunQuery(query))->extents);
}

}  // namespace
}  // namespace rowan
