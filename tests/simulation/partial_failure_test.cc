// Failures that leave every node running: cut links, and full and stalled disks.
#include <gtest/gtest-spi.h>

#include "rpc/schema/relay.h"
#include "rpc/schema/revision.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr Duration kMaxStall = 3s;

class PartialFailureTest : public ScenarioTest {
 protected:
  void StartFarm() {
    StartCluster({.seed = ++seed_, .gateway_count = 3, .site_count = 3});
    // The first volume's leader also leads the catalog, which would hide the link between them.
    volume_ = cluster_->CreateVolume("assets");
    leader_ = cluster_->FindLeader(volume_.group);
    ASSERT_NE(leader_, cluster_->FindLeader(kCatalogGroup));
    writer_ = &MountVolume({.preferred_server = "gateway-0"}, volume_.name);
    file_ = CreateWrittenFile(*writer_, "texture");
    ASSERT_THAT(Run(writer_->volume().Mutate(CloseFile{file_})), IsOk());
    ASSERT_THAT(cluster_->Publish(volume_.name), IsOk());
    release_reader_ = &AddClient({.preferred_server = "site-0"});
    ASSERT_THAT(Run(release_reader_->OpenChannel(volume_.name)), IsOk());
  }

  // Writes, reads, publishes and resolves the release for `duration`, and expects each to succeed within `max_stall`.
  void ExpectService(Duration duration, Duration max_stall = kMaxStall) {
    Runtime& runtime = cluster_->runtime();
    for (const TimePoint end_time = runtime.Now() + duration; runtime.Now() < end_time; cluster_->RunFor(300ms)) {
      auto check_duration = [&, start_time = runtime.Now()](const char* call) mutable {
        EXPECT_LE(ConvertToSeconds(runtime.Now() - std::exchange(start_time, runtime.Now())),
                  ConvertToSeconds(max_stall))
            << call;
      };
      ASSERT_THAT(Run(writer_->WritePattern(file_, kRange, ++write_id_)), IsOk());
      ASSERT_THAT(Run(writer_->volume().Mutate(CloseFile{file_})), IsOk());
      check_duration("write");
      ASSERT_THAT(Read(*writer_, file_), IsOkAndHolds(write_id_));
      check_duration("read");
      const Result<ReleaseNumber> number = cluster_->Publish(volume_.name);
      ASSERT_THAT(number, IsOk());
      check_duration("publish");
      ASSERT_THAT(Run(ReadCurrentRelease()), IsOkAndHolds(write_id_));
      check_duration("release read");
    }
  }

  Task<Result<uint64_t>> ReadCurrentRelease() {
    ROWAN_CO_ASSIGN_OR_RETURN(const ReleaseNumber number, co_await release_reader_->channel().ResolveCurrent());
    ROWAN_CO_ASSIGN_OR_RETURN(const Release release, co_await release_reader_->channel().GetRelease(number));
    ViewReader reader(release_reader_->pool(), release.volumes.front().view);
    co_return co_await ReadWriteId(reader, file_, kRange);
  }

  uint64_t seed_ = 0;
  uint64_t write_id_ = 1;
  std::string leader_;
  SimulatedClient* writer_ = nullptr;
  SimulatedClient* release_reader_ = nullptr;
  InodeId file_;
};

TEST_F(PartialFailureTest, AnySingleCutLinkCausesNoErrorAndNoLongStall) {
  StartFarm();
  const size_t host_count = cluster_->host_names().size();
  for (size_t first = 0; first < host_count; ++first) {
    for (size_t second = 0; second < first; ++second) {
      StartFarm();
      const std::vector<std::string> names = cluster_->host_names();
      SCOPED_TRACE(names[first] + " and " + names[second]);
      cluster_->SetLinkCut(names[first], names[second], true);
      ExpectService(8s);
      EXPECT_EQ(cluster_->GetMetric("raft_unfit_handovers_total"), 0);
    }
  }
}

TEST_F(PartialFailureTest, AnySingleFullOrStalledDiskCausesNoErrorAndNoLongStall) {
  StartFarm();
  for (const std::string& name : cluster_->ListNodes()) {
    for (const bool is_full : {true, false}) {
      SCOPED_TRACE(name + (is_full ? " is full" : " is stalled"));
      StartFarm();
      is_full ? GetHost(name).SetDiskCapacity(0) : GetHost(name).SetDiskStalled(true);
      ExpectService(8s);
      EXPECT_NE(cluster_->FindLeader(volume_.group), name);
      EXPECT_THAT(Run(cluster_->CheckHealth()).message, testing::HasSubstr(name + ": its disk"));
    }
  }
}

// Expected to fail (overload-failures): each of a publish's serial messages waits for its receiver to run.
TEST_F(PartialFailureTest, PublishOnOverloadedMachinesOutlastsAStalledDiskBriefly) {
  StartFarm();
  const auto starve = [&](SimulatedHost& host) -> Task<> {
    while (true) {
      host.Pause(/*freezes_clock=*/false);
      co_await cluster_->runtime().Sleep(300ms);
      host.Resume();
      co_await cluster_->runtime().Sleep(1ms * (1 + cluster_->runtime().GetRandom() % 20));
    }
  };
  TaskGroup overload;
  for (const std::string& name : cluster_->ListNodes()) overload.Spawn(starve(GetHost(name)));
  cluster_->RunFor(5s);
  GetHost(leader_).SetDiskStalled(true);
  const TimePoint start_time = cluster_->runtime().Now();
  ASSERT_THAT(cluster_->Publish(volume_.name), IsOk());
  const Duration duration = cluster_->runtime().Now() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration, kMaxStall), "duration");
}

TEST_F(PartialFailureTest, StatusNamesAMetaServerWhoseCheckpointsAreStalled) {
  StartFarm();
  GetHost(leader_).SetDiskStalled(true);
  ExpectService(8s);
  cluster_->RunFor(40s);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, testing::HasSubstr(leader_ + ": its checkpoints of group"));
  GetHost(leader_).SetDiskStalled(false);
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
}

TEST_F(PartialFailureTest, UnreachableLeaderHandsOverAndReturnsOnlyWhenReachable) {
  StartFarm();
  cluster_->SetLinkCut(leader_, "gateway-0", true);
  ExpectService(20s);
  EXPECT_EQ(cluster_->FindLeader(volume_.group), leader_) << "one gateway must not cause a handover";
  EXPECT_GT(cluster_->GetMetric("meta_relayed_calls_total"), 0);

  cluster_->SetLinkCut(leader_, "gateway-1", true);
  MountVolume({.preferred_server = "gateway-1"}, volume_.name);
  ExpectService(3s);
  EXPECT_NE(cluster_->FindLeader(volume_.group), leader_);
  const uint64_t election_count = cluster_->GetMetric("raft_elections_total");
  ExpectService(1min);
  EXPECT_EQ(cluster_->GetMetric("raft_elections_total"), election_count);

  for (const char* gateway : {"gateway-0", "gateway-1"}) cluster_->SetLinkCut(leader_, gateway, false);
  ExpectService(20s);
  EXPECT_EQ(cluster_->FindLeader(volume_.group), leader_);
}

TEST_F(PartialFailureTest, SuccessorOfAHandoverWaitsOnlyForLeasesThatCouldNotBeRevoked) {
  for (const bool is_holder_cut_off : {false, true}) {
    StartFarm();
    SimulatedClient& holder = MountVolume({.preferred_server = "gateway-1", .io_timeout = 1s}, volume_.name);
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      return Read(holder, file_).ok() && cluster_->GetMetric("client_leased_answers_total", holder.host().name()) > 0;
    }));
    cluster_->SetPartitioned({holder.host().name()}, is_holder_cut_off);
    const TimePoint start_time = cluster_->runtime().Now();
    ASSERT_THAT(Run(cluster_->StopNode(leader_)), IsOk());
    ASSERT_THAT(Run(writer_->WritePattern(file_, kRange, 2)), IsOk());
    EXPECT_EQ(cluster_->runtime().Now() - start_time > kLeaseDuration / 2, is_holder_cut_off);
    const Result<uint64_t> write_id = Read(holder, file_);
    EXPECT_EQ(write_id.ok() ? *write_id : 0, is_holder_cut_off ? 0 : 2);
  }
}

TEST_F(PartialFailureTest, RelayedCallHasTheRightsOfItsCaller) {
  StartFarm();
  const Address& catalog_leader = cluster_->GetNode(cluster_->FindLeader(kCatalogGroup)).address;
  const Buffer request = EncodeToBuffer(GetClusterStatusRequest{});
  const RelayRequest relay{kCatalogGroup, catalog_leader, GetClusterStatusRequest::kMethod.id, request, 1s};
  EXPECT_THAT(Run(cluster_->CallNode(leader_, relay)), IsOk());

  RpcClient gateway(GetHost("gateway-0").runtime());
  EXPECT_THAT(Run(gateway.Call(cluster_->GetNode(leader_).address, relay, 1s)), HasCode(ErrorCode::kPermissionDenied));
  const RelayedRequest relayed{kCatalogGroup, {"admin", Role::kAdmin}, relay.method_id, request};
  EXPECT_THAT(Run(gateway.Call(catalog_leader, relayed, 1s)).status().message, testing::HasSubstr("may not relay"));
}

// The delayed request has the higher id, as from a host with a fast clock.
TEST_F(PartialFailureTest, RequestDelayedBehindARelayDoesNotFollowALaterCommand) {
  StartFarm();
  const std::string catalog_leader = cluster_->FindLeader(kCatalogGroup);
  const uint64_t revision = *Run(cluster_->CallCatalog(GetCatalogRevisionRequest()));
  const auto relay_deletion = [&](std::string name, RequestId id) -> Task<Result<Buffer>> {
    id.read_revision = revision;
    co_return co_await cluster_->CallNode(
        leader_, RelayRequest{kCatalogGroup, cluster_->GetNode(catalog_leader).address, DeleteVolumeRequest::kMethod.id,
                              EncodeToBuffer(DeleteVolumeRequest{id, std::move(name)}), 5s});
  };
  ASSERT_THAT(Run(relay_deletion("missing", cluster_->MakeRequestId())), HasCode(ErrorCode::kNotFound));
  const CreateVolumeRequest creation{cluster_->MakeRequestId(), "frames"};
  cluster_->simulator().SetLinkBlocked(leader_, catalog_leader, true);
  std::optional<Result<Buffer>> deletion;
  std::optional<Result<VolumeInfo>> volume;
  TaskGroup calls;
  calls.Spawn(internal::StoreResult(relay_deletion("frames", cluster_->MakeRequestId()), deletion));
  cluster_->RunFor(40ms);
  calls.Spawn(internal::StoreResult(cluster_->CallCatalog(creation), volume));
  cluster_->RunFor(100ms);
  cluster_->simulator().UnblockAllLinks();
  cluster_->RunFor(5s);
  EXPECT_THAT(deletion, testing::Optional(HasCode(ErrorCode::kConflict)));
  EXPECT_THAT(volume, testing::Optional(IsOk()));
  EXPECT_THAT(Run(cluster_->CallCatalog(LookUpVolumeRequest{.name = "frames"})), IsOk());
}

}  // namespace
}  // namespace rowan
