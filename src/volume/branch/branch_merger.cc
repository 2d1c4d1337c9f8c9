#include "volume/branch/branch_merger.h"

#include <algorithm>

#include "volume/backup/staged_changes.h"
#include "volume/map/ancestry.h"
#include "volume/map/extent_editor.h"
#include "volume/operations/lock_records.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

void CopyLinkNames(const Inode& own, Inode& live) {
  live.parent = RemoveBranchTag(own.parent);
  live.name = own.name;
  live.earlier_links = own.earlier_links;
  for (LinkName& link : live.earlier_links) link.parent = RemoveBranchTag(link.parent);
}

}  // namespace

BranchMerger::BranchMerger(const OperationContext& context, CommitProgress& commit)
    : context_(context),
      volume_(context.volume),
      commit_(commit),
      branch_(volume_.header.map.branches.branches.at(commit.tag)) {}

size_t BranchMerger::Merge(const RecordKey& key) {
  if (key.kind == RecordKind::kChunk) return 1 + MergeChunk(key);
  if (key.kind == RecordKind::kEntry) {
    MergeEntry(key);
  } else if (const InodeChange change(volume_.map, branch_, key.inode); change.IsChanged()) {
    MergeInode(change);
  }
  return 1;
}

// The live file has the content of the base, although compaction may have given it other extents.
size_t BranchMerger::MergeChunk(const RecordKey& key) {
  const InodeChange change(volume_.map, branch_, key.inode);
  if (!change.IsChanged() || change.IsRemoved()) return 0;
  const ByteRange range{key.index * kChunkBytes, kChunkBytes};
  std::vector<Extent> extents;
  for (const ChunkExtent& extent : volume_.map.Load<Chunk>(key.inode, key.index)->extents) {
    extents.push_back({range.offset + extent.offset, extent.GetSource(volume_.map.lineage())});
  }
  Cached<Inode>& live = LoadOrCreateLive(change);
  ExtentEditor editor(volume_, live.value);
  editor.ReplaceRange(range, extents);
  volume_.SaveInode(live);
  commit_.has_changed_extents |= change.base != nullptr;
  return editor.work_count() + extents.size() / 2;
}

void BranchMerger::MergeEntry(const RecordKey& key) {
  EntryChange change(volume_.map, branch_, key);
  if (!change.IsChanged()) return;
  changes_.names[key.inode].insert(change.own ? change.own->name : change.base->name);
  VolumeMap& map = volume_.map;
  const InodeId directory = RemoveBranchTag(key.inode);
  // The validation has found the live entry equal to that of the base.
  Cached<Entry>& live =
      change.base != nullptr ? map.Load<Entry>(directory, key.index) : map.LoadAbsent<Entry>(directory, key.index);
  std::optional<std::string> old_value = map.CopyIfCovered(live);
  if (!change.own) return map.Delete(live, std::move(old_value));
  live.value = *std::move(change.own);
  map.Save(live, std::move(old_value));
}

void BranchMerger::MergeInode(const InodeChange& change) {
  Cached<Inode>& own = change.own;
  Cached<Inode>& live = LoadOrCreateLive(change);
  // The branch has changed only the times of this directory, and another has removed it.
  if (!IsLinked(&live.value)) return;
  if (!own->IsDirectory() || change.base == nullptr || change.IsRemoved() || change.IsMoved() ||
      change.HasOwnPermissions()) {
    changes_.inodes.push_back(change.id);
    changes_.names[own->parent].insert(own->name);
    if (own->IsDirectory() && change.base != nullptr && !change.IsRemoved() && change.IsMoved()) {
      changes_.names[own->id()].insert(kMovedDirectoryName);
    }
  } else if (own->entry_count == change.base->entry_count &&
             own->attributes.link_count == change.base->attributes.link_count && !EndsBelowRoot(change.id)) {
    // Another has moved it out of the branch's directory, so the validation has allowed no change but of its times.
    return;
  }
  EndExpiredLocks(change);
  if (change.IsRemoved()) return UnlinkStagedInode(context_, change.id);

  std::optional<std::string> old_value = volume_.map.CopyIfCovered(live);
  own->IsDirectory() ? MergeDirectory(change, live.value) : MergeFile(change, live.value);
  context_.SaveChanged(live, std::move(old_value));
  // The live inode has taken over the charge.
  volume_.SetUnchargedBytes(own.value, own->attributes.allocated_bytes);
  volume_.UpdateDirectoryCharge(own);
  volume_.map.Save(own);
}

bool BranchMerger::EndsBelowRoot(InodeId directory) {
  // The live parents may be partly merged, so this misses a directory below one that the branch has created or moved.
  if (context_.feature_version < kFeatureVersion6) return IsAtOrBelow(volume_.map, Version(), directory, branch_.root);
  for (std::set<InodeId> descendants; directory != branch_.root;) {
    if (!directory || directory == kRootInode || !descendants.insert(directory).second) return false;
    directory = InodeChange(volume_.map, branch_, AddBranchTag(commit_.tag, directory)).GetMergedParent();
  }
  return true;
}

void BranchMerger::MergeDirectory(const InodeChange& change, Inode& live) {
  const Inode& own = change.own.value;
  // LoadOrCreateLive has given a new directory one link and no entries.
  const Inode empty_base{.attributes = {.link_count = 1}};
  const Inode& base = change.base != nullptr ? *change.base : empty_base;
  if (change.base == nullptr || change.HasOwnPermissions()) CopyPermissions(own, live);
  if (change.base == nullptr || change.IsMoved()) CopyLinkNames(own, live);
  live.entry_count += own.entry_count - base.entry_count;
  Attributes& attributes = live.attributes;
  attributes.link_count += own.attributes.link_count - base.attributes.link_count;
  attributes.size = own.attributes.size;
  if (own.attributes.access_time != base.attributes.access_time) attributes.access_time = own.attributes.access_time;
  if (own.attributes.modification_time != base.attributes.modification_time) {
    // If both sides have changed the entries, neither's time describes the result.
    const bool is_live_modified = attributes.modification_time != base.attributes.modification_time;
    attributes.modification_time = is_live_modified ? context_.time : own.attributes.modification_time;
  }
}

void BranchMerger::MergeFile(const InodeChange& change, Inode& live) {
  const Inode& own = change.own.value;
  CopyPermissions(own, live);
  CopyLinkNames(own, live);
  live.symlink_target = own.symlink_target;
  live.lacks_data = own.lacks_data;
  live.lacks_records = own.lacks_records;
  Attributes& attributes = live.attributes;
  attributes.link_count = own.attributes.link_count;
  attributes.size = own.attributes.size;
  attributes.device = own.attributes.device;
  attributes.access_time = own.attributes.access_time;
  attributes.modification_time = own.attributes.modification_time;
  // The validation allows marks only on a file that the branch has written again from its start.
  ClearAllMarks(volume_, live);
  EndWriteLease(volume_, live);
}

// A branch's locks are private, so its commit stands for locking each file that it has changed, replaced or removed.
// A host that reclaimed its lock afterwards would go on with what it had read before.
void BranchMerger::EndExpiredLocks(const InodeChange& change) {
  if (change.base == nullptr || change.own->IsDirectory()) return;
  const auto is_ended = [&](const FileLock& lock) {
    return change.ConflictsWith(lock) && (IsCacheLock(lock.type) || context_.feature_version >= kFeatureVersion6);
  };
  for (const auto& [session, locks] : LoadLocks(volume_, change.id).by_expired_session) {
    if (std::ranges::any_of(locks, is_ended)) DeleteLockRecord(volume_, change.id, session);
  }
}

void BranchMerger::CopyPermissions(const Inode& own, Inode& live) {
  VolumeMap& map = volume_.map;
  volume_.SetOwner(live, own.attributes.user_id);
  live.attributes.group_id = own.attributes.group_id;
  live.attributes.mode = own.attributes.mode;
  if (own.attributes.has_xattrs) {
    Cached<Xattrs>& xattrs = map.Load<Xattrs>(live.id());
    const Xattrs& own_xattrs = map.Load<Xattrs>(own.id()).value;
    if (xattrs->values != own_xattrs.values) {
      xattrs.value = own_xattrs;
      map.Save(xattrs);
    }
  } else if (live.attributes.has_xattrs) {
    map.Delete(map.Load<Xattrs>(live.id()));
  }
  live.attributes.has_xattrs = own.attributes.has_xattrs;
}

Cached<Inode>& BranchMerger::LoadOrCreateLive(const InodeChange& change) {
  Cached<Inode>& live = change.LoadLive();
  if (change.base == nullptr && !live.exists()) {
    const Attributes& own = change.own->attributes;
    live->attributes = {.inode = change.id, .mode = own.mode, .link_count = 1, .user_id = own.user_id};
    ++volume_.header.usage.inode_count;
  }
  return live;
}

}  // namespace rowan::volume
