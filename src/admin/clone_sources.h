// The sources of clones, whose objects the clones read.
#pragma once

#include "admin/admin_client.h"
#include "rpc/schema/clone.h"

namespace rowan {

inline Result<std::vector<CloneOverview>> ListClones(AdminClient& admin) {
  if (!admin.topology().HasFeatureVersion(kFeatureVersion5)) return std::vector<CloneOverview>();
  return admin.CallCatalog(ListClonesRequest());
}

// The source of `volume`, then the source of that one, and so on.
inline std::vector<CloneOverview> ListAncestors(const std::vector<CloneOverview>& clones, VolumeId volume) {
  std::vector<CloneOverview> ancestors;
  while (true) {
    const auto clone = std::ranges::find(clones, volume, &CloneOverview::clone);
    if (clone == clones.end()) return ancestors;
    volume = ancestors.emplace_back(*clone).source.id;
  }
}

}  // namespace rowan
