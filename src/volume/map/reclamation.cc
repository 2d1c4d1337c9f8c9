#include "volume/map/reclamation.h"

#include "volume/branch/clones.h"
#include "volume/branch/commit.h"
#include "volume/branch/composite_snapshots.h"
#include "volume/map/extent_editor.h"
#include "volume/map/unreadable_chunks.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/user_quotas.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

constexpr size_t kSweepBatchSize = 64;

// Deletes a freed inode once its last chunk is gone.
void SaveOrDeleteInode(LiveVolume& volume, Cached<Inode>& inode) {
  if (inode->is_freed && inode->removals.empty()) {
    volume.SetUnchargedBytes(inode.value, 0);
    volume.AddUsedBytes(inode.value, -inode->attributes.allocated_bytes);
    volume.SetAllowance(inode.value, std::nullopt);
    volume.ChangeDirectoryCharge(inode, {});
    volume.map.Delete(inode);
  } else {
    volume.SaveInode(inode);
  }
}

// Returns the number of records processed.
size_t FinishChunkDeletion(LiveVolume& volume, Cached<Inode>& inode, const ExtentEditor& editor,
                           FeatureVersion feature_version) {
  const InodeId id = inode->id();
  SaveOrDeleteInode(volume, inode);
  return editor.work_count() +
         (feature_version >= kFeatureVersion4 ? DropUnreadableChunks(volume, id, editor.retained_chunks()) : 0);
}

size_t FreeInode(LiveVolume& volume, InodeId id, FeatureVersion feature_version) {
  Cached<Inode>& inode = volume.map.Load<Inode>(id);
  if (!inode.exists()) {
    static_cast<void>(ReportMissingRecord(volume.store(), "unlinked inode", id.value()));
    return 0;
  }
  inode->is_freed = true;
  if (!GetBranchTag(id)) --volume.header.usage.inode_count;
  RemoveInodeLocks(volume, id, feature_version);
  EndWriteLease(volume, inode.value);
  if (std::exchange(inode->attributes.has_xattrs, false)) volume.map.Delete(volume.map.Load<Xattrs>(id));
  ExtentEditor editor(volume, inode.value);
  editor.Resize(0);
  return FinishChunkDeletion(volume, inode, editor, feature_version);
}

std::vector<StoredPair> ListNextUnlinks(LiveVolume& volume, size_t max_count) {
  const InodeSweep& sweep = *volume.header.inode_sweep;
  return ListStored(volume.store(), volume.MakeKey(VolumeTable::kUnlinkedInodes, sweep.next_version),
                    volume.MakeKey(VolumeTable::kUnlinkedInodes, sweep.as_of_version + 1), max_count);
}

size_t AdvanceInodeSweep(LiveVolume& volume, FeatureVersion feature_version, size_t budget) {
  VolumeHeader& header = volume.header;
  InodeSweep& sweep = *header.inode_sweep;
  const std::vector<StoredPair> unlinks = ListNextUnlinks(volume, kSweepBatchSize);
  size_t work_count = 1;
  for (const auto& [key, value] : unlinks) {
    if (work_count++ >= budget) return work_count;
    sweep.next_version = Version(KeyReader::SkipVolumePrefix(key).ReadInteger()) + 1;
    const auto inode = DecodeStored<InodeId>(volume.store(), value);
    // Before feature version 4, a mirror that linked an inode again could leave its row, which no longer counts.
    if (feature_version >= kFeatureVersion4 && IsLinked(&volume.map.Load<Inode>(inode).value)) {
      volume.store().Delete(key);
      continue;
    }
    // A branch keeps an inherited inode, as the record of its removal. One that has ended deletes its own inodes.
    const Branch* branch = volume.map.FindOpenBranch(GetBranchTag(inode));
    const bool is_freed = !GetBranchTag(inode) || (branch != nullptr && branch->IsNew(RemoveBranchTag(inode)));
    if (is_freed && sweep.held_inodes.contains(inode)) {
      sweep.has_skipped_inode = true;
      continue;
    }
    if (is_freed) work_count += FreeInode(volume, inode, feature_version);
    volume.store().Delete(key);
    --header.unlinked_inode_count;
    if (!sweep.has_skipped_inode) header.first_unlinked_version = sweep.next_version;
  }
  if (unlinks.size() < kSweepBatchSize) header.inode_sweep.reset();
  return work_count;
}

size_t AdvanceRemovalQueue(LiveVolume& volume, FeatureVersion feature_version) {
  const Key key = volume.MakeKey(VolumeTable::kRemovalQueue, volume.header.removal_queue_begin);
  const InodeId id = LoadStored<InodeId>(volume.store(), key).value_or(InodeId());
  Cached<Inode>& inode = volume.map.Load<Inode>(id);
  size_t work_count = 1;
  // No session of a clone can hold an inode that had no link in its base.
  if (volume.map.history().IsInherited(inode.stamp) && !IsLinked(&inode.value) && !inode->is_freed) {
    work_count += FreeInode(volume, id, feature_version);
  } else if (!inode->removals.empty()) {  // A revert may have dropped them, and then the queue can name it twice.
    ExtentEditor editor(volume, inode.value);
    editor.AdvanceRemoval();
    work_count += FinishChunkDeletion(volume, inode, editor, feature_version);
  }
  if (inode->removals.empty()) {
    volume.store().Delete(key);
    ++volume.header.removal_queue_begin;
    volume.header.files_with_estimated_allocation.erase(id);
  }
  return work_count;
}

bool HasRemovals(const VolumeHeader& header) { return header.removal_queue_begin < header.removal_queue_end; }

size_t TouchObjects(LiveVolume& volume, const Cached<Chunk>& chunk) {
  for (const ChunkExtent& extent : chunk.value.extents) {
    volume.map.chunk_history().TouchReference(chunk, extent.GetSource(volume.map.lineage()).object);
  }
  return 1 + chunk.value.extents.size();
}

// Reads the inode `id` and the chunks that it loses next.
size_t TouchFile(LiveVolume& volume, InodeId id, size_t budget) {
  const Inode& file = volume.map.Load<Inode>(id).value;
  size_t work_count = 1;
  if (file.mapped_bytes == 0) {
    return work_count;
  }
  // A scan seeks in every table of the store, whereas a point read is usually cached.
  if (file.removals.empty() && file.attributes.size <= kChunkBytes) {
    return work_count + TouchObjects(volume, volume.map.Load<Chunk>(id, 0));
  }
  const uint64_t first_index = file.removals.empty() ? 0 : file.removals.front().first_index;
  const RecordPage page =
      volume.map.List({RecordKind::kChunk, id, first_index}, {RecordKind::kChunk, id, kMaxInteger}, Version(), budget);
  for (auto next = page.records.begin(); next != page.records.end() && work_count < budget; ++next) {
    work_count += TouchObjects(volume, volume.map.Load<Chunk>(id, next->key.index));
  }
  return work_count;
}

// A revert or a commit applies changes to the live records, so nothing else may change them meanwhile.
bool HasReclaimableLiveRecords(const VolumeHeader& header) {
  return !header.backup.revert && !header.map.branches.claiming_branch && (HasRemovals(header) || header.inode_sweep);
}

}  // namespace

void AddUnlinkedInode(LiveVolume& volume, InodeId inode) {
  volume.store().Put(volume.MakeKey(VolumeTable::kUnlinkedInodes, volume.header.version), EncodeToString(inode));
  ++volume.header.unlinked_inode_count;
}

void RemoveUnlinkedInode(LiveVolume& volume, Version version) {
  volume.store().Delete(volume.MakeKey(VolumeTable::kUnlinkedInodes, version));
  --volume.header.unlinked_inode_count;
}

Version FindUnlinkVersion(LiveVolume& volume, const Inode& inode) {
  Version version = inode.attributes.content_version;
  if (LoadStored<InodeId>(volume.store(), volume.MakeKey(VolumeTable::kUnlinkedInodes, version)) == inode.id()) {
    return version;
  }
  // The inode has been changed since its unlink.
  volume.store().Scan(volume.MakeKey(VolumeTable::kUnlinkedInodes, volume.header.first_unlinked_version),
                      volume.MakeKey(VolumeTable::kUnlinkedInodes, version),
                      [&](std::string_view key, std::string_view value) {
                        if (DecodeStored<InodeId>(volume.store(), value) != inode.id()) return true;
                        version = Version(KeyReader::SkipVolumePrefix(key).ReadInteger());
                        return false;
                      });
  return version;
}

std::vector<InodeId> ListUnlinkedInodes(LiveVolume& volume, size_t max_count) {
  std::vector<InodeId> inodes;
  for (const auto& [key, value] :
       ListStored(volume.store(), volume.MakeKey(VolumeTable::kUnlinkedInodes, volume.header.first_unlinked_version),
                  volume.MakeKey(VolumeTable::kUnlinkedInodes, volume.header.version + 1), max_count)) {
    inodes.push_back(DecodeStored<InodeId>(volume.store(), value));
  }
  return inodes;
}

void BeginInodeSweep(LiveVolume& volume, const FreeUnlinkedInodes& command) {
  VolumeHeader& header = volume.header;
  if (header.unlinked_inode_count == 0) return;
  header.inode_sweep = {header.first_unlinked_version,
                        ExcludeHiddenUnlinks(header, std::min(command.as_of_version, header.version)),
                        {command.held_inodes.begin(), command.held_inodes.end()}};
}

bool HasReclaimableRecords(LiveVolume& volume) {
  return HasReclaimableLiveRecords(volume.header) || volume.header.quotas.IsCounting() ||
         volume.map.history().HasSweeps() || volume.header.audit.HasDroppedRecords() ||
         volume.header.map.change_feed.events.HasDroppedRecords() || FindDeletedComposite(volume.header) ||
         volume.header.map.flattening_cursor;
}

size_t ReclaimBatch(LiveVolume& volume, FeatureVersion feature_version, size_t budget) {
  if (AuditState& audit = volume.header.audit; audit.HasDroppedRecords()) {
    return DeleteDroppedAuditRecords(volume, audit, VolumeTable::kAuditRecords);
  }
  if (AuditState& events = volume.header.map.change_feed.events; events.HasDroppedRecords()) {
    return DeleteDroppedAuditRecords(volume, events, VolumeTable::kChangeEvents);
  }
  if (!HasReclaimableLiveRecords(volume.header)) {
    if (volume.header.quotas.IsCounting()) return CountNextInodes(volume);
    if (volume.map.history().HasSweeps()) return volume.map.SweepHistory();
    const Version composite = FindDeletedComposite(volume.header);
    return composite ? DeleteOverrides(volume, composite) : FlattenNextRecords(volume);
  }
  return HasRemovals(volume.header) ? AdvanceRemovalQueue(volume, feature_version)
                                    : AdvanceInodeSweep(volume, feature_version, budget);
}

size_t TouchNextBatches(LiveVolume& volume, size_t budget) {
  const VolumeHeader& header = volume.header;
  budget = std::max(budget, kSweepBatchSize);
  size_t work_count = 0;
  for (uint64_t index = header.removal_queue_begin; index < header.removal_queue_end && work_count < budget; ++index) {
    const auto id = LoadStored<InodeId>(volume.store(), volume.MakeKey(VolumeTable::kRemovalQueue, index));
    work_count += id ? TouchFile(volume, *id, budget - work_count) : 1;
  }
  if (header.inode_sweep && work_count < budget) {
    for (const auto& [key, value] : ListNextUnlinks(volume, budget - work_count)) {
      if (work_count >= budget) {
        break;
      }
      work_count += TouchFile(volume, DecodeStored<InodeId>(volume.store(), value), budget - work_count);
    }
  }
  if (header.quotas.IsCounting() && work_count < budget) {
    work_count += CountNextInodes(volume, /*is_dry_run=*/true);
  }
  if (volume.map.history().HasSweeps() && work_count < budget) {
    const auto touch_record = [&](std::string_view key, std::string_view value) {
      const ChunkVersion version = ChunkVersion::Decode(volume.store(), key, value);
      volume.map.chunk_history().CountDeletion(version, /*is_dry_run=*/true);
      work_count += version.chunk.extents.size();
    };
    std::string cursor;
    for (size_t record_count = kSweepBatchSize; record_count == kSweepBatchSize && work_count < budget;) {
      record_count = volume.map.history().Sweep(kSweepBatchSize, touch_record, &cursor);
      work_count += record_count;
    }
  }
  if (header.map.flattening_cursor && work_count < budget) {
    work_count += FlattenNextRecords(volume, /*is_dry_run=*/true);
  }
  return work_count;
}

}  // namespace rowan::volume
