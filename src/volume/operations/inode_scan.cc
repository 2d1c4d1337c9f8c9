#include "volume/operations/inode_scan.h"

namespace rowan::volume {

InodeId VisitNextInodes(LiveVolume& volume, InodeId first_inode, size_t max_count,
                        absl::FunctionRef<void(const Inode&)> visit) {
  const RecordKey begin{RecordKind::kInode, first_inode};
  const RecordKey end{RecordKind::kInode, kEndInode};
  if (!GetBranchTag(first_inode)) {
    const std::optional<RecordKey> next_key = volume.map.VisitLiveRecords<Inode>(
        begin, end, max_count, [&](const RecordKey&, const Inode& inode) { visit(inode); });
    if (next_key) return next_key->inode;
  }
  size_t count = 0;
  for (const auto& [tag, branch] : volume.header.map.branches.branches) {
    if (tag < GetBranchTag(first_inode)) continue;
    for (const RecordKey& key : volume.map.ListStoredBranchKeys(branch, begin, end, max_count + 1 - count)) {
      if (count++ == max_count) return key.inode;
      const Cached<Inode>& inode = volume.map.LoadStoredBranchRecord<Inode>(branch, key.inode);
      if (inode.exists()) visit(inode.value);
    }
  }
  return kEndInode;
}

}  // namespace rowan::volume
