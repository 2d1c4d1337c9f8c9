// A leader's watches (WatchInodeQuery). A watcher acknowledges a revocation once it has watched the inode again and
// has updated its kernel, which answers some calls without asking the mount. So a change that waits for that is visible
// to those calls when it returns.
//
// Each session has its own key for an inode, so that its own changes revoke nothing from it.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "lease/lease_grantor.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class WatchTable {
 public:
  WatchTable(Runtime& runtime, LeaseGrantor& grantor) : runtime_(runtime), grantor_(grantor) {}

  LeaseGrant Grant(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query);

  // For a volume that moves here. RevokeForChanges gives its watchers as long to find this shard as a new leader does.
  void RecordArrival(VolumeId volume);

  // Call it before `mutations` are proposed. It revokes the watches that stand in the way of their write leases, and
  // only the hosts that still have the file open acquire them again.
  Task<> RevokeForWriteLeases(std::span<const Mutation> mutations);
  // Whether `mutation` must get no write lease, because a buffered change would notify no watcher.
  bool PreventsWriteLease(const Mutation& mutation);
  // Call it after the commit of `mutations`, and before the reply.
  Task<> RevokeForChanges(std::span<const Mutation> mutations, std::span<const Result<MutationResult>> results);
  // The same for a change of the inodes that have `keys`, which revokes the watches of every session.
  Task<> RevokeForKeys(VolumeId volume, std::span<const LeaseKey> keys);
  // The same for a change of any number of inodes.
  Task<> RevokeAll();
  void StartRevokingAll();

 private:
  // A content or permissions key, and the session that watches it.
  using Watch = std::pair<LeaseKey, SessionId>;

  // Appends the other sessions' watches on what `mutation` changes, or with `is_for_write_lease` on all of its file.
  void AppendForeignWatches(const Mutation& mutation, bool is_for_write_lease, std::vector<Watch>& watches) const;
  bool IsInUse(const Watch& watch);
  Task<> RevokeWatches(std::vector<Watch> watches);
  Task<> WaitForAcknowledgements(std::vector<LeaseKey> keys);

  Runtime& runtime_;
  LeaseGrantor& grantor_;
  // Includes every watch that is held or whose revocation is incomplete, and some that have ended.
  absl::btree_set<Watch> watches_;
  size_t size_after_sweep_ = 0;
  std::map<VolumeId, TimePoint> arrival_deadlines_;
};

}  // namespace rowan
