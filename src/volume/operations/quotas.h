// Enforces the quotas of a volume, its users and its directories, and grants the allowances of write leases
// (WriteAllowance).
//
// An allowance is reserved from every quota that applies to its file, and a buffered write within it
// never fails. Any other operation is kQuotaExceeded if the used bytes leave no room for it. If only reserved bytes
// are in its way it is kRecallNeeded, and that quota grants no allowance until the operation has had time to retry.
//
// The allowance of a broken lease is retained until its holder's session ends, and an operation that needs those bytes
// is kRecallNeeded too, unless it is buffered. Afterwards, and before feature version 4, late writes need room as any
// others do. No write takes the used bytes beyond a quota, except that those which were buffered when it was set count
// as earlier than the quota.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Admits the replacement of `range` of `file` with `mapped_bytes` of data. An overwrite needs no quota. After success
// the operation must not fail, and must save `file`.
Status AdmitWrite(const OperationContext& context, Inode& file, const ByteRange& range, uint64_t mapped_bytes);
// kRecallNeeded if allowances may be in the way of the next change of the broken lease on `file`, which has
// `payload_bytes`, or of its queued successors. Those cannot be retried, so their room must be freed beforehand.
Status CheckLateChange(const OperationContext& context, const Inode& file, uint64_t payload_bytes);
// For fallocate, which reserves nothing: kQuotaExceeded if the owner or the volume has no room to fill the holes of
// `file` in `range`.
Status CheckAllocation(const OperationContext& context, const Inode& file, const ByteRange& range);
// Checks the operations that charge data which exists: a change of the owner, and the first link of an anonymous file.
Status CheckChargeTransfer(const OperationContext& context, const Operation& operation);
// Admits `byte_count` more in `directory`, of data that the volume and its owners are already charged for.
Status CheckDirectoryRoom(const OperationContext& context, InodeId directory, uint64_t byte_count);
// Admits `byte_count` more for `user_id`, in a directory that no quota limits.
Status AdmitNewData(const OperationContext& context, uint32_t user_id, uint64_t byte_count);
// Stops counting the present data of `file` if it has no link. Its reclamation has to wait for every session (I14).
void UnchargeIfUnlinked(const OperationContext& context, Cached<Inode>& file);

// These take a `mutation` that has just succeeded with `result`.
// Whether the write lease that it requests could get an allowance, or needs none.
bool HasRoomForWriteLease(const OperationContext& context, const Mutation& mutation, const MutationResult& result);
// Sets `result.allowance`, if the mutation has begun a write lease or is a change of one.
void GrantAllowance(const OperationContext& context, const Mutation& mutation, MutationResult& result);

// Keeps the allowance of the lease on `file`, which is being broken, for the late writes of `holder`.
void RetainAllowance(LiveVolume& volume, Inode& file, SessionId holder);
// Call it when the session `holder` ends.
void ReleaseRetainedAllowances(LiveVolume& volume, SessionId holder);

// Finding the allowances below a directory scans all of its volume's, and hundreds of hosts may need them at once. No
// lease begins there during a shortage, so a result serves for a while. It is no replicated state.
struct RecentAllowanceScans {
  WallTime time{};
  std::map<std::pair<VolumeId, InodeId>, std::vector<InodeId>> files_by_directory;
};

// Returns a bounded number of the files whose allowances have made `operation` fail with kRecallNeeded at about `time`.
std::vector<InodeId> ListBlockingAllowances(LiveVolume& volume, const Operation& operation, WallTime time,
                                            RecentAllowanceScans& scans);

}  // namespace rowan::volume
