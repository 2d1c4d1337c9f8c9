// Rowan 0.2 and 0.3 could lose map records on every replica. Such an inode has Inode::lacks_records, and then the
// absence of a record proves nothing: its holes and its absent names give kIoError, and the rest stays readable.
#pragma once

#include <span>

#include "volume/map/live_volume.h"

namespace rowan::volume {

// Sets Inode::lacks_records in every version of `inodes`. The next difference has the live ones, so mirrors learn it.
void MarkIncompleteInodes(LiveVolume& volume, std::span<const InodeId> inodes);

inline Status MakeMissingRecordsError(InodeId inode) {
  return MakeError(ErrorCode::kIoError, "inode {} lacks map records; run `rowan fsck`", inode);
}

}  // namespace rowan::volume
