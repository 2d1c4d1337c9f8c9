#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

TEST_F(RpcTest, ServerPassesOnALowerLoadLevelThatExpires) {
  StartServer();
  Runtime& gateway = simulator_.AddHost("gateway").runtime();
  RpcClient gateway_client(gateway);
  const auto get_level_after_call = [&] {
    EXPECT_TRUE(simulator_.Run(gateway_client.Call(kServerAddress, EchoRequest{}, 1s)).ok());
    return server_host_.runtime().GetLoadLevel();
  };
  EXPECT_EQ(get_level_after_call(), 0);
  for (uint8_t level = 1; level <= Runtime::kMaxLoadLevel; ++level) {
    gateway.RaiseLoadLevel(level, gateway.Now());
    EXPECT_EQ(get_level_after_call(), level - 1);
  }
  simulator_.RunFor(60ms);
  EXPECT_EQ(get_level_after_call(), 0);
}

TEST_F(RpcTest, HostCannotRaiseTheLoadLevel) {
  StartServer();
  ASSERT_TRUE(Call().ok());
  client_host_.runtime().RaiseLoadLevel(Runtime::kMaxLoadLevel, client_host_.runtime().Now());
  ASSERT_TRUE(Call().ok());
  EXPECT_EQ(server_host_.runtime().GetLoadLevel(), 0);
}

}  // namespace
}  // namespace rowan
