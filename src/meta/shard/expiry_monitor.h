// A leader's timers: it fences silent attachments, expires silent sessions and ends overdue holds, each by a log entry.
// It also keeps the sessions' reports (I14). All of it is soft state of one term, so a new leader starts every timer
// afresh. Silence is counted in ticks, so a leader that was paused does not blame others for it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "meta/shard/shard.h"
#include "meta/shard/shard_options.h"

namespace rowan {

class ExpiryMonitor {
 public:
  ExpiryMonitor(Runtime& runtime, Shard& shard, ShardOptions options);

  // kFenced if the request's generation is not current.
  Result<RenewResponse> Renew(RenewRequest request);
  // Postpones the expiry of `session`, if it is open. Returns false if that expiry is already in the log: a later entry
  // then finds the session ended, but a read may not.
  bool RecordActivity(VolumeId volume, SessionId session, PrincipalId principal);
  // A mutation may take a lock or rely on one, so its session must last for a whole timeout from now.
  void RecordMutations(std::span<const Mutation> mutations);
  // What every open session of `volume` has stopped using.
  FreeUnlinkedInodes CombineReports(VolumeId volume, Version current_version);
  Task<Status> PurgeSnapshots(Duration min_age);
  Task<Status> PurgeVolumeSnapshots(VolumeId volume, Duration min_age);

 private:
  struct SessionState {
    Duration silence{};
    bool is_expiring = false;
    std::optional<PrincipalId> principal;  // Once it has been read from the session's record.
    Version as_of_version;
    std::vector<InodeId> held_inodes;
  };

  Task<> Run();
  Task<> RunPurges();
  Task<> PurgeAuditRecords();
  Task<> ExpireAttachments(Duration tick);
  Task<> ExpireVolumeSessions(VolumeId volume, Duration tick);
  Task<> ExpireHold(VolumeId volume, Duration tick);

  Runtime& runtime_;
  Shard& shard_;
  ShardOptions options_;
  std::map<Generation, Duration> attachment_silences_;
  std::map<VolumeId, absl::flat_hash_map<SessionId, SessionState>> sessions_;
  std::map<VolumeId, Duration> listing_ages_;                    // Since the sessions were last read from the store.
  std::map<VolumeId, std::pair<uint64_t, Duration>> hold_ages_;  // With the hold id.
  TaskGroup tasks_;
};

}  // namespace rowan
