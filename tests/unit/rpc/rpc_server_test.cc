#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

using testing::HasSubstr;

TEST_F(RpcTest, ChecksRoles) {
  StartServer();
  RpcClient peer(simulator_.AddHost("peer").runtime());
  RpcClient admin(simulator_.runtime());
  const auto call = [&](RpcClient& client, auto request) {
    return simulator_.Run(client.Call(kServerAddress, request, 1s));
  };
  EXPECT_EQ(call(client_, PrivilegedRequest<Role::kServer>{}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(call(client_, PrivilegedRequest<Role::kAdmin>{}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(*call(peer, PrivilegedRequest<Role::kServer>{}), "peer");
  EXPECT_EQ(call(peer, PrivilegedRequest<Role::kAdmin>{}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(*call(admin, PrivilegedRequest<Role::kServer>{}), "controller");
  EXPECT_EQ(*call(admin, PrivilegedRequest<Role::kAdmin>{}), "controller");
}

TEST_F(RpcTest, AnswersUnknownMethodsAndUndecodableRequests) {
  StartServer();
  EXPECT_EQ(simulator_.Run(client_.CallEncoded(kServerAddress, {{99}}, 1s)).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(
      simulator_.Run(client_.CallEncoded(kServerAddress, {EchoRequest::kMethod, Buffer::Copy("\xff")}, 1s)).code(),
      ErrorCode::kCorrupt);
}

TEST_F(RpcTest, RefusesNewRequestsAndIsIdleOnlyAfterTheLastResponse) {
  StartServer();
  const auto& result = StartCall({.delay = 10s, .response_size = 8 * kMiB});
  simulator_.RunFor(1s);
  server_->RefuseRequests(PrivilegedRequest<Role::kServer>::kMethod);
  EXPECT_EQ(Call().code(), ErrorCode::kUnavailable);
  RpcClient admin(simulator_.runtime());
  EXPECT_TRUE(simulator_.Run(admin.Call(kServerAddress, PrivilegedRequest<Role::kServer>{}, 1s)).ok());

  ASSERT_TRUE(simulator_.RunUntilComplete(server_->WaitUntilIdle()));
  server_->Stop();
  simulator_.RunFor(1s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 1);
  EXPECT_TRUE(result.has_value());
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(RpcTest, ClosesOnlyTheConnectionWithABadFrame) {
  StartServer();
  const auto& result = StartCall({.delay = 10s});
  for (const FrameHeader& header : {FrameHeader{.type = FrameType{77}}, FrameHeader{.type = FrameType::kResponse},
                                    FrameHeader{.body_size = kMaxMessageBytes + 1}}) {
    const auto connection = OpenRawConnection();
    ASSERT_TRUE(simulator_.Run(connection->Write(CopyStruct(header))).ok());
    EXPECT_TRUE(IsClosedWithin(*connection, 1s));
  }
  for (const Preamble& preamble : {Preamble{.wire_version = 0}, Preamble{.magic = {'G', 'E', 'T'}}}) {
    const auto connection = *simulator_.Run(simulator_.runtime().network().Connect(kServerAddress));
    ASSERT_TRUE(simulator_.Run(connection->Write(CopyStruct(preamble))).ok());
    EXPECT_TRUE(IsClosedWithin(*connection, 1s));
  }
  simulator_.RunFor(11s);
  EXPECT_TRUE(result.value().ok());
  EXPECT_EQ(GetServerMetric("rpc_malformed_frames_total"), 3);
}

TEST_F(RpcTest, ClosesAConnectionThatStopsInsideAFrame) {
  StartServer();
  const auto connection = OpenRawConnection();
  ASSERT_TRUE(simulator_.Run(connection->Write(CopyStruct(FrameHeader{.body_size = 100}))).ok());
  EXPECT_FALSE(IsClosedWithin(*connection, RpcServerOptions::kPartialFrameTimeout / 2));
  EXPECT_TRUE(IsClosedWithin(*connection, RpcServerOptions::kPartialFrameTimeout));
}

TEST_F(RpcTest, EvictsAndTimesOutSilentHandshakes) {
  server_options_.max_handshakes = 2;
  server_options_.handshake_timeout = 1min;
  StartServer();
  const auto oldest = *simulator_.Run(simulator_.runtime().network().Connect(kServerAddress));
  const auto newest = *simulator_.Run(simulator_.runtime().network().Connect(kServerAddress));
  simulator_.RunFor(500ms);
  EXPECT_TRUE(Call().ok());
  EXPECT_TRUE(IsClosedWithin(*oldest, 1s));
  EXPECT_FALSE(IsClosedWithin(*newest, 1s));
  EXPECT_TRUE(IsClosedWithin(*newest, 1min));
}

TEST_F(RpcTest, ClosesAndRefusesRejectedPeers) {
  StartServer();
  StartCall({.delay = 1s});
  simulator_.RunFor(100ms);
  server_->SetPeerDirectory(std::make_shared<PeerDirectory>(PeerDirectory{.revoked_serials = {"client"}}));
  simulator_.RunFor(2s);
  EXPECT_EQ(CountResults(ErrorCode::kOutcomeUnknown), 1);
  EXPECT_THAT(Call().status().message, HasSubstr("rejects this certificate"));
  EXPECT_EQ(completed_handler_count_, 1);
  EXPECT_FALSE(IsClosedWithin(*OpenRawConnection(), 1s));
}

TEST_F(RpcTest, StopCancelsHandlers) {
  StartServer();
  StartCall({.delay = 1s});
  simulator_.RunFor(100ms);
  server_->Stop();
  simulator_.RunFor(2s);
  EXPECT_EQ(completed_handler_count_, 0);
  EXPECT_EQ(CountResults(ErrorCode::kOutcomeUnknown), 1);
  EXPECT_EQ(Call().code(), ErrorCode::kUnavailable);
}

TEST_F(RpcTest, StopsReadingFromAPeerThatDoesNotReadResponses) {
  server_options_.response_backlog_bytes = kMiB;
  StartServer();
  FrameStream stream(simulator_.runtime(), {OpenRawConnection()});
  for (int index = 0; index < 100; ++index) {
    stream.QueueFrame({.method_id = EchoRequest::kMethod.id}, EncodeToBuffers(EchoRequest{.response_size = kMiB}));
    ASSERT_TRUE(simulator_.Run(stream.Flush()).ok());
    simulator_.RunFor(10ms);
  }
  EXPECT_LT(received_.size(), 10);
  EXPECT_TRUE(Call().ok());
  for (int response_count = 0; response_count < 100;) {
    ASSERT_TRUE(simulator_.Run(stream.Receive()).ok());
    while (const auto frame = stream.ParseFrame()) response_count += frame->header.type == FrameType::kResponse ? 1 : 0;
  }
  EXPECT_EQ(received_.size(), 101);
}

class RpcBudgetTest : public RpcTest {
 protected:
  // A connection that is alone may have 10 requests in progress.
  RpcBudgetTest() {
    server_options_.request_overhead_bytes = kMiB;
    server_options_.request_budget_bytes = 20 * kMiB;
    StartServer();
  }
};

TEST_F(RpcBudgetTest, DelaysRequestsAboveTheBudgetWithoutFallingSilent) {
  for (int index = 0; index < 100; ++index) {
    calls_.Spawn(internal::StoreResult(client_.Call(kServerAddress, EchoRequest{.delay = 900ms}, 1h, 200ms),
                                       results_.emplace_back()));
  }
  simulator_.RunFor(500ms);
  EXPECT_EQ(received_.size(), 10);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 100);
}

TEST_F(RpcBudgetTest, CountsRepliesBeforeTheyExistAndUntilTheyAreSent) {
  for (int index = 0; index < 20; ++index) StartCall({.delay = 100ms, .response_size = 9 * kMiB});
  simulator_.RunFor(50ms);
  EXPECT_EQ(received_.size(), 1);
  client_host_.Pause(false);
  simulator_.RunFor(800ms);
  EXPECT_EQ(received_.size(), 2);
  client_host_.Resume();
  simulator_.RunFor(10s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 20);
}

TEST_F(RpcBudgetTest, LongPollsOfOneClientBlockNobody) {
  for (int index = 0; index < 100; ++index) StartCall({.delay = 10min});
  simulator_.RunFor(2s);
  EXPECT_EQ(CountResults(ErrorCode::kOverloaded), 90);

  RpcClient other_client(simulator_.AddHost("other", Role::kClient).runtime());
  EXPECT_TRUE(simulator_.Run(other_client.Call(kServerAddress, EchoRequest{}, 1s)).ok());
  RpcClient peer(simulator_.AddHost("peer").runtime());
  received_.clear();
  for (int index = 0; index < 100; ++index) peer.Send(kServerAddress, EchoRequest{.delay = 10min});
  simulator_.RunFor(100ms);
  EXPECT_EQ(received_.size(), 10);

  simulator_.RunFor(11min);
  EXPECT_TRUE(Call().ok());
}

}  // namespace
}  // namespace rowan
