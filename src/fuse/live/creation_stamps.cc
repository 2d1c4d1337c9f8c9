#include "fuse/live/creation_stamps.h"

namespace rowan {

bool CreationStamps::RecordStamp(InodeId inode, uint32_t stamp) {
  if (stamp == 0 || GetStamp(inode) != 0) return false;
  const auto next = ranges.upper_bound(inode);
  if (next != ranges.begin() && std::prev(next)->second.stamp == stamp) {
    std::prev(next)->second.last_inode = inode;
  } else if (next != ranges.end() && next->second.stamp == stamp) {
    ranges[inode] = ranges.extract(next).mapped();
  } else if (ranges.size() < kMaxRangeCount) {
    ranges[inode] = {inode, stamp};
  } else {
    return false;
  }
  return true;
}

uint32_t CreationStamps::GetStamp(InodeId inode) const {
  const auto next = ranges.upper_bound(inode);
  return next != ranges.begin() && inode <= std::prev(next)->second.last_inode ? std::prev(next)->second.stamp : 0;
}

}  // namespace rowan
