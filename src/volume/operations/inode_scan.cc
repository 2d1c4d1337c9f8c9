#include "volume/operations/inode_scan.h"

namespace rowan::volume {
namespace {

// VolumeMap::VisitLiveRecords would read each record again through all layers, and displace the cache with them.
std::optional<RecordKey> VisitInodesOfClone(LiveVolume& volume, const RecordKey& begin, const RecordKey& end,
                                            size_t max_count, absl::FunctionRef<void(const Inode&)> visit) {
  const RecordPage page = volume.map.List(begin, end, Version(), max_count);
  for (const Record& record : page.records) {
    if (const Inode* cached = volume.map.cache().Peek<Inode>(volume.MakeKey(VolumeTable::kLive, record.key))) {
      visit(*cached);
    } else {
      visit(DecodeStored<Inode>(volume.store(), record.payload));
    }
  }
  return page.next_key;
}

}  // namespace

InodeId VisitNextInodes(LiveVolume& volume, InodeId first_inode, size_t max_count,
                        absl::FunctionRef<void(const Inode&)> visit) {
  const RecordKey begin{RecordKind::kInode, first_inode};
  const RecordKey end{RecordKind::kInode, kEndInode};
  if (!GetBranchTag(first_inode)) {
    const std::optional<RecordKey> next_key =
        volume.map.history().HasInheritedLayers()
            ? VisitInodesOfClone(volume, begin, end, max_count, visit)
            : volume.map.VisitLiveRecords<Inode>(begin, end, max_count,
                                                 [&](const RecordKey&, const Inode& inode) { visit(inode); });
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
