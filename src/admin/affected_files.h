// Maps lost objects to the files that reference them, by walking a live volume.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace rowan {

// Appends to `paths` each file of `volume` that has an extent in one of `objects`, as VOLUME:/PATH, until `paths` has
// 1,000 elements. A block volume is listed by its name.
Status ListAffectedFiles(AdminClient& admin, const VolumeInfo& volume, const std::set<ObjectId>& objects,
                         std::vector<std::string>& paths);

}  // namespace rowan
