// What CompactionScanner and PeriodicScanner have in common.
#pragma once

#include <map>

#include "volume/map/live_volume.h"
#include "volume/shard/shard_garbage.h"

namespace rowan::volume {

using LiveVolumes = std::map<VolumeId, LiveVolume>;

// Objects that are left alone take at most 1 / 0.8 = 1.25 times their live bytes.
inline constexpr double kMinObjectUtilization = 0.8;
// The same for an object outside the default storage class.
inline constexpr double kMinColdUtilization = 0.5;
// Above this, the volume as a whole is within the same bound, and a pass is not worth its reads.
inline constexpr double kMinVolumeUtilization = 0.85;

inline double GetUtilization(const ObjectRecord& object) {
  return static_cast<double>(object.referenced_bytes) / object.size;
}
// True if the extents that refer to an object add up to more than it has, as after `cp`. Each would get its own copy
// in a merge, so they are never merged.
inline bool IsShared(double utilization) { return utilization > 1; }
double GetUtilization(const ObjectTotals& totals);
// True if the totals prove that at least `min_utilization` of the volume's stored bytes are live.
bool IsProvenCompact(const VolumeHeader& header, double min_utilization);

// Appends `extent` to the last of `candidates`, or to a new one if it does not fit.
void AddExtent(std::vector<CompactionCandidate>& candidates, InodeId inode, const Extent& extent,
               bool is_history = false);
// The number of extents that a rewrite would eliminate. It is 0 afterwards, so no range is rewritten forever.
size_t CountMergeableExtents(std::span<const Extent> extents);

}  // namespace rowan::volume
