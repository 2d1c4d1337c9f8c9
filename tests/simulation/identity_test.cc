// I16: misrouted addresses, and certificates that are revoked while their connections are open.
#include "rpc/schema/raft.h"
#include "rpc/schema/shard.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::HasSubstr;
using testing::Not;

class IdentityTest : public ScenarioTest {
 protected:
  // A simulated certificate's serial is its host's name.
  void RevokeCertificate(const std::string& name) {
    ASSERT_THAT(Run(cluster_->CallCatalog(RevokeCertificateRequest{.serial = name})), IsOk());
  }
  uint64_t CountRequests(std::string_view method_name, const std::string& host_name) {
    return cluster_->GetMetric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method_name), host_name);
  }
};

TEST_F(IdentityTest, OneStoreBehindTwoAddressesIsOneCopy) {
  StartCluster({.store_count = 3});
  SimulatedClient& client = MountVolume({.io_timeout = 5s});
  const InodeId file = CreateWrittenFile(client, "frame");
  cluster_->simulator().SetMisroute("store-1", "store-0");
  GetHost("store-1").Kill();
  GetHost("store-2").Kill();
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, HasSubstr("the address store-1:1 of store-1 leads to store-0"));

  cluster_->simulator().SetMisroute("store-1", "store-1");
  cluster_->StartNode("store-1");
  cluster_->StartNode("store-2");
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 3)), IsOk());
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
}

TEST_F(IdentityTest, RevokedStoreGetsNoMoreData) {
  StartCluster({.store_count = 3});
  SimulatedClient& client = MountVolume();
  const InodeId file = CreateWrittenFile(client, "frame");
  RevokeCertificate("store-0");
  const uint64_t put_count = CountRequests("PutObject", "store-0");
  ASSERT_GT(put_count, 0);
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), IsOk());
  cluster_->RunFor(5s);
  EXPECT_EQ(CountRequests("PutObject", "store-0"), put_count);
}

TEST_F(IdentityTest, HostDoesNotReturnToARevokedGateway) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const InodeId file = CreateWrittenFile(client, "frame");
  RevokeCertificate("gateway-0");
  cluster_->RunFor(40s);
  const uint64_t received_bytes = cluster_->GetMetric("rpc_bytes_received_total", "gateway-0");
  for (uint64_t write_id = 2; write_id < 100; ++write_id) {
    ASSERT_THAT(Run(client.WritePattern(file, kRange, write_id)), IsOk());
    cluster_->RunFor(1s);
  }
  EXPECT_EQ(cluster_->GetMetric("rpc_bytes_received_total", "gateway-0"), received_bytes);
}

TEST_F(IdentityTest, HostWithoutFailoverUsesNoOtherGateway) {
  StartCluster();
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0", .allows_failover = false, .io_timeout = 3s});
  const InodeId file = CreateWrittenFile(client, "frame");
  cluster_->simulator().SetMisroute("gateway-0", "gateway-1");
  GetHost("gateway-0").Kill();
  EXPECT_THAT(Run(client.WritePattern(file, kRange, 2)), Not(IsOk()));
  EXPECT_EQ(CountRequests("Mutate", "gateway-1"), 0);
}

TEST_F(IdentityTest, RequestInTheNameOfAnotherNodeIsRefused) {
  StartCluster();
  RpcClient store(GetHost("store-0").runtime());
  const NodeId gateway = cluster_->GetNode("gateway-0").id;
  const NodeInfo& meta = cluster_->GetNode("meta-1");
  const auto call = [&](const auto& request) { return Run(store.Call("meta-0:1", request, 1s)).status(); };
  EXPECT_THAT(call(HeartbeatRequest{.report = {.node = gateway}}), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(call(AttachRequest{volume_.group, gateway}), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(call(CommitRequest{volume_.group, gateway}), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(call(RenewRequest{volume_.group, gateway}), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(call(RaftMessage{.group = kCatalogGroup,
                               .receiver = cluster_->GetNode("meta-0").id,
                               .sender = {meta.id, meta.address},
                               .body = VoteResponse{.is_granted = true}}),
              HasCode(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace rowan
