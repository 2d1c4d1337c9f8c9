#include "client/volume_client.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "client/session.h"
#include "client/state_file.h"
#include "client/write_back_cache.h"
#include "rpc/schema/derived_operations.h"

namespace rowan {
namespace {

constexpr Duration kCloseTimeout = 3s;

struct SavedState {
  using Format = StoredRecordFormat;
  VolumeId volume;
  SessionId session;
  Version floor;
};

// What a process needs to continue the session of its predecessor.
struct RetainedState {
  VolumeInfo volume;
  Version snapshot;
  SessionId session;
  Version floor;
  std::set<SessionId> expired_sessions;
  std::set<InodeId> inodes_with_lost_locks;
  bool has_write_back_state = false;
};

class SessionVolumeClient final : public VolumeClient, public WriteBackBackend {
 public:
  SessionVolumeClient(ServerPool& pool, VolumeClientOptions options, VolumeInfo volume, Version snapshot)
      : pool_(pool), options_(std::move(options)), volume_(std::move(volume)), reader_(pool, {volume_.id, snapshot}) {
    if (!options_.spreads_all_reads) return;
    reader_.EnableSpreading();
    pool_.KeepTransfersOnNearServer();
  }

  Task<Status> Start() {
    SavedState saved = options_.state_path.empty() ? SavedState() : co_await state_file_.Load<SavedState>();
    if (saved.volume != volume_.id) saved = {};
    reader_.RaiseFloor(saved.floor);
    ROWAN_CO_RETURN_IF_ERROR(co_await OpenNewSession(saved.session));
    StartWriteBack();
    tasks_.Spawn(RunRenewals(/*is_resumed=*/false));
    co_return {};
  }

  void Resume(RetainedRecord record) {
    auto state = record.Load<RetainedState>();
    record_ = std::move(record);
    reader_.RaiseFloor(state.floor);
    expired_sessions_ = std::move(state.expired_sessions);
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
    StartWriteBack();
    // The predecessor's delegated locks and lost writes outlast the option.
    if (state.has_write_back_state && !write_back_) {
      tasks_.Spawn(write_back_.emplace(pool_, reader_, *this, volume_.is_root_squashed).StopBuffering());
    }
    RetainState();
    tasks_.Spawn(RunRenewals(/*is_resumed=*/true));
  }

  const VolumeInfo& volume() const override { return volume_; }
  SessionId session() const override { return session_ ? session_->id() : SessionId(); }
  ViewReader& reader() override { return reader_; }
  RetainedMemory* retained_memory() const override { return options_.retained_memory; }
  MutationJournal& mutation_journal() override { return journal_; }
  FeatureVersion feature_version() const override { return pool_.feature_version(); }

  Task<Result<MutationResult>> Mutate(Operation operation) override { return Apply(std::move(operation), {}); }
  Task<Result<MutationResult>> MutateAsNobody(Operation operation) override {
    return Apply(std::move(operation), {}, Privilege::kNobody);
  }
  Task<Result<MutationResult>> Write(WriteData write, BufferList data) override {
    return Apply(write, std::move(data));
  }
  Task<Result<MutationResult>> WriteBuffered(WriteData write, Buffer data) override {
    return write_back_ ? write_back_->WriteBuffered(write, std::move(data)) : Write(write, std::move(data));
  }
  Task<Status> Flush(InodeId inode) override {
    co_return write_back_ ? co_await write_back_->SyncFile(inode) : Status();
  }
  void SetLossHandler(std::function<void(InodeId)> on_loss) override {
    if (write_back_) write_back_->SetLossHandler(std::move(on_loss));
  }
  Task<> StopBuffering() override {
    if (write_back_) co_await write_back_->StopBuffering();
  }

  Task<> WaitForNextMutation(Duration timeout) override {
    co_await WaitUntil(pool_.runtime(), mutation_started_, pool_.runtime().Now() + timeout);
  }

  void SetHeldInodeLister(std::function<std::vector<InodeId>()> lister) override {
    list_held_inodes_ = std::move(lister);
  }

  void ForgetLocks(InodeId inode) override {
    locked_inodes_.erase(inode);
    if (inodes_with_lost_locks_.erase(inode) > 0) RetainState();
  }

  Task<Status> Close() override {
    co_await StopBuffering();
    tasks_.Cancel();
    co_await reader_.ReturnLeases();
    const std::shared_ptr<Session> session = std::exchange(session_, nullptr);
    if (session == nullptr) co_return {};
    const Result<MutationResult> result =
        co_await RunWithTimeout(pool_.runtime(), kCloseTimeout, session->Mutate(CloseSession{}));
    co_await SaveState(session->id());
    co_return result.code() == ErrorCode::kSessionExpired ? Status{} : result.status();
  }

 private:
  void StartWriteBack() {
    if (options_.uses_write_back && options_.is_writer) {
      write_back_.emplace(pool_, reader_, *this, volume_.is_root_squashed);
    }
  }

  Task<Result<MutationResult>> Apply(Operation operation, BufferList data,
                                     Privilege privilege = Privilege::kUnrestricted) {
    if (write_back_) return write_back_->Mutate(std::move(operation), std::move(data), privilege);
    const MutationOptions options{.privilege = privilege, .spread_bytes = data.size()};
    return Commit(std::move(operation), std::move(data), options);
  }

  Task<Result<MutationResult>> Commit(Operation operation, BufferList data, MutationOptions options) override {
    if (session_ == nullptr) co_return MakeError(ErrorCode::kReadOnly);
    while (true) {
      if (!inodes_with_lost_locks_.empty() && GetProperties(operation).effect != FileEffect::kNone) {
        co_return MakeError(ErrorCode::kIoError,
                            "the locks on inode {} were lost when the session expired; unlock or close that file",
                            *inodes_with_lost_locks_.begin());
      }
      mutation_started_.NotifyAll();
      const std::shared_ptr<Session> session = session_;
      Result<MutationResult> result = co_await session->Mutate(operation, data, options);
      if (const auto* set = std::get_if<SetLock>(&operation); set && result.ok()) {
        RecordLocks(set->inode, session->id(), result->held_lock_type != LockType::kUnlocked);
      }
      if (result.code() != ErrorCode::kSessionExpired) co_return result;
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceSession(session->id()));
    }
  }

  void RecordLocks(InodeId inode, SessionId session, bool has_locks) override {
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

  std::vector<InodeId> ListLockedInodes() const {
    std::vector<InodeId> inodes;
    for (const auto& [inode, record] : locked_inodes_) inodes.push_back(inode);
    return inodes;
  }

  // An inode leaves `locked_inodes_` only at the end, so that a cancelled attempt is repeated in full.
  Task<> ReclaimLocks(Session& successor, SessionId expired_session) {
    std::set<InodeId> reclaimed_inodes;
    for (const InodeId inode : ListLockedInodes()) {
      const auto result = co_await successor.Mutate(SetLock{.inode = inode, .expired_session = expired_session});
      if (result.ok()) reclaimed_inodes.insert(inode);
      if (!result.ok() && result.code() != ErrorCode::kStale) break;
    }
    for (const InodeId inode : ListLockedInodes()) {
      if (reclaimed_inodes.contains(inode)) continue;
      LogWarning("the locks on inode {} of volume {:?} are lost", inode, volume_.name);
      inodes_with_lost_locks_.insert(inode);
      RetainState();
      locked_inodes_.erase(inode);
    }
  }

  Task<Status> ReplaceSession(SessionId expired_session) {
    const Semaphore::Permit lock = co_await session_mutex_.Acquire();
    // Opening another exclusive session would take the volume back from the host that has taken it over.
    if (session_ == nullptr || options_.is_exclusive) co_return MakeError(ErrorCode::kSessionExpired);
    if (session_->id() != expired_session) co_return {};
    LogWarning("session {} on volume {:?} has expired; opening another", expired_session, volume_.name);
    ++pool_.runtime().metrics().GetValue("client_expired_sessions_total");
    expired_sessions_.insert(expired_session);
    if (expired_sessions_.size() > kMaxContinuedSessions) expired_sessions_.erase(expired_sessions_.begin());
    co_return co_await OpenNewSession(expired_session);
  }

  Task<Result<MutationResult>> SendOpenSession(SessionId predecessor) {
    Session opener(pool_, reader_, journal_, retained_memory(), SessionId());
    while (true) {
      Result<MutationResult> opened =
          co_await opener.Mutate(OpenSession{options_.host_name,
                                             predecessor,
                                             options_.is_writer,
                                             options_.is_exclusive,
                                             {expired_sessions_.begin(), expired_sessions_.end()}});
      if (opened.code() != ErrorCode::kConflict || !options_.is_exclusive) co_return opened;
      // It replaces only an exclusive session that is older than the floor, which this fresh read raises.
      ROWAN_CO_RETURN_IF_ERROR(co_await reader_.RunQuery(GetUsageQuery{}));
    }
  }

  Task<Status> OpenNewSession(SessionId predecessor) {
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult opened, co_await SendOpenSession(predecessor));
    // Saved before its first use, so that a successor can close every session that has mutations in flight.
    co_await SaveState(opened.session);
    auto successor = std::make_shared<Session>(pool_, reader_, journal_, retained_memory(), opened.session);
    co_await ReclaimLocks(*successor, predecessor);
    if (const Version snapshot = reader_.view().snapshot) {
      const Status status = (co_await successor->Mutate(CreatePin{snapshot})).status();
      if (!status.ok()) LogWarning("cannot pin snapshot {:?}: {}", options_.snapshot_name, status);
    }
    session_ = std::move(successor);
    RetainState();
    co_return {};
  }

  Task<> SaveState(SessionId session) {
    if (!options_.state_path.empty()) co_await state_file_.Save(SavedState{volume_.id, session, reader_.floor()});
  }

  void RetainState() {
    record_.Store(RetainedState{volume_, reader_.view().snapshot, session(), reader_.floor(), expired_sessions_,
                                inodes_with_lost_locks_, options_.uses_write_back || write_back_});
  }

  Task<> RunRenewals(bool is_resumed) {
    // Otherwise a series of short-lived processes would never renew. This report gives up no inode.
    if (is_resumed) std::ignore = co_await pool_.Call(RenewSessionRequest{{volume_.id, session(), Version()}});
    Version learned_version = reader_.floor();
    while (true) {
      // The interval also lets lookups that began before `learned_version` was learned reach the held list (I14).
      co_await pool_.runtime().Sleep(options_.renewal_interval * 3 / 4 +
                                     pool_.runtime().GetRandomDuration(options_.renewal_interval / 2));
      RenewSessionRequest request{{volume_.id, session(), learned_version}};
      if (list_held_inodes_) request.report.held_inodes = list_held_inodes_();
      const SessionId session = request.report.session;
      const Result<Version> version = co_await pool_.Call(std::move(request));
      if (version.ok()) learned_version = *version;
      RetainState();
      // Any mutation carries them to the shard.
      if (version.ok() && session_->has_abandoned_creations()) {
        std::ignore = co_await RunWithTimeout(pool_.runtime(), options_.renewal_interval, Mutate(MakeNoOperation()));
      }
      if (version.code() == ErrorCode::kSessionExpired) {
        if (const Status status = co_await ReplaceSession(session); !status.ok()) LogWarning("no session: {}", status);
      }
    }
  }

  ServerPool& pool_;
  VolumeClientOptions options_;
  VolumeInfo volume_;
  ViewReader reader_;
  StateFile state_file_{pool_.runtime(), options_.state_path};
  RetainedRecord record_{retained_memory(), RecordKind::kVolumeClient};
  MutationJournal journal_{retained_memory(), [this](const MutationJournal::Entry& entry) {
                             if (session_ && entry.session == session_->id()) {
                               session_->AbandonMutation(entry.sequence, entry.opens_file);
                             }
                           }};
  // Null after Close. Mutations in flight keep an expired session's object alive.
  std::shared_ptr<Session> session_;
  std::set<SessionId> expired_sessions_;
  Semaphore session_mutex_{1};
  WaitQueue mutation_started_;
  std::map<InodeId, RetainedRecord> locked_inodes_;
  std::set<InodeId> inodes_with_lost_locks_;
  std::function<std::vector<InodeId>()> list_held_inodes_;
  std::optional<WriteBackCache> write_back_;
  TaskGroup tasks_;
};

Task<Result<std::unique_ptr<VolumeClient>>> OpenClient(ServerPool& pool, VolumeClientOptions options) {
  if (options.retained_memory == nullptr) {
    options.retained_memory = pool.options().retained_memory;
  }
  if (auto records = TakeInheritedRecords(options.retained_memory, RecordKind::kVolumeClient); !records.empty()) {
    const auto state = records.front().Load<RetainedState>();
    options.is_writer &= !state.snapshot;
    auto client = std::make_unique<SessionVolumeClient>(pool, std::move(options), state.volume, state.snapshot);
    client->Resume(std::move(records.front()));
    co_return std::unique_ptr<VolumeClient>(std::move(client));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await pool.Call(FindVolumeRequest{options.volume_name}));
  if (options.chooses_gateway) {
    co_await pool.StartBalancing(volume.id);
  }
  Version snapshot;
  if (!options.snapshot_name.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(snapshot, co_await FindSnapshot(pool, volume, options.snapshot_name));
    options.is_writer = false;
  }
  auto client = std::make_unique<SessionVolumeClient>(pool, std::move(options), std::move(volume), snapshot);
  ROWAN_CO_RETURN_IF_ERROR(co_await client->Start());
  co_return std::unique_ptr<VolumeClient>(std::move(client));
}

}  // namespace

Task<Result<Version>> FindSnapshot(ServerPool& pool, const VolumeInfo& volume, const std::string& name) {
  ViewReader reader(pool, {volume.id});
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<SnapshotInfo> snapshots, co_await reader.RunQuery(ListSnapshotsQuery{}));
  const auto found = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  if (found != snapshots.end()) co_return found->version;
  co_return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}", volume.name, name);
}

Task<Result<std::unique_ptr<VolumeClient>>> VolumeClient::Open(ServerPool& pool, VolumeClientOptions options) {
  const std::string name = options.volume_name;
  auto client = co_await OpenClient(pool, std::move(options));
  if (!IsRetryable(client.code())) co_return client;
  co_return MakeError(ErrorCode::kUnavailable, "cannot open volume {:?}: {}", name, client.status());
}

}  // namespace rowan
