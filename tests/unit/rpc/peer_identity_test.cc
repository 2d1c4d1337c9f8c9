// The client's part of I16.
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct DiscoveryRequest {
  static constexpr Method kMethod{3, "Discover", Role::kClient, MethodKind::kDiscovery};
  using Response = Empty;
};

class PeerIdentityTest : public RpcTest {
 protected:
  PeerIdentityTest() {
    StartServer();
    server_->Register<DiscoveryRequest>([](const PeerIdentity&, auto) -> Task<Result<Empty>> { co_return Empty(); });
  }
  void SetDirectory(PeerDirectory peers) {
    client_.SetPeerDirectory(std::make_shared<PeerDirectory>(std::move(peers)));
  }
  bool CanDiscover() { return simulator_.Run(client_.Call(kServerAddress, DiscoveryRequest{}, 1s)).ok(); }
};

TEST_F(PeerIdentityTest, SendsNothingToAnotherKnownServer) {
  SetDirectory({.names_by_address = {{kServerAddress, "other"}, {"elsewhere:1", "server"}}});
  EXPECT_EQ(Call().status(), MakeError(ErrorCode::kUnavailable, "the address server:1 of other leads to server"));
  EXPECT_FALSE(CanDiscover());
  EXPECT_THAT(received_, ElementsAre());
  EXPECT_THAT(client_.ListIdentityErrors(), ElementsAre(HasSubstr("leads to server")));
}

TEST_F(PeerIdentityTest, OnlyDiscoversThroughAnUnknownServer) {
  SetDirectory({.names_by_address = {{kServerAddress, "predecessor"}}});
  EXPECT_TRUE(CanDiscover());
  client_.Send(kServerAddress, EchoRequest{});
  EXPECT_EQ(Call().code(), ErrorCode::kUnavailable);
  EXPECT_EQ(client_.GetLastReceiveTime(kServerAddress), TimePoint());
  SetDirectory({.names_by_address = {{kServerAddress, "server"}}});
  EXPECT_TRUE(Call({Buffer::Copy("known")}).ok());
  EXPECT_THAT(received_, ElementsAre("known"));
}

TEST_F(PeerIdentityTest, DiscardsResponsesAfterTheServerIsNoLongerAccepted) {
  for (const PeerDirectory& peers :
       {PeerDirectory{.revoked_serials = {"server"}}, PeerDirectory{.names_by_address = {{kServerAddress, "other"}}}}) {
    SetDirectory({});
    simulator_.RunFor(1s);
    const auto& result = StartCall({.delay = 1s});
    simulator_.RunFor(100ms);
    SetDirectory(peers);
    simulator_.RunFor(2s);
    EXPECT_EQ(result.value().code(), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(Call().code(), ErrorCode::kUnavailable);
  }
  EXPECT_EQ(received_.size(), 2);
}

}  // namespace
}  // namespace rowan
