// What is copied when a store returns after its replacement has begun.
#include "simulation/scenario.h"

namespace rowan {
namespace {

// The parameter is the number of stores: 4 keep copies, and 7 fragments.
class StoreReturnTest : public ScenarioTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr uint64_t kCallBytes = 160 * kKiB;

  StoreReturnTest() {
    StartCluster({.store_count = GetParam(), .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = 0;
                    config.gateway.payload.group_rotation_bytes = 1;
                  }});
    client_ = &MountVolume();
    file_ = *Run(client_->CreateFile("frame"));
    Append(100);
    EXPECT_THAT(WaitForCleanStorage(), IsOk());
    original_groups_ = ListGroups();
  }

  void Append(uint64_t count) {
    for (; count > 0; --count, ++call_count_) {
      ASSERT_THAT(Run(client_->WritePattern(file_, {call_count_ * kCallBytes, kCallBytes}, call_count_ + 1)), IsOk());
    }
  }

  std::vector<PlacementGroup> ListGroups() {
    return Run(cluster_->CallCatalog(GetTopologyRequest{}))->placement_groups;
  }
  size_t CountGroupsOf(const std::string& name) {
    return std::ranges::count_if(ListGroups(), [&](const PlacementGroup& group) {
      return std::ranges::count(group.stores, cluster_->GetNode(name).id) > 0;
    });
  }
  bool IsChanging() {
    return std::ranges::any_of(ListGroups(), [](const auto& group) { return !group.previous_stores.empty(); });
  }

  void ExpectOriginalPlacementAndContent() {
    cluster_->RunFor(30s);
    ASSERT_THAT(WaitForCleanStorage(), IsOk());
    const std::vector<PlacementGroup> groups = ListGroups();
    for (size_t index = 0; index < groups.size(); ++index) {
      EXPECT_EQ(groups[index].stores, original_groups_.at(index).stores) << index;
    }
    for (uint64_t index = 0; index < call_count_; ++index) {
      ASSERT_THAT(Read(*client_, file_, {index * kCallBytes, kCallBytes}), IsOkAndHolds(index + 1));
    }
  }

  SimulatedClient* client_ = nullptr;
  InodeId file_;
  uint64_t call_count_ = 0;
  std::vector<PlacementGroup> original_groups_;
};

TEST_P(StoreReturnTest, ReplacedStoreGetsItsGroupsBackAndCopiesOnlyWhatItHasMissed) {
  GetHost("store-0").Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountGroupsOf("store-0") == 0 && !IsChanging(); }));
  Append(10);
  cluster_->StartNode("store-0");
  ExpectOriginalPlacementAndContent();
  EXPECT_LE(cluster_->GetMetric("store_repaired_objects_total", "store-0"), 10);
}

TEST_P(StoreReturnTest, UnfinishedReplacementIsCancelledAndKeepsTheWritesOfItsEpoch) {
  GetHost("store-0").Kill();
  cluster_->RunFor(20s);
  const std::vector<std::string> stores = cluster_->ListNodes(NodeKind::kStore);
  const auto set_peer_links_cut = [&](bool is_cut) {
    for (const std::string& name : stores) SetLinksBlocked(name, NodeKind::kStore, is_cut);
  };
  set_peer_links_cut(true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsChanging(); }));
  cluster_->RunFor(2s);
  Append(40);
  const size_t group_count = CountGroupsOf("store-0");
  const uint64_t initial_count = cluster_->GetMetric("store_repaired_objects_total");
  cluster_->StartNode("store-0");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountGroupsOf("store-0") > group_count; }));
  cluster_->RunFor(2s);
  set_peer_links_cut(false);
  ExpectOriginalPlacementAndContent();
  EXPECT_LE(cluster_->GetMetric("store_repaired_objects_total") - initial_count, 40);
}

INSTANTIATE_TEST_SUITE_P(Layouts, StoreReturnTest, testing::Values(4, 7));

}  // namespace
}  // namespace rowan
