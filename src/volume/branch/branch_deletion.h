// Deletes what an ended branch has left: its records, with their references and charges, and its rows in other tables.
// Its rows in kUnlinkedInodes and kRemovalQueue name absent inodes, and ordinary reclamation drops them.
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

// BranchTag() if there is none.
BranchTag FindEndedBranch(const VolumeHeader& header);
// Does a bounded amount of work. The last call removes the branch from the header.
void DeleteBranchRecords(LiveVolume& volume, BranchTag tag);

}  // namespace rowan::volume
