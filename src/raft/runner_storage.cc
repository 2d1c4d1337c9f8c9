// GroupRunner's disk work: opening, log writes, checkpoints and the receiving of snapshots.
#include <algorithm>

#include "base/log.h"
#include "raft/group_runner.h"

namespace rowan {
namespace {

// With replicas, each step writes its changed records to the store. Without, they stay in the record cache until the
// checkpoint. Counted fully, they would keep a busy leader writing checkpoints (journal/packet-pacing.md).
constexpr uint64_t kPublishedBytesDivisor = 8;
constexpr Duration kMinReopenDelay = 100ms;
constexpr Duration kMaxReopenDelay = 5s;
constexpr Duration kFullDiskRetryDelay = 100ms;
// Ends the flushing in advance of a checkpoint if new entries make records dirty as fast.
constexpr size_t kMaxPartialFlushCount = 2048;
constexpr Duration kMaxFlushDuration = 10ms;  // In one turn.
// Spare segments let the log continue on a disk that another program has filled.
constexpr size_t kLowSpaceSpareSegmentCount = 2;

}  // namespace

Task<Status> GroupRunner::OpenStorage() {
  Runtime& runtime = host_.runtime;
  log_ = std::make_unique<SegmentedLog>(runtime.disk(), GetDirectory(), host_.options.segment_bytes);
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<LogBatch> batches, co_await log_->Recover());
  ROWAN_CO_ASSIGN_OR_RETURN(StateStore store, co_await store_directory_.OpenNewest());
  LogBatch recovered = MergeBatches(batches, store.checkpoint);
  const LogIndex base_index = recovered.base.position.index;
  if (store.checkpoint.position.index < base_index) store = MakePlaceholderStore();
  if (store.generation == 0 && !base_index) {
    ROWAN_CO_ASSIGN_OR_RETURN(store, co_await store_directory_.Create());
    ROWAN_CO_RETURN_IF_ERROR(co_await store.MarkComplete({}));
  }
  if (const LogPosition lost = recovered.state.lost_position; lost.index) {
    LogError("group {}: the log is corrupt between index {} and index {}; recovering from the peers", config_.id,
             recovered.GetLastPosition().index + 1, lost.index);
    CountEvent("raft_log_corruptions_total");
  }

  CoreConfig core_config{config_.id,          host_.self,    config_.members,         config_.is_bootstrap,
                         runtime.GetRandom(), host_.options, config_.is_confirmed_new};
  core_ = std::make_unique<RaftCore>(std::move(core_config), std::move(recovered), runtime.metrics());
  core_->SetDesiredMembers(desired_members_);
  core_->SetDesiredWitnesses(desired_witnesses_);
  state_ = std::make_unique<AppliedState>(std::move(store), config_, host_.runtime.metrics());
  core_->SetNeedsSnapshot(!has_store());
  if (has_store()) {
    core_->RecordCheckpoint(state_->store.checkpoint);
  } else {
    LogError("group {}: no usable store reaches index {}; waiting for a snapshot", config_.id, base_index);
    CountEvent("raft_store_rebuilds_total");
  }
  archive_.Clear();
  failure_ = {};
  has_older_stores_ = true;
  required_checkpoint_index_ = log_trim_index_ = LogIndex();
  checkpoint_time_ = runtime.Now();
  disk_tasks_.Spawn(WriteLog());
  disk_tasks_.Spawn(RunCheckpoints());
  disk_tasks_.Spawn(RunScrubs());
  ScheduleStep();
  co_return Status();
}

void GroupRunner::Fail(Status error) {
  if (!is_running()) return;
  LogError("group {}: reopening after a storage error: {}", config_.id, error);
  CountEvent("raft_storage_errors_total");
  if (error.code == ErrorCode::kCorrupt) {
    // The message of an unreadable page is only that of EIO.
    LogError("group {}: the store is corrupt, and will not be opened again", config_.id);
    store_directory_.MarkCorrupt(state_->store.generation);
  }
  failure_ = std::move(error);
  core_->StepDown();
  PublishLeadership();
  for (WaitQueue* queue : {&failed_, &write_needed_, &checkpoint_needed_}) queue->NotifyAll();
}

Task<> GroupRunner::ReopenAfterFailures() {
  Backoff backoff(host_.runtime, kMinReopenDelay, kMaxReopenDelay);
  while (true) {
    const TimePoint open_time = host_.runtime.Now();
    while (is_running()) co_await failed_.Wait();
    if (host_.runtime.Now() - open_time > kMaxReopenDelay) backoff.Reset();
    snapshot_senders_.Cancel();
    for (TaskGroup* tasks : {&witness_calls_, &unanimity_timer_, &observer_query_}) tasks->Cancel();
    co_await disk_tasks_.Join();
    const Semaphore::Permit permit = co_await store_mutex_.Acquire();
    (void)co_await snapshot_receiver_.Abort();  // RemoveOlder deletes what this leaves.
    co_await host_.runtime.Yield();             // Those who wait for leadership_changed run first.
    state_ = std::make_unique<AppliedState>(MakePlaceholderStore(), config_, host_.runtime.metrics());
    while (!is_running()) {
      co_await backoff.Wait();
      const Status status = co_await OpenStorage();
      if (status.ok()) break;
      failure_ = status;
      if (status.code == ErrorCode::kNoSpace) co_await DeleteReserve();
    }
  }
}

Task<> GroupRunner::DeleteReserve(bool is_startup) {
  host_.condition.is_space_low = true;
  std::ignore = co_await host_.reserve.Call(host_.runtime, [is_startup](SpaceReserve& reserve) -> Task<Status> {
    co_await (is_startup ? reserve.ReleaseForStartup() : reserve.Release());
    co_return Status();
  });
}

Task<> GroupRunner::WaitForSpace() {
  co_await DeleteReserve();
  co_await host_.runtime.Sleep(kFullDiskRetryDelay);
}

Task<> GroupRunner::WriteLog() {
  while (is_running()) {
    if (IsLogTrimDue()) {
      const LogIndex base_index = std::exchange(log_trim_index_, LogIndex());
      if (!host_.condition.is_space_low) continue;
      const Result<size_t> spare_count = co_await log_->RemoveSpareSegments(base_index, kLowSpaceSpareSegmentCount);
      if (!spare_count.ok()) co_return Fail({ErrorCode::kIoError, spare_count.status().ToString()});
      continue;
    }
    if (!core_->NeedsWrite()) {
      co_await write_needed_.Wait();
      continue;
    }
    // Submitting a write takes as long as sending to the followers, who are further from their own.
    if (core_->is_leader()) co_await host_.runtime.Yield();
    if (!is_running()) break;
    LogBatch batch = core_->BeginWrite();
    const TimePoint start_time = host_.runtime.Now();
    Status status = co_await log_->Write(batch);
    // The member keeps its role on a full disk, so that reads continue.
    while (status.code == ErrorCode::kNoSpace && is_running()) {
      co_await WaitForSpace();
      // A later base may make a segment reusable.
      if (core_->log().base_index() <= batch.previous.index) batch.base = core_->log().base();
      status = co_await log_->Write(batch);
    }
    if (!status.ok() || !is_running()) co_return Fail({ErrorCode::kIoError, status.ToString()});
    ++log_write_count_;
    log_write_waits_.RecordSince(start_time);
    core_->CompleteWrite();
    RunStep();
  }
}

bool GroupRunner::IsCheckpointDue() const {
  const LogIndex checkpoint_index = state_->store.checkpoint.position.index;
  if (state_->applied.index <= checkpoint_index) return false;
  const MemoryLog& log = core_->log();
  const uint64_t applied_bytes = log.GetBytesAfter(checkpoint_index) - log.GetBytesAfter(state_->applied.index);
  const uint64_t dirty_bytes =
      state_->cache.GetDirtyBytes() / (state_->cache.HasReplicas() ? kPublishedBytesDivisor : 1);
  return required_checkpoint_index_ > checkpoint_index ||
         std::max(applied_bytes, dirty_bytes) >= host_.options.checkpoint_bytes ||
         host_.runtime.Now() - checkpoint_time_ >= host_.options.checkpoint_interval;
}

Task<> GroupRunner::RunCheckpoints() {
  while (is_running()) {
    if (!IsCheckpointDue()) {
      co_await checkpoint_needed_.Wait();
      continue;
    }
    const Status status = co_await WriteCheckpoint();
    if (status.code == ErrorCode::kNoSpace) {
      co_await WaitForSpace();
    } else if (!status.ok()) {
      Fail(status);
    }
  }
}

Task<Status> GroupRunner::WriteCheckpoint() {
  const Semaphore::Permit permit = co_await store_mutex_.Acquire();
  if (!is_running() || !IsCheckpointDue()) co_return Status();
  TimePoint turn_deadline = TimePoint::min();
  for (size_t count = 0; count < kMaxPartialFlushCount && state_->machine->FlushCachesPartly(); ++count) {
    const TimePoint pause_time = host_.runtime.Now();
    if (pause_time < turn_deadline) continue;
    co_await host_.runtime.Yield();
    // Long turns of the loop make more records dirty, which the flushing must outpace.
    const TimePoint now = host_.runtime.Now();
    turn_deadline = now + std::min((now - pause_time) / 2, kMaxFlushDuration);
    if (!is_running()) co_return Status();
  }
  LogBase checkpoint = core_->log().MakeBase(state_->applied.index);
  state_->machine->FlushCaches();
  state_->cache.Put(kCheckpointKey, EncodeCheckpoint(checkpoint));
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->cache.Checkpoint());
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->store.records->Sync());
  core_->RecordCheckpoint(checkpoint);
  log_trim_index_ = checkpoint.position.index;
  state_->store.checkpoint = std::move(checkpoint);
  checkpoint_time_ = host_.runtime.Now();
  checkpoint_delay_ = {};
  checkpoint_completed_.NotifyAll();
  CountEvent("raft_checkpoints_total");

  // This store has followed a leader, so the group does not depend on a corrupt predecessor.
  if (std::exchange(has_older_stores_, false)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await store_directory_.RemoveOlder(state_->store.generation));
  }
  if (checkpoint_time_ - snapshot_chunk_time_ < 2 * host_.options.snapshot_chunk_timeout) co_return Status();
  co_return co_await snapshot_receiver_.Abort();
}

Task<Status> GroupRunner::ReceiveSnapshotChunk(SnapshotChunkRequest chunk) {
  co_await snapshot_receiver_.WaitForPredecessors(host_.runtime, chunk,
                                                  host_.runtime.GetDeadline(host_.options.snapshot_chunk_timeout));
  if (!is_running()) co_return failure_;
  const Semaphore::Permit permit = co_await store_mutex_.Acquire();
  if (!is_running()) co_return failure_;
  snapshot_chunk_time_ = host_.runtime.Now();
  const bool is_last = chunk.is_last;
  const bool is_store_redundant = chunk.is_store_redundant;
  Status status = co_await snapshot_receiver_.AddChunk(std::move(chunk));
  if (status.ok() && is_last) {
    status = co_await InstallSnapshot();
  } else if (status.code == ErrorCode::kNoSpace || (status.ok() && host_.condition.is_space_low)) {
    if (const Status deletion = co_await DeleteObsoleteStores(is_store_redundant); !deletion.ok()) status = deletion;
  }
  if (status.code == ErrorCode::kNoSpace) {
    LogWarning("group {}: the disk has no room for a snapshot: {}", config_.id, status);
  }
  if (!status.ok() && status.code != ErrorCode::kConflict) (void)co_await snapshot_receiver_.Abort();
  co_return status;
}

// Makes room for the snapshot that is arriving. The log stays, so this member still protects every entry that it has
// acknowledged. A store is obsolete if it is unusable or if the other members have committed without it and a quorum
// of them has stores. The commit alone does not show that, because a member without a store acknowledges entries too.
Task<Status> GroupRunner::DeleteObsoleteStores(bool is_store_redundant) {
  if (!is_running() || !core_->HasRecentLeader()) co_return Status();
  if (has_store()) {
    if (!is_store_redundant || !core_->LacksCommittedEntries()) co_return Status();
    LogWarning("group {}: deleting the store at index {} to make room for a snapshot", config_.id,
               state_->applied.index);
    state_ = std::make_unique<AppliedState>(MakePlaceholderStore(), config_, host_.runtime.metrics());
    core_->SetNeedsSnapshot(true);
  }
  co_return co_await store_directory_.RemoveAllButNewest();
}

Task<Status> GroupRunner::InstallSnapshot() {
  ROWAN_CO_ASSIGN_OR_RETURN(const LogBase checkpoint, snapshot_receiver_.GetCheckpoint());
  const LogIndex required_index = std::max(state_->applied.index, core_->log().base_index());
  if (!is_running() || core_->is_leader() || checkpoint.position.index < required_index) {
    co_return MakeError(ErrorCode::kStale, "node {} cannot use a snapshot at index {}: it is at index {}",
                        host_.self.node, checkpoint.position.index, required_index);
  }
  is_installing_snapshot_ = true;
  Result<StateStore> store = co_await snapshot_receiver_.CompleteStore(checkpoint);
  is_installing_snapshot_ = false;
  // After an error either store may be the newest complete one, which only reopening can tell.
  if (!store.ok()) Fail({ErrorCode::kIoError, store.status().ToString()});
  if (!is_running()) co_return failure_;

  snapshot_senders_.Cancel();
  core_->StepDown();
  state_ = std::make_unique<AppliedState>(*std::move(store), config_, host_.runtime.metrics());
  core_->SetNeedsSnapshot(false);
  core_->RecordCheckpoint(checkpoint);
  log_trim_index_ = checkpoint.position.index;
  ScheduleStep();
  CountEvent("raft_snapshots_installed_total");
  LogInfo("group {}: installed a snapshot at index {}", config_.id, checkpoint.position.index);
  has_older_stores_ = !(co_await store_directory_.RemoveOlder(state_->store.generation)).ok();
  co_return Status();
}

}  // namespace rowan
