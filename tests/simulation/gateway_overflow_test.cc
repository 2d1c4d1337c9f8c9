// Hosts whose site queues read releases through gateways, and survive the failure of either.
#include <deque>

#include "bench/data_pattern.h"
#include "client/release/release_content.h"
#include "rpc/schema/site.h"
#include "simulation/simulated_client.h"

namespace rowan {
namespace {

constexpr char kChannel[] = "assets";
constexpr uint64_t kFileBytes = 16 * kMiB;
constexpr uint64_t kTileBytes = 32 * kKiB;
constexpr size_t kHostCount = 16;
constexpr HostLink kServerLink{.bits_per_second = 200'000'000};

struct PublishedFile {
  View view;
  Attributes attributes;
  uint64_t write_id = 0;
};

// The pointers are those of the running process.
struct RenderHost {
  ServerPool* sites = nullptr;
  ReleaseContent* content = nullptr;
};

struct WaveResult {
  uint64_t read_bytes = 0;
  uint64_t overflow_bytes = 0;
  Duration longest_read_time{};

  double GetGatewayShare() const { return static_cast<double>(overflow_bytes) / static_cast<double>(read_bytes); }
};

class GatewayOverflowTest : public testing::Test {
 protected:
  explicit GatewayOverflowTest(size_t gateway_count = 3) : cluster_({.gateway_count = gateway_count, .site_count = 2}) {
    cluster_.CreateVolume(kChannel);
    file_ = PublishFile(kChannel);
  }

  // Adds a file to the volume `name`, and publishes it to the channel of that name.
  PublishedFile PublishFile(const std::string& name) {
    const std::string file_name = fmt::format("file-{}", ++last_write_id_);
    SimulatedClient writer(cluster_, cluster_.AddClientHost(file_name + "-writer"));
    EXPECT_THAT(cluster_.Run(writer.OpenVolume(name)), IsOk());
    const InodeId inode = *cluster_.Run(writer.CreateFile(file_name));
    for (uint64_t offset = 0; offset < kFileBytes; offset += kMiB) {
      EXPECT_THAT(cluster_.Run(writer.WritePattern(inode, {offset, kMiB}, last_write_id_)), IsOk());
    }
    EXPECT_THAT(cluster_.Run(writer.volume().Mutate(CloseFile{inode})), IsOk());
    EXPECT_THAT(cluster_.Run(writer.volume().Close()), IsOk());
    const GetReleaseRequest request{{name, *cluster_.Publish(name)}};
    const View view = cluster_.Run(cluster_.CallNode("site-0", request))->release.volumes.front().view;
    ViewReader reader(writer.pool(), view);
    return {view, *cluster_.Run(reader.ResolvePath(file_name)), last_write_id_};
  }

  // By default the host has no disk cache, so each of its reads asks a server.
  Task<> RunHost(RenderHost* host, std::string site_name, Runtime& runtime) {
    RpcClient rpc_client(runtime);
    ServerPool sites(
        rpc_client,
        {.kind = NodeKind::kSite, .servers = cluster_.ListEndpoints(NodeKind::kSite), .preferred_server = site_name});
    EXPECT_THAT(co_await sites.Connect(), IsOk());
    const std::unique_ptr<DiskCache> disk_cache =
        co_await DiskCache::Open(runtime, {.capacity_bytes = disk_cache_bytes_});
    ReleaseContent content(sites, *disk_cache);
    content.EnableOverflow(kChannel);
    *host = {&sites, &content};
    co_await runtime.Sleep(24h);
  }

  void AddHosts(size_t count, const std::string& site_name = "site-0") {
    for (size_t index = 0; index < count; ++index) {
      SimulatedHost& machine = cluster_.AddClientHost(fmt::format("host-{}", hosts_.size()));
      machine.Start(std::bind_front(&GatewayOverflowTest::RunHost, this, &hosts_.emplace_back(), site_name));
    }
    cluster_.RunFor(2s);
  }

  void SetLinks(NodeKind kind, HostLink link) {
    for (const std::string& name : cluster_.ListNodes(kind)) cluster_.simulator().SetHostLink(name, link);
  }

  Task<> ReadTiles(RenderHost& host, TimePoint end_time, WaveResult& result) {
    Runtime& runtime = cluster_.runtime();
    const ReleasedFile file(std::make_shared<ViewReader>(*host.sites, file_.view), file_.attributes);
    while (runtime.Now() < end_time) {
      const ByteRange range{runtime.GetRandomBelow(file.size / tile_bytes_) * tile_bytes_, tile_bytes_};
      const TimePoint start_time = runtime.Now();
      const Result<BufferList> data = co_await host.content->Read(file, range);
      EXPECT_THAT(data, IsOk());
      if (!data.ok()) co_return;
      EXPECT_THAT(ParsePattern(data->Flatten().view(), range.offset),
                  testing::ElementsAre(PatternRun{range.length, file_.write_id}));
      result.read_bytes += range.length;
      result.longest_read_time = std::max(result.longest_read_time, runtime.Now() - start_time);
    }
  }

  // All hosts read for `duration`. `inject_fault` is called after half a second.
  WaveResult RunWave(Duration duration, const std::function<void()>& inject_fault = [] {}) {
    WaveResult result;
    const uint64_t initial_bytes = cluster_.GetMetric("client_overflow_bytes_total");
    TaskGroup readers;
    for (RenderHost& host : hosts_) readers.Spawn(ReadTiles(host, cluster_.runtime().Now() + duration, result));
    cluster_.RunFor(500ms);
    inject_fault();
    EXPECT_TRUE(cluster_.WaitUntil([&] { return readers.size() == 0; }));
    result.overflow_bytes = cluster_.GetMetric("client_overflow_bytes_total") - initial_bytes;
    return result;
  }

  int64_t CountGatewaysThatServeOnePart() {
    AddHosts(kHostCount);
    SetLinks(NodeKind::kSite, kServerLink);
    RunWave(1s);
    file_ = PublishFile(kChannel);
    file_.attributes.size = kMiB;
    std::map<std::string, uint64_t> read_counts;
    for (const std::string& name : cluster_.ListNodes(NodeKind::kGateway)) {
      read_counts[name] = cluster_.GetMetric("gateway_reads_total", name);
    }
    RunWave(1s);
    return std::ranges::count_if(read_counts, [&](const auto& entry) {
      return cluster_.GetMetric("gateway_reads_total", entry.first) > entry.second;
    });
  }

  std::deque<RenderHost> hosts_;
  SimulatedCluster cluster_;
  uint64_t last_write_id_ = 0;
  PublishedFile file_;
  uint64_t tile_bytes_ = kTileBytes;
  uint64_t disk_cache_bytes_ = 0;
};

TEST_F(GatewayOverflowTest, GatewaysTakeReadsOnlyWhileTheSiteQueues) {
  AddHosts(kHostCount);
  EXPECT_LT(RunWave(500ms).GetGatewayShare(), 0.01);
  SetLinks(NodeKind::kSite, kServerLink);
  SetLinks(NodeKind::kGateway, kServerLink);
  RunWave(1s);
  // The site alone sends 50 MB in this time.
  EXPECT_GT(RunWave(2s).read_bytes, 140'000'000);
  EXPECT_TRUE(hosts_.front().content->AreSitesBusy());

  SetLinks(NodeKind::kSite, {});
  RunWave(1s);
  EXPECT_LT(RunWave(500ms).GetGatewayShare(), 0.01);
  cluster_.RunFor(8s);
  EXPECT_FALSE(hosts_.front().content->AreSitesBusy());
}

TEST_F(GatewayOverflowTest, HostsChooseTheSameGatewayForAPartOfAFile) { EXPECT_EQ(CountGatewaysThatServeOnePart(), 1); }

class ManyGatewaysTest : public GatewayOverflowTest {
 protected:
  ManyGatewaysTest() : GatewayOverflowTest(/*gateway_count=*/12) {}
};

TEST_F(ManyGatewaysTest, OneGatewayInSixCachesAPartOfAFile) { EXPECT_EQ(CountGatewaysThatServeOnePart(), 2); }

TEST_F(GatewayOverflowTest, BusierGatewaysGetOnlySamples) {
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  SetLinks(NodeKind::kGateway, {.bits_per_second = 5'000'000});
  RunWave(3s);
  EXPECT_LT(RunWave(2s).GetGatewayShare(), 0.1);
}

TEST_F(GatewayOverflowTest, OtherGatewaysTakeThePartsOfASlowOne) {
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  SetLinks(NodeKind::kGateway, {.bits_per_second = 4 * kServerLink.bits_per_second});
  cluster_.simulator().SetHostLink("gateway-0", {.bits_per_second = 5'000'000});
  RunWave(3s);
  const WaveResult result = RunWave(2s);
  EXPECT_GT(result.GetGatewayShare(), 0.8);
}

TEST_F(GatewayOverflowTest, GapsAreFilledWhileTheSiteIsSaturated) {
  disk_cache_bytes_ = 64 * kMiB;
  file_.attributes.size = 4 * kMiB;
  AddHosts(kHostCount);
  for (RenderHost& host : hosts_) host.content->EnableGapFilling();
  SetLinks(NodeKind::kSite, kServerLink);
  SetLinks(NodeKind::kGateway, kServerLink);
  RunWave(1s);
  EXPECT_GT(cluster_.GetMetric("client_prefetched_bytes_total"), kHostCount * kMiB / 2);
}

class GuessCreditTest : public GatewayOverflowTest {
 protected:
  // The first host guesses a new file, one MiB at a time, and reads the first `read_bytes` of each MiB. Returns the
  // bytes that it has prefetched.
  uint64_t GuessFile(uint64_t read_bytes, PrefetchKind kind = PrefetchKind::kNeighbor) {
    file_ = PublishFile(kChannel);
    ReleaseContent& content = *hosts_.front().content;
    const ReleasedFile file(std::make_shared<ViewReader>(*hosts_.front().sites, file_.view), file_.attributes);
    const uint64_t initial_bytes = cluster_.GetMetric("client_prefetched_bytes_total", "host-0");
    for (uint64_t offset = 0; offset < kFileBytes; offset += kMiB) {
      content.Prefetch(file, {offset, kMiB}, kind);
      cluster_.RunFor(200ms);
      if (read_bytes > 0) EXPECT_THAT(cluster_.Run(content.Read(file, {offset, read_bytes})), IsOk());
    }
    return cluster_.GetMetric("client_prefetched_bytes_total", "host-0") - initial_bytes;
  }

  void AddHostWithLoad() {
    AddHosts(1);
    hosts_.front().content->MonitorCpuContention([this] { return runnable_threads_per_core_; });
  }

  double runnable_threads_per_core_ = 4;
};

TEST_F(GuessCreditTest, ContendedHostWastesLittleUntilItsCoresAreMerelyBusy) {
  AddHostWithLoad();
  EXPECT_LT(GuessFile(/*read_bytes=*/kTileBytes), 3 * kMiB);
  runnable_threads_per_core_ = 1.1;
  cluster_.RunFor(10s);
  EXPECT_GT(GuessFile(/*read_bytes=*/kTileBytes), 8 * kMiB);
}

TEST_F(GuessCreditTest, ContendedHostContinuesGuessesThatSucceed) {
  AddHostWithLoad();
  EXPECT_EQ(GuessFile(/*read_bytes=*/kMiB), kFileBytes);
}

TEST_F(GuessCreditTest, ContendedHostKeepsTheWindowOfAReplay) {
  AddHostWithLoad();
  EXPECT_GT(GuessFile(/*read_bytes=*/0, PrefetchKind::kReplay), 8 * kMiB);
}

TEST_F(GuessCreditTest, ContendedHostPostponesMostOfAStagedRelease) {
  disk_cache_bytes_ = 64 * kMiB;
  AddHostWithLoad();
  const ReleasedFile file(std::make_shared<ViewReader>(*hosts_.front().sites, file_.view), file_.attributes);
  std::optional<Status> status;
  TaskGroup warming;
  warming.Spawn(internal::StoreResult(hosts_.front().content->FetchToDisk(file, {0, kFileBytes}), status));
  cluster_.RunFor(10s);
  EXPECT_LT(cluster_.GetMetric("client_prefetched_bytes_total"), 3 * kMiB);
  runnable_threads_per_core_ = 1;
  ASSERT_TRUE(cluster_.WaitUntil([&] { return status.has_value(); }));
  EXPECT_THAT(*status, IsOk());
  EXPECT_EQ(cluster_.GetMetric("client_prefetched_bytes_total"), kFileBytes);
}

TEST_F(GuessCreditTest, HostsThatCompeteForASiteWasteLittle) {
  SetLinks(NodeKind::kGateway, {0, 5ms});
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  for (RenderHost& host : hosts_) {
    const ReleasedFile file(std::make_shared<ViewReader>(*host.sites, file_.view), file_.attributes);
    host.content->Prefetch(file, {0, kFileBytes}, PrefetchKind::kNeighbor);
  }
  cluster_.RunFor(15s);
  // The first replies show no competitors yet, so some hosts exceed 2.5 MiB. Without the rule, all spend their credit.
  EXPECT_LT(cluster_.GetMetric("client_prefetched_bytes_total"), kHostCount * ReleaseContent::kInitialCreditBytes / 2);
  std::vector<uint64_t> byte_counts;
  for (size_t index = 0; index < kHostCount; ++index) {
    byte_counts.push_back(cluster_.GetMetric("client_prefetched_bytes_total", fmt::format("host-{}", index)));
  }
  std::ranges::sort(byte_counts);
  EXPECT_LT(byte_counts[kHostCount / 2], 3 * kMiB) << "the median host";
}

TEST_F(GatewayOverflowTest, RemoteHostsDoNotUseGateways) {
  SetLinks(NodeKind::kGateway, {0, 5ms});
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  EXPECT_EQ(RunWave(2s).overflow_bytes, 0);
}

TEST_F(GatewayOverflowTest, FailedGatewaysDelayReadsBriefly) {
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  const WaveResult result = RunWave(4s, [&] {
    cluster_.GetHost("gateway-0").Pause(/*freezes_clock=*/false);
    cluster_.GetHost("gateway-1").Kill();
  });
  EXPECT_LT(result.longest_read_time, 600ms);
  EXPECT_GT(RunWave(1s).GetGatewayShare(), 0.5);
}

TEST_F(GatewayOverflowTest, FailedStoresLeaveReadsToTheSite) {
  AddHosts(kHostCount);
  SetLinks(NodeKind::kSite, kServerLink);
  const WaveResult result = RunWave(3s, [&] {
    for (const std::string& name : cluster_.ListNodes(NodeKind::kStore)) cluster_.GetHost(name).Kill();
  });
  EXPECT_LT(result.longest_read_time, 600ms);
}

// Slow frames extend the silence timeout, and the comparisons of equally slow sites have backed off.
TEST_F(GatewayOverflowTest, PausedSiteIsLeftSoonAfterCongestion) {
  SetLinks(NodeKind::kGateway, {0, 5ms});
  AddHosts(kHostCount, "site-0");
  AddHosts(kHostCount, "site-1");
  SetLinks(NodeKind::kSite, {.bits_per_second = 400'000'000});
  tile_bytes_ = kMiB;
  RunWave(20s);
  const WaveResult result = RunWave(3s, [&] { cluster_.GetHost("site-0").Pause(/*freezes_clock=*/false); });
  EXPECT_LT(result.longest_read_time, 2s);
}

TEST_F(GatewayOverflowTest, GatewayServesOnlyReleasesOfAGrantedChannel) {
  cluster_.CreateVolume("secret");
  const PublishedFile secret_file = PublishFile("secret");
  RpcClient client(cluster_.AddClientHost("reader").runtime());
  const auto read = [&](const std::string& channel, View view) {
    cluster_.RunFor(2s);
    const ReadReleaseRequest request{channel, view, file_.attributes.inode, {0, kTileBytes}};
    return cluster_.Run(client.Call(cluster_.GetNode("gateway-0").address, request, 5s));
  };
  ASSERT_THAT(cluster_.Run(cluster_.CallCatalog(RemoveGrantRequest{.client_name = "reader"})), IsOk());
  EXPECT_THAT(read(kChannel, file_.view), HasCode(ErrorCode::kPermissionDenied));

  ASSERT_THAT(cluster_.Run(cluster_.CallCatalog(SetGrantRequest{.grant = {"reader", GrantScope::kChannel, kChannel}})),
              IsOk());
  EXPECT_THAT(read(kChannel, file_.view), IsOk());
  EXPECT_THAT(read("secret", secret_file.view), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(read(kChannel, secret_file.view), HasCode(ErrorCode::kNotFound));
  EXPECT_THAT(read(kChannel, {file_.view.volume}), HasCode(ErrorCode::kNotFound));
  EXPECT_THAT(read(kChannel, PublishFile(kChannel).view), IsOk());

  // Without the catalog, the gateway cannot know whether the release has been retired.
  for (const std::string& name : cluster_.ListNodes(NodeKind::kMeta)) cluster_.SetLinkCut("gateway-0", name, true);
  cluster_.RunFor(30s);
  EXPECT_THAT(read(kChannel, file_.view), HasCode(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace rowan
