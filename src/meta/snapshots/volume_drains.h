// A leader's drains of volumes (rpc/schema/volume_drain.h). They are soft state of one term, and decide only when a
// mutation applies: the hold that follows checks for itself that no file is unfinished.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/lru_cache.h"
#include "meta/shard/shard.h"
#include "rpc/schema/volume_drain.h"

namespace rowan {

class VolumeDrains {
 public:
  // When a commit has ended. It is empty until then, and null for a commit that removes no name.
  using CommitTime = std::shared_ptr<std::optional<TimePoint>>;

  VolumeDrains(Runtime& runtime, Shard& shard);

  Result<Duration> HandleRequest(const DrainVolumeRequest& request);
  // Call it for each mutation of a commit. After kVolumeHeld the commit must omit it, and its client repeats it.
  // If this creates `commit_time`, the caller must set its value when the commit ends.
  Status AdmitMutation(const Mutation& mutation, CommitTime& commit_time);
  // Call it before a hold is appended. kBusy while a name that was just removed may still get its replacement.
  Status AdmitHold(VolumeId volume);
  // For a volume whose last removals another shard has admitted. Its drain and hold wait until those can be replaced.
  void PresumeRemovals(VolumeId volume);

 private:
  using NameKey = std::pair<VolumeId, uint64_t>;  // The latter is the name's cookie.

  // An unlink or rename. Its program can begin the replacement only after the commit.
  struct Removal {
    CommitTime commit_time;
    Duration timeout;
    SessionId session;
    bool precedes_drain = false;
  };

  // Of a session that begins a file during the lenient phase.
  struct BlockedSession {
    TimePoint check_time;
    TimePoint admission_deadline = TimePoint::min();
  };

  // Of all publishes of one volume.
  struct Drain {
    TimePoint start_time;                     // Since when the volume has had no pause.
    std::map<LogIndex, TimePoint> end_times;  // By attempt.
    std::optional<Removal> removal;           // Of the last name that may be replaced during this drain.
    TimePoint attempt_time{};                 // When the newest attempt began.
    std::set<uint64_t> removed_open_names;    // The cookies of each kRemovesOpenName since then.
    std::map<SessionId, BlockedSession> blocked_sessions;
    std::optional<LogIndex> expiring_attempt;  // The latest one that has requested its last drain.
  };

  TimePoint GetPresumedRemovalDeadline(VolumeId volume) const;
  bool IsDraining(VolumeId volume) const;
  bool ShouldDefer(const Mutation& mutation);
  // Whether the session of `mutation`, which begins a file, may need it to finish another.
  bool AdmitSecondFile(const Mutation& mutation);
  bool HasOpenFile(const Mutation& mutation);
  // Whether the session of `mutation` may still replace a name that it has renamed to a backup name before the drain.
  bool HasUnreplacedBackup(const Mutation& mutation) const;
  bool WasJustRemoved(const NameKey& name);
  void RecordRemoval(const Mutation& mutation, CommitTime& commit_time);
  // How much longer the replacement may take. Zero if `removal` is null.
  Duration GetFollowUpDelay(const Removal* removal) const;
  // How much longer the hold must wait, because a name was removed a moment ago.
  Duration GetReplacementDelay(VolumeId volume);
  void ForgetEndedDrains();

  Runtime& runtime_;
  Shard& shard_;
  std::map<VolumeId, Drain> drains_;
  LruCache<VolumeId, Removal> last_removals_;  // Outside a drain.
  LruCache<NameKey, Removal> removed_names_;
  std::map<NameKey, Removal> backed_up_names_;  // The sources of renames to backup names, until they are bound again.
  LruCache<LogIndex, TimePoint> attempt_start_times_;
  TimePoint presumed_removal_deadline_ = TimePoint::min();  // For all volumes, after an election.
  std::map<VolumeId, TimePoint> arrival_deadlines_;         // The same for a volume that has moved to this shard.
  // When each kRemovesOpenName was first deferred, by session and sequence.
  LruCache<std::pair<SessionId, uint64_t>, TimePoint> deferral_times_;
};

}  // namespace rowan
