// Sites that carry only some channels.
#include "rpc/schema/site_channels.h"

#include "rpc/schema/maintenance.h"
#include "rpc/schema/site.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The channels "studio" and "cloud-a" have one volume each, of the same name, with one file.
class SiteChannelsTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({.gateway_count = 1, .site_count = 3});
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
    for (const std::string name : {"studio", "cloud-a"}) {
      cluster_->CreateVolume(name);
      SimulatedClient& writer = MountVolume({}, name);
      file_ = CreateWrittenFile(writer, "texture");
      ASSERT_THAT(Run(writer.volume().Mutate(CloseFile{file_})), IsOk());
    }
  }

  Result<Empty> SetChannels(std::string site, std::vector<std::string> channels) {
    return Run(cluster_->CallCatalog(SetSiteChannelsRequest{.name = std::move(site), .channels = std::move(channels)}));
  }
  SimulatedClient& MountChannel(const std::string& channel, SimulatedClientOptions options = {}) {
    SimulatedClient& host = AddClient(std::move(options));
    EXPECT_THAT(Run(host.OpenChannel(channel)), IsOk());
    return host;
  }
  View FindCurrentView(SimulatedClient& host) {
    return Run(host.channel().GetRelease(*Run(host.channel().ResolveCurrent())))->volumes.front().view;
  }
  Result<uint64_t> ReadView(SimulatedClient& host, View view) {
    ViewReader reader(host.pool(), view);
    return Run(ReadWriteId(reader, file_, kRange));
  }
  Status QueryAt(const std::string& site, View view) {
    return Run(cluster_->CallNode(site, QueryRequest{{.view = view, .query = GetAttributesQuery{file_}}})).status();
  }
  uint64_t GetStagedBytes(const std::string& site) {
    return cluster_->GetMetric("site_staged_store_bytes_total", site) +
           cluster_->GetMetric("site_staged_peer_bytes_total", site);
  }
  ChannelOverview GetChannel(const std::string& name) {
    return Run(cluster_->CallCatalog(ListChannelsRequest{name, /*includes_sites=*/true}))->front();
  }

  InodeId file_;
};

TEST_F(SiteChannelsTest, PublishSendsNoVolumesOfEarlierReleases) {
  constexpr size_t kVolumeCount = 100;
  constexpr size_t kNameBytes = 60;
  ASSERT_THAT(SetChannels("site-0", {"cloud-*"}), IsOk());
  std::vector<std::string> names;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    cluster_->CreateVolume(names.emplace_back(fmt::format("{:x>{}}", index, kNameBytes)));
  }
  const auto measure_small_publish = [&] {
    cluster_->RunFor(5s);
    const auto count_bytes = [&] {
      return cluster_->GetMetric("rpc_bytes_received_total", "site-0") +
             cluster_->GetMetric("rpc_bytes_received_total", "site-1");
    };
    const uint64_t start_bytes = count_bytes();
    EXPECT_THAT(cluster_->Publish("cloud-a"), IsOk());
    return count_bytes() - start_bytes;
  };
  const uint64_t first_bytes = measure_small_publish();
  for (int count = 0; count < 5; ++count) ASSERT_THAT(cluster_->Publish("library", names), IsOk());
  EXPECT_LT(measure_small_publish(), first_bytes + kVolumeCount * kNameBytes);

  // A site that starts reads them all, also those of the channels that it does not carry.
  const View view = GetChannel("library").releases.front().release.volumes.back().view;
  CutPowerAndRestart({"site-0"});
  ASSERT_THAT(cluster_->Publish("cloud-a"), IsOk());
  cluster_->RunFor(5s);
  EXPECT_EQ(QueryAt("site-0", view).code, ErrorCode::kUnavailable);
}

TEST_F(SiteChannelsTest, LimitedSitesNeitherStageNorDelayOtherChannels) {
  for (const std::string site : {"site-0", "site-1"}) ASSERT_THAT(SetChannels(site, {"cloud-*"}), IsOk());
  // Two of three sites are no majority of the carriers, nor the roots from which the third would pull.
  const TimePoint start_time = cluster_->runtime().Now();
  ASSERT_THAT(cluster_->Publish("studio"), IsOk());
  EXPECT_LT(cluster_->runtime().Now() - start_time, 1s);
  EXPECT_EQ(GetStagedBytes("site-0") + GetStagedBytes("site-1"), 0);
  EXPECT_EQ(GetChannel("studio").releases.front().sites.size(), 1);
  ASSERT_THAT(cluster_->Publish("cloud-a"), IsOk());
  EXPECT_GT(GetStagedBytes("site-0"), 0);
  for (int index = 0; index < 8; ++index) {
    SimulatedClient& host = MountChannel("studio");
    EXPECT_THAT(ReadView(host, FindCurrentView(host)), IsOkAndHolds(1));
  }
  EXPECT_EQ(cluster_->GetMetric("site_unstaged_refusals_total"), 0);
  EXPECT_THAT(Run(AddClient({.preferred_server = "site-0"}).OpenChannel("studio")).message,
              HasSubstr("does not carry channel \"studio\""));
}

TEST_F(SiteChannelsTest, HostLeavesASiteThatDropsItsChannelAndDoesNotReturn) {
  ASSERT_THAT(cluster_->Publish("studio"), IsOk());
  for (const std::string preferred_site : {"site-0", ""}) {
    SimulatedClient& host = MountChannel("studio", {.preferred_server = preferred_site});
    const View view = FindCurrentView(host);
    const std::vector<Endpoint> sites = cluster_->ListEndpoints(NodeKind::kSite);
    const std::string site = std::ranges::find(sites, host.pool().current_address(), &Endpoint::address)->name;
    ASSERT_THAT(SetChannels(site, {"cloud-a"}), IsOk());
    // kStale would tell the host that the release is retired.
    ASSERT_TRUE(cluster_->WaitUntil([&] { return !QueryAt(site, view).ok(); }));
    EXPECT_THAT(QueryAt(site, view), HasCode(ErrorCode::kUnavailable));
    EXPECT_THAT(ReadView(host, view), IsOkAndHolds(1));
    const uint64_t refusal_count = cluster_->GetMetric("site_unstaged_refusals_total", site);
    cluster_->RunFor(70s);
    EXPECT_THAT(ReadView(host, FindCurrentView(host)), IsOkAndHolds(1));
    EXPECT_EQ(cluster_->GetMetric("site_unstaged_refusals_total", site), refusal_count);

    ASSERT_THAT(SetChannels(site, {"*"}), IsOk());
    EXPECT_TRUE(cluster_->WaitUntil([&] { return QueryAt(site, view).ok(); }));
  }
}

TEST_F(SiteChannelsTest, LastSiteOfAChannelStaysAndItsOutageIsReportedAndExpiresNoHost) {
  ASSERT_THAT(cluster_->Publish("studio"), IsOk());
  for (const std::string site : {"site-0", "site-1"}) ASSERT_THAT(SetChannels(site, {"cloud-a"}), IsOk());
  EXPECT_THAT(SetChannels("site-2", {"cloud-a"}), HasCode(ErrorCode::kBusy));
  EXPECT_THAT(Run(cluster_->CallCatalog(SetMaintenanceRequest{.names = {"site-2"}, .duration = 1h})).status().message,
              HasSubstr("the sites of channel \"studio\""));
  MountChannel("studio");
  GetHost("site-2").Kill();
  cluster_->RunFor(2min);
  EXPECT_THAT(Run(cluster_->CallCatalog(GetClusterStatusRequest{}))->problems,
              Contains(HasSubstr("no site in service carries channel \"studio\"")));
  EXPECT_EQ(GetChannel("studio").host_count, 1);
}

TEST_F(SiteChannelsTest, ChannelWithoutASiteAndBadLimitsAreRefused) {
  for (const std::string& site : cluster_->ListNodes(NodeKind::kSite)) {
    ASSERT_THAT(SetChannels(site, {"cloud-a"}), IsOk());
  }
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kMeta));
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  ASSERT_THAT(cluster_->Publish("studio"), IsOk());
  EXPECT_THAT(Run(AddClient().OpenChannel("studio")).message, HasSubstr("no site carries channel \"studio\""));
  EXPECT_THAT(SetChannels("site-9", {"studio"}), HasCode(ErrorCode::kNotFound));
  EXPECT_THAT(SetChannels("store-0", {"studio"}), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_THAT(SetChannels("site-0", {}), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_THAT(SetChannels("site-0", {"show-[ab]"}), HasCode(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace rowan
