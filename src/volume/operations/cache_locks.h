// Cache locks, under which a host's kernel keeps the pages of a mappable file (journal/shared-mappings.md).
//
// While an open session has one, nothing else changes the file's data or size. Such a change ends the cache locks of
// expired sessions, so that a lock which has been reclaimed still proves that its host's pages are current.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// kWouldBlock if another open session is writing `file`, because a cache lock of `session` would fail its next write.
Status CheckNoOtherWriter(LiveVolume& volume, const Inode& file, SessionId session);
// The conditions of a new cache lock on `file`, apart from other locks.
Status CheckMayCache(const OperationContext& context, const Inode& file);

// As ApplyUnlessLeased. A change of the data or size of a file on which another session has a cache lock is kBusy.
OperationResult ApplyUnlessCached(const OperationContext& context, const Operation& operation);
// The files from `first_inode` up to `end_inode` whose hosts may have stores that they have not saved yet.
std::vector<InodeId> ListFilesWithDirtyPages(LiveVolume& volume, InodeId first_inode, InodeId end_inode);
// Call it before a change that may replace the data of any file. kBusy if an open session has a cache lock.
Status EndAllCacheLocks(LiveVolume& volume);

}  // namespace rowan::volume
