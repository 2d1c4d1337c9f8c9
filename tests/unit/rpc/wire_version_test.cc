// Negotiation, and skipped fields, deadlines and reconnection.
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// One message, as two releases define it.
struct OriginalMessage {
  static constexpr Method kMethod{2, "Reflect", Role::kClient};
  using Response = OriginalMessage;
  std::string text;
};

struct ExtendedMessage {
  static constexpr Method kMethod = OriginalMessage::kMethod;
  using Response = ExtendedMessage;
  std::string text;
  static constexpr size_t kBaseFieldCount = 1;
  std::string hint;
};

Task<Result<ExtendedMessage>> ExtendHint(const PeerIdentity& /*peer*/, ExtendedMessage request) {
  co_return ExtendedMessage{request.text, request.hint + "!"};
}

TEST_F(RpcTest, SkipsUnknownFieldsInBothDirections) {
  StartServer();
  server_->Register<ExtendedMessage>(ExtendHint);
  EXPECT_EQ(simulator_.Run(client_.Call(kServerAddress, ExtendedMessage{"text", "hint"}, 1s))->hint, "hint!");
  EXPECT_EQ(simulator_.Run(client_.Call(kServerAddress, OriginalMessage{"text"}, 1s))->text, "text");
  server_->Register<OriginalMessage>(
      [](const PeerIdentity&, OriginalMessage request) -> Task<Result<OriginalMessage>> { co_return request; });
  EXPECT_EQ(simulator_.Run(client_.Call(kServerAddress, ExtendedMessage{"text", "hint"}, 1s))->text, "text");
}

std::shared_ptr<PeerDirectory> MakePeerDirectory(FeatureVersion feature_version) {
  return std::make_shared<PeerDirectory>(PeerDirectory{.feature_version = feature_version});
}

TEST_F(RpcTest, RefusesAServerOfThePreviousReleaseAfterTheUpgrade) {
  server_options_.max_wire_version = kMinWireVersion;
  StartServer();
  client_.SetPeerDirectory(MakePeerDirectory(kFeatureVersion5));
  EXPECT_TRUE(Call().ok());
  client_.SetPeerDirectory(MakePeerDirectory(kLatestFeatureVersion));
  EXPECT_THAT(Call().status().message, HasSubstr("too old for feature version 6"));
}

TEST_F(RpcTest, ServesOnlyHostsOfThePreviousReleaseAfterTheUpgrade) {
  StartServer();
  RpcClient old_client(simulator_.runtime(), {.max_wire_version = kMinWireVersion});
  const auto call = [&](const auto& request) { return simulator_.Run(old_client.Call(kServerAddress, request, 1s)); };
  server_->SetPeerDirectory(MakePeerDirectory(kFeatureVersion5));
  EXPECT_TRUE(call(PrivilegedRequest<Role::kServer>{}).ok());

  server_->SetPeerDirectory(MakePeerDirectory(kLatestFeatureVersion));
  EXPECT_EQ(call(PrivilegedRequest<Role::kServer>{}).code(), ErrorCode::kNotSupported);
  EXPECT_TRUE(call(EchoRequest{}).ok());
  RpcClient new_client(simulator_.runtime());
  EXPECT_TRUE(simulator_.Run(new_client.Call(kServerAddress, PrivilegedRequest<Role::kServer>{}, 1s)).ok());
}

TEST_F(RpcTest, RefusesAClientOfWireVersion4) {
  StartServer();
  EXPECT_THAT(simulator_.Run(OpenConnection(simulator_.runtime().network(), kServerAddress, {}, 4)).status().message,
              HasSubstr("peer needs wire version 5"));
}

TEST_F(RpcTest, OffersItsOwnVersionToALaterClient) {
  StartServer();
  EXPECT_EQ(simulator_.Run(OpenConnection(simulator_.runtime().network(), kServerAddress, {}, 9))->wire_version,
            kWireVersion);
}

TEST_F(RpcTest, DropsARequestWhoseDeadlinePassedInASocketBuffer) {
  StartServer();
  ASSERT_TRUE(Call({Buffer::Copy("first")}).ok());
  server_host_.Pause(false);
  StartCall({Buffer::Copy("expired")}, 1s);
  StartCall({Buffer::Copy("awaited")}, 3s);
  simulator_.RunFor(2s);
  server_host_.Resume();
  simulator_.RunFor(1s);
  EXPECT_THAT(received_, ElementsAre("first", "awaited"));
}

TEST_F(RpcTest, RecoversItsDeadlinesAfterTheClientsClockStoodStill) {
  StartServer();
  ASSERT_TRUE(Call().ok());
  client_host_.Pause(/*freezes_clock=*/true);
  simulator_.RunFor(1min);
  client_host_.Resume();
  EXPECT_EQ(Call().code(), ErrorCode::kOverloaded);
  EXPECT_TRUE(Call().ok());
}

TEST_F(RpcTest, ReconnectsOnRequestWithoutFailingACall) {
  StartServer();
  for (int index = 0; index < 1000; ++index) {
    StartCall({.delay = 300ms});
    simulator_.RunFor(1ms);
    if (index == 500) server_->RequestReconnect(server_->ListLinks().at(0).link_id);
  }
  simulator_.RunFor(1s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 1000);
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 2);
  EXPECT_EQ(GetServerMetric("rpc_server_connections"), 1);
}

TEST_F(RpcTest, OpensALinkPerRouteKey) {
  StartServer();
  std::vector<uint32_t> route_keys;
  server_->SetConnectionRouter([&](const PeerIdentity&, const Hello& hello) {
    route_keys.push_back(hello.route_key);
    return std::nullopt;
  });
  for (const Address& address : {kServerAddress, AddRouteKey(kServerAddress, 7), AddRouteKey(kServerAddress, 7)}) {
    EXPECT_TRUE(simulator_.Run(client_.Call(address, EchoRequest{}, 1s)).ok());
  }
  EXPECT_THAT(route_keys, ElementsAre(0, 7));
}

}  // namespace
}  // namespace rowan
