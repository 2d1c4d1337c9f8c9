#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(RpcTest, CarriesResponsesAndErrors) {
  StartServer();
  EXPECT_EQ(Call({Buffer::Copy("hello")})->view(), "hello");
  EXPECT_EQ(Call({.leader_address = "other:1"}).status(), MakeRedirectError("other:1"));
  const Status error = MakeError(ErrorCode::kNotFound, "no such name");
  EXPECT_EQ(Call({.error = error}).status(), error);
  EXPECT_EQ(Call({Buffer::AllocateZeroed(kMaxMessageBytes - 100)})->size(), kMaxMessageBytes - 100);
  EXPECT_EQ(Call({Buffer::AllocateZeroed(kMaxMessageBytes)}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(Call({.response_size = kMaxMessageBytes}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(GetServerMetric("rpc_requests_total{method=\"Echo\"}"), 5);
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 1);
}

TEST_F(RpcTest, SendsConcurrentCallsInOrderInOneWrite) {
  StartServer();
  for (int index = 0; index < 100; ++index) StartCall({Buffer::Copy(std::to_string(index)), (100 - index) * 100us});
  simulator_.RunFor(50ms);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(received_.at(index), std::to_string(index));
    EXPECT_EQ((*results_[index].value()).view(), std::to_string(index));
  }
  EXPECT_EQ(GetClientMetric("rpc_writes_total"), 1);
}

TEST_F(RpcTest, DeliversOneWayMessagesWithoutResponses) {
  StartServer();
  client_.Send(kServerAddress, EchoRequest{Buffer::Copy("message")});
  EXPECT_TRUE(Call({Buffer::Copy("call")}).ok());
  EXPECT_THAT(received_, ElementsAre("message", "call"));
  EXPECT_EQ(GetServerMetric("rpc_frames_sent_total"), 1);
}

TEST_F(RpcTest, ReportsUnavailableOnlyForUnsentRequests) {
  EXPECT_EQ(Call().code(), ErrorCode::kUnavailable);
  StartServer();
  simulator_.RunFor(1s);
  server_host_.Pause(false);
  EXPECT_EQ(Call({Buffer::Copy("unsent")}, 100ms).code(), ErrorCode::kUnavailable);
  server_host_.Resume();
  EXPECT_EQ(Call({Buffer::Copy("slow"), 1s}, 100ms).code(), ErrorCode::kOutcomeUnknown);
  const auto& lost = StartCall({Buffer::Copy("lost"), 1min});
  simulator_.RunFor(2s);
  server_host_.Kill();
  simulator_.RunFor(10ms);
  EXPECT_EQ(lost.value().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(received_, ElementsAre("slow", "lost"));
}

TEST_F(RpcTest, CancelsSentAndUnsentCalls) {
  StartServer();
  StartCall({Buffer::Copy("unsent")});
  simulator_.RunFor(1us);
  calls_.Cancel();
  StartCall({Buffer::Copy("sent"), 1s});
  simulator_.RunFor(100ms);
  calls_.Cancel();
  EXPECT_EQ(Call({Buffer::Copy("next"), 2s})->view(), "next");
  EXPECT_THAT(received_, ElementsAre("sent", "next"));
}

TEST_F(RpcTest, FailsCallsWhenTheClientIsDestroyed) {
  StartServer();
  auto client = std::make_unique<RpcClient>(client_host_.runtime());
  calls_.Spawn(
      internal::StoreResult(client->Call(kServerAddress, EchoRequest{.delay = 1s}, 1h), results_.emplace_back()));
  simulator_.RunFor(100ms);
  client.reset();
  simulator_.RunFor(2s);
  EXPECT_EQ(CountResults(ErrorCode::kOutcomeUnknown), 1);
  EXPECT_EQ(completed_handler_count_, 1);
}

TEST_F(RpcTest, BoundsTheSendQueue) {
  StartServer();
  const Buffer data = Buffer::AllocateZeroed(kMiB);
  for (int index = 0; index < 40; ++index) StartCall({data});
  simulator_.RunFor(5s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 32);
  EXPECT_EQ(CountResults(ErrorCode::kUnavailable), 8);
}

TEST_F(RpcTest, SilenceTimeoutTellsABusyServerFromAPausedOne) {
  StartServer();
  const auto call = [&] { return client_.Call(kServerAddress, EchoRequest{.delay = 20s}, 1h, 200ms); };
  EXPECT_TRUE(simulator_.Run(call()).ok());
  server_host_.Pause(false);
  const TimePoint pause_time = client_host_.runtime().Now();
  const Status status = simulator_.Run(call()).status();
  EXPECT_EQ(status, MakeError(ErrorCode::kOutcomeUnknown, "no data from server:1 within 0.2 s"));
  EXPECT_LE(client_.GetLastReceiveTime(kServerAddress), pause_time);
  simulator_.RunFor(40s);
  EXPECT_EQ(simulator_.Run(call()).status(), MakeError(ErrorCode::kUnavailable, "no data from server:1 within 0.2 s"));
}

TEST_F(RpcTest, PingsTwicePerSecondDuringALongPoll) {
  StartServer();
  StartCall({.delay = 1min});
  simulator_.RunFor(10s + 250ms);
  EXPECT_EQ(GetClientMetric("rpc_frames_sent_total"), 1 + 20);
}

TEST_F(RpcTest, SilenceTimeoutIsExactAtAnyTimeOfALongPoll) {
  StartServer();
  StartCall({.delay = 30min});
  for (Duration pause = 1ms; pause < 500ms; pause += 13ms) {
    ASSERT_TRUE(simulator_.Run(client_.Call(kServerAddress, EchoRequest{}, 1h, 200ms)).ok());
    server_host_.Pause(false);
    simulator_.RunFor(pause);
    const TimePoint start_time = client_host_.runtime().Now();
    EXPECT_EQ(simulator_.Run(client_.Call(kServerAddress, EchoRequest{}, 1h, 200ms)).code(),
              ErrorCode::kOutcomeUnknown);
    EXPECT_THAT((client_host_.runtime().Now() - start_time) / 1ms, testing::AllOf(testing::Ge(200), testing::Le(220)));
    server_host_.Resume();
    simulator_.RunFor(10ms);
  }
}

TEST_F(RpcTest, KeepsItsConnectionToAServerThatIsOnlyBusy) {
  StartServer();
  ASSERT_TRUE(Call().ok());
  server_host_.Pause(false);
  const auto& result = StartCall();
  simulator_.RunFor(20s);
  server_host_.Resume();
  simulator_.RunFor(1s);
  EXPECT_TRUE(result.value().ok());
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 1);
}

TEST_F(RpcTest, AbandonsFewHandshakesWithABusyServer) {
  StartServer();
  server_host_.Pause(false);
  for (int index = 0; index < 300; ++index) {
    StartCall({}, 100ms);
    simulator_.RunFor(100ms);
  }
  EXPECT_EQ(GetClientMetric("rpc_connect_failures_total"), 3);
  server_host_.Resume();
  EXPECT_TRUE(Call({}, 100ms).ok());
}

TEST_F(RpcTest, DoesNotTakeItsOwnPauseForSilence) {
  StartServer();
  calls_.Spawn(internal::StoreResult(client_.Call(kServerAddress, EchoRequest{.delay = 1000s}, 1h, 200ms),
                                     results_.emplace_back()));
  for (int index = 0; index < 200; ++index) {
    simulator_.RunFor(100ms + index * 500us);
    client_host_.Pause(false);
    simulator_.RunFor(5s);
    client_host_.Resume();
  }
  EXPECT_EQ(CountResults(ErrorCode::kOk), 1);
}

TEST_F(RpcTest, RecoversAfterAPartitionOfAnyLength) {
  StartServer();
  for (const Duration length : std::initializer_list<Duration>{1s, 7s, 30s, 10min}) {
    ASSERT_TRUE(Call().ok());
    SetPartitioned(true);
    for (Duration elapsed{}; elapsed < length + 3s; elapsed += 100ms) {
      if (elapsed == length) SetPartitioned(false);
      client_.Send(kServerAddress, EchoRequest{Buffer::Copy(std::to_string(elapsed.count()))});
      simulator_.RunFor(100ms);
    }
    EXPECT_EQ(received_.back(), std::to_string((length + 2900ms).count()));
  }
  simulator_.RunFor(5min);
  EXPECT_EQ(GetServerMetric("rpc_server_connections"), 1);
}

TEST_F(RpcTest, ReplacesAnIdleConnectionAfterAPowerLoss) {
  StartServer();
  ASSERT_TRUE(Call().ok());
  simulator_.RunFor(10min);
  ASSERT_TRUE(Call().ok());
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 1);
  server_host_.CutPower();
  StartServer();
  simulator_.RunFor(20s);
  EXPECT_TRUE(Call().ok());
}

TEST_F(RpcTest, ReportsAnUnknownWireVersion) {
  const auto listener = *server_host_.runtime().network().Listen(kServerAddress);
  const auto& result = StartCall();
  const auto connection = *simulator_.Run(listener->Accept());
  ASSERT_TRUE(simulator_.Run(connection->CompleteHandshake()).ok());
  ASSERT_TRUE(simulator_.Run(connection->Write(CopyStruct(Preamble{.wire_version = 9}))).ok());
  simulator_.RunFor(10ms);
  EXPECT_EQ(result.value().code(), ErrorCode::kUnavailable);
  EXPECT_THAT(result->status().message, HasSubstr("wire version 9"));
}

TEST_F(RpcTest, RunsARequestAtMostOnceAndNeverAfterUnavailableUnderFaults) {
  StartServer();
  Runtime& random = simulator_.runtime();
  for (int index = 0; index < 60000; ++index) {
    StartCall({Buffer::Copy(std::to_string(index)), random.GetRandomDuration(50ms)}, random.GetRandomDuration(500ms));
    simulator_.RunFor(random.GetRandomDuration(20ms));
    switch (random.GetRandomBelow(500)) {
      case 0:
        server_host_.Kill();
        StartServer();
        break;
      case 1:
        server_host_.CutPower();
        StartServer();
        break;
      case 2:
        server_host_.Pause(false);
        break;
      case 3:
        simulator_.SetLinkBlocked("client", "server", true);
        break;
      case 4:
        simulator_.SetLinkBlocked("server", "client", true);
        break;
      case 5:
        calls_.Cancel();
        break;
      case 6:
      case 7:
      case 8:
        server_host_.Resume();
        SetPartitioned(false);
        break;
    }
  }
  simulator_.RunFor(1min);
  const std::multiset<std::string> received(received_.begin(), received_.end());
  for (size_t index = 0; index < results_.size(); ++index) {
    const size_t run_count = received.count(std::to_string(index));
    const ErrorCode code = results_[index] ? results_[index]->code() : ErrorCode::kOutcomeUnknown;
    ASSERT_LE(run_count, code == ErrorCode::kUnavailable ? 0 : 1);
    if (code == ErrorCode::kOk) ASSERT_EQ((**results_[index]).view(), std::to_string(index));
  }
  for (ErrorCode code : {ErrorCode::kOk, ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown}) {
    EXPECT_GT(CountResults(code), 1000);
  }
}

TEST_F(RpcTest, PacketLossOnABusyLinkIsRecordedWithoutALatePing) {
  StartServer();
  const auto call_repeatedly = [&] {
    for (int count = 0; count < 1000; ++count) ASSERT_TRUE(Call({.delay = 1ms}).ok());
  };
  call_repeatedly();
  EXPECT_EQ(client_.GetLastStallTime(kServerAddress), TimePoint());
  simulator_.SetHostLink("server", {.loss_percent = 5, .has_fast_retransmit = true});
  call_repeatedly();
  EXPECT_NE(client_.GetLastStallTime(kServerAddress), TimePoint());
}

}  // namespace
}  // namespace rowan
