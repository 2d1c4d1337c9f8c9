// A mirror maps each range that its source has lost to a placeholder: an object that no store has.
#pragma once

#include <set>

#include "volume/operations/operations.h"

namespace rowan::volume {

// No shard issues it, so no store ever has an object of it.
inline constexpr Generation kLostObjectGeneration{1};

// Fails if `snapshot`, or the live volume if that is Version(), has a placeholder. No site could stage a release of it.
Status CheckHasNoLostRange(LiveVolume& volume, Version snapshot);

// The placeholders that only the hidden snapshot of a promotion references. Nothing reads the data of that snapshot,
// so they are no loss. The work is bounded, and so the result may be incomplete.
std::set<ObjectId> ListReplacedPlaceholders(LiveVolume& volume);

}  // namespace rowan::volume
