// Fills the RecordCache for a page of changes by merged scans, instead of a point read or a seek for each record.
#pragma once

#include <span>
#include <vector>

#include "volume/map/volume_map.h"

namespace rowan::volume {

// Caches what VolumeMap::Load returns for the chunks, entries and inodes among `keys`, and what VolumeMap::Find returns
// at `snapshots` for those of `snapshot_kind`. It changes no result.
void PreloadRecords(VolumeMap& map, std::vector<RecordKey> keys, RecordKind snapshot_kind,
                    std::span<const Version> snapshots);

}  // namespace rowan::volume
