#include "simulation/scenario.h"

namespace rowan {
namespace {

using StoreRemovalTest = ScenarioTest;

TEST_F(StoreRemovalTest, NewCatalogLeaderWaitsForTheReportOfADrainedStore) {
  StartCluster();
  const std::string store = Run(cluster_->AddNode(NodeKind::kStore));
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(DrainNodeRequest{cluster_->MakeRequestId(), store})), IsOk());
  cluster_->RunFor(30s);

  const std::string former_leader = cluster_->FindLeader(kCatalogGroup);
  SetLinksBlocked(store, NodeKind::kMeta, true);
  GetHost(former_leader).Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return Run(cluster_->CallCatalog(ListVolumesRequest{})).ok(); }));
  const auto removal = Start(cluster_->RemoveNode(store));
  cluster_->RunFor(100ms);
  SetLinksBlocked(store, NodeKind::kMeta, false);
  EXPECT_THAT(Run(removal.Get()), IsOk());
}

}  // namespace
}  // namespace rowan
