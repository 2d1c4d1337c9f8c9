// Keeps a call that a drain defers from blocking the writers for which that drain waits.
//
// The kernel holds the lock of a directory during a creation, link, unlink or rename, and reads need it too. So such a
// request fails with ESTALE, upon which the kernel repeats the call once, and the first request of that second path
// walk waits instead, without a lock. smbd serves all programs of an SMB client on one thread. Its open fails with
// EAGAIN, which it repeats each second while it serves the others.
#pragma once

#include "base/lru_cache.h"
#include "client/volume_client.h"
#include "fuse/device/fuse_connection.h"

namespace rowan {

class DeferredCalls {
 public:
  explicit DeferredCalls(FuseConnection& connection);

  // These run the `handler` of a request on the volume of `client`: a CREATE; a LINK, UNLINK, RMDIR or RENAME; and an
  // OPEN for writing while another file is unfinished, after which smbd may truncate the file.
  Task<Status> RunCreation(fuse_req_t request, VolumeClient& client, std::string name, int flags, Task<Status> handler);
  Task<Status> RunNameChange(fuse_req_t request, VolumeClient& client, Task<Status> handler);
  Task<Status> RunSambaOpen(fuse_req_t request, VolumeClient& client, uint64_t node, Task<Status> handler);
  bool IsSambaOpen(pid_t thread_id, int flags);

  // For a call that has used up its repetition for another reason. Call it before RunCreation or RunNameChange.
  void RecordRepetition(pid_t thread_id, const VolumeClient& client);

  // Whether the query of `thread_id` begins a second path walk. It must then run WaitAndRepeat instead of its handler.
  bool ShouldWait(pid_t thread_id, const VolumeClient& client);
  Task<Status> WaitAndRepeat(fuse_req_t request, VolumeClient& client);
  // Whether `thread_id` may be in a second path walk. The end of one that fails is not reported, so it times out.
  bool IsRepeating(pid_t thread_id, const VolumeClient& client);

 private:
  struct RepeatedCall {
    VolumeId volume;
    bool has_waited = false;
    TimePoint walk_deadline = TimePoint::min();
  };
  struct PolledOpen {
    TimePoint first_time;
    TimePoint last_time;
  };

  // kVolumeHeld if the call may be repeated, and the volume has deferred it for `hold_timeout`.
  Task<Status> RunUnlessHeld(pid_t thread_id, VolumeClient& client, Duration hold_timeout, Task<Status> handler);
  Status RequestRepetition(pid_t thread_id, const VolumeClient& client);
  // Records an attempt of smbd to open `name`. False if it will soon give up.
  bool MayPollAgain(pid_t thread_id, const std::string& name);

  FuseConnection& connection_;
  LruCache<pid_t, RepeatedCall> repeated_calls_;
  // Each lasts until its repeated call has ended, because a second ESTALE, from a successor, would reach the program.
  LruCache<pid_t, RetainedRecord> call_records_;
  LruCache<std::pair<pid_t, std::string>, PolledOpen> polled_opens_;
};

}  // namespace rowan
