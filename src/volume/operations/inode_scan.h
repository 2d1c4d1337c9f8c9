#pragma once

#include <absl/functional/function_ref.h>

#include "volume/map/live_volume.h"

namespace rowan::volume {

// Visits up to `max_count` live inodes from `first_inode` on, and after the last of them as many that branches have
// stored. Returns the next inode, or kEndInode.
InodeId VisitNextInodes(LiveVolume& volume, InodeId first_inode, size_t max_count,
                        absl::FunctionRef<void(const Inode&)> visit);

}  // namespace rowan::volume
