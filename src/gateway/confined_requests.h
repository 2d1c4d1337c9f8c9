// The gateway's part of a path grant. The shard decides what is inside the tree (volume/operations/confinement.h), so
// the gateway only withholds whatever would let a host go on without asking the shard.
#pragma once

#include "gateway/validator.h"

namespace rowan {

void ConfineQuery(Query& query);
// Call it for every mutation. `tree_root` is InodeId() unless the sender has a path grant.
void ConfineMutation(Mutation& mutation, InodeId tree_root);
// kStale unless `inode` is in the tree of `validator`.
Task<Status> CheckInodeInTree(Validator& validator, View view, InodeId inode);

}  // namespace rowan
