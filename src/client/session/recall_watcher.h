// A holder's watch for the recalls of its write leases and lock delegations (rpc/schema/write_lease.h).
//
// The watch is also the holder's sign of life. It runs only while leases are in use.
#pragma once

#include <functional>

#include "base/lru_cache.h"
#include "client/read/lease_expiry.h"

namespace rowan {

class RecallWatcher {
 public:
  // `get_session` returns the client's current session. `on_notice` is called with the recalls that are new.
  RecallWatcher(ServerPool& pool, VolumeId volume, std::function<SessionId()> get_session,
                std::function<void(const RecallNotice&)> on_notice);

  // Whether the caller should ask for a lease on `inode`. It should not while other hosts use the file, or while the
  // watch does not work. If the watch is not running, this starts it and waits briefly for its first answer.
  Task<bool> ShouldRequestLease(LeaseKind kind, InodeId inode);
  // Keeps the watch running. Call it at least every few seconds while a lease is held.
  void KeepWatching();
  // Records that another host uses `inode`. Each repetition doubles the time for which no lease is requested.
  void RecordSharing(LeaseKind kind, InodeId inode);

  // Whether every lease of `session` that no notice has named still lasts.
  bool AreLeasesValid(SessionId session) const;
  // Whether a notice may have named the lease `epoch` before the client knew of it.
  bool MayHaveMissedRecall(Version epoch) const { return epoch <= highest_named_epoch_; }

 private:
  struct Sharing {
    TimePoint time;
    Duration backoff{};
  };

  Task<> RunWatches();
  // While the answer to a watch is overdue, tells the leader over another connection that this holder is alive.
  Task<> SendHeartbeats();
  void ApplyNotice(RecallNotice notice, std::vector<Recall>& known_recalls);

  ServerPool& pool_;
  VolumeId volume_;
  std::function<SessionId()> get_session_;
  std::function<void(const RecallNotice&)> on_notice_;
  TimePoint use_time_;
  TimePoint heartbeat_time_;
  TimePoint first_answer_deadline_;
  SessionId watched_session_;
  LeaseExpiry expiry_;
  Version highest_named_epoch_;
  LruCache<std::pair<LeaseKind, InodeId>, Sharing> shared_files_;
  WaitQueue answered_;
  TaskGroup watches_;
};

}  // namespace rowan
