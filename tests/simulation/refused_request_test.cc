#include "simulation/scenario.h"

namespace rowan {
namespace {

using RefusedRequestTest = ScenarioTest;

TEST_F(RefusedRequestTest, RetryGetsTheFirstRefusalAfterItsCauseHasEnded) {
  StartCluster();
  const DrainNodeRequest request{cluster_->MakeRequestId(), "gateway-2"};
  const Status refusal = Run(cluster_->CallCatalog(request)).status();
  ASSERT_THAT(refusal.message, testing::HasSubstr("gateway-2"));
  ASSERT_EQ(Run(cluster_->AddNode(NodeKind::kGateway)), "gateway-2");
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  EXPECT_EQ(Run(cluster_->CallCatalog(request)).status().message, refusal.message);
}

}  // namespace
}  // namespace rowan
