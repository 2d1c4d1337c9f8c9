// Translates the difference between two snapshots into the changes of files that a mirror needs.
#pragma once

#include "rpc/schema/mirror.h"
#include "volume/map/volume_map.h"

namespace rowan::volume {

// Examines about `max_record_count` records. kStale if either snapshot of `request` is missing.
Result<MirrorPage> ReadMirrorPage(VolumeMap& map, const ReadMirrorPageRequest& request, size_t max_record_count);

}  // namespace rowan::volume
