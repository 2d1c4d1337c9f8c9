// The marks of the files and imports that no release may contain (rpc/schema/unfinished.h).
//
// Inode::writers lists the sessions that have marked a file, and SessionId() if a writer has reported that it was cut
// short. The table kUnfinishedFiles has a row for each, which names the host, because a mark outlives its session.
// Functions that take an Inode leave it to their caller to save it.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Also the number that a snapshot keeps.
inline size_t GetMarksPerPage(LiveVolume& volume) { return volume.map.cache().list_bounds().mark_count; }

using ImportRoots = decltype(UnfinishedList::import_roots);

// Adds the mark of `context.session`, unless the volume is a block volume or `file` has no link.
void MarkUnfinished(const OperationContext& context, Inode& file);
// Removes the marks of `context.session` and of the sessions that it continues. Returns whether there were any.
bool FinishFile(const OperationContext& context, Inode& file);
// For a file that the session has created in an open that has failed: replaces the session's mark with kWriteFailed
// if the file is empty, and removes it if only other sessions have changed the file since.
void FinishAbandonedCreation(const OperationContext& context, InodeId inode, bool has_own_change);
// For a truncation to zero: removes every mark but those of open sessions, and forgets the broken leases.
void ClearEndedMarks(const OperationContext& context, Inode& file);
void ClearAllMarks(LiveVolume& volume, Inode& file);
// kNotFound if the file or import has no mark.
Status AcceptUnfinished(LiveVolume& volume, const AcceptUnfinishedCommand& command);

// Returns the mark that a copy of `file`, which is of `snapshot`, must have. Its host is unknown, and empty, if the
// snapshot's list omits it.
std::optional<UnfinishedFile> FindSnapshotMark(VolumeMap& map, Version snapshot, const Inode& file);
// These two are for restored or mirrored content. No close can end the new marks. A running import is stopped,
// because what it has copied is gone.
void ReplaceMarks(LiveVolume& volume, Inode& file, const std::optional<UnfinishedFile>& mark);
void ReplaceImportMarks(LiveVolume& volume, const std::vector<UnfinishedFile>& marks, const ImportRoots& roots = {});
// Replaces the import marks with those of a snapshot's `list`, which may be null. With `needs_file_search`, the marked
// files that `list` omits have no rows, until AddInheritedMark has been called for each.
void RestoreImportMarks(LiveVolume& volume, const UnfinishedList* list, bool needs_file_search,
                        FeatureVersion feature_version);
// Gives a clone from before feature version 6 the placeholder that RestoreImportMarks would have given it.
void BeginFileSearch(LiveVolume& volume, bool has_all_imports);
// Adds the row of a mark that a clone's `file` has inherited without one.
void AddInheritedMark(LiveVolume& volume, const Inode& file);
// Call it once AddInheritedMark has been called for every inode.
void FinishFileSearch(LiveVolume& volume);
// Returns UnfinishedList::import_roots for `marks`, which are live.
ImportRoots ListImportRoots(LiveVolume& volume, const std::vector<UnfinishedFile>& marks);

// Marks a mirror's `file` exactly while it lacks its data or has a lost range. A mark of the source stays.
void UpdateLostDataMark(LiveVolume& volume, Inode& file, bool has_lost_range = false);

// Whether the mark of an import that `session` has begun at feature version 6 still exists.
bool HasImportMark(LiveVolume& volume, SessionId session);
// The same, but it also searches the first page of marks for an older import.
bool IsImporting(LiveVolume& volume, SessionId session);
// Call it after `rename` has applied, also in a transaction. What it has moved out of the tree of an unfinished import
// becomes one of that import's roots.
void RecordMoveOutOfImports(LiveVolume& volume, const RenameEntry& rename);
// Call it after the import of `context.session` has created `inode`. Requires HasImportMark.
void RecordImportedInode(const OperationContext& context, const CreateInode& creation, InodeId inode);
// Records that the holder of the write lease on `file`, which is about to be broken, may have unsaved changes.
void MarkLeaseBroken(Inode& file);
// Records whether the session has saved or lost the changes of the lease that it returns. Returns whether `file`
// changed.
bool RecordLeaseOutcome(const OperationContext& context, Inode& file, const ReturnWriteLease& operation);
// kIoError if `file` lacks, or may lack, changes that were acknowledged to a writer. A new name would publish it.
Status CheckMayGetNewName(const OperationContext& context, const Inode& file);
// Examines a bounded number of marks.
UnfinishedPage ListUnfinishedWithRecordedPaths(LiveVolume& volume, const ListUnfinishedQuery& query);
// The same, for answers and not for stored records: if the recorded link of a file is gone, its path is
// "inode:NUMBER", because that link may now name another file.
UnfinishedPage ListUnfinished(LiveVolume& volume, const ListUnfinishedQuery& query);
// kBusy, with a path and a host, if a file or import is unfinished.
Status CheckAllFinished(LiveVolume& volume);

}  // namespace rowan::volume
