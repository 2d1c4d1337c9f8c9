// The replicated side of write leases (rpc/schema/write_lease.h).
//
// Attributes::write_lease_holder names the holder, and Inode::write_lease accepts its buffered changes. Breaking a
// lease clears only the first, so late changes still apply until the content changes in any other way (I18). Changes
// that arrive before their predecessors wait in the table kQueuedChanges, and keep their objects referenced.
//
// Only the holder knows whether a broken lease had unsaved changes. Inode::broken_leases keeps the file from getting a
// new name until the holder returns the lease or closes the file, even if another host ends that lease first.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Applies `operation`, unless it uses a file that is leased to another session, which is kRecallNeeded.
OperationResult ApplyUnlessLeased(const OperationContext& context, const Operation& operation);
// Leases the file that `result` describes to `context.session`, whose operation has just changed it.
void GrantWriteLease(const OperationContext& context, MutationResult& result);
// Requires `write.buffered`.
OperationResult ApplyBufferedWrite(const OperationContext& context, const WriteData& write);
void BreakWriteLease(LiveVolume& volume, const BreakWriteLeaseCommand& command, FeatureVersion feature_version);
// Ends the lease on `file`, if it has one, and drops its queued changes. The caller saves `file`.
void EndWriteLease(LiveVolume& volume, Inode& file);

}  // namespace rowan::volume
