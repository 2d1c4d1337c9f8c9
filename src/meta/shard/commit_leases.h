// What a commit has to do with leases: the keys that it ends, the mutations that wait for holders, and the leases that
// go back with the results.
#pragma once

#include <vector>

#include "lease/lease_authority.h"
#include "meta/shard/shard.h"

namespace rowan {

// The keys of a commit, judging by the applied state.
struct MutationKeys {
  LeaseAuthority::CommitKeys all;
  std::vector<size_t> end_indexes;  // For each mutation, where its keys end in `all.keys`.
};

// With `may_have_applied`, they include the keys of the inodes that `mutations` have created.
MutationKeys ListMutationKeys(ShardState& state, const LeaseAuthority& leases, const std::vector<Mutation>& mutations,
                              bool may_have_applied = false);
bool IsVolumeHeld(ShardState& state, VolumeId volume);

// Starts the revocations and probes of `mutations`. If they would not all wait for the same holders or holds, it
// removes those that would wait, and returns them in groups that wait for the same.
std::vector<DeferredMutations> DeferBlockedMutations(ShardState& state, LeaseAuthority& leases,
                                                     const MutationKeys& keys, std::vector<Mutation>& mutations);
// Makes `response` describe the request as it was before DeferBlockedMutations returned `blocked`.
void RestoreBlockedMutations(std::vector<DeferredMutations> blocked, CommitResponse& response);

// Fills MutationResult::leased_answers, right after `mutations` have applied.
void AddLeasedAnswers(Shard& shard, LeaseAuthority& leases, LeaseHolderId holder,
                      const std::vector<Mutation>& mutations, CommitResponse& response);

}  // namespace rowan
