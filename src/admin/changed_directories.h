// Finds where two snapshots of one volume differ, from the shard's difference, in time proportional to the change.
#pragma once

#include <optional>
#include <set>

#include "admin/admin_client.h"

namespace rowan {

// The directories of `new_view` that have changed or contain a changed inode, at any depth. Returns nullopt if all must
// be searched: an inode records only its latest link, which does not locate a file that has or had hard links.
// A client may not read a shard's records at all.
Task<Result<std::optional<std::set<InodeId>>>> FindChangedDirectories(AdminClient& admin, ServerPool& pool,
                                                                      View old_view, View new_view);

}  // namespace rowan
