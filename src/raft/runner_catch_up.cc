// How a leader brings up a follower that needs entries which have left its MemoryLog (journal/catch-up.md). The first
// way that works is taken: the archived entries; the store's files and then those entries; the store's records.
#include <algorithm>
#include <deque>

#include "base/log.h"
#include "raft/file_transfer.h"
#include "raft/group_runner.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

void GroupRunner::ArchiveCompactedEntries() {
  for (EntryRange& range : core_->TakeCompactedEntries()) archive_.Append(std::move(range));
  if (host_.condition.is_space_low) archive_.Clear();
  const uint64_t store_bytes = archive_.size_bytes() > 0 ? state_->store.records->EstimateFileBytes() : 0;
  // The records of a small store are sent in less than a second.
  const uint64_t max_bytes = store_bytes >= host_.options.min_file_snapshot_bytes ? store_bytes : 0;
  archive_.Trim(core_->GetReplicatedIndex(), core_->log().base_index(), max_bytes);
}

Task<> GroupRunner::CatchUpFollower(GroupMember receiver) {
  ArchiveCompactedEntries();
  const std::optional<LogPosition> log_end = core_->replicator().GetLogEnd(receiver.node);
  const std::optional<LogIndex> match = log_end ? archive_.FindMatch(*log_end) : std::nullopt;
  if (!match || !co_await SendArchivedEntries(receiver, *match)) {
    const Status status = co_await SendSnapshot(receiver);
    if (!is_running()) co_return;
    if (!status.ok()) {
      CountEvent("raft_snapshot_failures_total");
      LogWarning("group {}: the snapshot for node {} failed: {}", config_.id, receiver.node, status);
      co_await host_.runtime.Sleep(host_.options.election_timeout);
    }
  }
  if (core_->is_leader()) core_->replicator().FinishSnapshot(receiver.node);
  ScheduleStep();
}

// The follower's responses go to the Replicator, whose own requests it accepts once it has reached the MemoryLog.
Task<bool> GroupRunner::SendArchivedEntries(GroupMember receiver, LogIndex previous_index) {
  const RaftOptions& options = host_.options;
  Runtime& runtime = host_.runtime;
  LogArchive::Pin pin(archive_, previous_index);
  LogIndex acknowledged_index = previous_index;
  std::deque<LogIndex> sent_indexes;  // The last of each unacknowledged request.
  TimePoint resend_time;
  // A follower that accepts nothing has a different entry at `previous_index`. Later it may wait for its checkpoints.
  TimePoint deadline = runtime.Now() + 4 * options.election_timeout;
  while (core_->is_leader() && core_->replicator().GetHealth(receiver.node).is_responsive) {
    if (const LogIndex index = core_->replicator().GetDurableIndex(receiver.node); index > acknowledged_index) {
      pin.Advance(acknowledged_index = index);
      std::erase_if(sent_indexes, [&](LogIndex sent_index) { return sent_index <= index; });
      deadline = runtime.Now() + options.snapshot_chunk_timeout;
    }
    if (acknowledged_index >= core_->log().base_index()) break;
    if (runtime.Now() >= deadline) co_return false;
    if (runtime.Now() >= resend_time) sent_indexes.clear();
    const LogIndex sent_index = sent_indexes.empty() ? acknowledged_index : sent_indexes.back();
    if (sent_index >= core_->log().base_index() ||
        sent_indexes.size() * options.max_batch_bytes >= options.max_in_flight_bytes) {
      co_await runtime.Sleep(kPollInterval);
      continue;
    }
    ArchiveCompactedEntries();
    Result<EntryRange> range = co_await archive_.Read(sent_index, options.max_batch_bytes);
    if (!range.ok()) {
      LogWarning("group {}: cannot send archived entries to node {}: {}", config_.id, receiver.node, range.status());
      co_return false;
    }
    if (!core_->is_leader()) break;
    runtime.metrics().GetValue("raft_archived_entries_sent_total") += range->entries.size();
    sent_indexes.push_back(sent_index + range->entries.size());
    resend_time = runtime.Now() + options.election_timeout;
    core_->SendCommittedEntries(receiver, *std::move(range));
    ScheduleStep();
    co_await runtime.Yield();
  }
  co_return true;
}

Task<Status> GroupRunner::SendSnapshot(GroupMember receiver) {
  ROWAN_CO_RETURN_IF_ERROR(GetStorageStatus());
  // A receiver with a corrupt store may have compacted its log beyond this member's last checkpoint.
  const LogIndex index = required_checkpoint_index_ = state_->applied.index;
  checkpoint_needed_.NotifyAll();
  while (state_->store.checkpoint.position.index < index) co_await checkpoint_completed_.Wait();
  LogInfo("group {}: sending a snapshot at index {} to node {}", config_.id, index, receiver.node);
  const SnapshotTarget target{config_.id, {receiver.node, AddRouteKey(receiver.address, config_.id.value())}, [&] {
                                return core_->is_leader() && !host_.condition.lacks_records &&
                                       core_->replicator().IsStoreRedundant(receiver.node);
                              }};
  const auto count_snapshot = [this] {
    ++sent_snapshot_count_;
    CountEvent("raft_snapshots_sent_total");
  };
  // Without the archive, the entries after the files would be lost.
  if (core_->is_leader() && core_->replicator().AcceptsFiles(receiver.node) && !host_.condition.is_space_low &&
      state_->store.records->EstimateFileBytes() >= host_.options.min_file_snapshot_bytes) {
    const LogArchive::Pin pin(archive_, state_->store.checkpoint.position.index);
    const Result<LogIndex> sent_index =
        co_await SendStoreFiles(host_.rpc_client, host_.options, *state_->store.records, store_mutex_, target);
    if (sent_index.ok()) {
      LogInfo("group {}: node {} has installed the store's files", config_.id, receiver.node);
      count_snapshot();
      if (co_await SendArchivedEntries(receiver, *sent_index)) co_return Status();
    } else if (IsRetryable(sent_index.code())) {
      co_return sent_index.status();
    } else {
      // Records need less space and no common version of RocksDB, and reading them shows whether this store is damaged.
      LogWarning("group {}: cannot send files to node {}: {}", config_.id, receiver.node, sent_index.status());
    }
  }
  SnapshotSender sender(host_.rpc_client, host_.options, state_->observed_store, store_mutex_);
  const Status status = co_await sender.Send(target);
  if (!sender.store_status().ok()) Fail(sender.store_status());
  if (status.ok()) count_snapshot();
  co_return status;
}

}  // namespace rowan
