// A mirror maps each range that its source has lost to a placeholder: an object that no store has.
#pragma once

#include <set>

#include "volume/operations/operations.h"

namespace rowan::volume {

// No shard issues it, so no store ever has an object of it.
inline constexpr Generation kLostObjectGeneration{1};

// Fails if `snapshot`, or the live volume if that is Version(), has a placeholder. No site could stage a release of it.
Status CheckHasNoLostRange(LiveVolume& volume, Version snapshot);

struct PlaceholderPage {
  std::set<ObjectId> placeholders;
  std::optional<size_t> next_range_index;
};
// The placeholders that only the hidden snapshot of a promotion references, among those of a bounded number of lost
// ranges. Nothing reads the data of that snapshot, so they are no loss.
PlaceholderPage ListReplacedPlaceholders(LiveVolume& volume, size_t first_range_index);

}  // namespace rowan::volume
