// The deferred deletion of a live volume's unlinked inodes, unmapped chunks, uncovered history and overrides, and
// the flattening of a clone.
#pragma once

#include <algorithm>

#include "volume/map/live_volume.h"

namespace rowan::volume {

// Records that the operation at the header's version removed the last link of `inode`.
void AddUnlinkedInode(LiveVolume& volume, InodeId inode);
// Undoes the AddUnlinkedInode of `version`, whose inode has not been freed.
void RemoveUnlinkedInode(LiveVolume& volume, Version version);
// The version of the AddUnlinkedInode of `inode`, which has no link and has not been freed.
Version FindUnlinkVersion(LiveVolume& volume, const Inode& inode);
std::vector<InodeId> ListUnlinkedInodes(LiveVolume& volume, size_t max_count);
// Makes ReclaimBatch free the inodes that `command` selects. It replaces any sweep that is in progress.
void BeginInodeSweep(LiveVolume& volume, const FreeUnlinkedInodes& command);

// For ReclaimRecords::budget.
inline size_t GetReclamationBudget(uint32_t budget) { return budget != 0 ? budget : kReclamationBudget; }
// The records of a deleted volume that a step removes. They cost far less than those of a file.
inline size_t GetDeletionCount(size_t budget) { return std::min(4 * budget, kReclamationBudget); }

bool HasReclaimableRecords(LiveVolume& volume);
// Requires HasReclaimableRecords. Returns the number of records and extents processed, at least 1.
size_t ReclaimBatch(LiveVolume& volume, FeatureVersion feature_version, size_t budget);
// Reads about `budget` of the records that the next calls of ReclaimBatch need, and returns their number.
size_t TouchNextBatches(LiveVolume& volume, size_t budget);

}  // namespace rowan::volume
