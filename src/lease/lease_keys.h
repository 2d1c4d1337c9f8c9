// Which leases an answer depends on, and which a mutation ends. An inode has two keys: one for everything about it, and
// one for its existence and permissions alone, so that path walks through a busy directory stay leased. Each directory
// entry has its own key, and a directory's absent names share its first. A small directory's listing can also be
// leased under a third key, which only a new name ends.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "rpc/schema/mutation.h"

namespace rowan {

// The inode behind a name, or InodeId().
using ChildFinder = absl::FunctionRef<InodeId(VolumeId, const LookupQuery&)>;

LeaseKey GetContentKey(VolumeId volume, InodeId inode);
LeaseKey GetPermissionsKey(VolumeId volume, InodeId inode);
LeaseKey GetNamesKey(VolumeId volume, InodeId directory);
// The key of the session's watch on a content or permissions key. Applied to that watch's key, it returns `key`.
LeaseKey GetWatchKey(LeaseKey key, SessionId session);
// The key that all sessions share for their watches on `key`. Applied to that key, it returns `key`.
inline LeaseKey GetSharedWatchKey(LeaseKey key) { return GetWatchKey(key, SessionId()); }
// The scopes of a volume's leases, and of its watches.
LeaseKey GetLeaseScope(VolumeId volume);
inline LeaseKey GetWatchScope(VolumeId volume) { return GetSharedWatchKey(GetLeaseScope(volume)); }
// The key that a move into or out of the directory `root` ends. Only a gateway's holder for the path grants of that
// directory gets it, and takes its revocation for one of kAllLeaseKeys. It alone lacks the lowest bit.
LeaseKey GetTreeKey(VolumeId volume, InodeId root);
inline bool IsTreeKey(LeaseKey key) { return key && key.value() % 2 == 0; }
// The key whose changes revoke the watch of `query`.
LeaseKey GetWatchedKey(VolumeId volume, const WatchInodeQuery& query);
// LeaseKeys::subject is LeaseKey() if the answer cannot be leased. With `is_file_changing`, a lookup that accepts a
// partial answer depends only on its entry and on the permissions of the file that it has found, or else of the
// directory.
LeaseKeys GetAnswerKeys(const ViewQuery& query, const Result<Answer>& answer, bool is_file_changing);
// Appends all keys of `inode`, except those of its entries.
void AppendInodeKeys(VolumeId volume, InodeId inode, std::vector<LeaseKey>& keys);
// Relocations end no lease: a reader whose objects are gone validates again.
void AppendChangedKeys(const Mutation& mutation, ChildFinder find_child, std::vector<LeaseKey>& keys);
// Appends the keys of the directory entries that `mutation` changes.
void AppendNameKeys(const Mutation& mutation, std::vector<LeaseKey>& keys);
// InodeId() unless `operation` is a create, link or rename.
InodeId FindDirectoryOfNewName(const Operation& operation);
// While its answer is leased, the directory has no other names. The entries themselves may be outdated.
ReadDirectoryQuery MakeNamesQuery(InodeId directory);
// Whether a mount may ask for leases with the result of `operation`.
bool HasFollowUpQueries(const Operation& operation);
// The queries that a mount sends right after `mutation`, or before the next one like it.
std::vector<Query> ListFollowUpQueries(const Mutation& mutation, const MutationResult& result);

}  // namespace rowan
