// A file volume's change feed (rpc/schema/change_feed.h, journal/change-feed.md).
//
// As with the audit trail, an operation appends its event in the entry that applies it, so each exists exactly once,
// and the events are not versioned. A volume that is not recording pays one comparison for each operation.
//
// The events of a branch wait among its rows, with paths below its root. Its commit reserves their indexes in the entry
// that makes it visible, and readers stop there until they have been moved. If others have changed those paths
// meanwhile (branch/branch_events.h), a gap replaces the events.
#pragma once

#include "volume/operations/links.h"

namespace rowan::volume {

inline bool IsRecordingChanges(const LiveVolume& volume) {
  return static_cast<bool>(volume.header.map.change_feed.start_version);
}

// These do nothing unless the volume is recording. Call the first before the links of `inode` change.
void RecordLinkEvent(const OperationContext& context, ChangeKind kind, const Inode& inode, const Link& link,
                     const Link* target = nullptr);
void RecordClose(const OperationContext& context, const Inode& file);
void RecordGap(const OperationContext& context, std::string reason);

// The cookies of the names that events of the open transaction `tag` have removed from, or replaced in, the untagged
// `directory` of its base. The branch's records lack those that it has both created and removed.
std::vector<uint64_t> ListRemovedNames(LiveVolume& volume, BranchTag tag, InodeId directory, size_t max_count);
// Call it when the transaction of `commit` becomes visible.
void ReserveBranchEvents(const OperationContext& context, const CommitProgress& commit);
// Moves up to `max_count` events of the committed `transaction` to their indexes. Returns false if more remain.
bool MoveBranchEvents(LiveVolume& volume, TransactionId transaction, size_t max_count);

Result<Answer> ListChanges(LiveVolume& volume, const ListChangesQuery& query);

}  // namespace rowan::volume
