#include "volume/backup/staged_changes.h"

#include "volume/map/reclamation.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/quotas.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/unfinished_files.h"
#include "volume/tree/hidden_trees.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {

void BeginStaging(const OperationContext& context) {
  FailTreeJobs(context.volume, MakeError(ErrorCode::kConflict, "the volume has been reverted or demoted"));
  context.volume.header.backup.visible_snapshot = SnapshotLiveRecords(context);
}

void PublishStagedChanges(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  volume.map.history().RemoveSnapshotReference(std::exchange(volume.header.backup.visible_snapshot, Version()));
  ++volume.header.version;
  ResolveDirectoryCycles(volume);
  ReloadHiddenDirectory(volume);
  const std::optional<Revert>& revert = volume.header.backup.revert;
  if (!revert || !revert->is_demotion) RecordUncommittedEvent(volume, revert ? "a revert" : "an update as a mirror");
  RecordGap(context, volume.header.backup.revert ? "the volume has been reverted" : "a mirror round has been applied");
}

Status CheckNotStaging(const VolumeHeader& header) {
  if (header.backup.IsMirror()) {
    return MakeError(ErrorCode::kReadOnly,
                     "the volume is a read-only mirror; `rowan volume promote` makes it writable");
  }
  if (header.backup.is_demoted) {
    return MakeError(ErrorCode::kReadOnly, "the volume has been demoted; `rowan volume promote` makes it writable");
  }
  return header.backup.visible_snapshot ? MakeError(ErrorCode::kVolumeHeld, "the volume is being reverted") : Status();
}

void UnlinkStagedInode(const OperationContext& context, InodeId id) {
  LiveVolume& volume = context.volume;
  Cached<Inode>& inode = volume.map.Load<Inode>(id);
  if (inode->attributes.link_count == 0) {
    return;
  }
  inode->attributes.link_count = 0;
  inode->attributes.content_version = ++volume.header.version;
  inode->entry_count = 0;
  ClearAllMarks(volume, inode.value);
  AddUnlinkedInode(volume, id);
  volume.SaveInode(inode);
  UnchargeIfUnlinked(context, inode);
}

}  // namespace rowan::volume
