#include "rpc/peer_directory.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

TEST(PeerDirectoryTest, OnlyAPossibleMetaServerMaySendAsAnUnknownNode) {
  const PeerDirectory peers{.names_by_node = {{NodeId(1), "meta-0"}, {NodeId(2), "store-0"}},
                            .non_meta_names = {"store-0"}};
  EXPECT_TRUE(peers.CheckSender(NodeId(2), {"store-0", Role::kServer}).ok());
  EXPECT_EQ(peers.CheckSender(NodeId(3), {"store-0", Role::kServer}).code, ErrorCode::kUnavailable);
  EXPECT_TRUE(peers.CheckSender(NodeId(3), {"meta-3", Role::kServer}).ok());
}

}  // namespace
}  // namespace rowan
