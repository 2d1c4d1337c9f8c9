// Enforces the quotas of a volume and of its users, and grants the allowances of write leases (WriteAllowance).
//
// An allowance is reserved from both the volume's quota and that of the file's owner, and a buffered write within it
// never fails. Any other operation is kQuotaExceeded if the used bytes leave no room for it. If only reserved bytes
// are in its way it is kRecallNeeded, and that quota grants no allowance until the operation has had time to retry.
//
// A broken lease reserves nothing, but its late writes keep their allowance, because a program has seen them succeed.
// Only they, and writes that were buffered when a quota was set, can take the used bytes beyond a quota.
#pragma once

#include "volume/operations.h"

namespace rowan::volume {

// Admits the replacement of `range` of `file` with `mapped_bytes` of data. An overwrite needs no quota. After success
// the operation must not fail, and must save `file`.
Status AdmitWrite(const OperationContext& context, Inode& file, const ByteRange& range, uint64_t mapped_bytes);
// For fallocate, which reserves nothing: kQuotaExceeded if the owner has no room for `file` to have `length` bytes of
// data. The host checks the volume's quota.
Status CheckAllocation(LiveVolume& volume, const Inode& file, uint64_t length);
// Checks the operations that charge data which exists: a change of the owner, and the first link of an anonymous file.
Status CheckChargeTransfer(const OperationContext& context, const Operation& operation);
// Stops counting the present data of `file` if it has no link. Its reclamation has to wait for every session (I14).
void UnchargeIfUnlinked(const OperationContext& context, Cached<Inode>& file);

// These take a `mutation` that has just succeeded with `result`.
// Whether the write lease that it requests could get an allowance, or needs none.
bool HasRoomForWriteLease(const OperationContext& context, const Mutation& mutation, const MutationResult& result);
// Sets `result.allowance`, if the mutation has begun a write lease or is a change of one.
void GrantAllowance(const OperationContext& context, const Mutation& mutation, MutationResult& result);

// Returns a bounded number of the files whose allowances have made `operation` fail with kRecallNeeded at about `time`.
std::vector<InodeId> ListBlockingAllowances(LiveVolume& volume, const Operation& operation, WallTime time);

}  // namespace rowan::volume
