// A leader's reclamation: frees unlinked inodes that no session holds (I14), drives deferred record deletion, and
// deletes objects from the stores. It deletes only what committed state lists as dead (I13), which stays true under any
// later leader, so it is safe to stop at any point.
#pragma once

#include "lease/lease_authority.h"
#include "meta/shard/expiry_monitor.h"
#include "store_client/payload_client.h"

namespace rowan {

class GarbageCollector {
 public:
  GarbageCollector(Runtime& runtime, Shard& shard, LeaseAuthority& leases, ExpiryMonitor& expiry_monitor,
                   PayloadClient& payload, ShardOptions options);

  // One bounded round. With `waits_for_watermarks`, it also deletes objects that were written within the last second.
  Task<Result<GarbageReport>> Collect(Duration grace_period, bool waits_for_watermarks = false);
  bool HasDeletedSince(TimePoint time) const { return last_deletion_time_ >= time; }

 private:
  Task<> Run();
  Task<Status> FreeInodes(VolumeId volume);
  Task<Status> ProposeReclamation(ReclaimRecords command);
  Task<Status> DeleteDeadObjects(Duration grace_period, GarbageReport& report);

  Runtime& runtime_;
  Shard& shard_;
  LeaseAuthority& leases_;
  ExpiryMonitor& expiry_monitor_;
  PayloadClient& payload_;
  ShardOptions options_;
  const Term term_ = shard_.group().GetLeaderTerm();
  // The last command per volume, which is not worth repeating.
  std::map<VolumeId, std::pair<Version, std::vector<InodeId>>> last_proposals_;
  // The previous leader may have been deleting until this one began.
  TimePoint last_deletion_time_ = runtime_.Now();
  TaskGroup tasks_;
};

}  // namespace rowan
