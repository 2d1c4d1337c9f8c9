// Keeps a client in a session of one volume: opens and renews it, replaces it after an expiry, reclaims its locks, and
// continues it in a successor process. Every mutation of a VolumeClient is sent through here, buffered or not.
#pragma once

#include "client/session/session.h"
#include "client/state/state_file.h"
#include "client/volume_client.h"

namespace rowan {

// What a process needs to continue the session of its predecessor.
struct RetainedState {
  VolumeInfo volume;
  Version snapshot;
  SessionId session;
  Version floor;
  std::set<SessionId> expired_sessions;
  std::set<InodeId> inodes_with_lost_locks;
  bool has_write_back_state = false;

  static constexpr size_t kBaseFieldCount = 7;
  Version first_opening_version;  // As in OpenSession.
};

class SessionKeeper final : private ReadBarrier {
 public:
  SessionKeeper(ServerPool& pool, ViewReader& reader, VolumeClientOptions options, VolumeInfo volume);
  ~SessionKeeper() override;

  // Call one of these two first. `record` has a RetainedState.
  Task<Status> Start();
  void Resume(RetainedRecord record);

  // Sends `operation` to the shard, in a new session if the current one has expired.
  Task<Result<MutationResult>> Commit(Operation operation, BufferList data, MutationOptions options);
  // Records whether `session` has locks on `inode`, which must be reclaimed if it expires.
  void RecordLocks(InodeId inode, SessionId session, bool has_locks);
  // Whether this process or a predecessor has used write-back, whose delegated locks and lost writes outlast the
  // option.
  bool has_write_back_state() const { return has_write_back_state_; }

  // The rest is as in VolumeClient.
  const VolumeInfo& volume() const { return volume_; }
  SessionId session() const { return session_ ? session_->id() : SessionId(); }
  bool UsesDirectWrites() const { return session_ && session_->UsesDirectWrites(); }
  RetainedMemory* retained_memory() const { return options_.retained_memory; }
  BufferingGate* buffering_gate() const { return options_.buffering_gate; }
  MutationJournal& mutation_journal() { return journal_; }
  Task<> WaitForNextMutation(Duration timeout);
  Task<Status> RunWithHoldTimeout(Duration timeout, Task<Status> task);
  Task<Status> RunWithDrainBypass(std::function<bool()> blocks_drain, Task<Status> task);
  void SetHeldInodeLister(std::function<std::vector<InodeId>()> lister) { list_held_inodes_ = std::move(lister); }
  bool HasLostLocks(InodeId inode) const { return inodes_with_lost_locks_.contains(inode); }
  void ForgetLocks(InodeId inode);
  Task<Status> Close();

 private:
  bool HasUnresolvedMutations() const override {
    return session_ != nullptr && session_->resolved_count() < session_->abandoned_count();
  }
  Task<Status> WaitForResolution() override;
  // Opening and closing a session save the floor themselves.
  bool IsFloorSaved(Version version) const override {
    return version <= saved_floor_ || session_ == nullptr || options_.state_path.empty();
  }
  Task<Status> SaveFloor() override;
  Task<> ResolveMutations(std::shared_ptr<Session> session, Future<Status> result);
  Task<> RunFloorSaver();
  Task<Result<MutationResult>> CommitLock(Session& session, SetLock operation, MutationOptions options);
  std::vector<InodeId> ListLockedInodes() const;
  void AddExpiredSession(SessionId session);
  Task<Status> ReclaimLocks(Session& successor, SessionId expired_session);
  Task<Status> ReplaceSession(SessionId expired_session);
  Task<Result<MutationResult>> SendOpenSession(SessionId predecessor);
  Task<Status> OpenNewSession(SessionId predecessor);
  Task<Status> SaveState(SessionId session, bool is_closing);
  void RetainState();
  Task<> RunRenewals(bool is_resumed);
  void StartTasks(bool is_resumed);
  Task<> WatchRootSquash();

  ServerPool& pool_;
  ViewReader& reader_;
  const VolumeClientOptions options_;
  VolumeInfo volume_;
  StateFile state_file_{pool_.runtime(), options_.state_path};
  SessionId saved_session_;  // For `state_file_`. It may be one that `session_` does not have yet.
  Version saved_floor_;      // Durable in `state_file_`.
  RetainedRecord record_{retained_memory(), RecordKind::kVolumeClient};
  MutationJournal journal_;
  // Null after Close. Mutations in flight keep an expired session's object alive.
  std::shared_ptr<Session> session_;
  std::set<SessionId> expired_sessions_;
  Version first_opening_version_;
  Semaphore session_mutex_{1};
  Future<Status> resolution_;  // Of the task in `resolver_`.
  WaitQueue mutation_started_;
  std::map<uint64_t, Duration> hold_timeouts_;                         // By task context.
  std::map<uint64_t, std::function<bool()>> drain_bypass_conditions_;  // Likewise.
  std::map<InodeId, RetainedRecord> locked_inodes_;
  std::set<InodeId> inodes_with_lost_locks_;
  bool has_write_back_state_ = options_.uses_write_back;
  std::function<std::vector<InodeId>()> list_held_inodes_;
  TaskGroup resolver_;
  TaskGroup tasks_;
};

}  // namespace rowan
