// A site against a scripted catalog, and its parts alone. tests/simulation/site_test.cc covers staging.
#include "rpc/schema/site.h"

#include <gmock/gmock.h>

#include "rpc/schema/gateway.h"
#include "site/map_store.h"
#include "site/rate_limiter.h"
#include "site/site_server.h"
#include "unit/cluster/scripted_cluster.h"

namespace rowan {
namespace {

constexpr View kView{VolumeId(9), Version(5)};

Release MakeRelease() { return {"assets", ReleaseNumber(3), {{"textures", kView}}}; }

// The catalog has activated a release, which the site cannot stage because no shard answers.
class UnstagedSiteTest : public ScriptedClusterTest {
 protected:
  UnstagedSiteTest() {
    topology_.grants = {{"host", GrantScope::kChannel, "assets"}};
    meta_server_.Register<SyncSiteRequest>(
        [this](const PeerIdentity&, SyncSiteRequest request) -> Task<Result<SitePlan>> {
          if (request.known_digest == plan_.digest) co_await meta_host_.runtime().Sleep(request.max_wait);
          co_return plan_;
        });
    Script<ReadChannelsRequest>([this](const ReadChannelsRequest& request) {
      ++catalog_read_count_;
      return std::vector(request.channels.size(), ChannelState{.channel = "assets", .current = ReleaseNumber(3)});
    });
    StartNode(NodeKind::kSite, [](NodeContext context) -> Task<> {
      SiteServer site(context, {});
      EXPECT_TRUE((co_await site.Start()).ok());
      co_await ServeForever(context);
    });
  }

  SitePlan plan_{.digest = 1, .releases = {{.release = MakeRelease()}}};
  size_t catalog_read_count_ = 0;
};

TEST_F(UnstagedSiteTest, ReadsTheCatalogForEachRequestAndRefusesToResolve) {
  EXPECT_EQ(Call(ReadChannelRequest{"assets"})->current, ReleaseNumber(3));
  EXPECT_EQ(Call(ReadChannelRequest{"assets", /*floor=*/ReleaseNumber(4)}).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Call(ReadChannelRequest{.channel = "assets", .requires_staged_release = true}).code(),
            ErrorCode::kUnavailable);
  EXPECT_EQ(catalog_read_count_, 3);
  meta_host_.Pause(/*freezes_clock=*/false);
  EXPECT_EQ(Call(ReadChannelRequest{"assets"}).code(), ErrorCode::kUnavailable);
}

TEST_F(UnstagedSiteTest, ChecksTheGrantBeforeItReadsTheCatalog) {
  EXPECT_EQ(Call(ReadChannelRequest{"other"}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(catalog_read_count_, 0);
}

TEST_F(UnstagedSiteTest, ViewIsStaleOnlyIfAFreshPlanOmitsIt) {
  const View new_view{kView.volume, Version(6)};
  EXPECT_EQ(Call(ReadRequest{kView}).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Call(ReadRequest{new_view}).code(), ErrorCode::kStale);
  plan_.digest = 2;
  plan_.releases[0].release.volumes[0].view = new_view;
  EXPECT_EQ(Call(QueryRequest{{new_view}}).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Call(QueryRequest{{kView}}).code(), ErrorCode::kStale);
}

class MapStoreTest : public testing::Test {
 protected:
  MapStoreTest() { CutPowerAndReopen(); }

  void CutPowerAndReopen(uint64_t payload_index_id = 1) {
    maps_.reset();
    host_.CutPower();
    maps_ = *simulator_.Run(MapStore::Open(host_.runtime(), options_, payload_index_id));
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("site");
  const SiteOptions options_{};
  std::unique_ptr<MapStore> maps_;
};

TEST_F(MapStoreTest, StagedReleaseSurvivesPowerLossButNotANewPayloadIndex) {
  ASSERT_TRUE(simulator_.Run(maps_->AddStagedRelease(MakeRelease())).ok());
  CutPowerAndReopen();
  EXPECT_THAT(maps_->FindChannels(kView), testing::Pointee(testing::ElementsAre("assets")));
  CutPowerAndReopen(/*payload_index_id=*/2);
  EXPECT_EQ(maps_->FindChannels(kView), nullptr);
}

TEST_F(MapStoreTest, ReportsEachChangeOfTheStagedViews) {
  std::vector<bool> is_staged;
  maps_->SetViewChangeHandler([&] { is_staged.push_back(maps_->FindChannels(kView) != nullptr); });
  ASSERT_TRUE(simulator_.Run(maps_->AddStagedRelease(MakeRelease())).ok());
  maps_->RemoveStagedRelease({"assets", ReleaseNumber(3)});
  EXPECT_THAT(is_staged, testing::ElementsAre(true, false));
}

TEST_F(MapStoreTest, MergesThePendingBlocksOfAnObject) {
  const ObjectId object{kView.volume, Generation(1), 1};
  for (const uint32_t offset : {0, 100'000}) {
    PendingObject pending{object};
    pending.blocks.Add(GetBlockRun({object, offset, 1}));
    maps_->AddPendingObject(kView.volume, pending);
  }
  const std::vector<PendingObject> objects = maps_->ListPendingObjects(kView.volume, std::nullopt, 10);
  ASSERT_EQ(objects.size(), 1);
  EXPECT_EQ(objects[0].blocks.GetCount(), 2);
  EXPECT_EQ(objects[0].blocks.GetEndIndex(), 25);
  EXPECT_TRUE(maps_->ListPendingObjects(kView.volume, object, 10).empty());
}

TEST(RateLimiterTest, PacesToTheRateAfterOneBurst) {
  Simulator simulator(1);
  Runtime& runtime = simulator.runtime();
  RateLimiter limiter(runtime, /*bytes_per_second=*/1000);
  const TimePoint start_time = runtime.Now();
  for (int count = 0; count < 21; ++count) ASSERT_TRUE(simulator.RunUntilComplete(limiter.Acquire(100)));
  EXPECT_EQ(runtime.Now() - start_time, 2s);  // Virtual time.
}

}  // namespace
}  // namespace rowan
