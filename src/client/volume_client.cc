#include "client/volume_client.h"

#include <algorithm>

#include "client/session/session_keeper.h"
#include "client/write_back/write_back_cache.h"

namespace rowan {
namespace {

// About 3 s in all. A count rather than a deadline: a successor repeats its predecessor's attempts from the mutation
// journal, and must reach the last of them.
constexpr int kMaxBusyRetryCount = 19;
constexpr Duration kMinBusyRetryDelay = 1ms;
constexpr Duration kMaxBusyRetryDelay = 256ms;

// Another host's `close` returns before its cache lock ends, so a change of a file's data outwaits a short kBusy.
template <typename Attempt>
Task<Result<MutationResult>> RetryWhileBusy(Runtime& runtime, Attempt attempt) {
  Duration delay = kMinBusyRetryDelay;
  for (int count = 0;; ++count, delay = std::min(2 * delay, kMaxBusyRetryDelay)) {
    Result<MutationResult> result = co_await attempt();
    if (result.code() != ErrorCode::kBusy || count == kMaxBusyRetryCount) co_return result;
    co_await runtime.Sleep(delay);
  }
}

bool ChangesFileData(const Operation& operation) {
  const auto* change = std::get_if<SetAttributes>(&operation);
  return std::holds_alternative<WriteData>(operation) || std::holds_alternative<AllocateRange>(operation) ||
         std::holds_alternative<CopyRange>(operation) || (change != nullptr && change->size);
}

// Calls go down only: to the WriteBackCache if there is one, and from there to the SessionKeeper.
class SessionVolumeClient final : public VolumeClient {
 public:
  SessionVolumeClient(ServerPool& pool, const VolumeClientOptions& options, const VolumeInfo& volume, Version snapshot)
      : pool_(pool),
        uses_write_back_(options.uses_write_back && options.is_writer),
        reader_(pool, {volume.id, snapshot}),
        keeper_(pool, reader_, options, volume) {
    if (!options.spreads_all_reads) return;
    reader_.EnableSpreading();
    pool_.KeepTransfersOnNearServer();
    pool_.EnableOffloading();
  }

  Task<Status> Start() {
    ROWAN_CO_RETURN_IF_ERROR(co_await keeper_.Start());
    if (uses_write_back_) StartWriteBack();
    co_return {};
  }

  void Resume(RetainedRecord record) {
    keeper_.Resume(std::move(record));
    if (!keeper_.has_write_back_state()) return;
    StartWriteBack();
    if (!uses_write_back_) tasks_.Spawn(StopBuffering());
  }

  const VolumeInfo& volume() const override { return keeper_.volume(); }
  SessionId session() const override { return keeper_.session(); }
  ViewReader& reader() override { return reader_; }
  RetainedMemory* retained_memory() const override { return keeper_.retained_memory(); }
  MutationJournal& mutation_journal() override { return keeper_.mutation_journal(); }
  FeatureVersion feature_version() const override { return pool_.feature_version(); }

  Task<Result<MutationResult>> Mutate(Operation operation) override { return Apply(std::move(operation), {}); }
  Task<Result<MutationResult>> MutateAsNobody(Operation operation) override {
    return Apply(std::move(operation), {}, Privilege::kNobody);
  }
  Task<Result<MutationResult>> Write(WriteData write, BufferList data) override {
    return Apply(write, std::move(data));
  }
  Task<Result<MutationResult>> WriteBuffered(WriteData write, Buffer data) override {
    if (!write_back_) return Write(write, std::move(data));
    return RetryWhileBusy(pool_.runtime(),
                          [this, write, data = std::move(data)] { return write_back_->WriteBuffered(write, data); });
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

  Task<Status> RunWithHoldTimeout(Duration timeout, Task<Status> task) override {
    return keeper_.RunWithHoldTimeout(timeout, std::move(task));
  }
  Task<Status> RunWithDrainBypass(std::function<bool()> blocks_drain, Task<Status> task) override {
    return keeper_.RunWithDrainBypass(std::move(blocks_drain), std::move(task));
  }
  Task<> WaitForNextMutation(Duration timeout) override { return keeper_.WaitForNextMutation(timeout); }
  void SetHeldInodeLister(std::function<std::vector<InodeId>()> lister) override {
    keeper_.SetHeldInodeLister(std::move(lister));
  }
  bool HasLostLocks(InodeId inode) const override { return keeper_.HasLostLocks(inode); }
  void ForgetLocks(InodeId inode) override { keeper_.ForgetLocks(inode); }

  Task<Status> Close() override {
    co_await StopBuffering();
    tasks_.Cancel();
    co_return co_await keeper_.Close();
  }

 private:
  void StartWriteBack() { write_back_.emplace(pool_, reader_, keeper_); }

  Task<Result<MutationResult>> Apply(Operation operation, BufferList data,
                                     Privilege privilege = Privilege::kUnrestricted) {
    if (!ChangesFileData(operation)) return ApplyOnce(std::move(operation), std::move(data), privilege);
    return RetryWhileBusy(pool_.runtime(), [this, operation = std::move(operation), data = std::move(data), privilege] {
      return ApplyOnce(operation, data, privilege);
    });
  }

  Task<Result<MutationResult>> ApplyOnce(Operation operation, BufferList data, Privilege privilege) {
    if (write_back_) return write_back_->Mutate(std::move(operation), std::move(data), privilege);
    const MutationOptions options{.privilege = privilege, .spread_bytes = data.size()};
    return keeper_.Commit(std::move(operation), std::move(data), options);
  }

  ServerPool& pool_;
  const bool uses_write_back_;
  ViewReader reader_;
  SessionKeeper keeper_;
  std::optional<WriteBackCache> write_back_;
  TaskGroup tasks_;
};

Task<Result<std::unique_ptr<VolumeClient>>> OpenClient(ServerPool& pool, VolumeClientOptions options) {
  if (options.retained_memory == nullptr) {
    options.retained_memory = pool.options().retained_memory;
  }
  if (auto records = TakeInheritedRecords(options.retained_memory, RecordKind::kVolumeClient); !records.empty()) {
    auto state = records.front().Load<RetainedState>();
    if (options.refreshes_grant) {
      const Result<VolumeInfo> current = co_await pool.Call(FindVolumeRequest{state.volume.name});
      // A mount of all volumes may have one that has been deleted or revoked.
      const bool is_gone = current.code() == ErrorCode::kNotFound || current.code() == ErrorCode::kPermissionDenied;
      if (!is_gone) ROWAN_CO_RETURN_IF_ERROR(current);
      if (!is_gone && current->id == state.volume.id) state.volume.is_root_squashed = current->is_root_squashed;
    }
    options.is_writer &= !state.snapshot;
    auto client = std::make_unique<SessionVolumeClient>(pool, options, state.volume, state.snapshot);
    client->Resume(std::move(records.front()));
    co_return std::unique_ptr<VolumeClient>(std::move(client));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await pool.Call(FindVolumeRequest{options.volume_name}));
  // Before feature version 4 the shard would fence the volume's mounts.
  if (options.is_exclusive && !volume.is_block) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is a file volume: use `rowan mount`", volume.name);
  }
  if (options.chooses_gateway) {
    co_await pool.StartBalancing(volume.id);
  }
  Version snapshot;
  if (!options.snapshot_name.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(snapshot, co_await FindSnapshot(pool, volume, options.snapshot_name));
    options.is_writer = false;
  }
  auto client = std::make_unique<SessionVolumeClient>(pool, options, volume, snapshot);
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
  const TimePoint start_time = pool.runtime().Now();
  auto client = co_await OpenClient(pool, std::move(options));
  if (!IsRetryable(client.code())) co_return client;
  co_return MakeError(ErrorCode::kUnavailable,
                      "cannot open volume {:?}: no attempt has succeeded in {:.0f} s; the last error: {}", name,
                      ConvertToSeconds(pool.runtime().Now() - start_time), client.status());
}

}  // namespace rowan
