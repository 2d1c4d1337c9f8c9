// A leader's drains of volumes (rpc/schema/volume_drain.h). They are soft state of one term, and decide only when a
// mutation applies: the hold that follows checks for itself that no file is unfinished.
#pragma once

#include <map>
#include <set>

#include "base/lru_cache.h"
#include "meta/shard.h"
#include "rpc/schema/volume_drain.h"

namespace rowan {

class VolumeDrains {
 public:
  VolumeDrains(Runtime& runtime, Shard& shard);

  Result<Duration> HandleRequest(const DrainVolumeRequest& request);
  // Call it for each mutation of a commit. After kVolumeHeld the commit must omit it, and its client repeats it.
  Status AdmitMutation(const Mutation& mutation);
  // Call it before a hold is appended. kBusy while a name that was just removed may still get its replacement.
  Status AdmitHold(VolumeId volume);

 private:
  using NameKey = std::pair<VolumeId, uint64_t>;  // The latter is the name's cookie.

  // Of all publishes of one volume.
  struct Drain {
    TimePoint start_time;                     // Since when the volume has had no pause.
    std::map<LogIndex, TimePoint> end_times;  // By attempt.
    std::optional<TimePoint> removal_time;    // Of the last name that may be replaced during this drain.
    TimePoint attempt_time{};                 // When the newest attempt began.
    std::set<uint64_t> removed_open_names;    // The cookies of each kRemovesOpenName since then.
  };

  bool IsDraining(VolumeId volume) const;
  bool ShouldDefer(const Mutation& mutation);
  bool WasJustRemoved(const NameKey& name);
  void RecordRemoval(const Mutation& mutation);
  // How much longer the hold must wait, because a name was removed a moment ago.
  Duration GetReplacementDelay(VolumeId volume);
  void ForgetEndedDrains();

  Runtime& runtime_;
  Shard& shard_;
  std::map<VolumeId, Drain> drains_;
  LruCache<VolumeId, TimePoint> removal_times_;  // Of the last unlink or rename outside a drain.
  LruCache<NameKey, TimePoint> removed_names_;
  // When each kRemovesOpenName was first deferred, by session and sequence.
  LruCache<std::pair<SessionId, uint64_t>, TimePoint> deferral_times_;
};

}  // namespace rowan
