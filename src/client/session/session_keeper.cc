#include "client/session/session_keeper.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "client/read/lease_expiry.h"
#include "rpc/schema/granted_volumes.h"
#include "rpc/schema/session_limits.h"

namespace rowan {
namespace {

constexpr Duration kResolutionRetryDelay = 50ms;
constexpr Duration kRenewalRetryInterval = 500ms;
constexpr Duration kCloseTimeout = 3s;
constexpr Duration kMaxGrantDelay = kMinSessionTimeout / 2;
constexpr size_t kMaxConcurrentReclaimCount = 64;
// For the floors that no answer waits for.
constexpr Duration kMinFloorSaveInterval = 1s;

struct SavedState {
  using Format = StoredRecordFormat;
  VolumeId volume;
  SessionId session;
  Version floor;
};

Task<Result<SavedState>> LoadNewestState(StateFile& file, VolumeId volume) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<SavedState> copies, co_await file.LoadCopies<SavedState>());
  SavedState newest;
  for (const SavedState& copy : copies) {
    if (copy.volume == volume && (!newest.volume || copy.floor > newest.floor)) newest = copy;
  }
  co_return newest;
}

}  // namespace

SessionKeeper::SessionKeeper(ServerPool& pool, ViewReader& reader, VolumeClientOptions options, VolumeInfo volume)
    : pool_(pool),
      reader_(reader),
      options_(std::move(options)),
      volume_(std::move(volume)),
      journal_(retained_memory(), [this](const MutationJournal::Entry& entry) {
        if (session_ && entry.session == session_->id()) session_->AbandonMutation(entry.sequence, entry.opens_file);
      }) {
  if (!reader_.view().snapshot) reader_.SetBarrier(this);
  state_file_.SetRankFunction<SavedState>(
      [volume = volume_.id](const SavedState& state) { return state.volume == volume ? state.floor.value() : 0; });
}

SessionKeeper::~SessionKeeper() { reader_.SetBarrier(nullptr); }

Task<Status> SessionKeeper::Start() {
  SavedState saved;
  if (!options_.state_path.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(saved, co_await LoadNewestState(state_file_, volume_.id));
    reader_.RaiseFloor(saved.floor);
    StateFile detached_file(pool_.runtime(), options_.state_path + kDetachedFloorSuffix);
    ROWAN_CO_ASSIGN_OR_RETURN(const SavedState detached, co_await LoadNewestState(detached_file, volume_.id));
    reader_.RaiseFloor(detached.floor);
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await OpenNewSession(saved.session));
  StartTasks(/*is_resumed=*/false);
  co_return {};
}

void SessionKeeper::StartTasks(bool is_resumed) {
  tasks_.Spawn(RunRenewals(is_resumed));
  tasks_.Spawn(RunFloorSaver());
  if (!volume_.is_block && !reader_.view().snapshot) tasks_.Spawn(WatchRootSquash());
}

// A gateway without contact with the catalog may have an old grant. So its squash lasts only until a gateway with
// contact denies it. No other squash is lifted, because a gateway of an earlier release reports none. If such a
// gateway lifts an unconfirmed squash, the next answer of a current one restores it.
// It bypasses the pool, so that its failure causes no failover.
Task<> SessionKeeper::WatchRootSquash() {
  for (bool is_squash_confirmed = volume_.is_root_squashed; !is_squash_confirmed;) {
    co_await pool_.runtime().Sleep(kRootSquashCheckInterval);
    const Address address = pool_.current_address();
    const Result<VolumeInfo> current =
        co_await pool_.rpc_client().Call(address, DescribeVolumeRequest{volume_.id}, kRootSquashCheckInterval);
    if (!current.ok()) continue;
    const bool is_grant_current = !current->is_name_uncacheable;
    is_squash_confirmed = current->is_root_squashed && is_grant_current;
    const bool is_squashed = current->is_root_squashed || (volume_.is_root_squashed && !is_grant_current);
    if (std::exchange(volume_.is_root_squashed, is_squashed) == is_squashed) continue;
    LogInfo("the grant for volume {:?} {} squashes root", volume_.name, is_squashed ? "now" : "no longer");
    RetainState();
  }
}

void SessionKeeper::Resume(RetainedRecord record) {
  auto state = record.Load<RetainedState>();
  record_ = std::move(record);
  reader_.RaiseFloor(state.floor);
  expired_sessions_ = std::move(state.expired_sessions);
  first_opening_version_ = state.first_opening_version;
  inodes_with_lost_locks_ = std::move(state.inodes_with_lost_locks);
  for (RetainedRecord& lock : TakeInheritedRecords(retained_memory(), RecordKind::kLockedInode)) {
    const auto inode = lock.Load<InodeId>();
    locked_inodes_.emplace(inode, std::move(lock));
  }
  session_ = std::make_shared<Session>(pool_, reader_, journal_, retained_memory(), state.session);
  for (RetainedRecord& session : TakeInheritedRecords(retained_memory(), RecordKind::kSession)) {
    if (session_->TryResume(session)) break;
  }
  if (options_.chooses_gateway) {
    tasks_.Spawn(pool_.StartBalancing(volume_.id));
  }
  has_write_back_state_ |= state.has_write_back_state;
  RetainState();
  saved_session_ = state.session;
  StartTasks(/*is_resumed=*/true);
}

Task<Status> SessionKeeper::WaitForResolution() {
  const std::shared_ptr<Session> session = session_;
  const uint64_t count = session != nullptr ? session->abandoned_count() : 0;
  const auto wait = [&]() -> Task<Status> {
    // A resolution that is in progress may have begun before the last abandonment.
    while (session == session_ && count > 0 && session->resolved_count() < count) {
      if (resolver_.size() == 0) {
        resolution_ = {};
        resolver_.Spawn(ResolveMutations(session, resolution_));
      }
      const Future<Status> resolution = resolution_;
      const Status status = co_await resolution.Get();
      if (!status.ok() && !IsRetryable(status.code)) co_return status;
      if (!status.ok()) co_await pool_.runtime().Sleep(kResolutionRetryDelay);
    }
    co_return {};
  };
  const Duration timeout = pool_.options().io_timeout;
  const Status status =
      co_await (timeout == Duration::zero() ? wait() : RunWithTimeout(pool_.runtime(), timeout, wait()));
  if (!IsRetryable(status.code)) co_return status;
  co_return MakeError(ErrorCode::kUnavailable, "a failed change of volume {:?} may still apply: {}", volume_.name,
                      status);
}

// It has its own task, because a mutation that is cancelled with its reader would be abandoned too.
Task<> SessionKeeper::ResolveMutations(std::shared_ptr<Session> session, Future<Status> result) {
  result.Set(co_await session->ResolveAbandonedMutations());
}

Task<> SessionKeeper::RunFloorSaver() {
  for (Version floor = reader_.floor();; co_await pool_.runtime().Sleep(kMinFloorSaveInterval)) {
    while (reader_.floor() == floor) co_await reader_.floor_raised().Wait();
    floor = reader_.floor();
    RetainState();
    if (!IsFloorSaved(floor)) std::ignore = co_await SaveFloor();
  }
}

Task<Status> SessionKeeper::SaveFloor() {
  const Version floor = reader_.floor();
  RetainState();  // A successor does not read the file.
  // Until the upgrade is confirmed, release 0.4 may follow a crash of this process.
  state_file_.SetPadded(pool_.feature_version() >= kFeatureVersion5);
  ROWAN_CO_RETURN_IF_ERROR(
      co_await state_file_.SaveOneCopy(SavedState{volume_.id, saved_session_, floor}, pool_.options().io_timeout));
  saved_floor_ = std::max(saved_floor_, floor);
  co_return {};
}

Task<Result<MutationResult>> SessionKeeper::Commit(Operation operation, BufferList data, MutationOptions options) {
  if (session_ == nullptr) co_return MakeError(ErrorCode::kReadOnly);
  if (const auto found = hold_timeouts_.find(current_task_context);
      found != hold_timeouts_.end() && GetProperties(operation).effect != FileEffect::kNone) {
    options.hold_timeout = found->second;
  }
  if (const auto found = drain_bypass_conditions_.find(current_task_context);
      found != drain_bypass_conditions_.end() && GetProperties(operation).effect != FileEffect::kNone) {
    options.blocks_drain = found->second;
  }
  while (true) {
    if (!inodes_with_lost_locks_.empty() && GetProperties(operation).effect != FileEffect::kNone) {
      co_return MakeError(ErrorCode::kIoError,
                          "the locks on inode {} were lost when the session expired; unlock or close that file",
                          *inodes_with_lost_locks_.begin());
    }
    mutation_started_.NotifyAll();
    const std::shared_ptr<Session> session = session_;
    const auto* set = std::get_if<SetLock>(&operation);
    Result<MutationResult> result =
        co_await (set != nullptr ? CommitLock(*session, *set, options) : session->Mutate(operation, data, options));
    if (result.code() != ErrorCode::kSessionExpired) co_return result;
    ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceSession(session->id()));
  }
}

// A session lasts for its timeout from the arrival of a mutation, but the reply may be delayed for longer, by a paused
// gateway or host. So a late grant counts only after a mutation of the same session has been answered in time.
Task<Result<MutationResult>> SessionKeeper::CommitLock(Session& session, SetLock operation, MutationOptions options) {
  LeaseExpiry expiry = LeaseExpiry::ReadClocks(pool_).Extend(kMaxGrantDelay);
  ROWAN_CO_ASSIGN_OR_RETURN(MutationResult result, co_await session.Mutate(operation, {}, std::move(options)));
  const Duration timeout = pool_.options().io_timeout;
  const TimePoint deadline = pool_.runtime().GetDeadline(timeout == Duration::zero() ? Duration::max() : timeout);
  Status status;
  while (status.ok() && operation.lock.type != LockType::kUnlocked && expiry.HasPassed(pool_, kMaxGrantDelay)) {
    expiry = LeaseExpiry::ReadClocks(pool_).Extend(kMaxGrantDelay);
    status = pool_.runtime().Now() < deadline ? (co_await session.Mutate(NoOperation{})).status()
                                              : MakeError(ErrorCode::kUnavailable, "every reply is late");
  }
  if (status.code == ErrorCode::kSessionExpired) co_return status;
  if (!status.ok()) {
    co_return MakeError(ErrorCode::kOutcomeUnknown, "cannot confirm the lock on inode {}: {}", operation.inode, status);
  }
  RecordLocks(operation.inode, session.id(), result.held_lock_type != LockType::kUnlocked);
  co_return result;
}

void SessionKeeper::RecordLocks(InodeId inode, SessionId session, bool has_locks) {
  if (session != this->session()) {
    if (has_locks && !locked_inodes_.contains(inode)) inodes_with_lost_locks_.insert(inode);
    RetainState();
  } else if (has_locks) {
    const auto [entry, is_new] = locked_inodes_.try_emplace(inode, retained_memory(), RecordKind::kLockedInode);
    if (is_new) entry->second.Store(inode);
  } else {
    locked_inodes_.erase(inode);
  }
}

Task<Status> SessionKeeper::RunWithHoldTimeout(Duration timeout, Task<Status> task) {
  const uint64_t context = current_task_context;
  hold_timeouts_[context] = timeout;
  const absl::Cleanup remove_timeout = [&] { hold_timeouts_.erase(context); };
  co_return co_await task;
}

Task<Status> SessionKeeper::RunWithDrainBypass(std::function<bool()> blocks_drain, Task<Status> task) {
  const uint64_t context = current_task_context;
  drain_bypass_conditions_[context] = std::move(blocks_drain);
  const absl::Cleanup remove_condition = [&] { drain_bypass_conditions_.erase(context); };
  co_return co_await task;
}

Task<> SessionKeeper::WaitForNextMutation(Duration timeout) {
  co_await WaitUntil(pool_.runtime(), mutation_started_, pool_.runtime().Now() + timeout);
}

void SessionKeeper::ForgetLocks(InodeId inode) {
  locked_inodes_.erase(inode);
  if (inodes_with_lost_locks_.erase(inode) > 0) RetainState();
}

Task<Status> SessionKeeper::Close() {
  tasks_.Cancel();
  co_await reader_.ReturnLeases();
  const std::shared_ptr<Session> session = std::exchange(session_, nullptr);
  if (session == nullptr) co_return {};
  const Result<MutationResult> result =
      co_await RunWithTimeout(pool_.runtime(), kCloseTimeout, session->Mutate(CloseSession{}));
  // Every answer's floor has been saved before.
  std::ignore = co_await RunWithTimeout(pool_.runtime(), kCloseTimeout, SaveState(session->id(), /*is_closing=*/true));
  co_return result.code() == ErrorCode::kSessionExpired ? Status{} : result.status();
}

std::vector<InodeId> SessionKeeper::ListLockedInodes() const {
  std::vector<InodeId> inodes;
  for (const auto& [inode, record] : locked_inodes_) inodes.push_back(inode);
  return inodes;
}

void SessionKeeper::AddExpiredSession(SessionId session) {
  expired_sessions_.insert(session);
  if (expired_sessions_.size() <= kMaxContinuedSessions) return;
  // The current session has written the open files, however many of its successors fail to reclaim its locks.
  expired_sessions_.erase(std::ranges::find_if(expired_sessions_, [&](SessionId id) { return id != this->session(); }));
}

// An inode leaves `locked_inodes_` only at the end, so that a failed or cancelled attempt is repeated in full. Until
// then `successor` counts as expired: the next attempt's session ends it, and reclaims the locks that it had reclaimed.
Task<Status> SessionKeeper::ReclaimLocks(Session& successor, SessionId expired_session) {
  std::set<InodeId> reclaimed_inodes;
  std::vector<InodeId> remaining_inodes = ListLockedInodes();
  std::vector<SessionId> holders{expired_session};
  std::ranges::remove_copy(expired_sessions_, std::back_inserter(holders), expired_session);
  Status failure;
  const auto reclaim_remaining_locks = [&]() -> Task<> {
    while (!remaining_inodes.empty()) {
      const InodeId inode = remaining_inodes.back();
      remaining_inodes.pop_back();
      Status status = MakeError(ErrorCode::kStale);
      for (size_t index = 0; index < holders.size() && status.code == ErrorCode::kStale; ++index) {
        status = (co_await successor.Mutate(SetLock{.inode = inode, .expired_session = holders[index]})).status();
      }
      if (status.ok()) reclaimed_inodes.insert(inode);
      if (!status.ok() && status.code != ErrorCode::kStale) remaining_inodes.clear();
      if (IsRetryable(status.code) || status.code == ErrorCode::kSessionExpired) failure = status;
    }
  };
  // RunRenewals does not know the successor yet. This report gives up no inode.
  const auto renew_successor = [&]() -> Task<> {
    while (true) {
      co_await pool_.runtime().Sleep(options_.renewal_interval / 2);
      std::ignore = co_await pool_.Call(RenewSessionRequest{{volume_.id, successor.id(), Version()}});
    }
  };
  if (!remaining_inodes.empty()) {
    AddExpiredSession(successor.id());
    RetainState();
    TaskGroup renewals;
    TaskGroup reclaimers;
    renewals.Spawn(renew_successor());
    for (size_t index = 0; index < kMaxConcurrentReclaimCount; ++index) reclaimers.Spawn(reclaim_remaining_locks());
    co_await reclaimers.Join();
  }
  if (!failure.ok()) co_return MakeError(ErrorCode::kUnavailable, "cannot reclaim the locks yet: {}", failure);
  for (const InodeId inode : ListLockedInodes()) {
    if (reclaimed_inodes.contains(inode)) continue;
    LogWarning("the locks on inode {} of volume {:?} are lost", inode, volume_.name);
    inodes_with_lost_locks_.insert(inode);
    RetainState();
    locked_inodes_.erase(inode);
  }
  co_return {};
}

Task<Status> SessionKeeper::ReplaceSession(SessionId expired_session) {
  const Semaphore::Permit lock = co_await session_mutex_.Acquire();
  // Opening another exclusive session would take the volume back from the host that has taken it over.
  if (session_ == nullptr || options_.is_exclusive || !options_.replaces_expired_session) {
    co_return MakeError(ErrorCode::kSessionExpired);
  }
  if (session_->id() != expired_session) co_return {};
  LogWarning("session {} on volume {:?} has expired; opening another", expired_session, volume_.name);
  ++pool_.runtime().metrics().GetValue("client_expired_sessions_total");
  AddExpiredSession(expired_session);
  co_return co_await OpenNewSession(expired_session);
}

Task<Result<MutationResult>> SessionKeeper::SendOpenSession(SessionId predecessor) {
  Session opener(pool_, reader_, journal_, retained_memory(), SessionId());
  while (true) {
    Result<MutationResult> opened =
        co_await opener.Mutate(OpenSession{options_.host_name,
                                           predecessor,
                                           options_.is_writer,
                                           options_.is_exclusive,
                                           {expired_sessions_.begin(), expired_sessions_.end()},
                                           first_opening_version_});
    if (opened.code() != ErrorCode::kConflict || !options_.is_exclusive) co_return opened;
    // It replaces only an exclusive session that is older than the floor, which this fresh read raises.
    ROWAN_CO_RETURN_IF_ERROR(co_await reader_.RunQuery(GetUsageQuery{}));
  }
}

Task<Status> SessionKeeper::OpenNewSession(SessionId predecessor) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult opened, co_await SendOpenSession(predecessor));
  if (expired_sessions_.empty()) first_opening_version_ = opened.version;
  // Saved before its first use, so that a successor can close every session that has mutations in flight.
  ROWAN_CO_RETURN_IF_ERROR(co_await SaveState(opened.session, /*is_closing=*/false));
  auto successor = std::make_shared<Session>(pool_, reader_, journal_, retained_memory(), opened.session);
  ROWAN_CO_RETURN_IF_ERROR(co_await ReclaimLocks(*successor, predecessor));
  if (const Version snapshot = reader_.view().snapshot) {
    const Status status = (co_await successor->Mutate(CreatePin{snapshot})).status();
    if (!status.ok()) LogWarning("cannot pin snapshot {:?}: {}", options_.snapshot_name, status);
  }
  expired_sessions_.erase(successor->id());
  session_ = std::move(successor);
  RetainState();
  co_return {};
}

Task<Status> SessionKeeper::SaveState(SessionId session, bool is_closing) {
  if (options_.state_path.empty()) co_return {};
  const Version floor = reader_.floor();
  saved_session_ = session;
  // Release 0.4 can always follow a closed session.
  state_file_.SetPadded(pool_.feature_version() >= kFeatureVersion5 && !is_closing);
  ROWAN_CO_RETURN_IF_ERROR(
      co_await state_file_.Save(SavedState{volume_.id, session, floor}, pool_.options().io_timeout));
  saved_floor_ = std::max(saved_floor_, floor);
  co_return {};
}

void SessionKeeper::RetainState() {
  record_.Store(RetainedState{volume_, reader_.view().snapshot, session(), reader_.floor(), expired_sessions_,
                              inodes_with_lost_locks_, has_write_back_state_, first_opening_version_});
}

Task<> SessionKeeper::RunRenewals(bool is_resumed) {
  // Otherwise a series of short-lived processes would never renew. This report gives up no inode.
  if (is_resumed) std::ignore = co_await pool_.Call(RenewSessionRequest{{volume_.id, session(), Version()}});
  Version learned_version = reader_.floor();
  for (bool is_retry = false;;) {
    // The interval also lets lookups that began before `learned_version` was learned reach the held list (I14).
    const Duration interval =
        is_retry ? std::min(kRenewalRetryInterval, options_.renewal_interval) : options_.renewal_interval;
    co_await pool_.runtime().Sleep(interval * 3 / 4 + pool_.runtime().GetRandomDuration(interval / 2));
    RenewSessionRequest request{{volume_.id, session(), learned_version}};
    if (list_held_inodes_) request.report.held_inodes = list_held_inodes_();
    const SessionId session = request.report.session;
    const Result<Version> version = co_await pool_.Call(std::move(request));
    if (version.ok()) learned_version = *version;
    is_retry = version.code() == ErrorCode::kUnavailable;
    RetainState();
    // Otherwise a failed change could apply long after its call, if this host neither reads nor writes.
    if (version.ok() && HasUnresolvedMutations()) {
      std::ignore = co_await RunWithTimeout(pool_.runtime(), options_.renewal_interval, WaitForResolution());
    }
    // Any mutation carries them to the shard.
    if (version.ok() && session_->has_abandoned_creations()) {
      std::ignore = co_await RunWithTimeout(pool_.runtime(), options_.renewal_interval, Commit(NoOperation{}, {}, {}));
    }
    if (version.code() == ErrorCode::kSessionExpired) {
      if (const Status status = co_await ReplaceSession(session); !status.ok()) LogWarning("no session: {}", status);
    }
  }
}

}  // namespace rowan
