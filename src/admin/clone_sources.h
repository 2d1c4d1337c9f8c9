// The sources of clones, whose objects the clones read.
#pragma once

#include <set>

#include "admin/admin_client.h"
#include "rpc/schema/catalog_admin.h"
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

// Every volume that has objects which are read, or will be after a restore. A purged one does while it has clones.
inline Result<std::vector<VolumeInfo>> ListVolumesWithObjects(AdminClient& admin) {
  ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest{.includes_deleted = true}));
  ROWAN_ASSIGN_OR_RETURN(const std::vector<CloneOverview> clones, ListClones(admin));
  std::vector<VolumeInfo> volumes;
  std::set<VolumeId> ids;
  for (const VolumeOverview& overview : overviews) {
    volumes.push_back(overview.info);
    ids.insert(overview.info.id);
  }
  for (const VolumeOverview& overview : overviews) {
    for (const CloneOverview& ancestor : ListAncestors(clones, overview.info.id)) {
      if (ids.insert(ancestor.source.id).second) volumes.push_back(ancestor.source);
    }
  }
  return volumes;
}

}  // namespace rowan
