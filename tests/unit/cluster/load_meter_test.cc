#include "cluster/load_meter.h"

#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

class LoadMeterTest : public RpcTest {
 protected:
  LoadMeterTest() {
    StartServer();
    meter_.RegisterMetered(*server_, this, &LoadMeterTest::HandleRead);
  }

  Task<Result<ReadResponse>> HandleRead(const PeerIdentity& /*peer*/, ReadRequest /*request*/) {
    max_level_ = std::max(max_level_, server_host_.runtime().GetLoadLevel());
    co_await server_host_.runtime().Sleep(100ms);
    co_return ReadResponse{};
  }

  // Sends concurrent requests over one link per element of `request_counts`, and returns the highest load level.
  uint8_t MeasureLevel(std::initializer_list<size_t> request_counts) {
    max_level_ = 0;
    std::deque<RpcClient> clients;
    std::vector<Task<Result<ReadResponse>>> calls;
    for (const size_t count : request_counts) {
      RpcClient& client = clients.emplace_back(client_host_.runtime());
      for (size_t index = 0; index < count; ++index) calls.push_back(client.Call(kServerAddress, ReadRequest{}, 10s));
    }
    for (const auto& result : simulator_.Run(RunAll(std::move(calls)))) EXPECT_TRUE(result.ok());
    return max_level_;
  }

  LoadMeter meter_{server_host_.runtime()};
  uint8_t max_level_ = 0;
};

TEST_F(LoadMeterTest, OnlyManyRequestsOfSeveralLinksRaiseTheLoadLevel) {
  EXPECT_EQ(MeasureLevel({5, 5, 5}), 0);
  EXPECT_EQ(MeasureLevel({8, 8}), Runtime::kMaxLoadLevel);
  EXPECT_EQ(MeasureLevel({64}), 0);
}

}  // namespace
}  // namespace rowan
