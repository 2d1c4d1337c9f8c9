// One volume of a shard: its header, which stays in memory, and its map.
#pragma once

#include <set>

#include "volume/backup/backup_state.h"
#include "volume/branch/transaction_state.h"
#include "volume/map/map_reader.h"
#include "volume/map/version_history.h"
#include "volume/operations/audit_state.h"
#include "volume/operations/quota_state.h"
#include "volume/shard/compaction_hints.h"
#include "volume/shard/shard_queries.h"

namespace rowan::volume {

// A FreeUnlinkedInodes command that ReclaimRecords is working through.
struct InodeSweep {
  using Format = StoredRecordFormat;
  Version next_version;
  Version as_of_version;
  std::set<InodeId> held_inodes;
  bool has_skipped_inode = false;
};

// Session ids increase within one shard.
struct SessionsSinceFence {
  using Format = StoredRecordFormat;
  SessionId first_session;
  SessionId last_fenced_session;  // The last one that has continued a fenced session.

  bool operator==(const SessionsSinceFence&) const = default;
};

struct VolumeHeader {
  using Format = StoredRecordFormat;
  Version version{1};
  bool is_block = false;
  Usage usage;
  MapState map;
  uint64_t fragmented_chunk_count = 0;
  bool has_shared_extents = false;  // Whether a CopyRange or CopyTree has ever shared an extent.
  InodeId last_inode = kRootInode;

  uint64_t session_count = 0;
  SessionId exclusive_session;
  Version first_writer_version;  // Sessions that were opened earlier cannot change files.
  uint64_t lock_record_count = 0;

  uint64_t snapshot_name_count = 0;
  std::optional<VolumeHold> hold;
  uint64_t highest_ended_hold_id = 0;
  LogIndex highest_deleted_attempt;  // Of the snapshots of releases.

  uint64_t unlinked_inode_count = 0;
  Version first_unlinked_version;  // No kUnlinkedInodes key is lower, so scans need not pass over deleted keys.
  std::optional<InodeSweep> inode_sweep;
  // The bounds of kRemovalQueue, which lists each inode that has a ChunkRemoval.
  uint64_t removal_queue_begin = 0;
  uint64_t removal_queue_end = 0;

  LogIndex last_move_id;  // Of the move that brought the volume to this shard, if any.
  uint64_t deleted_snapshot_count = 0;

  static constexpr size_t kBaseFieldCount = 22;
  BackupState backup;
  uint64_t uncharged_bytes = 0;  // The sum of Inode::uncharged_bytes, which `usage` excludes.
  QuotaState quotas;
  // The files in kRemovalQueue whose Inode::removed_bytes may be too low, so that reclamation changes their attributes.
  std::set<InodeId> files_with_estimated_allocation;
  AuditState audit;
  VersionHistory version_history;  // Feature version 4.
  // By the shard that has opened them, the sessions since `first_writer_version`. Feature version 4.
  std::map<GroupId, SessionsSinceFence> sessions_since_fence;
  LogIndex last_deletion_index;   // As in rpc/schema/volume_name.h. Feature version 4.
  uint64_t cache_lock_count = 0;  // Of the lock records that have a cache lock. Feature version 5.
  TransactionTable transactions;  // Feature version 5.
};

struct LiveVolume {
  LiveVolume(RecordCache& cache, VolumeId id, VolumeHeader initial_header, ObjectObserver& observer)
      : header(std::move(initial_header)), map(cache, id, header.map, observer) {}

  WriteBehindStore& store() { return map.store(); }
  MapReader GetReader() { return {map, Version(), header.version}; }
  // These three describe what clients see, which excludes staged changes (staged_changes.h).
  Version GetVisibleVersion() const {
    return header.backup.visible_snapshot ? header.backup.visible_snapshot : header.version;
  }
  MapReader GetVisibleReader() {
    return {map, header.backup.visible_snapshot, GetVisibleVersion(),
            std::max(header.backup.last_revert_version, header.transactions.last_merge_version)};
  }
  const Usage& GetVisibleUsage() {
    const Version snapshot = header.backup.visible_snapshot;
    const Usage* usage = snapshot ? map.Find<Usage>(snapshot, InodeId()) : nullptr;
    return usage != nullptr ? *usage : header.usage;
  }
  // False for a mirror or a demoted volume, whose clients read a snapshot that a relocation would not change.
  bool MayRelocateCoveredExtents() const { return !header.backup.visible_snapshot && !header.backup.is_demoted; }
  // Whether a snapshot may keep the object that has `stamp` after a relocation of all its extents.
  bool IsFrozen(Version stamp) {
    return MayRelocateCoveredExtents() ? map.history().IsFrozen(stamp) : map.history().IsCovered(stamp);
  }
  template <typename... Parts>
  Key MakeKey(VolumeTable table, const Parts&... parts) const {
    return MakeVolumeKey(map.volume(), table, parts...);
  }
  std::string MakeNameKey(VolumeTable table, std::string_view name) const {
    return std::string(MakeKey(table)).append(name);
  }

  // kStale if the inode is missing.
  Result<Cached<Inode>*> LoadInode(InodeId id) {
    Cached<Inode>& inode = map.Load<Inode>(id);
    if (!inode.exists() || inode->is_freed) return MakeStaleInodeError(id);
    return &inode;
  }
  // Also updates its allocated bytes and the volume's usage. Releases the allowance of a lease that has ended.
  void SaveInode(Cached<Inode>& inode, std::optional<std::string> old_value = std::nullopt) {
    // Programs such as tar take a file without allocated bytes for zeros, and would not notice that it lacks its data.
    const uint64_t allocated_bytes = std::min(
        inode->lacks_data ? kMaxFileBytes : inode->mapped_bytes - inode->removed_bytes, inode->attributes.size);
    AddUsedBytes(inode.value, allocated_bytes - std::exchange(inode->attributes.allocated_bytes, allocated_bytes));
    uint64_t uncharged_bytes = IsLinked(&inode.value) ? 0 : inode->uncharged_bytes;
    if (const Branch* branch = GetBranchTag(inode->id()) ? map.FindOpenBranch(GetBranchTag(inode->id())) : nullptr) {
      // What the file had in the base is charged to the live inode.
      const Inode* base = map.FindInBase<Inode>(*branch, RemoveBranchTag(inode->id()));
      if (base != nullptr) uncharged_bytes = std::max(uncharged_bytes, base->attributes.allocated_bytes);
      if (inode.stamp == kInheritedStamp && base != nullptr && !base->removals.empty()) QueueRemovals(inode->id());
    }
    if (!inode->removals.empty() && map.history().IsInherited(inode.stamp)) {
      QueueRemovals(inode->id());
      header.files_with_estimated_allocation.insert(inode->id());
    }
    SetUnchargedBytes(inode.value, std::min(uncharged_bytes, allocated_bytes));
    if (inode->has_allowance) ReleaseEndedAllowance(inode.value);
    UpdateDirectoryCharge(inode);
    map.Save(inode, std::move(old_value));
  }
  // These two keep directory_accounts.h exact. Call the second with InodeCharge() before the deletion of `inode`.
  void UpdateDirectoryCharge(Cached<Inode>& inode) {
    if (const InodeCharge charge = inode->GetCharge(); charge != inode.saved_charge) {
      ChangeDirectoryCharge(inode, charge);
    }
  }
  void ChangeDirectoryCharge(Cached<Inode>& inode, const InodeCharge& charge);
  // The caller must then save `inode`.
  void SetUnchargedBytes(Inode& inode, uint64_t byte_count) {
    const uint64_t difference = byte_count - std::exchange(inode.uncharged_bytes, byte_count);
    if (!GetBranchTag(inode.id())) header.uncharged_bytes += difference;
    AddUsedBytes(inode, -difference);
  }
  // Adds `difference`, modulo 2^64, to the usage of the volume and of the owner of `inode`.
  void AddUsedBytes(const Inode& inode, uint64_t difference);
  // The only way to change the owner of an inode that may have data. The caller must then save `inode`.
  void SetOwner(Inode& inode, uint32_t user_id);
  // The record may be absent. A caller that changes it must call SaveUserAccount.
  Cached<UserAccount>& LoadUserAccount(uint32_t user_id) {
    return map.cache().Load<UserAccount>(MakeKey(VolumeTable::kUserAccounts, user_id));
  }
  void SaveUserAccount(Cached<UserAccount>& account);
  std::optional<Allowance> FindAllowance(const Inode& file);
  // Also updates the reserved bytes of the volume, owner and directories. The caller must then save `file`.
  void SetAllowance(Inode& file, const std::optional<Allowance>& allowance);
  void ReleaseEndedAllowance(Inode& file);
  // Call it when the inode `id` gets a ChunkRemoval, and had none.
  void QueueRemovals(InodeId id) {
    store().Put(MakeKey(VolumeTable::kRemovalQueue, header.removal_queue_end++), EncodeToString(id));
  }

  VolumeHeader header;
  VolumeMap map;
  bool is_header_dirty = false;
  CompactionHints compaction_hints;
  PendingDifferences pending_differences;
};

}  // namespace rowan::volume
