// ClusterView against a scripted catalog. tests/unit/catalog runs it against the real one.
#include "cluster/cluster_view.h"

#include <gtest/gtest.h>

#include "cluster/alternating_record.h"
#include "cluster/loop_context.h"
#include "cluster/worker_commit_points.h"
#include "rpc/schema/catalog.h"
#include "runtime/record_file.h"
#include "runtime/synchronization.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr GroupId kShard{2};

class ClusterViewTest : public testing::Test {
 protected:
  ClusterViewTest() {
    catalog_host_.Start([this](Runtime& runtime) { return RunCatalog(runtime); });
    StartGateway();
  }

  void StartGateway() {
    gateway_host_.Start([this](Runtime& runtime) { return RunGateway(runtime); });
    simulator_.RunFor(2s);
  }

  Task<> RunGateway(Runtime& runtime) {
    RpcClient rpc_client(runtime);
    RpcServer rpc_server(runtime);
    ClusterView view(runtime, rpc_client, rpc_server, {.id = NodeId(1), .name = "gateway", .kind = NodeKind::kGateway},
                     {{"catalog:1"}});
    view_ = &view;
    context_.emplace(runtime, rpc_client, rpc_server, view);
    EXPECT_TRUE((co_await view.Start()).ok());
    EXPECT_TRUE(rpc_server.Listen("gateway:1").ok());
    co_await Future<Empty>().Get();
  }

  Task<> RunCatalog(Runtime& runtime) {
    RpcServer server(runtime);
    server.Register<HeartbeatRequest>([this](const PeerIdentity&, auto request) -> Task<Result<HeartbeatResponse>> {
      confirmation_count_ += request.needs_confirmation;
      co_return HeartbeatResponse{request.topology_version < topology_.version ? EncodeToBuffer(topology_) : Buffer()};
    });
    server.Register<LookUpVolumeRequest>([this](const PeerIdentity&, auto request) -> Task<Result<VolumeInfo>> {
      ++lookup_count_;
      co_return VolumeInfo{request.volume, "assets", kShard};
    });
    EXPECT_TRUE(server.Listen("catalog:1").ok());
    co_await Future<Empty>().Get();
  }

  CommitPoint ReadWitnessRecord() {
    RpcClient client(simulator_.runtime());
    return *simulator_.Run(client.Call("gateway:1", GetWitnessRecordRequest{kShard}, 1s));
  }

  Topology topology_{
      .version = LogIndex(5),
      .grants = {{"host", GrantScope::kVolume, "*", /*is_writable=*/true},
                 {"host", GrantScope::kVolume, "assets", /*is_writable=*/false, /*squashes_root=*/true}}};
  int confirmation_count_ = 0;
  int lookup_count_ = 0;
  ClusterView* view_ = nullptr;
  std::optional<NodeContext> context_;
  Simulator simulator_{1};
  SimulatedHost& catalog_host_ = simulator_.AddHost("catalog");
  SimulatedHost& gateway_host_ = simulator_.AddHost("gateway");
};

TEST_F(ClusterViewTest, RestartWithoutCatalogLoadsAnUnconfirmedTopology) {
  EXPECT_TRUE(view_->is_topology_confirmed());
  EXPECT_EQ(confirmation_count_, 1);
  const DiskId disk_id = view_->disk_id();
  catalog_host_.Kill();
  gateway_host_.CutPower();
  StartGateway();
  EXPECT_EQ(view_->topology().version, topology_.version);
  EXPECT_FALSE(view_->is_topology_confirmed());
  EXPECT_EQ(view_->disk_id(), disk_id);
  EXPECT_EQ(simulator_.Run(view_->FindVolume(VolumeId(9))).code(), ErrorCode::kUnavailable);
}

TEST_F(ClusterViewTest, WipedDiskGetsANewIdAndCorruptTopologyIsFetchedAgain) {
  const DiskId disk_id = view_->disk_id();
  gateway_host_.Kill();
  ASSERT_TRUE(gateway_host_.CorruptDisk("topology"));
  StartGateway();
  EXPECT_EQ(view_->topology().version, topology_.version);
  gateway_host_.Kill();
  gateway_host_.WipeDisk();
  StartGateway();
  EXPECT_NE(view_->disk_id(), disk_id);
}

TEST_F(ClusterViewTest, WitnessRecordOnlyRisesAndSurvivesPowerLoss) {
  view_->ObserveCommitPoint(kShard, {Term(3), LogIndex(10)});
  simulator_.RunFor(1ms);
  view_->ObserveCommitPoint(kShard, {Term(3), LogIndex(11)});
  view_->ObserveCommitPoint(kShard, {Term(2), LogIndex(9)});
  simulator_.RunFor(100ms);
  gateway_host_.CutPower();
  StartGateway();
  EXPECT_EQ(ReadWitnessRecord(), (CommitPoint{Term(3), LogIndex(11)}));
}

TEST_F(ClusterViewTest, FlushedCommitPointSurvivesAPowerLossAtOnce) {
  for (uint64_t index = 1; index < 10; ++index) {
    const CommitPoint commit_point{Term(3), LogIndex(2 * index)};
    view_->ObserveCommitPoint(kShard, {Term(3), LogIndex(2 * index - 1)});
    ASSERT_TRUE(simulator_.Run(view_->FlushCommitPoint(kShard, commit_point)).ok());
    gateway_host_.CutPower();
    StartGateway();
    EXPECT_EQ(ReadWitnessRecord(), commit_point);
  }
}

TEST_F(ClusterViewTest, LoadsTheCommitPointsOfTheWorkersOfVersion04) {
  Disk& disk = gateway_host_.runtime().disk();
  const CommitPoints flushed_points{{kShard, {Term(3), LogIndex(10)}}};
  ASSERT_TRUE(simulator_.Run(AlternatingRecord(disk, "flushed-witness/1").Save(EncodeToString(flushed_points))).ok());
  gateway_host_.Kill();
  StartGateway();
  EXPECT_EQ(ReadWitnessRecord(), flushed_points.at(kShard));

  const CommitPoints buffered_points{{kShard, {Term(3), LogIndex(11)}}};
  ASSERT_TRUE(simulator_.Run(SaveRecord(gateway_host_.runtime().disk(), "buffered-witness/0", buffered_points)).ok());
  gateway_host_.Kill();
  StartGateway();
  EXPECT_EQ(ReadWitnessRecord(), buffered_points.at(kShard));
}

TEST_F(ClusterViewTest, ConcurrentMissesShareOneLookup) {
  std::vector<Task<Result<VolumeInfo>>> lookups;
  for (int index = 0; index < 100; ++index) lookups.push_back(view_->FindVolume(VolumeId(9)));
  for (const Result<VolumeInfo>& volume : simulator_.Run(RunAll(std::move(lookups)))) EXPECT_EQ(volume->group, kShard);
  EXPECT_EQ(lookup_count_, 1);
  EXPECT_NE(view_->FindCachedVolume(VolumeId(9)), nullptr);
  view_->ForgetVolume(VolumeId(9));
  EXPECT_EQ(view_->FindCachedVolume(VolumeId(9)), nullptr);
}

TEST_F(ClusterViewTest, MissingGrantIsFinalOnlyWhileTheCatalogAnswers) {
  const auto check_access = [&](const std::string& client_name) {
    return view_->CheckAccess({client_name, Role::kClient}, GrantScope::kVolume, "shots", Access::kRead).code;
  };
  EXPECT_EQ(check_access("new-host"), ErrorCode::kPermissionDenied);
  catalog_host_.Kill();
  simulator_.RunFor(kTopologyPropagationTimeout);
  EXPECT_EQ(check_access("new-host"), ErrorCode::kUnavailable);
  EXPECT_EQ(check_access("host"), ErrorCode::kOk);
}

TEST_F(ClusterViewTest, NamedGrantOverridesTheWildcard) {
  const PeerIdentity peer{"host", Role::kClient};
  EXPECT_TRUE(view_->CheckAccess(peer, GrantScope::kVolume, "shots", Access::kWrite).ok());
  EXPECT_FALSE(view_->CheckAccess(peer, GrantScope::kVolume, "assets", Access::kWrite).ok());
  EXPECT_FALSE(view_->CheckAccess(peer, GrantScope::kChannel, "assets", Access::kRead).ok());
  EXPECT_TRUE(view_->CheckAccess({"admin", Role::kAdmin}, GrantScope::kChannel, "assets", Access::kWrite).ok());
  EXPECT_TRUE(view_->IsRootSquashed(peer, "assets"));
  EXPECT_FALSE(view_->IsRootSquashed(peer, "shots"));
}

class ClusterViewReplicaTest : public ClusterViewTest {
 protected:
  ClusterViewReplicaTest() {
    ROWAN_CHECK(context_.has_value());
    loop_ = *LoopOwner<LoopContext>::Start(context_->runtime, "worker",
                                           [this, seed = LoopContext::CreateSeed(*context_)](Runtime& runtime) {
                                             auto context = std::make_unique<LoopContext>(runtime, seed);
                                             replica_ = context.get();
                                             return context;
                                           });
    simulator_.RunFor(1ms);
    context_->rpc_server.SetConnectionRouter(
        [this](const PeerIdentity&, const Hello&) { return replica_->Get().rpc_server.remote(); });
  }

  std::unique_ptr<LoopOwner<LoopContext>> loop_;
  LoopContext* replica_ = nullptr;
};

TEST_F(ClusterViewReplicaTest, FollowsGrantsAndRevocations) {
  const auto check_access = [&] {
    return replica_->Get()
        .cluster.CheckAccess({"host", Role::kClient}, GrantScope::kVolume, "shots", Access::kRead)
        .code;
  };
  RpcClient client(simulator_.runtime());
  const auto call = [&] { return simulator_.Run(client.Call("gateway:1", GetWitnessRecordRequest{kShard}, 1s)); };
  EXPECT_EQ(check_access(), ErrorCode::kOk);
  EXPECT_TRUE(call().ok());
  topology_ = {.version = LogIndex(6), .revoked_certificate_serials = {"controller"}};
  simulator_.RunFor(1s);
  EXPECT_EQ(check_access(), ErrorCode::kPermissionDenied);
  EXPECT_FALSE(call().ok());
}

TEST_F(ClusterViewReplicaTest, RaisesTheWitnessRecordOfTheMainLoop) {
  const CommitPoint commit_point{Term(3), LogIndex(10)};
  loop_->remote().Post([&](LoopContext& context) { context.Get().cluster.ObserveCommitPoint(kShard, commit_point); });
  simulator_.RunFor(20ms);
  EXPECT_EQ(ReadWitnessRecord(), commit_point);
}

TEST_F(ClusterViewReplicaTest, HeartbeatsContinueAfterTheReplicaHasStopped) {
  loop_.reset();
  simulator_.RunFor(1s);
  topology_.version = LogIndex(6);
  simulator_.RunFor(1s);
  EXPECT_EQ(view_->topology().version, topology_.version);
}

}  // namespace
}  // namespace rowan
