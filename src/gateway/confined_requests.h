// The gateway's part of a path grant. The shard decides what is inside the tree (volume/operations/confinement.h), so
// the gateway only withholds whatever would let a host go on without asking the shard.
#pragma once

#include "gateway/validator.h"

namespace rowan {

void ConfineQuery(Query& query);
// Call it for every mutation. `tree_root` is InodeId() unless the sender has a path grant.
void ConfineMutation(Mutation& mutation, InodeId tree_root);
// Makes the shard answer kNotFound if `operation` names a transaction that began before Grant::tree_min_version.
void HideEarlierTransaction(Operation& operation, Version tree_min_version);
// kStale unless `inode` is in the tree of `validator`.
Task<Status> CheckInodeInTree(Validator& validator, View view, InodeId inode);

}  // namespace rowan
