// A mirror's copies of its source's snapshots. Only they have NamedSnapshot::source_version, so the snapshots that were
// taken on the mirror itself are never touched.
#pragma once

#include "rpc/schema/mirror.h"
#include "volume/operations.h"

namespace rowan::volume {

// Creates and deletes copies as `step` says. The live volume has the content of the source's `source_version`. Returns
// the names that could not be created.
std::vector<std::string> UpdateMirroredSnapshots(const OperationContext& context, Version source_version,
                                                 const FinishMirrorRound& step);

}  // namespace rowan::volume
