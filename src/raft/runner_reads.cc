// How GroupRunner keeps its event loop from waiting for the state machine's disk reads (journal/group-loops.md).
#include <absl/cleanup/cleanup.h>

#include <span>

#include "raft/group_runner.h"

namespace rowan {
namespace {

// Each attempt finds one more level of dependent records, or one more part of a scan. After the last, the reads block,
// so that they end even if the cache is too small for them or the disk fails.
constexpr int kMaxAttemptCount = 16;
// The batches of many gateways would otherwise delay the ticks, and the leader would hand over as too slow.
constexpr size_t kMaxReadsPerTurn = 1024;
// A large load completes in batches, so that it neither looks like a stalled disk nor delays other loads.
constexpr ptrdiff_t kMaxBatchReadCount = 256;
// Preloading decodes each entry twice, which a shard whose records are all in memory should not pay for.
constexpr Duration kPreloadDuration = 1s;
// Nor should a busy shard whose misses are rare. A slow disk lowers its rate, which resumes the preloading.
constexpr uint64_t kMinBusyEntryCount = 200;
constexpr uint64_t kMinEntriesPerRareMiss = 2;

}  // namespace

Task<Status> GroupRunner::RunBatchReads(size_t count, std::function<void(size_t index)> read) {
  LoadedRecords records;
  std::vector<size_t> missed_indexes;  // If it is empty, an attempt reads all indexes.
  LogIndex read_position;              // Of the last such attempt.
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (count > 1) {
      if (turn_read_count_ >= kMaxReadsPerTurn || read_turn_mutex_.available() == 0) co_await WaitForReadTurn();
      turn_read_count_ += missed_indexes.empty() ? count : missed_indexes.size();
    }
    const std::vector<size_t> indexes = std::exchange(missed_indexes, {});
    if (indexes.empty()) read_position = state_->applied.index;
    std::vector<KeyValueRead> misses;
    state_->loaded_store.RunWithRecords(records, [&] {
      for (size_t offset = 0; offset < (indexes.empty() ? count : indexes.size()); ++offset) {
        const size_t index = indexes.empty() ? offset : indexes[offset];
        std::vector<KeyValueRead> new_misses = state_->cache.RunWithoutDisk([&read, index] { read(index); });
        if (!new_misses.empty()) missed_indexes.push_back(index);
        std::ranges::move(new_misses, std::back_inserter(misses));
      }
    });
    if (misses.empty() && (indexes.empty() || read_position == state_->applied.index)) {
      co_return Status();
    }
    if (misses.empty()) continue;
    if (missed_indexes.size() == count) missed_indexes.clear();
    ROWAN_CO_RETURN_IF_ERROR(
        co_await RunUntilFirstCompletes(LoadRecords(std::move(misses), records), FailOnLeadershipChange()));
  }
  for (size_t index = 0; index < count; ++index) read(index);
  co_return Status();
}

Task<> GroupRunner::WaitForReadTurn() {
  const Semaphore::Permit permit = co_await read_turn_mutex_.Acquire();
  if (turn_read_count_ < kMaxReadsPerTurn) co_return;
  co_await host_.runtime.Yield();
  turn_read_count_ = 0;
}

Task<Status> GroupRunner::RunOffLoop(std::function<Status()> work) {
  return state_->store.records->RunWithReads(std::move(work));
}

Task<Status> GroupRunner::LoadRecords(std::vector<KeyValueRead> reads, LoadedRecords& records) {
  disk_use_end_time_ = host_.runtime.Now() + kPreloadDuration;
  host_.runtime.metrics().GetValue("raft_background_reads_total") += reads.size();
  miss_window_.miss_count += reads.size();
  ++pending_load_count_;
  const absl::Cleanup end_load = [this] {
    --pending_load_count_;
    time_without_completed_load_ = {};
  };
  for (auto first = reads.begin(); first != reads.end();) {
    const std::span batch(first, std::min(reads.end() - first, kMaxBatchReadCount));
    first += std::ssize(batch);
    const Semaphore::Permit permit = co_await load_window_.Acquire(batch.size());
    std::vector<std::string> keys;
    std::vector<KeyValueRead> scans;
    for (KeyValueRead& read : batch) {
      read.scan_end ? scans.push_back(std::move(read)) : keys.push_back(std::move(read.key));
    }
    if (!scans.empty()) co_await state_->store.records->LoadIntoCache(std::move(scans));
    if (!keys.empty()) {
      state_->loaded_store.BeginLoad(records);
      auto values = co_await state_->store.records->GetMany(keys);
      for (size_t index = 0; index < keys.size(); ++index) {
        // The last attempt meets an error again, and records it.
        if (values[index].ok()) records.values.try_emplace(std::move(keys[index]), *std::move(values[index]));
      }
    }
    time_without_completed_load_ = {};
  }
  co_return Status();
}

// A leader whose disk is stalled hands over, and its callers should follow.
Task<Status> GroupRunner::FailOnLeadershipChange() {
  co_await leadership_changed_.Wait();
  co_return MakeNotLeaderError();
}

bool GroupRunner::IsDiskInUse() {
  if (const uint64_t count = state_->loaded_store.TakeBlockingReadCount(); count > 0) {
    host_.runtime.metrics().GetValue("raft_blocking_reads_total") += count;
    disk_use_end_time_ = host_.runtime.Now() + kPreloadDuration;
    miss_window_.miss_count += count;
  }
  const TimePoint now = host_.runtime.Now();
  if (now - miss_window_.start_time >= kPreloadDuration) {
    const uint64_t entry_count = applied_entry_count_ - miss_window_.first_entry_count;
    const bool is_busy = entry_count >= kMinBusyEntryCount && now - miss_window_.start_time < 2 * kPreloadDuration;
    const uint64_t rare_miss_count = is_busy ? entry_count / kMinEntriesPerRareMiss : 0;
    miss_window_ = {now, applied_entry_count_, miss_window_.miss_count < rare_miss_count ? rare_miss_count : 0};
  }
  return now < disk_use_end_time_ && miss_window_.miss_count >= miss_window_.tolerated_miss_count;
}

Task<> GroupRunner::PreloadRecords(std::function<void()> read) {
  if (IsDiskInUse()) std::ignore = co_await RunReads(std::move(read));
}

LogIndex GroupRunner::PreloadEntries(LogIndex last_index) {
  if (preloaded_index_ > state_->applied.index) return std::min(last_index, preloaded_index_);
  if (entry_preload_.size() == 0) {
    if (!IsDiskInUse()) return last_index;
    entry_preload_.Spawn(RunEntryPreload(last_index));
  }
  return state_->applied.index;
}

Task<> GroupRunner::RunEntryPreload(LogIndex last_index) {
  // A snapshot or a storage error may replace the state and the log between two attempts.
  const Status status = co_await RunReads([&] {
    if (!is_running() || !has_store()) return;
    for (LogIndex index = state_->applied.index + 1; index <= std::min(last_index, core_->commit_index()); ++index) {
      const Buffer* command = std::get_if<Buffer>(&core_->log().GetEntry(index).content);
      if (command != nullptr) state_->machine->TouchRecords(*command);
    }
  });
  if (status.ok()) preloaded_index_ = last_index;
  ScheduleStep();
}

}  // namespace rowan
