#include "fuse/live/node_map.h"

#include "fuse/transactions/view_table.h"

namespace rowan {

uint64_t NodeMap::GetNodeInView(InodeId inode) const {
  return GetViewNode(views_->FindSlot(GetVolumeIndex(prefix_), GetBranchTag(inode)), inode);
}

InodeId NodeMap::GetInodeInView(uint64_t node) const {
  return AddBranchTag(GetBranchTag(views_->FindViewBySlot(GetViewSlot(node))->state.root),
                      RemoveBranchTag(InodeId(node)));
}

}  // namespace rowan
