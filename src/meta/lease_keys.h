// Which leases an answer depends on, and which a command ends. An inode has two keys: one for everything about it, and
// one for its existence and permissions alone, so that path walks through a busy directory stay leased. Each directory
// entry has its own key, and a directory's absent names share its first.
#pragma once

#include <vector>

#include "rpc/schema/lease.h"
#include "volume/shard_state.h"

namespace rowan {

// LeaseKeys::subject is LeaseKey() if the answer cannot be leased.
LeaseKeys GetAnswerKeys(const ViewQuery& query, const Result<Answer>& answer);
// A key that is never leased, and that changes when a name is removed from the directory of a lookup which has found a
// file. LeaseKey() for any other answer.
LeaseKey GetRemovalKey(const ViewQuery& query, const Result<Answer>& answer);
// Relocations end no lease: a reader whose objects are gone validates again.
std::vector<LeaseKey> ListChangedKeys(ShardState& state, const std::vector<Mutation>& mutations);

}  // namespace rowan
