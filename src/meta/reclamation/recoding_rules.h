// When an object is worth a rewrite within its storage class. RecodingScanner and Archiver share these rules.
#pragma once

#include "volume/shard/shard_garbage.h"

namespace rowan {

// As for compaction: a target that is left alone takes at most 1.25 times its live bytes.
inline constexpr double kMinTargetUtilization = 0.8;
// All objects are listed again whenever a further part of this size of the targets has died.
inline constexpr uint64_t kTargetGarbageDivisor = 20;

// Whether the stored `object` should get the layout with `data_fragment_count`, which is 1 for copies.
inline bool IsLayoutOutdated(const ObjectId& object, uint32_t data_fragment_count) {
  // A wider layout is worth a rewrite if the present one takes this much more space.
  constexpr double kMinOverheadRatio = 1.1;
  const uint32_t present_count = std::max(object.placement.data_fragment_count(), 1U);
  return data_fragment_count == 1
             ? present_count > 1
             : GetStorageOverhead(present_count) > kMinOverheadRatio * GetStorageOverhead(data_fragment_count);
}

}  // namespace rowan
