#include "cli/cluster/upgrade_command.h"

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/common/output.h"
#include "rpc/schema/upgrade.h"

namespace rowan {
namespace {

Status RunUpgrade(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::OpenAnyVersion(options));
  const FeatureVersion previous_version = admin->topology().feature_version;
  const FeatureVersion version = std::max(previous_version, kLatestFeatureVersion);
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(UpgradeClusterRequest{version}));
  std::string text =
      fmt::format("The cluster {} has feature version {}.", version == previous_version ? "already" : "now", version);
  if (previous_version < kFeatureVersion6 && version >= kFeatureVersion6) {
    text +=
        "\nFrom now on, `rowan release publish` refuses changes that no transaction or import has made. Give nightly "
        "jobs that publish such changes --allow-uncommitted, or set ROWAN_ALLOW_UNCOMMITTED=1 for them."
        "\nRepeat `rowan access grant` for each grant of a directory. Until then it still shows the snapshots from "
        "before it.";
  }
  PrintResult(options, {{"previous_feature_version", previous_version.value()}, {"feature_version", version.value()}},
              text);
  return {};
}

}  // namespace

void AddUpgradeCommand(Command& cluster_group) {
  cluster_group.AddCommand("upgrade", "Enable this version's features once every node runs it; there is no way back",
                           RunUpgrade);
}

}  // namespace rowan
