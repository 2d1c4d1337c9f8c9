// Frames share writes only while a busy client's packets queue, or while its server asks for it.
#include "rpc/admission_policy.h"
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

class FixedIntervalPolicy final : public AdmissionPolicy {
 public:
  ResourceLoad GetLoad(uint64_t /*request_class*/, Lane /*lane*/) override { return {}; }
  Duration GetWriteInterval(TimePoint /*now*/) const override { return 8ms; }
};

class WritePacingTest : public RpcTest {
 protected:
  WritePacingTest() {
    simulator_.SetNetworkLatency(50us);
    StartServer();
    EXPECT_TRUE(Call().ok());
  }

  // Makes a call every `interval` for two seconds, and counts the writes of the last one.
  void RunCalls(Duration interval) {
    for (int second = 0; second < 2; ++second) {
      client_write_count_ = GetClientMetric("rpc_writes_total");
      server_write_count_ = GetServerMetric("rpc_writes_total");
      for (Duration time{}; time < 1s; time += interval) {
        StartCall();
        simulator_.RunFor(interval);
      }
    }
    client_write_count_ = GetClientMetric("rpc_writes_total") - client_write_count_;
    server_write_count_ = GetServerMetric("rpc_writes_total") - server_write_count_;
  }

  uint64_t client_write_count_ = 0;
  uint64_t server_write_count_ = 0;
};

TEST_F(WritePacingTest, BusyClientWaitsOnlyWhileItsPacketsQueue) {
  client_.EnableWritePacing();
  RunCalls(250us);
  EXPECT_GE(client_write_count_, 3990);
  simulator_.SetNetworkLatency(10ms);
  for (int count = 0; count < 2; ++count) RunCalls(250us);
  EXPECT_LT(client_write_count_, 200);
  simulator_.SetNetworkLatency(50us);
  for (int count = 0; count < 10; ++count) RunCalls(250us);
  EXPECT_GE(client_write_count_, 3990);
  simulator_.RunFor(1s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), results_.size());
}

TEST_F(WritePacingTest, ClientWithFewRequestsNeverWaits) {
  client_.EnableWritePacing();
  simulator_.SetNetworkLatency(10ms);
  for (int count = 0; count < 5; ++count) RunCalls(1ms);
  EXPECT_GE(client_write_count_, 990);
}

TEST_F(WritePacingTest, ServerPacesAHostsLinkInBothDirections) {
  server_->SetAdmissionPolicy(std::make_unique<FixedIntervalPolicy>());
  RunCalls(1ms);
  EXPECT_NEAR(client_write_count_, 125, 10);
  EXPECT_NEAR(server_write_count_, 125, 10);
}

TEST_F(WritePacingTest, CallsThatAreRarerThanTheIntervalDoNotWait) {
  server_->SetAdmissionPolicy(std::make_unique<FixedIntervalPolicy>());
  for (int count = 0; count < 50; ++count) {
    simulator_.RunFor(10ms);
    ASSERT_TRUE(Call().ok());
  }
  // A reply may follow a heartbeat, which the server sends if a request arrives in parts.
  EXPECT_LE(GetServerMetric("rpc_paced_writes_total"), 5);
  EXPECT_EQ(GetClientMetric("rpc_paced_writes_total"), 0);
}

}  // namespace
}  // namespace rowan
