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

class UpgradeTest : public testing::TestWithParam<std::tuple<uint64_t, uint16_t>> {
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
  Status Upgrade() { return cluster_.Run(cluster_.CallCatalog(UpgradeClusterRequest{kFeatureVersion4})).status(); }
  uint32_t GetDirectoryFormat(const std::string& name) {
    Disk& disk = cluster_.GetHost(name).runtime().disk();
    return cluster_.Run(LoadRecord<DirectoryIdentity>(disk, kDirectoryIdentityPaths[0]))->format_version;
  }

  const uint64_t seed_ = std::get<0>(GetParam());
  const uint16_t old_wire_version_ = std::get<1>(GetParam());
  RandomSource random_{seed_};
  SimulatedCluster cluster_{{.seed = seed_, .store_count = 5, .site_count = 2, .configure = [this](NodeConfig& config) {
                               SetWireVersion(config, old_wire_version_);
                               config.meta.catalog.initial_feature_version = GetMaxFeatureVersion(old_wire_version_);
                             }}};
};

TEST_P(UpgradeTest, RollingUpgradeAndDowngradeGiveNoError) {
  ClusterLoad load(cluster_, {.seed = seed_, .uses_default_clients = true});
  load.context().expects_success = true;
  RestartInRandomOrder(kWireVersion);
  RestartInRandomOrder(old_wire_version_);
  RestartInRandomOrder(kWireVersion);

  RestartNode("store-1", old_wire_version_);
  EXPECT_THAT(Upgrade().message, HasSubstr("too old for feature version 4: store-1;"));
  RestartNode("store-1", kWireVersion);
  EXPECT_EQ(GetDirectoryFormat("meta-0"), old_wire_version_);
  EXPECT_THAT(Upgrade(), IsOk());
  EXPECT_THAT(Upgrade(), IsOk());
  cluster_.RunFor(5s);
  for (const std::string& name : cluster_.ListNodes()) EXPECT_EQ(GetDirectoryFormat(name), 4) << name;
  load.Finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeTest,
                         testing::Combine(testing::Values<uint64_t>(1, 2, 3), testing::Values<uint16_t>(2, 3)));

class NewOperationTest : public ScenarioTest, public testing::WithParamInterface<FeatureVersion> {};

TEST_P(NewOperationTest, HasTheSameEffectBeforeAndAfterAnUpgrade) {
  StartCluster({.configure = [](NodeConfig& config) { config.meta.catalog.initial_feature_version = GetParam(); }});
  VolumeClient& client = MountVolume().volume();
  ASSERT_EQ(client.feature_version(), GetParam());
  const InodeId file = Run(client.Mutate(CreateInode{kRootInode, "file", S_IFREG | 06640}))->attributes->inode;
  ASSERT_THAT(Run(client.Mutate(NoOperation{})), IsOk());
  ASSERT_THAT(Run(client.Mutate(ClearSetgid{file})), IsOk());
  EXPECT_EQ(Run(client.reader().RunQuery(GetAttributesQuery{file}))->mode, S_IFREG | 04640);
}

INSTANTIATE_TEST_SUITE_P(FeatureVersions, NewOperationTest,
                         testing::Values(kFeatureVersion2, kFeatureVersion3, kFeatureVersion4));

}  // namespace
}  // namespace rowan
