#include "client/connection/server_pool.h"

#include <gtest/gtest.h>

#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

// The memory budget of the client's gateway holds 32 requests. The other gateway is idle.
class ServerPoolTest : public testing::Test {
 protected:
  ServerPoolTest() {
    for (RpcServer* server : {&busy_server_, &idle_server_}) {
      server->Register<ListServersRequest>([this](const PeerIdentity&, ListServersRequest) -> Task<Result<ServerList>> {
        co_return ServerList{.gateways = endpoints_, .feature_version = kLatestFeatureVersion};
      });
    }
    busy_server_.Register<ReadRequest>([this](const PeerIdentity&, ReadRequest) -> Task<Result<ReadResponse>> {
      co_await pool_.runtime().Sleep(service_time_);
      if (refuses_all_reads_) co_return MakeError(ErrorCode::kOverloaded);
      co_return ReadResponse();
    });
    idle_server_.Register<ReadRequest>(
        [](const PeerIdentity&, ReadRequest) -> Task<Result<ReadResponse>> { co_return ReadResponse(); });
    EXPECT_TRUE(busy_server_.Listen(endpoints_[0].address).ok());
    EXPECT_TRUE(idle_server_.Listen(endpoints_[1].address).ok());
    EXPECT_TRUE(simulator_.Run(pool_.Connect()).ok());
  }

  void RunReads(size_t read_count) {
    std::vector<Task<Result<ReadResponse>>> reads;
    while (reads.size() < read_count) reads.push_back(pool_.Call(ReadRequest{}));
    for (const Result<ReadResponse>& result : simulator_.Run(RunAll(std::move(reads)))) ASSERT_TRUE(result.ok());
  }

  const std::vector<Endpoint> endpoints_{{"busy", "busy:1"}, {"idle", "idle:1"}};
  Duration service_time_{};
  bool refuses_all_reads_ = false;
  Simulator simulator_{1};
  RpcServer busy_server_{simulator_.AddHost("busy").runtime(), {.request_budget_bytes = 2 * kMiB}};
  RpcServer idle_server_{simulator_.AddHost("idle").runtime()};
  RpcClient rpc_client_{simulator_.AddHost("host", Role::kClient).runtime()};
  ServerPool pool_{rpc_client_, {.servers = endpoints_, .preferred_server = "busy"}};
};

TEST_F(ServerPoolTest, StaysOnAGatewayThatItsOwnBacklogDelays) {
  service_time_ = 100ms;
  RunReads(2000);
  EXPECT_EQ(pool_.current_address(), endpoints_[0].address);
}

TEST_F(ServerPoolTest, StaysOnAGatewayThatRefusesSomeReadsAndCompletesOthers) {
  service_time_ = 1200ms;
  RunReads(200);
  EXPECT_EQ(pool_.current_address(), endpoints_[0].address);
}

TEST_F(ServerPoolTest, LeavesAGatewayThatRefusesAllReads) {
  refuses_all_reads_ = true;
  RunReads(1);
  EXPECT_EQ(pool_.current_address(), endpoints_[1].address);
}

TEST_F(ServerPoolTest, BacklogOfOneUserDelaysNoOtherUser) {
  for (const auto get_window : {&ServerPool::upload_window, &ServerPool::download_window}) {
    current_task_user_id = 1000;
    TransferWindow::Transfer backlog((pool_.*get_window)(), 4 * kMiB);
    EXPECT_TRUE(backlog.TryStart());
    EXPECT_FALSE(TransferWindow::Transfer((pool_.*get_window)(), kKiB).TryStart());
    current_task_user_id = 1001;
    EXPECT_TRUE(TransferWindow::Transfer((pool_.*get_window)(), kKiB).TryStart());
  }
  current_task_user_id = kUnknownUserId;
}

}  // namespace
}  // namespace rowan
