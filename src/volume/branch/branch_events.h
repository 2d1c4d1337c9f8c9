// The paths in a branch's change events and audit records are those of its view. Others may change the same names
// without a conflict: they may move a directory in which the branch works, or create a name that it uses temporarily.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Call it for each record that the validation has checked. It sets `commit.has_obsolete_events` unless every name
// that the events depend on is the same in the base and in the live volume. Returns the work done.
size_t CheckBranchEvents(const OperationContext& context, CommitProgress& commit, const RecordKey& key);

// Returns the absolute `path` of the branch `tag` with the moves that others have made since its base. The result is
// the same before, during and after the merge.
std::string TranslateBranchPath(LiveVolume& volume, BranchTag tag, std::string path);

}  // namespace rowan::volume
