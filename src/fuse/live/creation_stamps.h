// The Attributes::creation_stamp of each inode that the kernel has been told of. It is part of the inode's generation,
// which the mount must repeat for a probe, also after a takeover.
//
// The inodes with one stamp have consecutive numbers, so one range covers them. An inode's result never changes once it
// has been recorded, because the kernel would fail its descriptors with EIO.
#pragma once

#include <map>

#include "rpc/schema/file_types.h"

namespace rowan {

struct CreationStamps {
  struct Range {
    InodeId last_inode;
    uint32_t stamp = 0;
  };

  // Further stamps count as 0.
  static constexpr size_t kMaxRangeCount = 4096;

  // Returns true if `ranges` has changed.
  bool RecordStamp(InodeId inode, uint32_t stamp);
  uint32_t GetStamp(InodeId inode) const;

  std::map<InodeId, Range> ranges;  // By their first inodes.
};

}  // namespace rowan
