// Mixed wire versions and the change of the feature version, under load. A node of an earlier wire version stands in
// for that release. tests/upgrade runs the real one.
#include "rpc/schema/upgrade.h"

#include "node/directory_identity.h"
#include "runtime/record_file.h"
#include "simulation/cluster_load.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::HasSubstr;

void SetWireVersion(NodeConfig& config, uint16_t wire_version) {
  config.rpc_client.max_wire_version = config.rpc_server.max_wire_version = wire_version;
}

class UpgradeTest : public testing::TestWithParam<uint64_t> {
 protected:
  void RestartNode(const std::string& name, uint16_t wire_version) {
    std::ignore = cluster_.Run(cluster_.StopNode(name));
    SetWireVersion(cluster_.config(), wire_version);
    cluster_.StartNode(name);
    cluster_.RunFor(700ms);
    ASSERT_THAT(cluster_.WaitUntilHealthy(), IsOk());
  }
  void RestartInRandomOrder(uint16_t wire_version) {
    for (std::vector<std::string> names = cluster_.ListNodes(); !names.empty();) {
      const std::string name = random_.Choose(names);
      std::erase(names, name);
      RestartNode(name, wire_version);
    }
  }
  Status Upgrade() { return cluster_.Run(cluster_.CallCatalog(UpgradeClusterRequest{kLatestFeatureVersion})).status(); }
  uint32_t GetDirectoryFormat(const std::string& name) {
    Disk& disk = cluster_.GetHost(name).runtime().disk();
    return cluster_.Run(LoadRecord<DirectoryIdentity>(disk, kDirectoryIdentityPaths[0]))->format_version;
  }

  const uint64_t seed_ = GetParam();
  RandomSource random_{seed_};
  SimulatedCluster cluster_{{.seed = seed_, .store_count = 5, .site_count = 2, .configure = [](NodeConfig& config) {
                               SetWireVersion(config, kMinWireVersion);
                               config.meta.catalog.initial_feature_version = GetMaxFeatureVersion(kMinWireVersion);
                             }}};
};

TEST_P(UpgradeTest, RollingUpgradeAndDowngradeGiveNoError) {
  ClusterLoad load(cluster_, {.seed = seed_, .uses_default_clients = true});
  load.context().expects_success = true;
  RestartInRandomOrder(kWireVersion);
  RestartInRandomOrder(kMinWireVersion);
  RestartInRandomOrder(kWireVersion);

  RestartNode("store-1", kMinWireVersion);
  EXPECT_THAT(Upgrade().message, HasSubstr("too old for feature version 6: store-1;"));
  RestartNode("store-1", kWireVersion);
  EXPECT_EQ(GetDirectoryFormat("meta-0"), kMinWireVersion);
  EXPECT_THAT(Upgrade(), IsOk());
  EXPECT_THAT(Upgrade(), IsOk());
  cluster_.RunFor(5s);
  for (const std::string& name : cluster_.ListNodes()) EXPECT_EQ(GetDirectoryFormat(name), 6) << name;
  load.Finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rowan
