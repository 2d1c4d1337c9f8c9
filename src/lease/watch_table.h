// A leader's watches (WatchInodeQuery). A watcher acknowledges a notice once it has updated its kernel, which answers
// some calls without asking the mount. So a change that waits for that is visible to those calls when it returns. After
// a revocation, the watcher first watches the inode again.
//
// A shared watch has one key for all sessions, and each gateway knows its own. A host or gateway of release 0.4 gets a
// key for each session instead, and revocations in place of notices. Neither kind is told of its own session's changes.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "base/lru_cache.h"
#include "lease/lease_grantor.h"
#include "rpc/schema/shard.h"

namespace rowan {

class WatchTable {
 public:
  // Answers a GetAttributesQuery from the applied state.
  using AttributeReader = absl::FunctionRef<VersionedAnswer(VolumeId, InodeId)>;

  WatchTable(Runtime& runtime, LeaseGrantor& grantor);

  LeaseGrant Grant(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query);

  // For a volume that moves here. Its changes give its watchers as long to find this shard as a new leader does.
  void RecordArrival(VolumeId volume);

  // Call it before `mutation` is proposed. It asks the watchers that stand in the way of its write lease whether they
  // still have the file open, unless they have been asked lately. Returns the rounds to wait for.
  std::vector<RevocationRounds::SharedRound> StartWriteLeaseProbe(const Mutation& mutation);
  // Whether `mutation` must get no write lease, because a buffered change would notify no watcher.
  bool PreventsWriteLease(const Mutation& mutation) const;

  // Call it after the commit of `mutations`. Returns those whose replies must wait, grouped by what they wait for.
  std::vector<DeferredMutations> StartNotices(std::span<const Mutation> mutations,
                                              std::span<const Result<MutationResult>> results,
                                              AttributeReader read_attributes);
  Task<> WaitForWatchers(PendingWatches pending);

  // Call it after a change of the inodes that have `keys`, and before its reply. It revokes every session's watches.
  Task<> RevokeForKeys(VolumeId volume, std::span<const LeaseKey> keys);
  // The same for a change of any number of inodes.
  Task<> RevokeVolume(VolumeId volume);
  // As RevokeVolume, but it waits for no acknowledgement.
  Task<> StartRevokingVolume(VolumeId volume);
  void StartRevokingAll();

 private:
  // A content or permissions key, and the session that watches it, or SessionId() for the shared watch.
  using Watch = std::pair<LeaseKey, SessionId>;
  struct Probe {
    TimePoint start_time;
    RoundRange rounds;
  };

  bool MayHaveWatches(VolumeId volume) const;
  // Appends the watches on `key` that are in use by any session but `session`.
  void AppendWatches(LeaseKey key, SessionId session, std::vector<Watch>& watches) const;
  // The other sessions' watches on all of the file for which `mutation` requests a write lease.
  std::vector<Watch> ListWatchesAgainstWriteLease(const Mutation& mutation) const;
  TimePoint GetArrivalDeadline(VolumeId volume) const;

  Runtime& runtime_;
  LeaseGrantor& grantor_;
  bool has_granted_ = false;
  // Includes every watch of one session that is held or whose revocation is incomplete, and some that have ended.
  absl::btree_set<Watch> session_watches_;
  size_t size_after_sweep_ = 0;
  LruCache<LeaseKey, Probe> probes_;  // By the file's content key.
  std::map<VolumeId, TimePoint> arrival_deadlines_;
};

}  // namespace rowan
