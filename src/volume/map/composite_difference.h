// Differences from or to a composite snapshot: those of the base snapshots, corrected by the overrides.
#pragma once

#include "volume/map/difference.h"

namespace rowan::volume {

// As ReadDifferencePage, for two snapshots of which at least one is composite.
Result<DifferencePage> ReadCompositeDifferencePage(RecordHistory& history, Version base, Version target,
                                                   std::string_view cursor, size_t max_count);

}  // namespace rowan::volume
