// ReleaseClient against a site that answers whatever the test sets, as a defective one might.
#include "client/release/release_client.h"

#include <gmock/gmock.h>

#include "rpc/rpc_server.h"
#include "rpc/schema/release_history.h"
#include "rpc/schema/site.h"
#include "runtime/disk.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr char kSiteAddress[] = "site:1";

class ReleaseClientTest : public testing::Test {
 protected:
  ReleaseClientTest() {
    simulator_.AddHost("site").Start([this](Runtime& runtime) { return RunSite(runtime); });
    simulator_.RunFor(1s);
  }

  Task<> RunSite(Runtime& runtime) {
    RpcServer server(runtime);
    server.Register<ListServersRequest>([](const PeerIdentity&, ListServersRequest) -> Task<Result<ServerList>> {
      co_return ServerList{.sites = {{"site", kSiteAddress}}, .feature_version = kLatestFeatureVersion};
    });
    server.Register<ReadChannelRequest>([&](const PeerIdentity&, ReadChannelRequest) -> Task<Result<ChannelState>> {
      const ChannelState state = state_;
      ++read_count_;
      co_await runtime.Sleep(read_delay_);
      co_return state;
    });
    server.Register<ReportHostRequest>(
        [&](const PeerIdentity&, ReportHostRequest request) -> Task<Result<ChannelState>> {
          last_report_ = request.report;
          co_return state_;
        });
    server.Register<GetReleaseRequest>(
        [&](const PeerIdentity&, GetReleaseRequest request) -> Task<Result<GetReleaseResponse>> {
          co_return GetReleaseResponse{state_, {.number = request.release.number}};
        });
    ROWAN_CHECK(server.Listen(kSiteAddress).ok());
    co_await Future<Empty>().Get();
  }

  // Cuts the host's power, and starts a new client on it.
  Status RestartClient(std::string channel = "assets", ClusterId cluster_id = ClusterId(1)) {
    client_.reset();
    pool_.reset();
    rpc_client_.reset();
    host_.CutPower();
    rpc_client_.emplace(host_.runtime());
    pool_.emplace(*rpc_client_,
                  ServerPoolOptions{.kind = NodeKind::kSite, .servers = {{"site", kSiteAddress}}, .io_timeout = 5s});
    ROWAN_RETURN_IF_ERROR(simulator_.Run(pool_->Connect()));
    const ReleaseClientOptions options{.channel = channel, .state_path = "floor", .cluster_id = cluster_id};
    ROWAN_ASSIGN_OR_RETURN(client_, simulator_.Run(ReleaseClient::Open(*pool_, options)));
    return {};
  }

  void SetCurrent(uint64_t number) {
    ++state_.version;
    state_.current = ReleaseNumber(number);
    state_.active_releases.push_back(state_.current);
  }
  Result<ReleaseNumber> Resolve() { return simulator_.Run(client_->ResolveCurrent()); }

  ChannelState state_;
  Duration read_delay_{};
  size_t read_count_ = 0;
  HostReport last_report_;
  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("host", Role::kClient);
  std::optional<RpcClient> rpc_client_;
  std::optional<ServerPool> pool_;
  std::unique_ptr<ReleaseClient> client_;
};

TEST_F(ReleaseClientTest, OpenFailsForAChannelWithoutARelease) {
  EXPECT_EQ(RestartClient().code, ErrorCode::kNotFound);
}

TEST_F(ReleaseClientTest, FloorSurvivesAPowerLossAndRejectsOlderAnswers) {
  SetCurrent(7);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  SetCurrent(6);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(Resolve().code(), ErrorCode::kUnavailable);
  SetCurrent(8);
  EXPECT_EQ(*Resolve(), ReleaseNumber(8));
}

TEST_F(ReleaseClientTest, FloorThatHasLeftTheHistoryIsRefused) {
  SetCurrent(7);
  state_.creation_times = {WallTime(1h)};
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  state_.active_releases.clear();
  SetCurrent(5000);
  for (uint64_t index = 0; index < kMaxHistoryLength; ++index) state_.history[ReleaseNumber(8 + index)] = WallTime(2h);
  EXPECT_EQ(RestartClient().code, ErrorCode::kIoError);
}

TEST_F(ReleaseClientTest, EachClusterAndChannelHasItsOwnFloor) {
  SetCurrent(7);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  SetCurrent(2);
  ASSERT_TRUE(RestartClient("shots").ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(2));
  ASSERT_TRUE(RestartClient("assets", ClusterId(2)).ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(2));
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(Resolve().code(), ErrorCode::kUnavailable);
}

TEST_F(ReleaseClientTest, ReleaseIsNotReturnedUntilASlowDiskHasSavedItsFloor) {
  SetCurrent(7);
  ASSERT_TRUE(RestartClient().ok());
  host_.SetDiskLatency(200ms);
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  SetCurrent(6);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(Resolve().code(), ErrorCode::kUnavailable);
}

TEST_F(ReleaseClientTest, FailedDiskRefusesOnlyAReleaseAboveTheSavedFloor) {
  SetCurrent(6);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(6));
  host_.SetDiskErrorProbability(1);
  EXPECT_EQ(*Resolve(), ReleaseNumber(6));
  SetCurrent(7);
  EXPECT_EQ(Resolve().code(), ErrorCode::kIoError);
  host_.SetDiskErrorProbability(0);
  simulator_.RunFor(1s);
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  SetCurrent(6);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(Resolve().code(), ErrorCode::kUnavailable);
}

TEST_F(ReleaseClientTest, StalledDiskReturnsNoNewRelease) {
  SetCurrent(7);
  ASSERT_TRUE(RestartClient().ok());
  host_.SetDiskStalled(true);
  EXPECT_FALSE(Resolve().ok());
  host_.SetDiskStalled(false);
  simulator_.RunFor(1s);
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
}

TEST_F(ReleaseClientTest, UnreadableFloorIsNotTakenForNone) {
  SetCurrent(7);
  ASSERT_TRUE(RestartClient().ok());
  EXPECT_EQ(*Resolve(), ReleaseNumber(7));
  for (const char* path : {"floor", "floor.backup"}) {
    const auto file = *simulator_.Run(host_.runtime().disk().OpenFile(path, Disk::OpenMode::kExisting));
    ASSERT_TRUE(simulator_.Run(file->Write(0, Buffer::Copy("damage"), Durability::kSynced)).ok());
  }
  EXPECT_EQ(RestartClient().code, ErrorCode::kIoError);
}

TEST_F(ReleaseClientTest, ResolutionsShareARoundOnlyIfItBeganAfterThem) {
  SetCurrent(1);
  ASSERT_TRUE(RestartClient().ok());
  read_delay_ = 500ms;
  std::optional<Result<ReleaseNumber>> early_result;
  TaskGroup early_resolution;
  early_resolution.Spawn(internal::StoreResult(client_->ResolveCurrent(), early_result));
  simulator_.RunFor(100ms);
  ASSERT_EQ(read_count_, 1);

  SetCurrent(2);
  std::vector<Task<Result<ReleaseNumber>>> resolutions;
  for (size_t count = 0; count < 10; ++count) resolutions.push_back(client_->ResolveCurrent());
  for (const auto& result : simulator_.Run(RunAll(std::move(resolutions)))) EXPECT_EQ(*result, ReleaseNumber(2));
  EXPECT_EQ(read_count_, 2);
}

TEST_F(ReleaseClientTest, ReportsItsUseAndStartsNoUseOfARetiringRelease) {
  SetCurrent(1);
  SetCurrent(2);
  SetCurrent(3);
  ASSERT_TRUE(RestartClient().ok());
  client_->SetUsedReleaseLister([](const auto&) { return std::vector{ReleaseNumber(2)}; });
  state_.retiring_releases = {ReleaseNumber(1), ReleaseNumber(2)};
  ++state_.version;
  EXPECT_EQ(simulator_.Run(client_->GetRelease(ReleaseNumber(1))).code(), ErrorCode::kNotFound);
  simulator_.RunFor(1s);
  EXPECT_EQ(last_report_.known_version, state_.version);
  EXPECT_THAT(last_report_.used_releases, testing::ElementsAre(ReleaseNumber(2)));
  EXPECT_THAT(*simulator_.Run(client_->ListReleases()), testing::ElementsAre(ReleaseNumber(2), ReleaseNumber(3)));
  EXPECT_TRUE(simulator_.Run(client_->GetRelease(ReleaseNumber(2), /*is_in_use=*/true)).ok());
}

TEST_F(ReleaseClientTest, ClosingEndsTheSessionUnlessAReleaseIsStillUsed) {
  SetCurrent(1);
  for (const std::vector<ReleaseNumber>& used_releases : {std::vector{ReleaseNumber(1)}, {}}) {
    ASSERT_TRUE(RestartClient().ok());
    client_->SetUsedReleaseLister([used_releases](const auto&) { return used_releases; });
    EXPECT_TRUE(simulator_.Run(client_->Close()).ok());
    EXPECT_EQ(last_report_.is_closing, used_releases.empty());
  }
}

}  // namespace
}  // namespace rowan
