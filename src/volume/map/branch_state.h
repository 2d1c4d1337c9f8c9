// The branches of a volume: writable overlays on its snapshots (journal/branches.md).
//
// A branch's records are those of tagged inodes (rpc/schema/transaction.h). It stores only what it has changed, in the
// table kBranchRecords, with a tombstone for a deletion, and *inherits* every other record from its base snapshot. No
// snapshot covers that table, so differences, releases and mirrors never see a branch.
//
// A stored chunk of a branch holds a full reference for each of its extents. An inherited one relies on the base, whose
// extents compaction therefore leaves alone (RecordHistory::IsFrozen).
#pragma once

#include <map>

#include "rpc/schema/transaction.h"
#include "volume/map/keys.h"
#include "volume/map/record_cache.h"

namespace rowan::volume {

// The stamps of a branch's records. All exceed every snapshot. The first is only cached, and the last only stored.
inline constexpr Version kInheritedStamp{kMaxInteger - 4};
inline constexpr Version kBranchStamp{kMaxInteger - 3};
inline constexpr Version kTombstoneStamp{kMaxInteger - 2};

struct Branch {
  using Format = StoredRecordFormat;

  // Whether the untagged `inode` was created after the base.
  bool IsNew(InodeId inode) const { return inode > last_base_inode; }

  Version base;  // The branch holds a reference to it, until it ends.
  InodeId root;  // Untagged.
  InodeId last_base_inode;
  uint64_t write_count = 0;  // At least the number of its stored records.
  // The records of an ended branch read as absent. Those below `deletion_cursor` have been deleted.
  bool has_ended = false;
  RecordKey deletion_cursor;
};

struct BranchState {
  using Format = StoredRecordFormat;

  std::map<BranchTag, Branch> branches;
  // While this branch is being committed, it *claims* each inode for which it stores a record. Nothing else changes a
  // claimed live inode, or its entries, chunks and xattrs.
  BranchTag claiming_branch;
  // Set while that branch is partly merged. Readers get the records of claimed inodes from this snapshot.
  Version merge_snapshot;
};

// Whether `record`, which may be absent, was loaded for a tagged inode of an open branch.
inline bool IsBranchRecord(const CacheEntry& record) {
  KeyReader reader(record.key);
  reader.ReadByte(), reader.ReadInteger();
  return static_cast<VolumeTable>(reader.ReadByte()) == VolumeTable::kBranchRecords;
}

}  // namespace rowan::volume
