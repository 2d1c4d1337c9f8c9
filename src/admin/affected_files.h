// Maps lost objects to the files that reference them, by walking a live volume.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace rowan {

// The unreadable ranges of each object.
using LostObjects = std::map<ObjectId, std::vector<ByteRange>>;

// The unreadable parts of `range`, with offsets from its start.
std::vector<ByteRange> FindLostParts(const LostObjects& objects, const ObjectRange& range);

// Appends to `paths` each file of `volume` that has an unreadable byte in `objects`, as VOLUME:/PATH. kTooLarge if
// `paths` would exceed 1,000 elements. A block volume is listed by its name.
Status ListAffectedFiles(AdminClient& admin, const VolumeInfo& volume, const LostObjects& objects,
                         std::vector<std::string>& paths);

}  // namespace rowan
