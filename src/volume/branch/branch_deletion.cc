#include "volume/branch/branch_deletion.h"

#include "volume/branch/commit.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/lock_records.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

// Returns the number of extents.
size_t DeleteRecord(LiveVolume& volume, const Branch& branch, const RecordKey& key) {
  VolumeMap& map = volume.map;
  size_t extent_count = 0;
  if (key.kind == RecordKind::kChunk) {
    Cached<Chunk>& chunk = map.LoadStoredBranchRecord<Chunk>(branch, key.inode, key.index);
    for (const ChunkExtent& extent : chunk->extents) map.objects().RemoveReference(extent.GetSource(map.lineage()));
    extent_count = chunk->extents.size();
    map.cache().Delete(chunk);
  } else if (key.kind == RecordKind::kInode) {
    Cached<Inode>& inode = map.LoadStoredBranchRecord<Inode>(branch, key.inode);
    EndWriteLease(volume, inode.value);
    ClearAllMarks(volume, inode.value);
    volume.SetAllowance(inode.value, std::nullopt);
    volume.AddUsedBytes(inode.value, -inode->GetChargedBytes());
    volume.ChangeDirectoryCharge(inode, {});
    map.cache().Delete(inode);
  } else {
    // Its cache entry is clean, and the key is never read again.
    volume.store().Delete(map.MakeBranchKey(branch, key));
  }
  return extent_count;
}

// These two return false if rows may remain.

bool DeleteLocks(LiveVolume& volume, BranchTag tag) {
  if (volume.header.lock_record_count == 0) return true;
  const std::vector<StoredPair> rows =
      ListStored(volume.store(), volume.MakeKey(VolumeTable::kLocks, AddBranchTag(tag, InodeId())),
                 volume.MakeKey(VolumeTable::kLocks, AddBranchTag(tag + 1, InodeId())), kRecordsPerCommitStep);
  for (const StoredPair& row : rows) {
    KeyReader reader = KeyReader::SkipVolumePrefix(row.key);
    const InodeId inode(reader.ReadInteger());
    DeleteLockRecord(volume, inode, SessionId(reader.ReadInteger()));
  }
  return rows.size() < kRecordsPerCommitStep;
}

bool DeleteAuditRecords(LiveVolume& volume, const Branch& branch) {
  const Key prefix = volume.MakeKey(VolumeTable::kBranchAuditRecords, branch.base);
  const std::vector<StoredPair> rows = ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), kRecordsPerCommitStep);
  for (const StoredPair& row : rows) volume.store().Delete(row.key);
  return rows.size() < kRecordsPerCommitStep;
}

}  // namespace

BranchTag FindEndedBranch(const VolumeHeader& header) {
  if (header.map.branches.branches.size() == header.transactions.open_transactions.size()) return BranchTag();
  for (const auto& [tag, branch] : header.map.branches.branches) {
    if (branch.has_ended) return tag;
  }
  return BranchTag();
}

void DeleteBranchRecords(LiveVolume& volume, BranchTag tag) {
  Branch& branch = volume.header.map.branches.branches.at(tag);
  if (!MoveBranchEvents(volume, TransactionId(branch.base.value()), kRecordsPerCommitStep)) return;
  size_t work_count = 0;
  const std::vector<RecordKey> keys =
      volume.map.ListStoredBranchKeys(branch, branch.deletion_cursor, kEndRecordKey, kRecordsPerCommitStep);
  for (const RecordKey& key : keys) {
    branch.deletion_cursor = key;
    if (work_count >= kRecordsPerCommitStep) return;
    work_count += 1 + DeleteRecord(volume, branch, key);
  }
  if (keys.size() == kRecordsPerCommitStep) return;
  branch.deletion_cursor = kEndRecordKey;
  if (DeleteLocks(volume, tag) && DeleteAuditRecords(volume, branch)) volume.header.map.branches.branches.erase(tag);
}

}  // namespace rowan::volume
