// The confirmation of an upgrade, at the catalog's leader (docs/upgrading.md).
#pragma once

#include "base/feature_version.h"
#include "rpc/method.h"

namespace rowan {

// Commits `feature_version`, and returns once the live nodes know it. It has no effect if the cluster is already there.
// kBusy, with their names, unless all nodes answer now that they support it.
struct UpgradeClusterRequest {
  static constexpr Method kMethod{219, "UpgradeCluster", Role::kAdmin};
  using Response = Empty;

  FeatureVersion feature_version;
};

}  // namespace rowan
