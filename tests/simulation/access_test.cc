// What a client certificate cannot do.
#include "simulation/scenario.h"

namespace rowan {
namespace {

using AccessTest = ScenarioTest;

constexpr uint16_t kMethodIdLimit = 1000;

Task<Result<MutationResult>> SendMutation(ServerPool& pool, Mutation mutation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Generation generation, co_await pool.Call(GetGenerationRequest{mutation.volume}));
  co_return co_await pool.Call(MutateRequest{generation, std::move(mutation)});
}

TEST_F(AccessTest, ClientCanCallOnlyTheDirectPathOnStoresAndNothingOnMetaServers) {
  StartCluster();
  RpcClient rpc_client(cluster_->AddClientHost("host").runtime());
  for (const char* name : {"meta-0", "store-0"}) {
    size_t refusal_count = 0;
    for (uint16_t id = 0; id < kMethodIdLimit; ++id) {
      const bool is_direct_path = id == UploadFragmentRequest::kMethod.id || id == ProbeStoreRequest::kMethod.id ||
                                  id == ReadWithPermitRequest::kMethod.id;
      if (id == ListServersRequest::kMethod.id || (is_direct_path && name == std::string_view("store-0"))) {
        continue;
      }
      // A handler that ran would report the empty request as corrupt.
      const ErrorCode code = Run(rpc_client.CallEncoded(cluster_->GetNode(name).address, {{id, "any"}}, 1s)).code();
      EXPECT_THAT(code, testing::AnyOf(ErrorCode::kPermissionDenied, ErrorCode::kUnavailable)) << name << " " << id;
      refusal_count += code == ErrorCode::kPermissionDenied ? 1 : 0;
    }
    EXPECT_GT(refusal_count, 5) << name;
  }
}

TEST_F(AccessTest, ClientWithoutGrantCannotUseAKnownVolumeId) {
  StartCluster();
  SimulatedClient& owner = MountVolume();
  const InodeId file = *Run(owner.CreateFile("texture"));
  ASSERT_THAT(Run(owner.WritePattern(file, kRange, 1)), IsOk());

  RpcClient rpc_client(cluster_->simulator().AddHost("stranger", Role::kClient).runtime());
  const auto call = [&](const auto& request) {
    return Run(rpc_client.Call(cluster_->GetNode("gateway-0").address, request, 5s));
  };
  const auto is_refused = HasCode(ErrorCode::kPermissionDenied);
  EXPECT_THAT(call(FindVolumeRequest{kVolumeName}), is_refused);
  EXPECT_THAT(call(ReadRequest{{volume_.id}, {}, file, kRange}), is_refused);
  EXPECT_THAT(call(QueryRequest{{.view = {volume_.id}, .query = GetExtentsQuery{file, kRange}}}), is_refused);
  EXPECT_THAT(call(MutateRequest{.mutation = {.volume = volume_.id, .operation = OpenSession{}}}), is_refused);
  EXPECT_THAT(call(SyncClientLeasesRequest{volume_.id}), is_refused);
  EXPECT_THAT(call(PlanReadRequest{{{volume_.id}, {}, file, kRange}}), is_refused);
  EXPECT_THAT(call(ReserveUploadsRequest{volume_.id}), is_refused);
}

TEST_F(AccessTest, ClientCannotUseOrEndAnotherClientsSession) {
  StartCluster();
  SimulatedClient& owner = MountVolume();
  SimulatedClient& other = MountVolume();
  const SessionId session = owner.volume().session();
  const auto send = [&](Operation operation) {
    return Run(SendMutation(other.pool(), {volume_.id, {}, session, 100, 100, std::move(operation)}));
  };
  EXPECT_THAT(send(CreatePin{}), HasCode(ErrorCode::kSessionExpired));
  EXPECT_THAT(Run(other.pool().Call(RenewSessionRequest{{volume_.id, session}})), HasCode(ErrorCode::kSessionExpired));
  EXPECT_THAT(send(CloseSession{}), IsOk());
  EXPECT_THAT(send(OpenSession{.predecessor = session}), IsOk());

  EXPECT_THAT(Run(owner.CreateFile("frame")), IsOk());
  EXPECT_EQ(owner.volume().session(), session);
}

}  // namespace
}  // namespace rowan
